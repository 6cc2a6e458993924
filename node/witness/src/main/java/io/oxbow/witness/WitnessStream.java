package io.oxbow.witness;

import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.witness.WitnessProgress.State;
import io.oxbow.witness.wire.Entries;
import io.oxbow.witness.wire.Join;
import io.oxbow.witness.wire.Query;
import io.oxbow.witness.wire.Read;
import io.oxbow.witness.wire.Reply;
import io.oxbow.witness.wire.Request;
import io.oxbow.witness.wire.Status;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A shipper's session with one witness: it joins, and then appends within a window of unsynced
 * bytes. If the witness drops an append, it joins again. Owned by the shipper's loop.
 */
final class WitnessStream implements WitnessLink.Handler {
  private static final long WINDOW_BYTES = 8 << 20;

  /** A witness that answers none of these gets no more until it does, or its link is closed. */
  private static final int MAX_UNANSWERED_QUERY_COUNT = 1_024;

  /** Receives a stream's events. */
  interface Listener {
    /** Returns whether the last entry in {@code status}, which answers a join, is the source's. */
    boolean verifyLastEntry(WitnessStream stream, Status status);

    boolean isCredentialRevoked(String credentialId);

    void onStatus(Status status);

    void onChange();
  }

  private record SentAppend(long lastIndex, int sizeBytes) {}

  private record SentQuery(long requestId, long round) {}

  private final String name;
  private final Lineage lineage;
  private final Listener listener;
  private final WitnessLink link;
  private final Deque<SentAppend> window = new ArrayDeque<>();
  private final Deque<SentQuery> unansweredQueries = new ArrayDeque<>();
  private final Map<Long, Consumer<Entries>> readsById = new HashMap<>();

  /** The latest status on this connection. */
  private @Nullable Status status;

  private long statusRequestId;
  private long answeredRound;
  private long pendingJoinId;
  private long connectionCount;
  private boolean isVerified;
  private boolean isStreaming;
  private long sentIndex;
  private long durableIndex;
  private long windowBytes;

  WitnessStream(
      Environment environment, EventLoop loop, String name, Lineage lineage, Listener listener) {
    this.name = name;
    this.lineage = lineage;
    this.listener = listener;
    this.link = new WitnessLink(environment, loop, name, this);
  }

  String getName() {
    return name;
  }

  /** Returns the latest status if the witness is connected and has a prefix of the log, or null. */
  @Nullable Status getVerifiedStatus() {
    return isVerified ? status : null;
  }

  /** Returns whether the latest status answers request {@code requestId} or a later one. */
  boolean hasAnswered(long requestId) {
    return statusRequestId >= requestId;
  }

  @Nullable Status findStatus() {
    return status;
  }

  /** Returns the last round whose query the latest status answers, or 0. */
  long getAnsweredRound() {
    return answeredRound;
  }

  void sendQuery(Query query, long round) {
    if (link.isOpen() && unansweredQueries.size() < MAX_UNANSWERED_QUERY_COUNT) {
      unansweredQueries.addLast(
          new SentQuery(link.send(Request.newBuilder().setQuery(query)), round));
    }
  }

  /** Changes whenever a connection ends, after which the witness may have another disk. */
  long getConnectionCount() {
    return connectionCount;
  }

  boolean isIntact() {
    return isVerified && status != null && status.getIsIntact();
  }

  long getSentIndex() {
    return sentIndex;
  }

  long getDurableIndex() {
    return durableIndex;
  }

  boolean canAppend() {
    return isStreaming && windowBytes < WINDOW_BYTES;
  }

  /** Sends an encoded append that ends with entry {@code lastIndex}. */
  void sendAppend(byte[] request, long lastIndex) {
    link.sendEncoded(request);
    sentIndex = lastIndex;
    if (lastIndex > durableIndex) {
      window.addLast(new SentAppend(lastIndex, request.length));
      windowBytes += request.length;
    }
  }

  /** Returns the id of {@code request}, for {@link #hasAnswered}. */
  long send(Request.Builder request) {
    return link.send(request);
  }

