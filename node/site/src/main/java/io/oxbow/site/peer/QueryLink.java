package io.oxbow.site.peer;

import com.google.protobuf.UnsafeByteOperations;
import io.oxbow.api.ErrorCode;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.Query;
import io.oxbow.replication.wire.QueryReply;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.service.QueryClient;
import io.oxbow.service.Refusal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Carries queries to the commit group or to a peer, on a link of their own that is open only while
 * it is used. A query of the commit group has no effect, and is sent again on a new link. A query
 * of a peer may carry writes, so it fails with its link: the refusal of a second copy would say
 * nothing of the first. Owned by the main loop.
 */
public final class QueryLink implements QueryClient.Transport, MessageLink.Handler {
  private static final long REPLY_TIMEOUT_MILLIS = 3000;
  private static final long PROGRESS_CHECK_MILLIS = 500;
  private static final long IDLE_TIMEOUT_MILLIS = 120_000;
  private static final int MAX_PENDING_QUERIES = 4096;

  private record Pending(
      byte[] message,
      Consumer<byte[]> onReply,
      Consumer<Refusal> onFailure,
      EventLoop.Timer timer) {}

  private final EventLoop loop;
  private final BooleanSupplier isReachable;
  private final boolean resendsQueries;
  private final ReconnectingLink connection;
  private final Map<Long, Pending> pendingQueries = new LinkedHashMap<>();
  private long lastQueryId;
  private long lastQueryIdAtOpen;
  private long lastSentQueryId;
  private long highestAnsweredQueryId;
  private long idleMillis;
  private BiConsumer<Long, Runnable> onUnprotected = (_, onMarked) -> onMarked.run();

  /** {@code firstCandidateIndex} spreads the nodes' links over the candidates. */
  public QueryLink(
      Environment environment,
      Channel channel,
      Supplier<List<String>> candidateNames,
      int firstCandidateIndex,
      BooleanSupplier isReachable) {
    this.loop = environment.getMainLoop();
    this.isReachable = isReachable;
    resendsQueries = channel != Channel.PEER_READS;
    connection =
        new ReconnectingLink(environment, channel, candidateNames, firstCandidateIndex, this);
  }

  /**
   * {@code listener} gets a reply's {@code unprotected_after_csn}, and the task that uses the
   * reply.
   */
  public void setUnprotectedListener(BiConsumer<Long, Runnable> listener) {
    onUnprotected = listener;
  }

  public ReconnectingLink getConnection() {
    return connection;
  }

  /** Returns whether a query has a chance of an answer. */
  public boolean isAvailable() {
    return connection.getOpenLink() != null || isReachable.getAsBoolean();
  }

  public void handleTick(long elapsedMillis) {
    idleMillis = pendingQueries.isEmpty() ? idleMillis + elapsedMillis : 0;
    if (idleMillis >= IDLE_TIMEOUT_MILLIS || (idleMillis > 0 && !isAvailable())) {
      connection.setEnabled(false);
    }
  }

  @Override
  public void sendQuery(
      byte[] payload, long waitMillis, Consumer<byte[]> onReply, Consumer<Refusal> onFailure) {
    if (!isAvailable()) {
      onFailure.accept(createUnreachableRefusal());
      return;
    }
    if (pendingQueries.size() >= MAX_PENDING_QUERIES) {
      onFailure.accept(
          new Refusal(
              ErrorCode.OVERLOADED, MAX_PENDING_QUERIES + " queries await the commit group"));
      return;
    }
    long queryId = ++lastQueryId;
    byte[] message =
        Envelope.newBuilder()
            .setQuery(
                Query.newBuilder()
                    .setQueryId(queryId)
                    .setPayload(UnsafeByteOperations.unsafeWrap(payload)))
            .build()
            .toByteArray();
    MessageLink link = connection.getOpenLink();
    EventLoop.Timer timer =
        loop.schedule(
            waitMillis + REPLY_TIMEOUT_MILLIS + (link == null ? 0 : link.getExtraTimeoutMillis()),
            () -> checkOverdueQuery(queryId, lastQueryId));
    pendingQueries.put(queryId, new Pending(message, onReply, onFailure, timer));
    idleMillis = 0;
    connection.setEnabled(true);
    if (link != null) {
      link.sendEncoded(message);
      lastSentQueryId = queryId;
    }
  }

  @Override
  public void onOpen(MessageLink link) {
    lastQueryIdAtOpen = lastQueryId;
    failSentQueries();
    pendingQueries.values().forEach(pending -> link.sendEncoded(pending.message()));
    lastSentQueryId = lastQueryId;
  }

  @Override
  public void onMessage(MessageLink link, Envelope message) {
    if (!message.hasQueryReply()) {
      throw new MalformedDataException(message.getBodyCase() + " on a query link");
    }
    QueryReply reply = message.getQueryReply();
    if (reply.hasUnprotectedAfterCsn()) {
      onUnprotected.accept(
          reply.getUnprotectedAfterCsn(),
          () -> {
            try {
              handleReply(reply);
            } catch (MalformedDataException e) {
              link.closeMalformed(e);
            }
          });
    } else {
      handleReply(reply);
    }
  }

  private void handleReply(QueryReply message) {
    long queryId = message.getQueryId();
    highestAnsweredQueryId = Math.max(highestAnsweredQueryId, queryId);
    Pending pending = pendingQueries.get(queryId);
    if (pending != null) {
      // A malformed reply throws here, and leaves the query to be sent again or to time out.
      byte[] reply = message.getPayload().toByteArray();
      pending.onReply().accept(reply);
      pendingQueries.remove(queryId);
      pending.timer().cancel();
      if (QueryClient.isMemberUnavailable(reply)) {
        switchMember();
      }
    }
  }

  @Override
  public void onClose(MessageLink link) {
    failSentQueries();
  }

  /** Fails the queries that an earlier link has carried, unless they may be sent again. */
  private void failSentQueries() {
    if (resendsQueries) {
      return;
    }
    for (long queryId : List.copyOf(pendingQueries.keySet())) {
      if (queryId <= lastSentQueryId) {
        Pending pending = Objects.requireNonNull(pendingQueries.remove(queryId));
        pending.timer().cancel();
        // The callback may send another query.
        loop.execute(() -> pending.onFailure().accept(createUnreachableRefusal()));
      }
    }
  }

  /** Leaves the member, which may be cut off from its group while the others could answer. */
  private void switchMember() {
    if (connection.getOpenLink() != null) {
      connection.redirect("");
    }
  }

  /**
   * Fails the query, unless its reply may be queued behind what is arriving. It is not, once a
   * query from after its deadline has been answered.
   */
  private void checkOverdueQuery(long queryId, long lastQueryIdAtDeadline) {
    Pending pending = pendingQueries.get(queryId);
    if (pending == null) {
      return;
    }
    MessageLink link = connection.getOpenLink();
    if (link != null && link.isReceivingData() && highestAnsweredQueryId <= lastQueryIdAtDeadline) {
      loop.schedule(PROGRESS_CHECK_MILLIS, () -> checkOverdueQuery(queryId, lastQueryIdAtDeadline));
      return;
    }
    pendingQueries.remove(queryId);
    // An older query spent part of its timeout without this link, so it says nothing of the member.
    if (queryId > lastQueryIdAtOpen) {
      switchMember();
    }
    pending.onFailure().accept(createUnreachableRefusal());
  }

  private static Refusal createUnreachableRefusal() {
    return new Refusal(ErrorCode.COMMIT_UNREACHABLE, "the commit group is unreachable");
  }
}
