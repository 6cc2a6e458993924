package io.oxbow.cluster.proxy;

import java.util.List;

/** The hops from one node to another, and their combined conditions. Thread-safe. */
record NetworkPath(List<Hop> hops) {
  boolean isCut() {
    for (Hop hop : hops) {
      if (hop.isCut()) {
        return true;
      }
    }
    return false;
  }

  long getDelayNanos() {
    long delayNanos = 0;
    for (Hop hop : hops) {
      delayNanos += hop.getDelayNanos();
    }
    return delayNanos;
  }

  int getQuantumBytes() {
    int quantumBytes = Integer.MAX_VALUE;
    for (Hop hop : hops) {
      quantumBytes = Math.min(quantumBytes, hop.getQuantumBytes());
    }
    return quantumBytes;
  }

  /** Schedules {@code bytes} on every hop, and returns the wait for the slowest in nanoseconds. */
  long scheduleTransmission(int bytes, long nowNanos) {
    long waitNanos = 0;
    for (Hop hop : hops) {
      waitNanos = Math.max(waitNanos, hop.scheduleTransmission(bytes, nowNanos));
    }
    return waitNanos;
  }
}
