package io.oxbow.checker;

import io.oxbow.checker.CheckResult.Counter;
import io.oxbow.checker.history.HistoryEvent.Read;
import io.oxbow.checker.history.HistoryEvent.Write;
import io.oxbow.checker.model.FreightModel;
import io.oxbow.checker.model.InitialRecords;
import io.oxbow.checker.model.ModelState;
import io.oxbow.checker.model.ModelState.Change;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;

/**
 * Checks one session's tentative reads of the records that only it writes.
 *
 * <p>A client cannot see the tentative order. But such records depend on this session's writes
 * alone, so every valid view shows them as they are after some prefix of those writes. The prefix
 * must include the writes that the token covers (read-your-writes), those within the view's CSN,
 * and those that an earlier read showed (monotonic reads). It cannot include a write that was not
 * yet issued.
 */
final class ExclusiveReadCheck {
  /** How far back to look in order to tell a stale view from one that never existed. */
  private static final int MAX_UNDO_WRITES = 4_096;

  /** A read, and the range of prefixes that explain it so far. */
  private static final class OpenRead {
    final Read read;
    long firstMatch = -1;
    long lastMatch = -1;

    OpenRead(Read read) {
      this.read = read;
    }
  }

  private final CheckResult result;
  private final ModelState state;
  private final FreightModel model;
  private final Deque<List<Change>> undoLog = new ArrayDeque<>();
  private final List<OpenRead> openReads = new ArrayList<>();

  /** Reads that showed a write before its acknowledgement, which binds the following reads. */
  private final List<OpenRead> earlyReads = new ArrayList<>();

  ExclusiveReadCheck(CheckResult result, InitialRecords initialRecords) {
    this.state = new ModelState(initialRecords);
    this.model = new FreightModel(state);
    this.result = result;
  }

  /** Adds a read whose token covers exactly the writes applied so far. */
  void addRead(Read read, long appliedSequence) {
    result.incrementCount(Counter.EXCLUSIVE_READS);
    earlyReads.removeIf(early -> early.firstMatch <= appliedSequence);
    OpenRead open = new OpenRead(read);
    matchRead(open, appliedSequence);
    openReads.add(open);
  }

  void applyWrite(Write write, boolean isDependencyRejected, long csn) {
    for (int index = 0; index < openReads.size(); index++) {
      if (openReads.get(index).read.context().issuedSequence() < write.sequence()) {
        closeRead(openReads.remove(index--));
      }
    }
    if (write.isExclusive() && !isDependencyRejected) {
      model.executeOperation(write.operation(), csn);
      undoLog.addFirst(state.getLastChanges());
      if (undoLog.size() > MAX_UNDO_WRITES) {
        undoLog.removeLast();
      }
    }
    for (OpenRead open : openReads) {
      if (csn <= open.read.csn()) {
        open.firstMatch = -1;
        open.lastMatch = -1;
      }
      matchRead(open, write.sequence());
    }
  }

  void finishSession() {
    openReads.forEach(this::closeRead);
  }

  private void matchRead(OpenRead open, long appliedSequence) {
    if (ReadSets.getObserved(open.read).equals(ReadSets.getExpected(open.read, state))) {
      open.firstMatch = open.firstMatch < 0 ? appliedSequence : open.firstMatch;
      open.lastMatch = appliedSequence;
    }
  }

  private void closeRead(OpenRead open) {
    Read read = open.read;
    if (open.firstMatch < 0) {
      String suffix = read + "; the model has " + ReadSets.getExpected(read, state);
      if (matchesEarlierPrefix(read)) {
        result.addViolation(Check.SESSION_GUARANTEES, "the view lacks an own write: " + suffix);
      } else {
        result.addViolation(Check.CONSISTENT_VIEW, "no prefix of the writes explains " + suffix);
      }
      return;
    }
    for (OpenRead early : earlyReads) {
      if (early.read.context().endMicros() < read.context().startMicros()
          && open.lastMatch < early.firstMatch) {
        result.addViolation(Check.SESSION_GUARANTEES, read + " is older than " + early.read);
      }
    }
    if (open.firstMatch > read.context().writtenSequence()) {
      earlyReads.add(open);
    }
  }

  private boolean matchesEarlierPrefix(Read read) {
    Map<String, Map<String, Object>> observed = ReadSets.getObserved(read);
    Map<String, Map<String, Object>> earlier = ReadSets.getExpected(read, state);
    for (List<Change> changes : undoLog) {
      for (Change change : changes.reversed()) {
        if (ReadSets.isCovered(read, change.partition(), change.key())) {
          earlier.compute(change.key(), (_, _) -> change.previousValue());
        }
      }
      if (earlier.equals(observed)) {
        return true;
      }
    }
    return false;
  }
}
