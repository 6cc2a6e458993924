package io.oxbow.site.uplink;

import io.oxbow.replication.wire.Frame;
import io.oxbow.runtime.Environment;
import io.oxbow.site.pacing.IntervalTimer;
import java.util.ArrayList;
import java.util.List;

/** The feed's frames that wait to enter the commit log as one group. Owned by the main loop. */
final class HeldFrames {
  /** A quarter of the feed's default window, so that held frames do not stop the sender. */
  private static final long MAX_HELD_BYTES = 128 << 10;

  private final IntervalTimer timer;
  private List<Frame> frames = new ArrayList<>();
  private long heldBytes;

  /** {@code onDue} must lead to a call of {@link #takeDueFrames}. */
  HeldFrames(Environment environment, Runnable onDue) {
    timer = new IntervalTimer(environment, onDue);
  }

  void addFrame(Frame frame) {
    frames.add(frame);
    heldBytes += frame.getSerializedSize();
  }

  /** Returns the CSN that the held frames reach, or 0. */
  long getLastCsn() {
    return frames.isEmpty() ? 0 : frames.getLast().getToCsn();
  }

  /** Removes and returns all frames if they are due, and otherwise none. */
  List<Frame> takeDueFrames(long intervalMillis) {
    boolean isDue =
        !frames.isEmpty() && (heldBytes >= MAX_HELD_BYTES || timer.checkDue(intervalMillis));
    return isDue ? takeAllFrames() : List.of();
  }

  List<Frame> takeAllFrames() {
    timer.restart();
    List<Frame> taken = frames;
    frames = new ArrayList<>();
    heldBytes = 0;
    return taken;
  }
}
