package io.oxbow.commit.revert;

import io.oxbow.commit.execution.WriteImages;
import io.oxbow.commit.execution.replay.CommandReplayer;
import io.oxbow.commit.log.WriteLog;
import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.analysis.RevertPlanner;
import io.oxbow.engine.builtin.BuiltInProcedure;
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
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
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
  private final Consumer<DamagedDataException> onDamage;

  /** Newest first. */
  private final ArrayDeque<PlannedRevert> reverts = new ArrayDeque<>();

  private final Set<Long> emptyRangeStarts;

  /** The chosen writes that stored the values which their records had, and so need no revert. */
  private final Set<Long> unchangingCsns = new HashSet<>();

  private final long afterCsn;
  private long earlierThroughCsn = RunSession.NO_INTERVAL;
  private boolean isRepetition;
  private long byteCount;
  private long remainingThroughCsn;

  /** {@code onDamage} gets damage to {@code state}, but not that to a backup or its copy. */
  PlanBuilder(
      CommitState state,
      CsnSelection selection,
      long afterCsn,
      long maxPlanBytes,
      Consumer<DamagedDataException> onDamage) {
    this.onDamage = onDamage;
    this.afterCsn = afterCsn;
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
      WriteLog.EncodedRecord record =
          readOwnData(() -> state.useStore(_ -> state.getWriteLog().readRecordAfter(csn)));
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

  /** Drops the writes that an earlier run with the same {@code after} had not chosen. */
  void endWithEarlierRun() {
    isRepetition = earlierThroughCsn != RunSession.NO_INTERVAL;
    if (isRepetition) {
      reverts.removeIf(revert -> revert.csn > earlierThroughCsn);
      unchangingCsns.removeIf(csn -> csn > earlierThroughCsn);
      remainingThroughCsn = Math.min(remainingThroughCsn, earlierThroughCsn);
    }
  }

  RevertPlan predictOutcomes(Caller caller, long nowMillis) {
    return readOwnData(() -> runCompensations(caller, nowMillis));
  }

  private <T extends @Nullable Object> T readOwnData(Supplier<T> read) {
    try {
      return read.get();
    } catch (DamagedDataException e) {
      onDamage.accept(e);
      throw e;
    }
  }

  private RevertPlan runCompensations(Caller caller, long nowMillis) {
    return state.readView(
        view -> {
          Catalog catalog = state.getApplied().catalog();
          WriteExecutor executor = WriteExecutor.createForCommitGroup();
          Overlay overlay = new Overlay(view, new HashMap<>());
          long checkedCsn =
              Math.min(view.getPosition().getCsn(), state.getWriteLog().getReadableCsn());
          Set<Long> revertedCsns = new HashSet<>(unchangingCsns);
          LaterChanges laterChanges =
              new LaterChanges(state.getWriteLog(), view, revertedCsns::contains);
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
              Execution execution = executor.execute(catalog, write, overlay);
              if (!execution.isSuccess() || !laterChanges.rejectIfChanged(revert, revert.csn)) {
                recordPrediction(revert, execution, overlay);
              }
              if (revert.isPending()) {
                revertedCsns.add(revert.csn);
              }
            }
          }
          return new RevertPlan(
              List.copyOf(reverts),
              afterCsn,
              isRepetition ? earlierThroughCsn : selection.getLastCsn(),
              remainingThroughCsn,
              checkedCsn,
              isRepetition);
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
    Write write = images.write();
    earlierThroughCsn = Math.max(earlierThroughCsn, RunSession.findThroughCsn(write, afterCsn));
    if (RevertProcedures.isPhase(write)) {
      refuseRevertOfUnchosenWrite(csn, write);
      return;
    }
    try {
      List<RevertStep> steps =
          planner.planSteps(
              csn, write, images.verdict().detail(), images.changes(), images.records());
      steps.forEach(step -> addRevert(new PlannedRevert(csn, write, step)));
      if (steps.isEmpty() && images.changes().stream().anyMatch(each -> !each.key().isInternal())) {
        unchangingCsns.add(csn);
        emptyRangeStarts.remove(selection.findRangeStart(csn));
      }
    } catch (RevertPlanner.NotRevertibleException e) {
      addRefusal(csn, write, String.valueOf(e.getMessage()));
    }
  }

  /** If the reverted write is chosen too, the two together leave nothing to take back. */
  private void refuseRevertOfUnchosenWrite(long csn, Write phase) {
    long revertedCsn =
        BuiltInProcedure.decodeArguments(phase).getField("csn").getLong(1, Long.MAX_VALUE);
    if (phase.getProcedure().equals(RevertProcedures.APPLY)
        && selection.findRangeStart(revertedCsn) == 0) {
      addRefusal(
          csn, phase, "it is the revert of CSN %d; repeat that write".formatted(revertedCsn));
    } else if (phase.getProcedure().equals(RevertProcedures.APPLY)) {
      emptyRangeStarts.remove(selection.findRangeStart(csn));
    }
  }

  private void addRefusal(long csn, Write write, String message) {
    PlannedRevert refused = new PlannedRevert(csn, write, null);
    refused.recordRejection(
        Objects.requireNonNull(
            Execution.createConflict(RevertProcedures.NOT_REVERTIBLE, message, Map.of())
                .getReason()));
    addRevert(refused);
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
