package io.oxbow.commit.recovery;

import com.google.protobuf.ByteString;
import io.oxbow.commit.state.RecoveryRecords;
import io.oxbow.commit.state.StoredVerdicts;
import io.oxbow.engine.Catalog;
import io.oxbow.engine.Histories;
import io.oxbow.engine.RecordKey;
import io.oxbow.engine.RecoveredExecutor;
import io.oxbow.engine.SessionKey;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateCursor;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.CatalogChange;
import io.oxbow.replication.wire.RecoveryStep;
import io.oxbow.replication.wire.ReplayRules;
import io.oxbow.replication.wire.ReportedWrite;
import io.oxbow.replication.wire.ReportedWrites;
import io.oxbow.replication.wire.SessionEnd;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Plans the steps of one round's replay. It reads on a reader.
 *
 * @param incompleteSets the replica sets whose missing reports may fill the gaps in their sessions
 */
record ReplayPlanner(RecoveryRecords keys, Set<String> incompleteSets) {
  private static final int STEP_BYTES = 1 << 20;
  private static final int MIN_STEP_WRITES = 4;

  /** Returns the step that follows the one with the writes {@code previousStep}, which has run. */
  RecoveryStep.Builder planStep(StateView view, List<ReportedWrite> previousStep) {
    ReportedWrites writes = readStagedWrites(view, previousStep);
    if (writes.getWritesCount() == 0) {
      return RecoveryStep.newBuilder().setFinish(true).addAllHeldReplicaSets(findHeldSets(view));
    }
    ReplayRules.Builder rules =
        ReplayRules.newBuilder().addAllIncompleteReplicaSets(incompleteSets);
    addCatalogChanges(view, rules);
    return RecoveryStep.newBuilder().setReplay(writes).setRules(rules);
  }

  /**
   * Returns at most twice as many writes as the previous step has visited. The logs keep a step
   * whole, so full steps that a budget ends early would make them grow quadratically.
   *
   * <p>The writes are of one generation. A step may postpone a write to a later generation, whose
   * writes must therefore be read after that step has run.
   */
  private ReportedWrites readStagedWrites(StateView view, List<ReportedWrite> previousStep) {
    KeyRange range = KeyRange.ofPrefix(keys.getStagedPrefix());
    long maxWriteCount = Long.MAX_VALUE;
    if (!previousStep.isEmpty()) {
      // A deposed leader may read another step's count, and its own step is then dropped.
      int visitedCount = Math.min(keys.readTotals(view).getVisitedCount(), previousStep.size());
      range =
          visitedCount == 0
              ? range.startAt(keys.createStagedKey(previousStep.getFirst()))
              : range.startAfter(keys.createStagedKey(previousStep.get(visitedCount - 1)));
      maxWriteCount = Math.max(MIN_STEP_WRITES, 2L * visitedCount);
    }
    ReportedWrites.Builder writes = ReportedWrites.newBuilder();
    try (StateCursor cursor = view.openCursor(range, StateCursor.Direction.ASCENDING)) {
      long bytes = 0;
      for (Effect record;
          bytes < STEP_BYTES
              && writes.getWritesCount() < maxWriteCount
              && (record = cursor.readNextLive()) != null; ) {
        ReportedWrite write = RecoveryRecords.decodeValue(ReportedWrite.parser(), record.value());
        if (writes.getWritesCount() > 0
            && getSortGeneration(write) != getSortGeneration(writes.getWrites(0))) {
          break;
        }
        writes.addWrites(write);
        bytes += record.getSizeBytes();
      }
    }
    return writes.build();
  }

  private static int getSortGeneration(ReportedWrite write) {
    return Histories.getGeneration(RecoveryRecords.getSortCsn(write));
  }

  /**
   * Lists the records that were written since a restore. One that no node has reported follows all
   * of their verdicts.
   */
  private void addCatalogChanges(StateView view, ReplayRules.Builder rules) {
    RecordKey prefix = RecordKey.of(Catalog.SYSTEM_PARTITION, "");
    for (Effect record : view.scan(prefix, null, Integer.MAX_VALUE)) {
      if (Histories.getGeneration(record.version()) > 0
          && RecoveredExecutor.isOrderedRecord(record.key())) {
        String key = record.key().getKey();
        byte[] reported = view.readValue(keys.createCatalogChangeKey(key));
        rules.addCatalogChanges(
            reported == null
                ? CatalogChange.newBuilder().setKey(key).setCsn(record.version()).build()
                : RecoveryRecords.decodeValue(CatalogChange.parser(), reported));
      }
    }
  }

  /**
   * Returns the sets that have staged writes left, or a verdict of a write that no report holds.
   * Their sessions' newer writes would overtake those if the nodes followed the history.
   */
  private Set<String> findHeldSets(StateView view) {
    Set<String> heldSets = new TreeSet<>();
    try (StateCursor cursor =
        view.openCursor(
            KeyRange.ofPrefix(keys.getStagedPrefix()), StateCursor.Direction.ASCENDING)) {
      for (Effect record; (record = cursor.readNextLive()) != null; ) {
        heldSets.add(
            RecoveryRecords.decodeValue(ReportedWrite.parser(), record.value()).getReplicaSet());
      }
    }
    for (String set : incompleteSets) {
      if (!heldSets.contains(set) && hasUndecidedSessionEnd(view, set)) {
        heldSets.add(set);
      }
    }
    return heldSets;
  }

  private boolean hasUndecidedSessionEnd(StateView view, String replicaSet) {
    KeyRange range = KeyRange.ofPrefix(keys.createSessionEndKey(replicaSet, ByteString.EMPTY));
    try (StateCursor cursor = view.openCursor(range, StateCursor.Direction.ASCENDING)) {
      for (Effect record; (record = cursor.readNextLive()) != null; ) {
        SessionEnd end = RecoveryRecords.decodeValue(SessionEnd.parser(), record.value());
        SessionKey session = SessionKey.wrap(end.getSessionKey().toByteArray());
        if (!StoredVerdicts.readSession(view, session).isDecided(end.getSequence())) {
          return true;
        }
      }
    }
    return false;
  }
}
