package io.oxbow.consensus;

import io.oxbow.consensus.wire.Membership;
import io.oxbow.consensus.wire.Report;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The latest report of each peer. Its age is counted in ticks, so that a pause of this node is not
 * taken for a peer's silence. Owned by the Raft loop.
 */
final class PeerReports {
  private record ReceivedReport(Report report, long tick) {}

  private final Map<String, ReceivedReport> reportsByPeer = new TreeMap<>();
  private long tickCount;

  void runTick() {
    tickCount++;
  }

  long getTickCount() {
    return tickCount;
  }

  /** Returns the tick that {@code peer} put into its latest report, or 0. */
  long getReportedTick(String peer) {
    ReceivedReport received = reportsByPeer.get(peer);
    return received == null ? 0 : received.report().getTick();
  }

  boolean hasRecentReport(String peer, Predicate<Report> condition) {
    Report report = findRecentReport(peer);
    return report != null && condition.test(report);
  }

  /** Returns whether {@code peer} reports, and has recently received a report of this member. */
  boolean isReachable(String peer) {
    return hasRecentReport(
        peer,
        report ->
            tickCount - report.getEchoedTick() <= 2 * MemberContext.HEARTBEATS_PER_LEADER_TIMEOUT);
  }

  void recordReport(String peer, Report report) {
    reportsByPeer.put(peer, new ReceivedReport(report, tickCount));
  }

  boolean hasReport(String peer) {
    return reportsByPeer.containsKey(peer);
  }

  void removeReport(String peer) {
    reportsByPeer.remove(peer);
  }

  /**
   * Returns the latest of {@code own} and the recently reported memberships. A member's own log may
   * name only voters that are gone: an empty one starts with the founders.
   */
  Membership findLatestMembership(Membership own) {
    Membership latest = own;
    for (String peer : reportsByPeer.keySet()) {
      Report report = findRecentReport(peer);
      if (report != null && report.getLatestMembership().getIndex() > latest.getIndex()) {
        latest = report.getLatestMembership();
      }
    }
    return latest;
  }

  /** Returns the report of {@code peer}, unless it is older than the leader timeout. */
  @Nullable Report findRecentReport(String peer) {
    ReceivedReport received = reportsByPeer.get(peer);
    return received == null
            || tickCount - received.tick() > MemberContext.HEARTBEATS_PER_LEADER_TIMEOUT
        ? null
        : received.report();
  }
}