  /** Calls {@code onRead} once, with no entries if the connection ends first. */
  void read(Read read, Consumer<Entries> onRead) {
    readsById.put(link.send(Request.newBuilder().setRead(read)), onRead);
  }

  void runTick(Query query) {
    link.runTick();
    if (link.isOpen() && pendingJoinId == 0) {
      var _ = link.send(Request.newBuilder().setQuery(query));
      if (!isStreaming) {
        sendJoin();
      }
    }
  }

  WitnessProgress describeProgress(boolean awaitsPeers) {
    long firstIndex =
        status == null || status.getRangesCount() == 0
            ? 0
            : status.getRangesList().getLast().getFirstIndex();
    return new WitnessProgress(
        name,
        getState(awaitsPeers),
        firstIndex,
        durableIndex,
        status != null && status.getIsNearlyFull(),
        status != null && status.getHasBackup());
  }

  void close() {
    link.close();
  }

  @Override
  public boolean acceptsCredential(String credentialId) {
    return !listener.isCredentialRevoked(credentialId);
  }

  @Override
  public void onOpen() {
    sendJoin();
  }

  @Override
  public void onReply(Reply reply) {
    switch (reply.getBodyCase()) {
      case DURABLE_INDEX -> {
        if (isVerified) {
          recordAcknowledgement(reply.getDurableIndex());
        }
      }
      case STATUS -> handleStatus(reply.getRequestId(), reply.getStatus());
      case ENTRIES -> {
        Consumer<Entries> onRead = readsById.remove(reply.getRequestId());
        if (onRead != null) {
          onRead.accept(reply.getEntries());
        }
      }
      case BODY_NOT_SET -> {}
    }
    listener.onChange();
  }

  @Override
  public void onClose() {
    connectionCount++;
    status = null;
    answeredRound = 0;
    unansweredQueries.clear();
    pendingJoinId = 0;
    isVerified = false;
    isStreaming = false;
    readsById.values().forEach(onRead -> onRead.accept(Entries.getDefaultInstance()));
    readsById.clear();
    listener.onChange();
  }

  private void sendJoin() {
    Join.Builder join =
        Join.newBuilder().setLineage(lineage.toRecord()).setAcknowledgedIndex(durableIndex);
    pendingJoinId = link.send(Request.newBuilder().setJoin(join));
  }

  private void handleStatus(long requestId, Status latest) {
    status = latest;
    statusRequestId = requestId;
    while (!unansweredQueries.isEmpty() && hasAnswered(unansweredQueries.getFirst().requestId())) {
      answeredRound = unansweredQueries.removeFirst().round();
    }
    listener.onStatus(latest);
    if (pendingJoinId != 0 && requestId >= pendingJoinId) {
      pendingJoinId = 0;
      isVerified =
          lineage.equals(Messages.getLineage(latest)) && listener.verifyLastEntry(this, latest);
      isStreaming = isVerified;
      window.clear();
      windowBytes = 0;
      durableIndex = isVerified ? Messages.getLastIndex(latest) : 0;
      sentIndex = durableIndex;
    }
    isVerified &= latest.getPromise().getGeneration() <= lineage.getLast().generation();
    isStreaming &= latest.getAcceptsAppends();
  }

  private void recordAcknowledgement(long index) {
    durableIndex = Math.max(durableIndex, index);
    sentIndex = Math.max(sentIndex, index);
    while (!window.isEmpty() && window.getFirst().lastIndex() <= index) {
      windowBytes -= window.removeFirst().sizeBytes();
    }
  }

  private State getState(boolean awaitsPeers) {
    if (status == null) {
      return State.UNREACHABLE;
    } else if (!isVerified) {
      return State.CONFLICTING;
    } else if (status.getIsFull()) {
      return State.FULL;
    } else if (status.getIsIntact()) {
      return State.ACTIVE;
    }
    return awaitsPeers ? State.AWAITING_PEERS : State.CATCHING_UP;
  }
}
