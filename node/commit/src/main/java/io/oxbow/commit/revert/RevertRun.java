package io.oxbow.commit.revert;

import io.oxbow.commit.requests.WriteForwarder;
import io.oxbow.commit.revert.PlannedRevert.Status;
import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.builtin.RevertRecords;
import io.oxbow.engine.builtin.RevertStep;
import io.oxbow.engine.builtin.RevertStep.Phase;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.FeatureVersion;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.schedule.Seal;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.StateView;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.Environment;
import io.oxbow.service.Refusal;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Commits a plan. It announces the reverts that need seals, and applies each revert, newest first,
 * once its seals have ended and no newer write of its records waits. The commit group checks every
 * write again, so an interrupted or concurrent run does no harm. Owned by the main loop.
 */
final class RevertRun {
  private static final int MAX_BATCH_WRITES = 200;
  private static final int MAX_BATCH_BYTES = 256 << 10;
  private static final long POLL_MILLIS = 200;

  /** Outlasts an election. */
  private static final long BATCH_TIMEOUT_MILLIS = 30_000;

  private final Environment environment;
  private final CommitState state;
  private final Executor worker;
  private final WriteForwarder forwarder;
  private final List<PlannedRevert> reverts;
  private final RevertPlan plan;
  private final Caller caller;
  private final String session;
  private final CompletableFuture<Void> result = new CompletableFuture<>();

  /** 0 until the upgrade is finalized, when only {@link #rejectChangedRecords} sees new writes. */
  private final long checkedCsn;

  private long lastSequence;
  private long deadlineMillis;

  /** The round of each replica set whose seal has not ended. */
  private Map<String, Long> awaitedRounds = Map.of();

  RevertRun(
      Environment environment,
      CommitState state,
      Executor worker,
      WriteForwarder forwarder,
      RevertPlan plan,
      Caller caller) {
    this.environment = environment;
    this.state = state;
    this.worker = worker;
    this.forwarder = forwarder;
    this.reverts = plan.reverts();
    this.plan = plan;
    this.caller = caller;
    checkedCsn =
        state.getApplied().catalog().hasFeatureVersion(FeatureVersion.RELEASE_0_8)
            ? plan.checkedCsn()
            : 0;
    session = RunSession.formatName(plan, environment.getRandom().nextLong());
  }

  /** Reverts whose seals take longer than {@code waitMillis} end as waiting. */
  CompletableFuture<Void> start(long waitMillis) {
    if (plan.afterCsn() == RunSession.NO_INTERVAL || plan.isRepetition()) {
      announceReverts(waitMillis);
    } else {
      // A run that reverts nothing must also leave its session in the write log.
      ByteWriter payload = new ByteWriter(256);
      appendWrite(payload, WriteRequest.createCall(session, ++lastSequence, "noop", Map.of()));
      submitBatch(new Batch(payload.toByteArray(), 1, _ -> announceReverts(waitMillis)));
    }
    return result;
  }

  private void announceReverts(long waitMillis) {
    List<PlannedRevert> announced =
        selectReverts(revert -> revert.isPending() && !revert.awaitedSets.isEmpty());
    submitWrites(
        Phase.ANNOUNCE,
        announced,
        () -> {
          deadlineMillis = environment.getClock().getMonotonicMillis() + waitMillis;
          worker.execute(
              () -> {
                Map<String, Long> rounds = readRequestedRounds(announced);
                rejectChangedRecords();
                environment.getMainLoop().execute(() -> applyReverts(rounds));
              });
        });
  }

  private Map<String, Long> readRequestedRounds(List<PlannedRevert> announced) {
    Map<String, Long> rounds = new TreeMap<>();
    return state.readView(
        view -> {
          for (PlannedRevert revert : announced) {
            Map<String, Long> own = getStep(revert).records().readAwaitedRounds(view::readValue);
            if (own != null) {
              own.forEach((replicaSet, round) -> rounds.merge(replicaSet, round, Math::max));
            }
          }
          return rounds;
        });
  }

  /** Writes may have committed since the planning, and a seal ends with those of its site. */
  private void rejectChangedRecords() {
    var _ =
        state.readView(
            view -> {
              LaterChanges changes = new LaterChanges(state.getWriteLog(), view, _ -> false);
              return selectReverts(
                  revert ->
                      revert.isPending()
                          && changes.rejectIfChanged(
                              revert, Math.max(revert.csn, plan.checkedCsn())));
            });
  }

  private void applyReverts(Map<String, Long> rounds) {
    awaitedRounds = rounds;
    Set<RecordKey> blockedKeys = new HashSet<>();
    List<PlannedRevert> applicable = new ArrayList<>();
    for (PlannedRevert revert : selectReverts(PlannedRevert::isPending)) {
      RevertStep step = getStep(revert);
      revert.awaitedSets = step.replicaSets().stream().filter(rounds::containsKey).toList();
      if (revert.awaitedSets.isEmpty() && Collections.disjoint(blockedKeys, step.keys())) {
        applicable.add(revert);
      } else {
        revert.status = Status.WAITING;
        blockedKeys.addAll(step.keys());
      }
    }
    submitWrites(
        Phase.APPLY,
        applicable,
        () ->
            submitWrites(
                Phase.CANCEL,
                selectReverts(revert -> revert.isAnnounced && !revert.isPending()),
                this::awaitSeals));
  }

