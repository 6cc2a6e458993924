package io.oxbow.checker;

import io.oxbow.checker.history.HistoryEvent.LateWrite;
import io.oxbow.checker.history.HistoryEvent.ListedWrite;
import io.oxbow.checker.history.HistoryEvent.Restore;
import io.oxbow.checker.history.HistoryEvent.Verdict;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Follows a history across restores. The other checks see only the CSNs that survive. A write with
 * a lost verdict must have a surviving one, which is the same unless the recovery lists the write.
 */
final class RestoreCheck {
  private final CheckResult result;
  private final List<Restore> restores = new ArrayList<>();
  private final Set<LateWrite> lateWrites = new HashSet<>();
  private final Set<ListedWrite> listedWrites = new HashSet<>();

  RestoreCheck(CheckResult result) {
    this.result = result;
  }

  void addRestore(Restore restore) {
    restores.add(restore);
  }

  void addLateWrite(LateWrite write) {
    lateWrites.add(write);
  }

  void addListedWrite(ListedWrite write) {
    listedWrites.add(write);
  }

  boolean isLost(long csn) {
    return !restores.isEmpty()
        && restores.stream()
            .anyMatch(restore -> restore.forkCsn() < csn && csn < restore.startCsn());
  }

  boolean followsRestore(long csn) {
    return restores.stream().anyMatch(restore -> restore.startCsn() < csn);
  }

  boolean isListedAsLate(Verdict verdict) {
    return !lateWrites.isEmpty()
        && lateWrites.contains(new LateWrite(verdict.session(), verdict.sequence()));
  }

  /** Returns whether {@code surviving} repeats the rejection {@code lost} without an execution. */
  static boolean repeatsRejection(Verdict lost, Verdict surviving) {
    return !lost.isCommitted()
        && !surviving.isCommitted()
        && (haveSameDetail(lost, surviving)
            || surviving.mayHideDetail(lost.detail())
            || "rejected_before_restore".equals(surviving.detail().get("code")));
  }

  private static boolean haveSameDetail(Verdict first, Verdict second) {
    return first.detail().equals(second.detail())
        || first.isUnreadableFormOf(second.detail())
        || second.isUnreadableFormOf(first.detail());
  }

  void checkRecovery(Verdict lost, @Nullable Verdict surviving) {
    if (surviving == null) {
      result.addViolation(
          Check.ACKNOWLEDGED_WRITE_SURVIVES, "no recovery ran the write of " + lost);
    } else if ((lost.outcome() != surviving.outcome() || !haveSameDetail(lost, surviving))
        && !listedWrites.contains(new ListedWrite(lost.session(), lost.sequence()))) {
      result.addViolation(
          Check.COMMIT_IS_DURABLE,
          "a recovery changed " + lost + " to " + surviving + " without listing it");
    }
  }
}
