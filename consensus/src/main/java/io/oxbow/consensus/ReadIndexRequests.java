package io.oxbow.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/**
 * A member's unanswered requests for a read index. One query to the leader is outstanding at a
 * time, and it answers only the requests that preceded it. Owned by the Raft loop.
 */
final class ReadIndexRequests {
  private static final int MAX_WAITING_COUNT = 65_536;
  private static final int TIMEOUT_IN_LEADER_TIMEOUTS = 3;

  private record Request(CompletableFuture<Long> result, long deadlineMillis) {}

  private final MemberContext context;
  private final LongConsumer querySender;
  private List<Request> queried = new ArrayList<>();
  private List<Request> waiting = new ArrayList<>();
  private long queryId;

  /**
   * Creates an empty set of requests.
   *
   * @param querySender asks the leader, if one is known, to answer the query of the given id
   */
  ReadIndexRequests(MemberContext context, LongConsumer querySender) {
    this.context = context;
    this.querySender = querySender;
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
      queryId++;
      querySender.accept(queryId);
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
      querySender.accept(queryId);
    }
  }

  void close() {
    failRequestsDueBy(Long.MAX_VALUE, "the log is closed");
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
