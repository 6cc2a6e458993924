package io.oxbow.consensus;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Finds the peers that have yet to execute what this member did a while ago. Owned by the Raft
 * loop.
 */
final class LaggingPeers {
  /** A peer's report is up to one tick old, so it lags by at least three. */
  private static final int LAG_TICKS = 4;

  private final PeerReports reports;

  /** This member's applied index at each of the last ticks. */
  private final Deque<Long> appliedIndexes = new ArrayDeque<>();

  private List<String> names = List.of();

  LaggingPeers(PeerReports reports) {
    this.reports = reports;
  }

  /** Runs once per heartbeat interval. */
  void runTick(long appliedIndex, List<String> peers) {
    appliedIndexes.addLast(appliedIndex);
    if (appliedIndexes.size() > LAG_TICKS + 1) {
      appliedIndexes.removeFirst();
    }
    long expectedIndex = appliedIndexes.getFirst();
    names =
        peers.stream()
            .filter(
                peer ->
                    !reports.hasRecentReport(
                        peer, report -> report.getAppliedIndex() >= expectedIndex))
            .toList();
  }

  List<String> getNames() {
    return names;
  }
}
