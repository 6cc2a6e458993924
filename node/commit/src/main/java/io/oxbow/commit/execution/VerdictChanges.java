package io.oxbow.commit.execution;

import io.oxbow.engine.record.ExceptionCause;
import io.oxbow.engine.record.Outcome;
import io.oxbow.replication.GapListings;
import io.oxbow.replication.Verdict;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Compares a resubmitted write's verdict with the one that a restore lost. */
public final class VerdictChanges {
  private VerdictChanges() {}

  public static boolean isChanged(Verdict previous, @Nullable Verdict current) {
    if (current == null) {
      return previous.outcome() != Outcome.CONFLICT;
    }
    return previous.outcome() != current.outcome()
        || !(Arrays.equals(previous.detail(), current.detail())
            || Arrays.equals(previous.detail(), current.withholdDetail().detail())
            || current.isLostFormOf(previous)
            || previous.isLostFormOf(current));
  }

  /**
   * Returns the cause with which a write is listed whose verdict is no longer {@code previous},
   * which is null if it has expired.
   */
  public static byte[] createCause(@Nullable Verdict previous) {
    return ExceptionCause.create(
            GapListings.VERDICT_CHANGED,
            "a restore lost the write's first verdict, and its recovery gave another",
            previous == null ? Map.of() : describeVerdict(previous))
        .reason();
  }

  static Map<String, Object> describeVerdict(Verdict previous) {
    return Map.of(
        "previous_csn",
        previous.csn(),
        "previous_outcome",
        previous.outcome().name().toLowerCase(Locale.ROOT));
  }
}
