package io.oxbow.checker;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** The violations in a history, and how much of it each kind of check examined. */
public final class CheckResult {
  private static final int MAX_MESSAGES_PER_CHECK = 5;

  /** What the checker counts, to show that a clean result is not an empty one. */
  public enum Counter {
    WRITES,
    VERDICTS,
    COMMITTED_WRITES,
    MERGED_WRITES,
    REPEATED_VERDICTS,
    READS,
    EXCLUSIVE_READS,
    REPLICA_DIGESTS,
    GOODS_TOTALS,
    OBSERVED_HOLDINGS,
    CHANGED_HOLDINGS,
    KEPT_CHOICES,
    LOST_CHOICES,
    QUARANTINE_REJECTIONS,
    UNCHANGED_RESULTS,
    CHANGED_RESULTS,
    FAILED_AUDIT_REQUESTS
  }

  private final Map<Check, Long> violationCounts = new EnumMap<>(Check.class);
  private final List<String> messages = new ArrayList<>();
  private final Map<Counter, long[]> counts = new EnumMap<>(Counter.class);

  CheckResult() {}

  public long getViolationCount() {
    return violationCounts.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Returns the number of violations of each check that failed. */
  public Map<Check, Long> getViolationCounts() {
    return new EnumMap<>(violationCounts);
  }

  /** Describes the first few violations of each check. Later ones often follow from them. */
  public List<String> getMessages() {
    return List.copyOf(messages);
  }

  public long getCount(Counter counter) {
    long[] count = counts.get(counter);
    return count == null ? 0 : count[0];
  }

  void incrementCount(Counter counter) {
    counts.computeIfAbsent(counter, _ -> new long[1])[0]++;
  }

  void addViolation(Check check, String message) {
    if (violationCounts.merge(check, 1L, Long::sum) <= MAX_MESSAGES_PER_CHECK) {
      messages.add(check.getDisplayName() + ": " + message);
    }
  }
}
