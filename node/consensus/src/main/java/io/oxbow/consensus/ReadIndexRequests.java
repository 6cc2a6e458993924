package io.oxbow.consensus;

import io.oxbow.consensus.wire.Envelope;
import io.oxbow.consensus.wire.ReadIndexRequest;
import io.oxbow.consensus.wire.ReadIndexResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * A member's unanswered requests for a read index. One query to the leader is outstanding at a
 * time, and it answers only the requests that preceded it. Owned by the Raft loop.
 */
final class ReadIndexRequests {
  private static final int MAX_WAITING_COUNT = 65_536;
  private static final int TIMEOUT_IN_LEADER_TIMEOUTS = 3;

  private record Request(CompletableFuture<Long> result, long deadlineMillis) {}

  private final MemberContext context;
  private final Messenger messenger;
  private final Supplier<RaftCore> currentCore;
  private final Consumer<LongConsumer> confirmLeadership;
  private List<Request> queried = new ArrayList<>();
  private List<Request> waiting = new ArrayList<>();
  private long queryId;

  /**
   * Creates an empty set of requests.
   *
   * @param currentCore the member's core, which a checkpoint replaces
   * @param confirmLeadership passes a read index to its argument, if this member proves it leads
   */
  ReadIndexRequests(
      MemberContext context,
      Messenger messenger,
      Supplier<RaftCore> currentCore,
      Consumer<LongConsumer> confirmLeadership) {
    this.context = context;
    this.messenger = messenger;
    this.currentCore = currentCore;
    this.confirmLeadership = confirmLeadership;
  }

  void add(CompletableFuture<Long> result) {
    if (waiting.size() >= MAX_WAITING_COUNT) {
      result.completeExceptionally(
          new ConsensusException(MAX_WAITING_COUNT + " read index requests are already waiting"));
      return;
    }
    waiting.add(new Request(result, context.getMonotonicMillis() + getTimeoutMillis()));
  }

  /** Starts a query for the waiting requests, unless one is outstanding. */
  void sendNextQuery() {
    if (queried.isEmpty() && !waiting.isEmpty()) {
      queried = waiting;
      waiting = new ArrayList<>();
      sendQuery(++queryId);
    }
  }

  void handleAnswer(long answeredQueryId, long index) {
    if (answeredQueryId == queryId) {
      queried.forEach(request -> request.result().complete(index));
      queried.clear();
    }
  }

  /** Fails overdue requests and repeats the query, which a leader change may have lost. */
  void runTick() {
    long nowMillis = context.getMonotonicMillis();
    failRequestsDueBy(nowMillis, "no leader answered within " + getTimeoutMillis() + " ms");
    if (!queried.isEmpty()) {
      sendQuery(queryId);
    }
  }

  void close() {
    failRequestsDueBy(Long.MAX_VALUE, "the log is closed");
  }

  /** Answers another member's query, unless this member fails to prove that it leads. */
  void answerQuery(String sender, ReadIndexRequest request) {
    ReadIndexResponse.Builder response =
        ReadIndexResponse.newBuilder().setRequestId(request.getRequestId());
    confirmLeadership.accept(
        index ->
            messenger.send(
                sender, Envelope.newBuilder().setReadIndexResponse(response.setIndex(index))));
  }

  private void sendQuery(long sentQueryId) {
    RaftCore core = currentCore.get();
    String leader = core.getLeader();
    if (core.isLeader()) {
      confirmLeadership.accept(index -> handleAnswer(sentQueryId, index));
    } else if (leader != null) {
      ReadIndexRequest.Builder request = ReadIndexRequest.newBuilder().setRequestId(sentQueryId);
      messenger.send(leader, Envelope.newBuilder().setReadIndexRequest(request));
    }
  }

  private void failRequestsDueBy(long deadlineMillis, String reason) {
    for (List<Request> requests : List.of(queried, waiting)) {
      for (Request request : requests) {
        if (request.deadlineMillis() <= deadlineMillis) {
          request
              .result()
              .completeExceptionally(new ConsensusException("no read index: " + reason));
        }
      }
      requests.removeIf(request -> request.result().isDone());
    }
  }

  private long getTimeoutMillis() {
    return (long) TIMEOUT_IN_LEADER_TIMEOUTS * context.settings().leaderTimeoutMillis();
  }
}
