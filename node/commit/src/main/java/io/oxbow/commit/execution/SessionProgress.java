package io.oxbow.commit.execution;

import io.oxbow.commit.execution.records.Slot;
import io.oxbow.commit.state.SessionRecord;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.replication.VerdictRun;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One session within one command. */
final class SessionProgress {
  final SessionKey key;
  final Slot slot;

  /** The record as of the current pass, or null before the pass has read it. */
  @Nullable SessionRecord record;

  /** The CSN of the session's last executed write in the current pass; 0 without one. */
  long lastCsn;

  /** The partitions that need a mark after the current pass. */
  final List<String> partitionsToMark = new ArrayList<>(2);

  /** Consecutive writes mostly add the same instance. */
  private List<String> lastAddedPartitions = List.of();

  /** What the session's verdicts take if they equal their predictions or hints. */
  long expectedVerdictBytes;

  /** The writes that a provisional pass has decided, in order. */
  final List<DecisionRecorder.Decision> decisions = new ArrayList<>(2);

  /** The marks and exceptions that the current pass has written for the session's writes. */
  final List<Slot> derivedSlots = new ArrayList<>(2);

  /** Whether its verdicts bear on another session, on a reply, or the reverse. */
  boolean hasExternalDependency;

  /** The runs that the final pass has started, oldest first. */
  final List<VerdictWriter.OpenRun> runs = new ArrayList<>(1);

  /** The last stored run that a duplicate needed, since duplicates come in sequence. */
  @Nullable VerdictRun storedRun;

  String storedRunSet = "";

  SessionProgress(SessionKey key, Slot slot) {
    this.key = key;
    this.slot = slot;
  }

  void clearVerdicts() {
    runs.clear();
    decisions.clear();
    derivedSlots.clear();
    storedRun = null;
  }

  @SuppressWarnings("ReferenceEquality")
  void addPartitionsToMark(List<String> partitions) {
    if (partitions == lastAddedPartitions && !partitionsToMark.isEmpty()) {
      return;
    }
    lastAddedPartitions = partitions;
    for (int index = 0; index < partitions.size(); index++) {
      if (!partitionsToMark.contains(partitions.get(index))) {
        partitionsToMark.add(partitions.get(index));
      }
    }
  }
}
