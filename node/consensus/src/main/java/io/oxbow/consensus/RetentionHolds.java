package io.oxbow.consensus;

import io.oxbow.consensus.wire.Report;
import java.util.Map;
import java.util.TreeMap;

/**
 * The entries that members need while they are rebuilt from a checkpoint. Every member retains
 * them, so a long rebuild outlasts a change of leader. Owned by the Raft loop.
 */
final class RetentionHolds {
  private static final int MAX_SILENT_TICKS = 60 * MemberContext.HEARTBEATS_PER_LEADER_TIMEOUT;

  private record Hold(long afterIndex, long expiryTick) {}

  private final Map<String, Hold> holdsByMember = new TreeMap<>();
  private long tickCount;

  void recordReport(String sender, Report report) {
    if (report.hasNeededAfterIndex()) {
      holdsByMember.put(
          sender, new Hold(report.getNeededAfterIndex(), tickCount + MAX_SILENT_TICKS));
    } else {
      holdsByMember.remove(sender);
    }
  }

  void runTick() {
    tickCount++;
    holdsByMember.values().removeIf(hold -> hold.expiryTick() < tickCount);
  }

  /** Returns the highest index that no member needs. */
  long getTruncationLimit() {
    return holdsByMember.values().stream().mapToLong(Hold::afterIndex).min().orElse(Long.MAX_VALUE);
  }
}
