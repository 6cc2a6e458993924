package io.oxbow.site.replica;

import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.VerdictRun;
import java.util.Arrays;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.LongSupplier;

/**
 * Each session's recent rejections, which spares {@code requires} a seek in the store. All prefixes
 * that frames derive from one loaded prefix share an index. {@link FrameApplier} adds a frame's
 * runs before its prefix exists, and the main loop queries.
 */
final class RejectionIndex {
  static final int MAX_SESSION_COUNT = 4096;
  static final int MAX_REJECTIONS_PER_SESSION = 32;

  /** Lists, in ascending order, every rejected sequence from {@code firstSequence} on. */
  private static final class Window {
    final long firstSequence;
    final long[] rejectedSequences;

    Window(long firstSequence, long[] rejectedSequences) {
      this.firstSequence = firstSequence;
      this.rejectedSequences = rejectedSequences;
    }

    long getLastRejection() {
      return rejectedSequences.length == 0
          ? firstSequence - 1
          : rejectedSequences[rejectedSequences.length - 1];
    }

    Window withRejection(long sequence) {
      int count = rejectedSequences.length;
      boolean isFull = count == MAX_REJECTIONS_PER_SESSION;
      long[] sequences = Arrays.copyOfRange(rejectedSequences, isFull ? 1 : 0, count + 1);
      sequences[sequences.length - 1] = sequence;
      return new Window(isFull ? rejectedSequences[0] + 1 : firstSequence, sequences);
    }
  }

  private final ConcurrentMap<SessionKey, Window> windows = new ConcurrentHashMap<>();

  /**
   * Adds a run from the next frames. No run may be left out.
   *
   * @param readLastSequence reads the end of the session's last run so far, or any later sequence
   */
  void addRun(SessionKey session, VerdictRun run, LongSupplier readLastSequence) {
    // Retention rewrites old runs, which say nothing about the sequences after them.
    if (run.isExpired()) {
      return;
    }
    Window window = windows.get(session);
    // The run of a retried or late write may precede others, which no window would then list.
    if (window == null
        ? run.lastSequence() < readLastSequence.getAsLong()
        : run.firstSequence() <= window.getLastRejection()) {
      windows.remove(session);
      return;
    }
    if (window == null) {
      if (windows.size() >= MAX_SESSION_COUNT) {
        windows.clear();
      }
      window = new Window(run.firstSequence(), new long[0]);
    }
    for (Verdict verdict : run.verdicts()) {
      if (verdict.outcome() == Outcome.CONFLICT) {
        window = window.withRejection(verdict.sequence());
      }
    }
    windows.put(session, window);
  }

  /** Returns false only if no prefix that shares this index has a rejection of the write. */
  boolean mayBeRejected(SessionKey session, long sequence) {
    Window window = windows.get(session);
    return window == null
        || sequence < window.firstSequence
        || Arrays.binarySearch(window.rejectedSequences, sequence) >= 0;
  }
}
