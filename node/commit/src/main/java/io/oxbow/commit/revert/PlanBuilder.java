package io.oxbow.commit.revert;

import io.oxbow.commit.execution.WriteImages;
import io.oxbow.commit.execution.replay.CommandReplayer;
import io.oxbow.commit.log.WriteLog;
import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.analysis.RevertPlanner;
import io.oxbow.engine.builtin.RevertProcedures;
import io.oxbow.engine.builtin.RevertStep;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.StateView;
import io.oxbow.storage.Disk;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Builds one plan. It replays the member's write log on a scratch copy of an earlier state, which
 * gives the chosen writes' images, and then runs their compensations on top of the present state,
 * keeping nothing. It blocks.
 */
final class PlanBuilder {
  private final CommitState state;
  private final CsnSelection selection;
  private final long maxPlanBytes;
  private final RevertPlanner planner;

  /** Newest first. */
  private final ArrayDeque<PlannedRevert> reverts = new ArrayDeque<>();

  private final Set<Long> emptyRangeStarts;
  private long byteCount;
  private long remainingThroughCsn;

  PlanBuilder(CommitState state, CsnSelection selection, long maxPlanBytes) {
    this.state = state;
    this.selection = selection;
    this.maxPlanBytes = maxPlanBytes;
    planner = new RevertPlanner(state.getApplied().catalog());
    emptyRangeStarts = new TreeSet<>(selection.listRangeStarts());
  }

  /** {@code replayer} must be at a state before the first chosen write. */
  void collectWrites(CommandReplayer replayer, Disk scratch) {
    replayer.observeWrites(csn -> selection.findRangeStart(csn) != 0, this::addWrite);
    while (replayer.getCsn() < selection.getLastCsn()) {
      ScratchSpace.checkFreeBytes(scratch, 0);
      long csn = replayer.getCsn();
      WriteLog.EncodedRecord record = state.useStore(_ -> state.getWriteLog().readRecordAfter(csn));
      if (record == null || record.getFromCsn() > csn) {
        throw new RevertException(
            "this member's write log lacks the commits after CSN %d; use a later backup, or another member"
                .formatted(csn));
      }
      replayer.replayRecord(record, Long.MAX_VALUE);
    }
  }

  /** A mistyped CSN must not look like a success. */
  void checkEveryRangeHasAWrite() {
    if (!emptyRangeStarts.isEmpty()) {
      throw new RevertException(
          "no write has committed a change at CSN %d, or in the range that starts there; see `oxbow log`"
              .formatted(emptyRangeStarts.iterator().next()));
    }
  }

  RevertPlan predictOutcomes(Caller caller, long nowMillis) {
    return state.readView(
        view -> {
          Catalog catalog = state.getApplied().catalog();
          WriteExecutor executor = WriteExecutor.createForCommitGroup();
          Overlay overlay = new Overlay(view, new HashMap<>());
          for (PlannedRevert revert : reverts) {
            RevertStep step = revert.step;
            if (step != null) {
              WriteRequest request = step.createRequest(RevertStep.Phase.PREDICT, "revert", 1);
              Write write =
                  Write.create(
                      request.withCsns(view.getPosition().getCsn(), 0),
                      caller,
                      Catalog.HEADQUARTERS,
                      nowMillis);
              revert.isAnnounced = step.records().readAwaitedRounds(overlay) != null;
              recordPrediction(revert, executor.execute(catalog, write, overlay), overlay);
            }
          }
          return new RevertPlan(List.copyOf(reverts), selection.getLastCsn(), remainingThroughCsn);
        });
  }

  private static void recordPrediction(PlannedRevert revert, Execution execution, Overlay overlay) {
    byte[] reason = execution.getReason();
    if (reason != null) {
      revert.recordRejection(reason);
    }
    if (revert.reason != null
        && revert.reason.get("details") instanceof Map<?, ?> details
        && details.get("partition") instanceof String partition
        && details.get("key") instanceof String key) {
      Effect record = overlay.view().get(RecordKey.of(partition, key));
      revert.changedAtCsn = record == null || record.version() <= revert.csn ? 0 : record.version();
    }
    for (int index = 0; index < execution.getEffectCount(); index++) {
      overlay.rows().put(execution.getEffectKey(index), execution.getEffectValue(index));
    }
  }

  private void addWrite(WriteImages images) {
    long csn = images.verdict().csn();
    if (images.verdict().outcome() == Outcome.CONFLICT) {
      return;
    }
    try {
      for (RevertStep step :
          planner.planSteps(csn, images.write(), images.verdict().detail(), images.changes())) {
        addRevert(new PlannedRevert(csn, images.write(), step));
      }
    } catch (RevertPlanner.NotRevertibleException e) {
      PlannedRevert refused = new PlannedRevert(csn, images.write(), null);
      refused.recordRejection(
          Objects.requireNonNull(
              Execution.createConflict(
                      RevertProcedures.NOT_REVERTIBLE, String.valueOf(e.getMessage()), Map.of())
                  .getReason()));
      addRevert(refused);
    }
  }

  /** A full plan drops its oldest writes, since the newest must be reverted first. */
  private void addRevert(PlannedRevert revert) {
    emptyRangeStarts.remove(selection.findRangeStart(revert.csn));
    reverts.addFirst(revert);
    byteCount += revert.estimateBytes();
    while (reverts.getLast().csn < revert.csn
        && (byteCount > maxPlanBytes || reverts.getLast().csn == remainingThroughCsn)) {
      PlannedRevert dropped = reverts.removeLast();
      byteCount -= dropped.estimateBytes();
      remainingThroughCsn = dropped.csn;
    }
  }

  private record Overlay(StateView view, Map<RecordKey, byte @Nullable []> rows)
      implements RecordReader {
    @Override
    public byte @Nullable [] read(RecordKey key) {
      return rows.containsKey(key) ? rows.get(key) : view.readValue(key);
    }
  }
}
