package io.oxbow.commit.requests;

import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.Caller;
import io.oxbow.engine.Catalog;
import io.oxbow.engine.RecordKey;
import io.oxbow.engine.Role;
import io.oxbow.engine.ScheduledCalls;
import io.oxbow.engine.ScheduledCalls.Deadline;
import io.oxbow.engine.Write;
import io.oxbow.engine.WriteRequest;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateCursor;
import io.oxbow.replication.state.StateView;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.Metrics;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Issues a write for each of the {@link ScheduledCalls} that is due. The leader walks their records
 * in bounded steps, and starts again at the end, since a late write can schedule a call in the
 * past. A second write for one call does nothing, so leaders need no coordination. Owned by the
 * main loop; the steps run on a reader.
 */
public final class CallScheduler {
  private static final long IDLE_DELAY_MILLIS = 500;
  private static final long STEP_DELAY_MILLIS = 10;

  /** Counts tombstones too, which calls that have run leave behind. */
  private static final int MAX_STEP_RECORD_COUNT = 2048;

  private static final int MAX_BATCH_CALL_COUNT = 500;
  private static final KeyRange ALL_CALLS = KeyRange.ofPartition(ScheduledCalls.PARTITION);
  private static final Caller CALLER =
      new Caller("node:scheduler", "scheduler", Role.SCANNER, Catalog.HEADQUARTERS);

  /**
   * What the scheduler uses of its member.
   *
   * @param isEnabled whether the member leads, and no recovered write is about to run
   * @param quorumClockMillis the time that a majority of the members' wall clocks have reached
   * @param endedRoundCounts for a replica set, at most the round of its seal; called on a reader
   */
  public record Components(
      CommitState state,
      Executor readers,
      WriteForwarder forwarder,
      BooleanSupplier isEnabled,
      LongSupplier quorumClockMillis,
      ToLongFunction<String> endedRoundCounts) {}

  /** The due calls that a step found, and where the next one resumes; null at the start. */
  private record Step(List<RecordKey> dueKeys, @Nullable RecordKey lastKey) {}

  private final Environment environment;
  private final Components components;
  private final Metrics.Counter issuedCalls;
  private String session = "";
  private long lastSequence;

  public CallScheduler(Environment environment, Components components) {
    this.environment = environment;
    this.components = components;
    issuedCalls =
        environment
            .getMetrics()
            .getCounter("commit_scheduled_calls", "Due calls that this member issued");
  }

  public void start() {
    scheduleStep(null);
  }

  private void scheduleStep(@Nullable RecordKey afterKey) {
    environment
        .getMainLoop()
        .schedule(
            afterKey == null ? IDLE_DELAY_MILLIS : STEP_DELAY_MILLIS, () -> startStep(afterKey));
  }

  private void startStep(@Nullable RecordKey afterKey) {
    if (!components.isEnabled().getAsBoolean()) {
      scheduleStep(null);
      return;
    }
    long nowMillis = components.quorumClockMillis().getAsLong();
    components
        .readers()
        .execute(
            () -> {
              Step step =
                  components.state().readView(view -> findDueCalls(view, afterKey, nowMillis));
              environment.getMainLoop().execute(() -> issueCalls(step));
            });
  }

  private Step findDueCalls(StateView view, @Nullable RecordKey afterKey, long nowMillis) {
    List<RecordKey> dueKeys = new ArrayList<>();
    RecordKey position = afterKey;
    for (int budget = MAX_STEP_RECORD_COUNT;
        budget > 0 && dueKeys.size() < MAX_BATCH_CALL_COUNT; ) {
      try (StateCursor cursor =
          view.openCursor(
              position == null ? ALL_CALLS : ALL_CALLS.startAfter(position),
              StateCursor.Direction.ASCENDING)) {
        while (budget-- > 0 && dueKeys.size() < MAX_BATCH_CALL_COUNT) {
          Effect record = cursor.readNext();
          if (record == null) {
            return new Step(dueKeys, null);
          }
          position = record.key();
          if (record.value() != null) {
            Deadline deadline = Deadline.fromKey(position);
            if (!isDue(deadline, nowMillis)) {
              position = deadline.createQueueEndKey();
              break;
            }
            dueKeys.add(position);
          }
        }
      }
    }
    return new Step(dueKeys, position);
  }

  private boolean isDue(Deadline deadline, long nowMillis) {
    if (deadline.queue().equals(ScheduledCalls.CLOCK_QUEUE)) {
      return deadline.threshold() <= nowMillis;
    }
    // No write of a retired replica set can commit.
    return deadline.threshold() <= components.endedRoundCounts().applyAsLong(deadline.queue())
        || components.state().getApplied().catalog().isReplicaSetRetired(deadline.queue());
  }

  private void issueCalls(Step step) {
    if (step.dueKeys().isEmpty() || !components.isEnabled().getAsBoolean()) {
      scheduleStep(step.lastKey());
      return;
    }
    if (lastSequence == 0) {
      session = "schedule." + Long.toHexString(environment.getRandom().nextLong());
    }
    long acknowledgedSequence = lastSequence;
    long csn = components.state().getApplied().csn();
    long nowMillis = environment.getClock().getWallClockMillis();
    ByteWriter payload = new ByteWriter(192 * step.dueKeys().size());
    for (RecordKey key : step.dueKeys()) {
      WriteRequest request =
          ScheduledCalls.createRunRequest(session, ++lastSequence, key)
              .withAcknowledgedSequence(acknowledgedSequence)
              .withCsns(csn, 0);
      payload.writeBytes(
          Write.create(request, CALLER, Catalog.HEADQUARTERS, nowMillis).getEncoded());
    }
    components
        .forwarder()
        .submitBatch(
            payload.toByteArray(), step.dueKeys().size(), results -> finishBatch(step, results));
  }

  private void finishBatch(Step step, List<WriteResult> results) {
    for (WriteResult result : results) {
      if (result instanceof WriteStatus) {
        issuedCalls.increment();
      } else {
        // The session may now have a gap. The next walk finds the call again.
        lastSequence = 0;
      }
    }
    scheduleStep(step.lastKey());
  }
}
