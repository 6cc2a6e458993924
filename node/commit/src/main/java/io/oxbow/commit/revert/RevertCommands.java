package io.oxbow.commit.revert;

import io.oxbow.commit.execution.replay.CommandReplayer;
import io.oxbow.commit.requests.CommitReads;
import io.oxbow.commit.requests.WriteForwarder;
import io.oxbow.commit.settings.PipelineSettings;
import io.oxbow.commit.settings.RequestSettings;
import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.write.Caller;
import io.oxbow.runtime.Environment;
import io.oxbow.service.Responders;
import io.oxbow.storage.Disk;
import io.oxbow.storage.ScratchDisk;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The admin commands {@code plan-revert} and {@code apply-revert}. A member runs one at a time, and
 * keeps only its latest plan. Owned by the main loop.
 */
public final class RevertCommands {
  public static final String PLAN_COMMAND = "plan-revert";
  public static final String APPLY_COMMAND = "apply-revert";

  /** The argument under which the server passes an {@link Origin}, which no JSON can be. */
  public static final String ORIGIN_ARGUMENT = "origin";

  private static final String SCRATCH_DIRECTORY = "oxbow.revert";
  private static final long PLAN_LIFETIME_MILLIS = 3_600_000;
  private static final long MAX_WAIT_MILLIS = 12 * 3_600_000;
  private static final long LOG_POLL_MILLIS = 20;

  /** After these, the replay reports what the write log lacks. */
  private static final int MAX_LOG_POLL_COUNT = 500;

  /** The replay shares the member's heap. */
  private static final long MAX_SCRATCH_CACHE_BYTES = 128 << 20;

  /** The admin who runs a command, and the topology's backup directory. */
  public record Origin(Caller caller, @Nullable Path backupDirectory) {}

  /** Gives a scratch disk the state from which a replay starts. It blocks. */
  public interface BaseInstaller {
    /** Installs {@code backup}, or else the newest state that precedes {@code csn}. */
    void installBase(Disk scratch, @Nullable Path backup, @Nullable Path backupDirectory, long csn);
  }

  /** What the commands use of their member. */
  public record Components(
      Disk disk,
      CommitState state,
      CommitReads reads,
      WriteForwarder forwarder,
      BaseInstaller bases) {}

  private final Environment environment;
  private final RequestSettings settings;
  private final PipelineSettings scratchSettings;
  private final Components components;
  private final Executor worker;
  private boolean isRunning;
  private @Nullable RevertPlan latestPlan;
  private String latestPlanId = "";

  public RevertCommands(
      Environment environment,
      RequestSettings settings,
      PipelineSettings pipeline,
      Components components) {
    scratchSettings =
        pipeline.withCacheBytes(Math.min(pipeline.cacheBytes(), MAX_SCRATCH_CACHE_BYTES));
    this.environment = environment;
    this.settings = settings;
    this.components = components;
    worker = environment.createBackgroundPool("commit-revert", 1);
    components.disk().delete(SCRATCH_DIRECTORY);
  }

  /** Takes {@code csns} or {@code after}, and optionally {@code through} and {@code backup}. */
  public CompletableFuture<Map<String, Object>> planRevert(Map<String, Object> arguments) {
    return runExclusively(
        () -> {
          latestPlan = null;
          return readLatestCsn()
              .thenCompose(csn -> buildPlan(arguments, csn))
              .thenApplyAsync(this::keepPlan, environment.getMainLoop());
        });
  }

  /** Takes {@code plan_id}, and optionally {@code wait_ms}. */
  public CompletableFuture<Map<String, Object>> applyRevert(Map<String, Object> arguments) {
    return runExclusively(
        () -> {
          long waitMillis = Math.min(MAX_WAIT_MILLIS, getNumber(arguments, "wait_ms", 0));
          RevertPlan plan = latestPlan;
          if (plan == null || !latestPlanId.equals(arguments.get("plan_id"))) {
            throw new RevertException("this member no longer has that plan; run the revert again");
          }
          latestPlan = null;
          return new RevertRun(
                  environment,
                  components.state(),
                  worker,
                  components.forwarder(),
                  plan,
                  getOrigin(arguments).caller())
              .start(waitMillis)
              .thenApplyAsync(_ -> plan.describeFields(), worker);
        });
  }

  private CompletableFuture<Map<String, Object>> runExclusively(
      Supplier<CompletableFuture<Map<String, Object>>> command) {
    if (isRunning) {
      return CompletableFuture.failedFuture(
          new RevertException("this member is already running a revert"));
    }
    if (components.state().getApplied().catalog().getRestores().awaitsAuthorization()) {
      return CompletableFuture.failedFuture(
          new RevertException("a restore's gap is not confirmed; see `oxbow admin confirm-gap`"));
    }
    isRunning = true;
    return CompletableFuture.completedFuture(command)
        .thenCompose(Supplier::get)
        .whenCompleteAsync((_, _) -> isRunning = false, environment.getMainLoop());
  }

