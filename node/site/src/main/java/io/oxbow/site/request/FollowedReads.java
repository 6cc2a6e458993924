package io.oxbow.site.request;

import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteExtension;
import io.oxbow.engine.write.WriteFeature;
import io.oxbow.service.RequestContext;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteSubmission;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides for the writes of one request whether the view has the reads that they must follow. Owned
 * by the main loop.
 */
final class FollowedReads {
  /** Bounds the queries of one write, whose {@code read_token} may list any number of tokens. */
  private static final int MAX_QUERY_COUNT = 64;

  private final RequestSupport support;
  private final RequestContext context;

  /** The commit group's answers. Only it knows whether another site's entries have committed. */
  private final Map<SessionToken, Long> coveringCsns = new HashMap<>();

  /**
   * The subscription version of a view that covered the request's token on arrival, or null. A
   * write that is deferred later makes the token look uncovered, but only a lost subscription hides
   * a read.
   */
  private final @Nullable Long coveringSubscriptionVersion;

  FollowedReads(RequestSupport support, RequestContext context, List<WriteSubmission> submissions) {
    this.support = support;
    this.context = context;
    boolean isCovered =
        submissions.stream().anyMatch(WriteSubmission::writesFollowReads)
            && support.guarantees().isCovered(context.token(), /* tentative= */ true);
    coveringSubscriptionVersion = isCovered ? getSubscriptionVersion(support) : null;
  }

  private static Long getSubscriptionVersion(RequestSupport support) {
    return support.published().getPrefix().getPosition().getSubscriptionVersion();
  }

  /** The token of a resend names the write's own first copy, which a disk may have lost. */
  boolean lacksReads(WriteSubmission submission) {
    List<SessionToken> readTokens = submission.readTokens();
    return submission.writesFollowReads()
        && !getSubscriptionVersion(support).equals(coveringSubscriptionVersion)
        && !isCovered(context.token())
        && (readTokens == null || !readTokens.stream().allMatch(this::isCovered));
  }

  /** Returns {@code write} with what a view needs to keep it behind the reads that it follows. */
  Write markFollower(Write write) {
    Write follower = write.withFollowedReads();
    SessionToken token =
        support.guarantees().issueReadToken(context.token(), /* tentative= */ false);
    boolean hasTentativeReads =
        !token.readVector().isEmpty()
            || !token.marks().stream().allMatch(SessionToken.Mark::isCommitted);
    return hasTentativeReads && write.hasFeature(WriteFeature.EXTENSIONS)
        ? follower.withExtension(WriteExtension.FOLLOWS_TENTATIVE_WRITES, new byte[0])
        : follower;
  }

  boolean isCovered(SessionToken token) {
    return findCoveringCsn(token) != 0
        || support.guarantees().isCovered(token, /* tentative= */ true);
  }

  /** Returns the CSN that the commit group gave for {@code token} if the view has it, or 0. */
  long findCoveringCsn(SessionToken token) {
    long csn = coveringCsns.isEmpty() ? 0 : coveringCsns.getOrDefault(token, 0L);
    return csn <= support.published().getCsn() ? csn : 0;
  }

  /** Asks the commit group about each token that {@code submission} waits for. */
  void resolveTokens(WriteSubmission submission) {
    List<SessionToken> readTokens = Objects.requireNonNullElse(submission.readTokens(), List.of());
    Map<Boolean, List<SessionToken>> tokensByIsResolved =
        Stream.concat(Stream.of(context.token()), readTokens.stream())
            .filter(token -> !isCovered(token))
            .distinct()
            .collect(Collectors.partitioningBy(support::isTokenResolved));
    // A resolved token needs no query, so each resend asks about further ones.
    Stream.concat(
            tokensByIsResolved.getOrDefault(true, List.of()).stream(),
            tokensByIsResolved.getOrDefault(false, List.of()).stream().limit(MAX_QUERY_COUNT))
        .forEach(
            token ->
                support.scheduleTokenResolution(
                    new RequestContext(context.caller(), token),
                    () -> lacksReads(submission) && !isCovered(token),
                    csn -> coveringCsns.putIfAbsent(token, csn)));
  }
}
