package io.oxbow.commit.recovery;

import com.google.protobuf.ByteString;
import io.oxbow.commit.state.RecoveryRecords;
import io.oxbow.commit.state.StoredVerdicts;
import io.oxbow.engine.Histories;
import io.oxbow.engine.RecoveredExecutor;
import io.oxbow.engine.SessionKey;
import io.oxbow.replication.CatalogChanges;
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
import org.jspecify.annotations.Nullable;

/**
 * Plans the steps of one round's replay. It reads on a reader.
 *
 * @param incompleteSets the replica sets whose missing reports may fill the gaps in sessions
 * @param hasAllReports false also if the admin has given up on the missing ones
 */
record ReplayPlanner(
    RecoveryRecords keys, Set<String> incompleteSets, boolean hasAllReports, NotePlacement notes) {
  private static final int STEP_BYTES = 1 << 20;
  private static final int MIN_STEP_WRITES = 4;

  /**
   * Returns the step that follows the one with the writes {@code previousStep}, which has run.
   * Returns null if the first round cannot go on without the missing reports.
   */
  RecoveryStep.@Nullable Builder planStep(StateView view, List<ReportedWrite> previousStep) {
    List<ReportedWrite> writes = readStagedWrites(view, previousStep).getWritesList();
    long nextCsn =
        writes.isEmpty() ? Long.MAX_VALUE : RecoveryRecords.getSortCsn(writes.getFirst());
    ReplayRules.Builder rules =
        ReplayRules.newBuilder()
            .addAllIncompleteReplicaSets(incompleteSets)
            .setOpensVersions(true)
            .setGrantsScheduledRights(true);
    if (!previousStep.isEmpty()) {
      rules.addAllStalledReplicaSets(keys.readTotals(view).getStalledReplicaSetsList());
      rules.addAllStalledPartitions(keys.readTotals(view).getStalledPartitionsList());
    }
    RecoveryStep.Builder positions = RecoveryStep.newBuilder();
    // A late round follows all changes anyway, and an undo runs the lost ones in order.
    boolean isFirstRound = keys.readTotals(view).getAuthorizedCsn() == 0;
    boolean repeatsChanges = isFirstRound && view.get(keys.getUndoKey()) == null;
    notes.addRules(rules, /* runsArchivedWrites= */ isFirstRound && !repeatsChanges);
    IndexRedefinitions indexes = new IndexRedefinitions(view, keys);
    RecoveryStep.Builder redefinition = indexes.planStep(nextCsn);
    if (redefinition != null && !indexes.mustKeepDefinition(redefinition)) {
      return redefinition;
    }
    if (redefinition != null) {
      if (isFirstRound) {
        // After the authorization, the fleet's new writes would meet the former definition.
        return null;
      }
      // The later writes need the new definition, so they stay staged with the held ones.
      writes = List.of();
      nextCsn = Long.MAX_VALUE;
    }
    long endCsn = indexes.findNextCsn(nextCsn);
    for (CatalogChange change :
        CatalogChanges.readChanges(view, csn -> Histories.getGeneration(csn) > 0)) {
      long oldCsn = findOldCsn(view, change, Histories.getGeneration(nextCsn));
      long lostPositionCsn = findOldCsn(view, change, Histories.getGeneration(change.getCsn()));
      boolean precedesFork = lostPositionCsn != change.getCsn();
      rules.addCatalogChanges(
          CatalogChange.newBuilder()
              .setKey(change.getKey())
              .setCsn(oldCsn)
              .setPrecedesFork(precedesFork));
      if (precedesFork ? isFirstRound : repeatsChanges && isUnmarked(view, change)) {
        long positionCsn = precedesFork ? lostPositionCsn : oldCsn;
        if (positionCsn < nextCsn) {
          positions.addReachedChanges(change.getKey());
        } else {
          endCsn = Math.min(endCsn, positionCsn);
        }
      }
    }
    if (positions.getReachedChangesCount() > 0) {
      return positions;
    }
    if (writes.isEmpty()) {
      return RecoveryStep.newBuilder().setFinish(true).addAllHeldReplicaSets(findHeldSets(view));
    }
    ReportedWrites.Builder replay = ReportedWrites.newBuilder();
    for (ReportedWrite write : writes) {
      if (RecoveryRecords.getSortCsn(write) <= endCsn) {
        replay.addWrites(
            write.toBuilder()
                // This also makes the field present.
                .setPrecedesCutoffs(write.getPrecedesCutoffs())
                // The set that had the write's exception may be missing.
                .setUnlisted(hasAllReports && write.getUnlisted()));
      }
    }
    return RecoveryStep.newBuilder().setReplay(replay).setRules(rules);
  }

  /** Returns whether an admin repeated the change in this history, and it has no position yet. */
  private boolean isUnmarked(StateView view, CatalogChange change) {
    Effect position = view.get(RecoveredExecutor.createPositionKey(change.getKey()));
    return Histories.getGeneration(change.getCsn()) == keys.generation()
        && (position == null || position.version() < change.getCsn());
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

  /** A change that no node of {@code generation} has reported follows all of their verdicts. */
  private long findOldCsn(StateView view, CatalogChange change, int generation) {
    byte[] reported =
        generation >= keys.generation()
            ? null
            : view.readValue(keys.createCatalogChangeKey(generation, change.getKey()));
    return reported == null
        ? change.getCsn()
        : RecoveryRecords.decodeValue(CatalogChange.parser(), reported).getCsn();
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
