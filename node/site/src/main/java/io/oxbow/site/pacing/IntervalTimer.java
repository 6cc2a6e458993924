package io.oxbow.site.pacing;

import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/** Measures an interval of {@link PacingPolicy}, and calls back at its end. Main loop only. */
public final class IntervalTimer {
  private static final long NANOS_PER_MILLI = 1_000_000;

  private final EventLoop mainLoop;
  private final Clock clock;
  private final Runnable onDue;
  private long startNanos;
  private EventLoop.@Nullable Timer timer;
  private long timerIntervalMillis;

  /** Starts the first interval. {@code onDue} must lead to a call of {@link #checkDue}. */
  public IntervalTimer(Environment environment, Runnable onDue) {
    this.mainLoop = environment.getMainLoop();
    this.clock = environment.getClock();
    this.onDue = onDue;
    startNanos = clock.getMonotonicNanos();
  }

  /** Starts the next interval, and cancels the callback of the current one. */
  public void restart() {
    startNanos = clock.getMonotonicNanos();
    cancelCallback();
  }

  public long getElapsedMillis() {
    return (clock.getMonotonicNanos() - startNanos) / NANOS_PER_MILLI;
  }

  /** Returns whether {@code intervalMillis} has elapsed, and otherwise arranges the callback. */
  public boolean checkDue(long intervalMillis) {
    long remainingMillis = intervalMillis - getElapsedMillis();
    if (remainingMillis > 0
        && intervalMillis != PacingPolicy.NEVER
        && (timer == null || intervalMillis < timerIntervalMillis)) {
      cancelCallback();
      timerIntervalMillis = intervalMillis;
      timer =
          mainLoop.schedule(
              remainingMillis,
              () -> {
                timer = null;
                onDue.run();
              });
    }
    return remainingMillis <= 0;
  }

  private void cancelCallback() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }
}
