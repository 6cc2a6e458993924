package io.oxbow.engine.write;

/**
 * A write's position in the tentative order.
 *
 * @param timestamp the Lamport timestamp of the entry that holds the write, from 1
 * @param originId the process that accepted the write
 * @param index the write's index within its entry, below {@link #MAX_ENTRY_WRITES}
 */
public record Stamp(long timestamp, long originId, int index) implements Comparable<Stamp> {
  /** The most writes that share one timestamp. */
  public static final int MAX_ENTRY_WRITES = 256;

  @Override
  public int compareTo(Stamp other) {
    if (timestamp != other.timestamp) {
      return Long.compare(timestamp, other.timestamp);
    }
    return originId != other.originId
        ? Long.compare(originId, other.originId)
        : Integer.compare(index, other.index);
  }
}
