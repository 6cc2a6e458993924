package io.oxbow.commit.requests;

import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.schedule.ScheduledCalls;
import io.oxbow.engine.schedule.ScheduledCalls.Deadline;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRequest;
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
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Issues a write for each of the {@link ScheduledCalls} that is due. The leader walks their records
 * in bounded steps, and starts again at the end, since a late write can schedule a call in the
 * past. A second write for one call does nothing, so leaders need no coordination. Each site's
 * calls have their own batch and session, so the group shares its steps between them. Owned by the
 * main loop; the steps run on a reader.
 */
public final class CallScheduler {
  private static final long IDLE_DELAY_MILLIS = 500;
  private static final long STEP_DELAY_MILLIS = 10;

  /** Counts tombstones too, which calls that have run leave behind. */
  private static final int MAX_STEP_RECORD_COUNT = 2048;

  private static final int MAX_STEP_CALL_COUNT = 500;

  /** How long one site's costly calls delay those of the others. */
  private static final long BATCH_WAIT_MILLIS = 1000;

  private static final KeyRange ALL_CALLS = KeyRange.ofPartition(ScheduledCalls.PARTITION);
  private static final Caller CALLER =
      new Caller("node:scheduler", "scheduler", Role.SCANNER, Catalog.HEADQUARTERS);

  /**
   * What the scheduler uses of its member.
   *
   * @param isEnabled whether the member leads, and no resubmission after a gap is due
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

  /**
   * The due calls that a step found, and where the next one resumes; null at the start.
   *
   * @param passedSites the sites of the due calls that it left for a later walk
   */
  private record Step(
      Map<String, List<RecordKey>> dueKeysBySite,
      Set<String> passedSites,
      @Nullable RecordKey lastKey) {}

  /** The session in which the calls of one site run. */
  private static final class Lane {
    String session = "";
    long lastSequence;
  }

  private final Environment environment;
  private final Components components;
  private final Metrics.Counter issuedCalls;
  private final Metrics.Counter scannedRecords;
  private final Map<String, Lane> lanesBySite = new HashMap<>();

  /** The sites that have a batch in flight. */
  private final Set<String> busySites = new HashSet<>();

  /** This walk has passed a due call of these sites, which their later calls must not overtake. */
  private final Set<String> passedSites = new HashSet<>();

  /**
   * For each queue, a key through which every call has run, so that a walk skips their tombstones.
   * The running step owns the map.
   */
  private final Map<String, RecordKey> boundsByQueue = new HashMap<>();

