package io.oxbow.site.pacing;

import io.oxbow.replication.wire.Frame;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Groups the feed's frames before they enter the commit log. Each group costs every node of the
 * site a sync, a store write and a rebase, whatever its size. Owned by the main loop.
 *
 * <p>Frames pass at once unless the disk is slow, where their syncs would delay acknowledgements,
 * or a backlog is still to be uploaded, whose last verdict a short wait cannot delay.
 */
public final class FramePacer {
  /** A quarter of the feed's default window, so that held frames do not stop the sender. */
  private static final long MAX_HELD_BYTES = 128 << 10;

  /** Up to this sync latency, the disk counts as idle. */
  private static final double IDLE_SYNC_MILLIS = 1;

  private static final double INTERVAL_PER_SYNC_MILLI = 5;
  private static final long MAX_DISK_INTERVAL_MILLIS = 25;

  /** No uplink carries a backlog faster than this. */
  private static final long MAX_UPLOADED_WRITES_PER_MILLI = 200;

  private static final long MAX_BACKLOG_INTERVAL_MILLIS = 200;

  private final EventLoop mainLoop;
  private final Clock clock;
  private final Runnable onDue;
  private List<Frame> heldFrames = new ArrayList<>();
  private long heldBytes;
  private long lastReleaseMillis;
  private EventLoop.@Nullable Timer timer;

  /** {@code onDue} must lead to a call of {@link #takeDueFrames}. */
  public FramePacer(Environment environment, Runnable onDue) {
    this.mainLoop = environment.getMainLoop();
    this.clock = environment.getClock();
    this.onDue = onDue;
    lastReleaseMillis = clock.getMonotonicMillis();
  }

  /** Returns the least interval between two groups of frames. */
  public static long computeIntervalMillis(double syncMillis, long unsentWriteCount) {
    long diskMillis = (long) (INTERVAL_PER_SYNC_MILLI * (syncMillis - IDLE_SYNC_MILLIS));
    return Math.max(
        Math.min(diskMillis, MAX_DISK_INTERVAL_MILLIS),
        Math.min(unsentWriteCount / MAX_UPLOADED_WRITES_PER_MILLI, MAX_BACKLOG_INTERVAL_MILLIS));
  }

  public void addFrame(Frame frame) {
    heldFrames.add(frame);
    heldBytes += frame.getSerializedSize();
  }

  /** Removes and returns all held frames if they are due, and otherwise none. */
  public List<Frame> takeDueFrames(long intervalMillis) {
    if (heldFrames.isEmpty()) {
      return List.of();
    }
    long remainingMillis = lastReleaseMillis + intervalMillis - clock.getMonotonicMillis();
    if (remainingMillis <= 0 || heldBytes >= MAX_HELD_BYTES) {
      lastReleaseMillis = clock.getMonotonicMillis();
      return takeAllFrames();
    }
    if (timer == null) {
      timer =
          mainLoop.schedule(
              remainingMillis,
              () -> {
                timer = null;
                onDue.run();
              });
    }
    return List.of();
  }

  public List<Frame> takeAllFrames() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    List<Frame> frames = heldFrames;
    heldFrames = new ArrayList<>();
    heldBytes = 0;
    return frames;
  }
}
