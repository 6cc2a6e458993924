package io.oxbow.replay;

import static io.oxbow.replay.memory.PagedHeap.NULL;

import io.oxbow.engine.value.CounterShift;
import io.oxbow.engine.value.Encoding;
import io.oxbow.runtime.Invariants;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Replays writes without executing them, if only a counter that they read and its total have
 * changed, and only within its {@link io.oxbow.engine.record.CounterRange}. Owned by the view's
 * thread.
 *
 * <p>A shift turns a write's recorded execution into the one for another input, so it keeps the
 * invariant of {@link ScopedPass} at any time. It therefore follows the key's chain, one run at a
 * time, ahead of the visit queue, up to an access that has a pending change or needs an execution.
 * It starts no run after a queued write, which may change the counter again.
 */
final class CounterShifter {
  /** About as costly as one execution. */
  private static final int MAX_SHIFTS_PER_STEP = 16;

  private final AbstractView view;
  private final AccessTable accesses;
  private final CounterRunTable runs;
  private final KeyTable keys;
  private final WriteTable writes;

  CounterShifter(AbstractView view, TailTables tables) {
    this.view = view;
    accesses = tables.accesses();
    runs = tables.counterRuns();
    keys = tables.keys();
    writes = tables.writes();
  }

  /** Returns the only access of {@code visit} whose input has changed, if it has a range. */
  @Nullable KeyAccess findChangedCounter(AccessSet visit) {
    KeyAccess changed = null;
    for (KeyAccess access : visit.getAccesses()) {
      if (access.hasOldInput && !Arrays.equals(access.oldInput, visit.getInput(access))) {
        if (changed != null || accesses.getCounterRun(access.oldNode) == NULL) {
          return null;
        }
        changed = access;
      }
    }
    return changed;
  }

  /** Shifts {@code access} and its successors, or returns false if its write must run. */
  boolean tryShift(KeyAccess access) {
    byte[] oldValue = Objects.requireNonNull(access.oldInput);
    byte[] addedTotal = findAddedTotal(access);
    CounterShift shift =
        CounterShift.findShift(
            addedTotal == null ? oldValue : CounterShift.addZeroField(oldValue, addedTotal),
            access.input);
    if (shift == null) {
      return false;
    }
    int node = access.oldNode;
    int shiftCount = 0;
    while (node != NULL
        && shiftCount < MAX_SHIFTS_PER_STEP
        && !accesses.hasObservedInput(node)
        && !writes.hasQueuedVisitBefore(accesses.getWriteNode(node))
        && accesses.getCounterRun(node) != NULL
        && (addedTotal == null
            || Arrays.equals(addedTotal, runs.findAbsentTotal(accesses.getCounterRun(node))))
        && runs.allowsShift(accesses.getCounterRun(node), shift)) {
      int run = accesses.getCounterRun(node);
      Invariants.check(runs.getFirstMember(run) == node, "a shift began within a counter run");
      int last = runs.getLastMember(run);
      if (accesses.isWriter(last)) {
        oldValue = Objects.requireNonNull(accesses.loadOutput(last));
        if (accesses.getLastWriter(access.keyNode) == last) {
          keys.freezeNode(access.keyNode);
        }
      }
      if (addedTotal != null) {
        runs.addTotal(run);
      }
      runs.addShift(run, shift);
      shiftCount++;
      node = accesses.findNextOfKey(last);
    }
    if (shiftCount > 0) {
      view.countShiftedRuns(shiftCount);
      accesses.invalidateNode(node, oldValue);
    }
    return shiftCount > 0;
  }

  /** Returns the name of the total that the input has gained, as from a record's first receipt. */
  private byte @Nullable [] findAddedTotal(KeyAccess access) {
    byte[] name = runs.findAbsentTotal(accesses.getCounterRun(access.oldNode));
    byte[] input = access.input;
    return (name != null
            && input != null
            && input[0] == Encoding.MAP
            && CounterShift.findFieldIndex(input, name) != CounterShift.NO_FIELD)
        ? name
        : null;
  }
}