  public CallScheduler(Environment environment, Components components) {
    this.environment = environment;
    this.components = components;
    Metrics metrics = environment.getMetrics();
    issuedCalls = metrics.getCounter("commit_scheduled_calls", "Due calls that this member issued");
    scannedRecords =
        metrics.getCounter(
            "commit_scheduler_records", "Calls and tombstones that the scheduler read");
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

  /** A member that issues nothing walks too, so that it has its bounds when it becomes leader. */
  private void startStep(@Nullable RecordKey afterKey) {
    if (afterKey == null) {
      passedSites.clear();
    }
    Set<String> excludedSites = new HashSet<>(busySites);
    excludedSites.addAll(passedSites);

    long nowMillis = components.quorumClockMillis().getAsLong();
    Predicate<Deadline> isDue =
        components.isEnabled().getAsBoolean() ? deadline -> isDue(deadline, nowMillis) : _ -> false;
    components.state().getCallChanges().lowerBounds(boundsByQueue);
    components
        .readers()
        .execute(
            () -> {
              Step step =
                  components
                      .state()
                      .readView(view -> findDueCalls(view, afterKey, isDue, excludedSites));
              environment.getMainLoop().execute(() -> issueCalls(step));
            });
  }

  private Step findDueCalls(
      StateView view,
      @Nullable RecordKey afterKey,
      Predicate<Deadline> isDue,
      Set<String> excludedSites) {
    Map<String, List<RecordKey>> dueKeysBySite = new TreeMap<>();
    Set<String> passed = new HashSet<>();

    RecordKey position = afterKey;
    int dueCount = 0;
    for (int budget = MAX_STEP_RECORD_COUNT; budget > 0 && dueCount < MAX_STEP_CALL_COUNT; ) {
      try (StateCursor cursor =
          view.openCursor(
              position == null ? ALL_CALLS : ALL_CALLS.startAfter(position),
              StateCursor.Direction.ASCENDING)) {
        while (budget-- > 0 && dueCount < MAX_STEP_CALL_COUNT) {
          Effect record = cursor.readNext();
          if (record == null) {
            return new Step(dueKeysBySite, passed, null);
          }
          scannedRecords.increment();
          Deadline deadline = Deadline.fromKey(record.key());
          RecordKey bound =
              boundsByQueue.computeIfAbsent(
                  deadline.queue(), queue -> new Deadline(queue, 0).createStartKey());
          if (record.key().compareTo(bound) < 0) {
            position = bound;
            break;
          }
          boolean followsBound = position == null || position.compareTo(bound) <= 0;
          position = record.key();
          byte[] call = record.value();
          if (call == null) {
            boundsByQueue.put(deadline.queue(), followsBound ? position : bound);
            continue;
          }
          if (!isDue.test(deadline)
              || ScheduledCalls.awaitsTopology(components.state().getApplied().catalog(), call)) {
            position = deadline.createQueueEndKey();
            break;
          }
          String site = ScheduledCalls.getSite(call);

          if (excludedSites.contains(site)) {
            passed.add(site);
          } else {
            dueKeysBySite.computeIfAbsent(site, _ -> new ArrayList<>()).add(position);
            dueCount++;
          }
        }
      }
    }
    return new Step(dueKeysBySite, passed, position);
  }

  private boolean isDue(Deadline deadline, long nowMillis) {
    if (deadline.queue().equals(ScheduledCalls.CLOCK_QUEUE)) {
      return deadline.threshold() <= nowMillis;
    }
    // No write of a retired replica set can commit.
    return deadline.threshold() <= components.endedRoundCounts().applyAsLong(deadline.queue())
        || components.state().getApplied().catalog().isReplicaSetRetired(deadline.queue());
  }

  /** The walk goes on when the step's batches have ended, or without those that take too long. */
  private void issueCalls(Step step) {
    passedSites.addAll(step.passedSites());
    if (step.dueKeysBySite().isEmpty() || !components.isEnabled().getAsBoolean()) {
      scheduleStep(step.lastKey());
      return;
    }
    Set<String> awaitedSites = new HashSet<>(step.dueKeysBySite().keySet());
    Consumer<Set<String>> stopAwaiting =
        sites -> {
          if (awaitedSites.removeAll(sites) && awaitedSites.isEmpty()) {
            scheduleStep(step.lastKey());
          }
        };
    environment
        .getMainLoop()
        .schedule(BATCH_WAIT_MILLIS, () -> stopAwaiting.accept(step.dueKeysBySite().keySet()));
    step.dueKeysBySite()
        .forEach((site, keys) -> submitBatch(site, keys, () -> stopAwaiting.accept(Set.of(site))));
  }

  private void submitBatch(String site, List<RecordKey> keys, Runnable onEnd) {
    Lane lane = lanesBySite.computeIfAbsent(site, _ -> new Lane());
    if (lane.lastSequence == 0) {
      lane.session = "schedule." + Long.toHexString(environment.getRandom().nextLong());
    }
    long acknowledgedSequence = lane.lastSequence;
    long csn = components.state().getApplied().csn();
    long nowMillis = environment.getClock().getWallClockMillis();
    int formatVersion = components.state().getApplied().catalog().getWriteFormatVersion();
    ByteWriter payload = new ByteWriter(192 * keys.size());
    for (RecordKey key : keys) {
      WriteRequest request =
          ScheduledCalls.createRunRequest(lane.session, ++lane.lastSequence, key)
              .withAcknowledgedSequence(acknowledgedSequence)
              .withCsns(csn, 0);
      payload.writeBytes(
          Write.create(request, CALLER, Catalog.HEADQUARTERS, nowMillis, formatVersion)
              .getEncoded());
    }
    busySites.add(site);
    components
        .forwarder()
        .submitBatch(
            payload.toByteArray(),
            keys.size(),
            results -> {
              finishBatch(site, lane, results);
              onEnd.run();
            });
  }

  private void finishBatch(String site, Lane lane, List<WriteResult> results) {
    busySites.remove(site);
    for (WriteResult result : results) {
      if (result instanceof WriteStatus) {
        issuedCalls.increment();
      } else {
        // The session may now have a gap. The next walk finds the call again.
        lane.lastSequence = 0;
        passedSites.add(site);
      }
    }
  }
}
