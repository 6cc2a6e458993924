package io.oxbow.commit;

import io.oxbow.runtime.Clock;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.Progress;
import io.oxbow.runtime.TransferControl;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Makes a member's backups and outgoing checkpoints yield to live writes. While they run, it probes
 * the delay of a linearizable read, which crosses the links and queues that a verdict does. A
 * delayed probe halves their common rate, and any other raises it. Any thread may call it.
 */
final class MemberTransfers implements TransferControl {
  /** A transfer has to end under any load. At this rate 2 TB take under six hours. */
  static final long MIN_BYTES_PER_SECOND = 100L << 20;

  private static final long PROBE_INTERVAL_MILLIS = 100;

  /** The delay above the fastest probe at which a transfer yields. */
  private static final long MAX_ADDED_DELAY_MILLIS = 40;

  /** With the halving, this settles where one probe in 20 is delayed. */
  private static final double RATE_INCREASE = 1.04;

  /** Small transfers are neither paced nor probed. */
  private static final long UNPACED_BYTES = 32 << 20;

  private static final long MAX_BURST_NANOS = 20_000_000;
  private static final long IDLE_NANOS = 2_000_000_000;

  private final Clock clock;
  private final EventLoop loop;
  private final Consumer<Runnable> startProbe;
  private final BooleanSupplier hasQuorum;
  private final List<Progress> operations = new CopyOnWriteArrayList<>();

  // Guarded by this.
  private double bytesPerSecond = Double.POSITIVE_INFINITY;
  private long nextTransferNanos;
  private long intervalBytes;
  private boolean isProbing;

  // Owned by the loop.
  private long intervalStartNanos;
  private long probeStartMillis;
  private boolean hasOpenProbe;
  private boolean hasJustDecreased;
  private long lastDelayMillis;
  private long minDelayMillis;

  /**
   * Creates the control. It calls both functions on {@code loop}.
   *
   * @param startProbe starts a read, and runs its argument on {@code loop} once that has ended
   * @param hasQuorum if false, writes may be waiting for the transfer, which then does not yield
   */
  MemberTransfers(
      Clock clock, EventLoop loop, Consumer<Runnable> startProbe, BooleanSupplier hasQuorum) {
    this.clock = clock;
    this.loop = loop;
    this.startProbe = startProbe;
    this.hasQuorum = hasQuorum;
    nextTransferNanos = clock.getMonotonicNanos();
  }

  @Override
  public synchronized long reserveDelayMillis(long byteCount) {
    long nowNanos = clock.getMonotonicNanos();
    intervalBytes += byteCount;
    if (!isProbing && intervalBytes > UNPACED_BYTES) {
      isProbing = true;
      loop.execute(this::startProbing);
    }
    long startNanos = Math.max(nextTransferNanos, nowNanos - MAX_BURST_NANOS);
    nextTransferNanos = startNanos + (long) (byteCount * 1e9 / bytesPerSecond);
    return Math.max(0, startNanos - nowNanos) / 1_000_000;
  }

  @Override
  public void addProgress(Progress progress) {
    operations.add(progress);
  }

  @Override
  public void removeProgress(Progress progress) {
    operations.remove(progress);
  }

  List<Map<String, Object>> describeOperations() {
    return operations.stream().map(Progress::describeFields).toList();
  }

  private synchronized void startProbing() {
    minDelayMillis = PROBE_INTERVAL_MILLIS;
    startInterval();
  }

  private void startInterval() {
    intervalBytes = 0;
    intervalStartNanos = clock.getMonotonicNanos();
    if (!hasOpenProbe) {
      hasOpenProbe = true;
      probeStartMillis = clock.getMonotonicMillis();
      startProbe.accept(
          () -> {
            hasOpenProbe = false;
            lastDelayMillis = clock.getMonotonicMillis() - probeStartMillis;
            minDelayMillis = Math.min(minDelayMillis, lastDelayMillis);
          });
    }
    loop.schedule(PROBE_INTERVAL_MILLIS, this::finishInterval);
  }

  private synchronized void finishInterval() {
    long nowNanos = clock.getMonotonicNanos();
    if (nowNanos - nextTransferNanos > IDLE_NANOS) {
      isProbing = false;
      bytesPerSecond = Double.POSITIVE_INFINITY;
      return;
    }
    long delayMillis =
        hasOpenProbe ? clock.getMonotonicMillis() - probeStartMillis : lastDelayMillis;
    if (hasJustDecreased) {
      // That probe began behind the queues of the former rate.
      hasJustDecreased = false;
    } else if (delayMillis > minDelayMillis + MAX_ADDED_DELAY_MILLIS && hasQuorum.getAsBoolean()) {
      hasJustDecreased = true;
      double usedRate = intervalBytes * 1e9 / Math.max(1, nowNanos - intervalStartNanos);
      bytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, Math.min(bytesPerSecond, usedRate) / 2);
    } else {
      bytesPerSecond *= RATE_INCREASE;
    }
    startInterval();
  }
}