  private void awaitSeals() {
    if (awaitedRounds.isEmpty() || environment.getClock().getMonotonicMillis() >= deadlineMillis) {
      result.complete(null);
      return;
    }
    Map<String, Long> rounds = new TreeMap<>(awaitedRounds);
    Runnable continueRun =
        () -> {
          if (rounds.size() < awaitedRounds.size()) {
            applyReverts(rounds);
          } else {
            awaitSeals();
          }
        };
    Runnable readSeals =
        () -> {
          int awaitedCount = rounds.size();
          removeEndedRounds(rounds);
          if (rounds.size() < awaitedCount) {
            rejectChangedRecords();
          }
          environment.getMainLoop().execute(continueRun);
        };
    environment.getMainLoop().schedule(POLL_MILLIS, () -> worker.execute(readSeals));
  }

  private void removeEndedRounds(Map<String, Long> rounds) {
    Catalog catalog = state.getApplied().catalog();
    var _ =
        state.readView(
            view ->
                rounds
                    .entrySet()
                    .removeIf(
                        entry ->
                            RevertRecords.isSealed(
                                    catalog, view::readValue, entry.getKey(), entry.getValue())
                                && isSealLogged(view, entry.getKey())));
  }

  /** Returns whether the write log has the writes that the seal of {@code replicaSet} covers. */
  private boolean isSealLogged(StateView view, String replicaSet) {
    Effect seal = view.get(Seal.createKey(replicaSet));
    return seal == null || seal.version() <= state.getWriteLog().getReadableCsn();
  }

  private void submitWrites(Phase phase, List<PlannedRevert> remaining, Runnable onEnd) {
    if (remaining.isEmpty()) {
      onEnd.run();
      return;
    }
    ByteWriter payload = new ByteWriter(4096);
    long acknowledgedSequence = lastSequence;
    int count = 0;
    while (count < Math.min(MAX_BATCH_WRITES, remaining.size())
        && payload.getLength() < MAX_BATCH_BYTES) {
      appendWrite(
          payload,
          getStep(remaining.get(count++))
              .createRequest(phase, session, ++lastSequence, checkedCsn)
              .withAcknowledgedSequence(acknowledgedSequence));
    }
    List<PlannedRevert> next = remaining.subList(count, remaining.size());
    submitBatch(
        new Batch(
            payload.toByteArray(),
            count,
            results -> {
              for (int index = 0; index < results.size(); index++) {
                recordVerdict(phase, remaining.get(index), (WriteStatus) results.get(index));
              }
              submitWrites(phase, next, onEnd);
            }));
  }

  private void appendWrite(ByteWriter payload, WriteRequest request) {
    payload.writeBytes(
        Write.create(
                request.withCsns(state.getApplied().csn(), 0),
                caller,
                Catalog.HEADQUARTERS,
                environment.getClock().getWallClockMillis(),
                state.getApplied().catalog().getWriteFormatVersion())
            .getEncoded());
  }

  private record Batch(byte[] payload, int writeCount, Consumer<List<WriteResult>> onVerdicts) {}

  private void submitBatch(Batch batch) {
    submitBatch(batch, environment.getClock().getMonotonicMillis() + BATCH_TIMEOUT_MILLIS);
  }

  /** A retry has the same ids, so that a late copy cannot run after the writes that follow. */
  private void submitBatch(Batch batch, long retryDeadlineMillis) {
    forwarder.submitBatch(
        batch.payload(),
        batch.writeCount(),
        results -> {
          WriteResult failure =
              results.stream().filter(Refusal.class::isInstance).findFirst().orElse(null);
          if (!(failure instanceof Refusal refusal)) {
            batch.onVerdicts().accept(results);
          } else if (environment.getClock().getMonotonicMillis() < retryDeadlineMillis) {
            environment
                .getMainLoop()
                .schedule(POLL_MILLIS, () -> submitBatch(batch, retryDeadlineMillis));
          } else {
            result.completeExceptionally(
                new RevertException(
                    "the revert has stopped part-way (%s); run it again"
                        .formatted(refusal.code().getCode())));
          }
        });
  }

  private static void recordVerdict(Phase phase, PlannedRevert revert, WriteStatus verdict) {
    if (phase == Phase.CANCEL) {
      revert.isAnnounced = false;
    } else if (verdict.isRejected()) {
      revert.recordRejection(Objects.requireNonNull(verdict.detail()));
    } else if (phase == Phase.ANNOUNCE) {
      revert.isAnnounced = true;
    } else {
      revert.isAnnounced = false;
      revert.status = Status.REVERTED;
      revert.revertCsn = verdict.csn();
    }
  }

  private List<PlannedRevert> selectReverts(Predicate<PlannedRevert> filter) {
    return reverts.stream().filter(filter).toList();
  }

  private static RevertStep getStep(PlannedRevert revert) {
    return Objects.requireNonNull(revert.step);
  }
}
