package io.oxbow.commit.admission;

import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Estimates the recent share of the time in which this process could not run, from the lateness of
 * short timers. A hypervisor or a quota that takes this time delays every step of the replication,
 * although no queue grows. The timers have a loop of their own, since the leader's other loops are
 * busier than a follower's. Thread-safe.
 */
final class StallMeter {
  private static final long TIMER_MILLIS = 3;
  private static final long TIMER_NANOS = TIMER_MILLIS * 1_000_000;
  private static final double WINDOW_NANOS = 1e9;

  /** A single long pause, as for a collection, says little about the next second. */
  private static final long MAX_LATENESS_NANOS = 50_000_000;

  private final Clock clock;
  private final EventLoop loop;
  private final AtomicBoolean isSampling = new AtomicBoolean();
  private volatile double stallShare;

  StallMeter(Environment environment) {
    clock = environment.getClock();
    loop = environment.createLoop("commit-stall");
    environment
        .getMetrics()
        .registerGauge(
            "commit_stall_percent",
            "The recent share of the time in which the process could not run",
            this::getStallPercent);
  }

  int getStallPercent() {
    return (int) Math.round(100 * stallShare);
  }

  /** Starts a timer unless one is pending. An idle member takes no samples. */
  void requestSample() {
    if (!isSampling.getAndSet(true)) {
      long dueNanos = clock.getMonotonicNanos() + TIMER_NANOS;
      loop.execute(() -> loop.schedule(TIMER_MILLIS, () -> addSample(dueNanos)));
    }
  }

  private void addSample(long dueNanos) {
    long latenessNanos = Math.clamp(clock.getMonotonicNanos() - dueNanos, 0, MAX_LATENESS_NANOS);
    double share = stallShare;
    stallShare = share + (latenessNanos - share * (TIMER_NANOS + latenessNanos)) / WINDOW_NANOS;
    isSampling.set(false);
  }
}
