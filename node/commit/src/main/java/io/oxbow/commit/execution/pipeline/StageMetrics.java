package io.oxbow.commit.execution.pipeline;

import io.oxbow.commit.execution.pipeline.SpeculationQueue.QueuedCommand;
import io.oxbow.commit.state.StateDurations;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Metrics;
import io.oxbow.runtime.Metrics.Histogram;
import org.jspecify.annotations.Nullable;

/** Where commands wait between their delivery and their execution. Owned by the executor loop. */
final class StageMetrics {
  private enum ExecutorState {
    EMPTY,
    AWAITING_LIVE,
    AWAITING_BACKLOG,
    AWAITING_FLUSH,
    APPLYING_LIVE,
    APPLYING_BACKLOG
  }

  private record LaneHistograms(
      Histogram workerWait,
      Histogram speculation,
      Histogram orderWait,
      Histogram application,
      Histogram delay) {
    LaneHistograms(Metrics metrics, String prefix) {
      this(
          metrics.getHistogram(prefix + "_worker_wait", "From a command's commit to its worker"),
          metrics.getHistogram(prefix + "_speculation", "A command's time at its worker"),
          metrics.getHistogram(prefix + "_order_wait", "From its worker to the executor loop"),
          metrics.getHistogram(prefix + "_application", "A command's time on the executor loop"),
          metrics.getHistogram(prefix + "_delay", "From a command's commit to its execution here"));
    }
  }

  private final Clock clock;
  private final LaneHistograms live;
  private final LaneHistograms backlog;
  private final StateDurations<ExecutorState> durations;
  private final Metrics.Counter previewedCommands;
  private long applicationStartNanos;

  StageMetrics(Clock clock, Metrics metrics) {
    this.clock = clock;
    live = new LaneHistograms(metrics, "commit_live");
    backlog = new LaneHistograms(metrics, "commit_backlog");
    previewedCommands =
        metrics.getCounter(
            "commit_previewed_commands", "Commands whose speculation began before their commit");
    durations =
        new StateDurations<>(
            clock, metrics, "commit_executor", "The executor loop's time", ExecutorState.EMPTY);
  }

  /** Records that the executor loop waits for {@code next}, or for a command if that is null. */
  void recordWait(@Nullable QueuedCommand next) {
    if (next == null) {
      durations.enterState(ExecutorState.EMPTY);
    } else if (next.job != null) {
      durations.enterState(ExecutorState.AWAITING_FLUSH);
    } else {
      durations.enterState(
          next.isBacklog ? ExecutorState.AWAITING_BACKLOG : ExecutorState.AWAITING_LIVE);
    }
  }

  void recordApplicationStart(QueuedCommand queued) {
    durations.enterState(
        queued.isBacklog ? ExecutorState.APPLYING_BACKLOG : ExecutorState.APPLYING_LIVE);
    applicationStartNanos = clock.getMonotonicNanos();
  }

  void recordApplicationEnd(QueuedCommand queued) {
    long nowNanos = clock.getMonotonicNanos();
    LaneHistograms lane = queued.isBacklog ? backlog : live;
    // Only the part of a speculation that follows the commit delays anything.
    long startNanos = Math.max(queued.speculationStartNanos, queued.deliveryNanos);
    long endNanos = Math.max(queued.speculationEndNanos, queued.deliveryNanos);
    previewedCommands.add(queued.isStartedEarly ? 1 : 0);
    lane.workerWait().recordNanos(startNanos - queued.deliveryNanos);
    lane.speculation().recordNanos(endNanos - startNanos);
    lane.orderWait().recordNanos(applicationStartNanos - endNanos);
    lane.application().recordNanos(nowNanos - applicationStartNanos);
    lane.delay().recordNanos(nowNanos - queued.deliveryNanos);
  }
}