  /** Completes once the write log has everything that had committed before the call. */
  private CompletableFuture<Long> readLatestCsn() {
    CompletableFuture<Long> result = new CompletableFuture<>();
    components
        .reads()
        .readLatestCsn(
            Responders.create(
                (csn, _) -> awaitWriteLog(csn, MAX_LOG_POLL_COUNT, result),
                refusal -> result.completeExceptionally(new RevertException(refusal.message()))));
    return result;
  }

  private void awaitWriteLog(long csn, int remainingPollCount, CompletableFuture<Long> result) {
    if (remainingPollCount == 0 || components.state().getWriteLog().getReadableCsn() >= csn) {
      result.complete(csn);
    } else {
      environment
          .getMainLoop()
          .schedule(LOG_POLL_MILLIS, () -> awaitWriteLog(csn, remainingPollCount - 1, result));
    }
  }

  private CompletableFuture<RevertPlan> buildPlan(Map<String, Object> arguments, long latestCsn) {
    Origin origin = getOrigin(arguments);
    CsnSelection selection = parseSelection(arguments, latestCsn);
    if (selection.isEmpty()) {
      return CompletableFuture.completedFuture(
          new RevertPlan(
              List.of(),
              RunSession.NO_INTERVAL,
              latestCsn,
              0,
              latestCsn,
              /* isRepetition= */ false));
    }
    long afterCsn =
        arguments.containsKey("after") ? getNumber(arguments, "after", 0) : RunSession.NO_INTERVAL;
    Path backup = arguments.get("backup") instanceof String path ? Path.of(path) : null;
    long nowMillis = environment.getClock().getWallClockMillis();
    return CompletableFuture.supplyAsync(
        () -> {
          PlanBuilder builder =
              new PlanBuilder(
                  components.state(),
                  selection,
                  afterCsn,
                  settings.maxRevertPlanBytes(),
                  damage -> environment.getMainLoop().execute(() -> environment.stopNode(damage)));
          try (Disk scratch = new ScratchDisk(components.disk(), SCRATCH_DIRECTORY)) {
            components
                .bases()
                .installBase(scratch, backup, origin.backupDirectory(), selection.getFirstCsn());
            try (CommandReplayer replayer = new CommandReplayer(scratch, scratchSettings)) {
              builder.collectWrites(replayer, scratch);
            }
          }
          if (arguments.containsKey("csns") && !arguments.containsKey("through")) {
            builder.checkEveryRangeHasAWrite();
          }
          if (!arguments.containsKey("through")) {
            builder.endWithEarlierRun();
          }
          return builder.predictOutcomes(origin.caller(), nowMillis);
        },
        worker);
  }

  private static CsnSelection parseSelection(Map<String, Object> arguments, long latestCsn) {
    if (arguments.containsKey("csns") == arguments.containsKey("after")) {
      throw new RevertException("name either csns or after");
    }
    long afterCsn = getNumber(arguments, "after", 0);
    CsnSelection selection =
        arguments.containsKey("after")
            ? CsnSelection.createInterval(afterCsn, latestCsn)
            : CsnSelection.parse(String.valueOf(arguments.get("csns")));
    long highestCsn = selection.isEmpty() ? afterCsn : selection.getLastCsn();
    if (highestCsn > latestCsn) {
      throw new RevertException(
          "CSN %d has not committed; the latest is %d".formatted(highestCsn, latestCsn));
    }
    return selection.truncateAfter(getNumber(arguments, "through", latestCsn));
  }

  private Map<String, Object> keepPlan(RevertPlan plan) {
    String planId = Long.toHexString(environment.getRandom().nextLong());
    latestPlan = plan;
    latestPlanId = planId;
    environment
        .getMainLoop()
        .schedule(
            PLAN_LIFETIME_MILLIS,
            () -> latestPlan = latestPlanId.equals(planId) ? null : latestPlan);
    Map<String, Object> fields = plan.describeFields();
    fields.put("plan_id", planId);
    return fields;
  }

  private static Origin getOrigin(Map<String, Object> arguments) {
    return (Origin) Objects.requireNonNull(arguments.get(ORIGIN_ARGUMENT));
  }

  private static long getNumber(Map<String, Object> arguments, String name, long defaultValue) {
    if (arguments.getOrDefault(name, defaultValue) instanceof Long number && number >= 0) {
      return number;
    }
    throw new RevertException(name + " must be an integer of at least 0");
  }
}
