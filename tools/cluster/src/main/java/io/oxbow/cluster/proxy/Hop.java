package io.oxbow.cluster.proxy;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * One direction of a node's network interface or of a site's uplink, shared by every connection
 * that crosses it. Thread-safe.
 *
 * <p>A throttled hop is a first-come, first-served schedule of transmissions. Each connection has
 * one transmission of at most a quantum in the schedule, so busy connections take turns, as with a
 * fair-queueing router, and a small message waits for one quantum of each of them at most.
 */
final class Hop {
  private static final long QUANTUM_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
  private static final int MIN_QUANTUM_BYTES = 1500;

  /** Idle time that may be made up for, so that a late timer does not lower the rate. */
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

  private static final double NANOS_PER_BYTE_AT_ONE_BIT_PER_SECOND = 8e9;

  private final LongAdder byteCount = new LongAdder();
  private volatile boolean cut;
  private volatile long delayNanos;
  private volatile long bitsPerSecond;
  private long idleTimeNanos;

  synchronized void applyChange(ConditionChange change, long nowNanos) {
    if (change.cut() != null) {
      cut = change.cut();
    }
    if (change.roundTripMicros() != null) {
      delayNanos = TimeUnit.MICROSECONDS.toNanos(change.roundTripMicros()) / 2;
    }
    if (change.bitsPerSecond() != null) {
      bitsPerSecond = change.bitsPerSecond();
      idleTimeNanos = nowNanos;
    }
  }

  boolean isCut() {
    return cut;
  }

  long getDelayNanos() {
    return delayNanos;
  }

  int getQuantumBytes() {
    long rate = bitsPerSecond;
    if (rate == 0) {
      return Integer.MAX_VALUE;
    }
    long bytes = (long) (QUANTUM_NANOS * (rate / NANOS_PER_BYTE_AT_ONE_BIT_PER_SECOND));
    return Math.clamp(bytes, MIN_QUANTUM_BYTES, Integer.MAX_VALUE);
  }

  /** Schedules {@code bytes}, and returns how many nanoseconds their transmission ends from now. */
  long scheduleTransmission(int bytes, long nowNanos) {
    byteCount.add(bytes);
    long rate = bitsPerSecond;
    if (rate == 0) {
      return 0;
    }
    long durationNanos = (long) (bytes * NANOS_PER_BYTE_AT_ONE_BIT_PER_SECOND / rate);
    synchronized (this) {
      long waitNanos = Math.max(idleTimeNanos - nowNanos, -BURST_NANOS) + durationNanos;
      idleTimeNanos = nowNanos + waitNanos;
      return Math.max(0, waitNanos);
    }
  }

  long getByteCount() {
    return byteCount.sum();
  }
}
