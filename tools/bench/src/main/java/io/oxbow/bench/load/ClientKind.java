package io.oxbow.bench.load;

/** How a group of scanners behaves, and what is expected of its verdicts. */
public enum ClientKind {
  /** At a site that stays connected. Its verdict latency counts as live. */
  CONNECTED,
  /** At a site that will be cut off. */
  CUT,
  /** Only submits writes in a closed loop. */
  BULK,
  /** At a site under faults. It also repeats earlier writes at random nodes. */
  RETRYING,
  /** Moves between all sites, and also repeats earlier writes. */
  ROAMING;

  boolean isBulkLoading() {
    return this == CUT || this == BULK;
  }

  boolean isRepeatingWrites() {
    return this == RETRYING || this == ROAMING;
  }
}
