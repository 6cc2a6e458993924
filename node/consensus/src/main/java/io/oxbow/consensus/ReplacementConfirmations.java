package io.oxbow.consensus;

import io.oxbow.consensus.wire.Membership;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Withholds the result of a replacement until a quorum of the voters has recorded it as committed.
 * The operator then switches the old member off, and it may be the only one that knew. Restarted
 * members would wait for reports from four of the six earlier voters. Owned by the Raft loop.
 */
final class ReplacementConfirmations {
  private record Waiter(String oldMember, CompletableFuture<Void> result) {}

  private final List<Waiter> waiters = new ArrayList<>();

  /** Returns the future that the leader completes once it has committed the removal. */
  CompletableFuture<Void> awaitConfirmation(String oldMember, CompletableFuture<Void> result) {
    CompletableFuture<Void> removal = new CompletableFuture<>();
    var _ =
        removal.whenComplete(
            (_, failure) -> {
              if (failure == null) {
                waiters.add(new Waiter(oldMember, result));
              } else {
                result.completeExceptionally(failure);
              }
            });
    return removal;
  }

  void completeConfirmed(String ownName, Membership committed, PeerReports reports) {
    for (Waiter waiter : List.copyOf(waiters)) {
      if (Quorums.isQuorum(
          committed, voter -> voter.equals(ownName) || hasRecorded(voter, waiter, reports))) {
        waiters.remove(waiter);
        waiter.result().complete(null);
      }
    }
  }

  private static boolean hasRecorded(String voter, Waiter waiter, PeerReports reports) {
    return reports.hasRecentReport(
        voter,
        report -> report.getCommittedMembership().getRetiredList().contains(waiter.oldMember()));
  }
}
