package io.oxbow.site.request;

import io.oxbow.api.ErrorCode;
import io.oxbow.runtime.Environment;
import io.oxbow.service.ReadService;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import io.oxbow.service.Responders;
import io.oxbow.service.SessionToken;
import io.oxbow.site.SiteIdentity;
import io.oxbow.site.SiteSettings;
import io.oxbow.site.peer.Durability;
import io.oxbow.site.peer.PeerReads;
import io.oxbow.site.peer.QueryLink;
import io.oxbow.site.replica.PublishedView;
import io.oxbow.site.trace.SiteTracer;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * What the request handlers of a site node share.
 *
 * @param commitGroup the reads of the commit group, through {@code queries}
 */
public record RequestSupport(
    Environment environment,
    SiteIdentity identity,
    SiteSettings settings,
    PublishedView published,
    Durability durability,
    RequestWaiters waiters,
    SiteTracer tracer,
    RecentAppends recentAppends,
    SessionGuarantees guarantees,
    WriteLookup lookup,
    BindingConflicts bindingConflicts,
    QueryLink queries,
    ReadService commitGroup,
    PeerReads peerReads,
    LongPolls longPolls,
    TokenResolutions tokenResolutions,
    PageReader pageReader,
    DeviceBlockReads deviceBlocks) {

  /** With an uplink, what the token names is bound to arrive, so a longer wait pays. */
  private static final int CONNECTED_WAIT_FACTOR = 8;

  /** Returns how long a request waits for the view to cover its token. */
  long getTokenWaitMillis() {
    return settings.siteSessionWaitMillis() * (queries.isAvailable() ? CONNECTED_WAIT_FACTOR : 1);
  }

  /** Returns whether the commit group has already named a CSN that covers {@code token}. */
  boolean isTokenResolved(SessionToken token) {
    long historyId = published.getPrefix().getPosition().getHistoryId();
    return tokenResolutions.findCoveringCsn(historyId, token) != null;
  }

  /**
   * Asks which CSN covers the token of {@code context}, which may name writes of another site, if
   * {@code isWaiting} still holds after a short delay. It then retries the waiting requests.
   */
  void scheduleTokenResolution(
      RequestContext context, BooleanSupplier isWaiting, LongConsumer onResolved) {
    long historyId = published.getPrefix().getPosition().getHistoryId();
    Long knownCsn = tokenResolutions.findCoveringCsn(historyId, context.token());
    if (knownCsn == null && !queries.isAvailable()) {
      return;
    }
    LongConsumer onAnswer =
        csn -> {
          tokenResolutions.addCoveringCsn(historyId, context.token(), csn);
          onResolved.accept(csn);
          waiters.onEntriesPublished();
        };
    environment
        .getMainLoop()
        .schedule(
            settings.siteSessionWaitMillis() / 2,
            () -> {
              if (!isWaiting.getAsBoolean()) {
                return;
              }
              if (knownCsn != null) {
                onAnswer.accept(knownCsn);
              } else {
                commitGroup.resolveToken(
                    context, Responders.create((csn, _) -> onAnswer.accept(csn), _ -> {}));
              }
            });
  }

  /** Responds with what was just read from the published view, once that may be exposed. */
  <T> void respondWhenDurable(
      T value, SessionToken token, boolean tentative, Responder<T> responder) {
    durability.awaitPublishedView(
        tentative,
        level -> {
          if (level == Durability.Level.PENDING) {
            responder.refuse(
                new Refusal(ErrorCode.OVERLOADED, "a second disk has not confirmed the view"));
          } else {
            responder.respond(value, token);
          }
        });
  }
}
