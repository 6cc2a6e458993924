package io.oxbow.engine.write;

import io.oxbow.runtime.MalformedDataException;
import java.util.Arrays;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * An immutable map from origin id to the highest Lamport timestamp held from that origin. By the
 * prefix property it describes a set of writes. An absent origin maps to 0.
 */
public final class VersionVector {
  public static final VersionVector EMPTY = new VersionVector(new long[0], new long[0]);

  /** Ascending, and shared between vectors with the same origins. */
  private final long[] originIds;

  private final long[] timestamps;

  private VersionVector(long[] originIds, long[] timestamps) {
    this.originIds = originIds;
    this.timestamps = timestamps;
  }

  /** Takes ownership of parallel arrays. Origin ids must ascend and timestamps be positive. */
  public static VersionVector fromSorted(long[] originIds, long[] timestamps) {
    for (int index = 0; index < originIds.length; index++) {
      if (timestamps[index] <= 0 || (index > 0 && originIds[index] <= originIds[index - 1])) {
        throw new MalformedDataException("vector element " + index + " is out of order or range");
      }
    }
    return new VersionVector(originIds, timestamps);
  }

  public int size() {
    return originIds.length;
  }

  public boolean isEmpty() {
    return originIds.length == 0;
  }

  public long getOriginIdAt(int index) {
    return originIds[index];
  }

  public long getTimestampAt(int index) {
    return timestamps[index];
  }

  public long getTimestamp(long originId) {
    int index = Arrays.binarySearch(originIds, originId);
    return index < 0 ? 0 : timestamps[index];
  }

  public long getMaxTimestamp() {
    long max = 0;
    for (long timestamp : timestamps) {
      max = Math.max(max, timestamp);
    }
    return max;
  }

  public boolean covers(long originId, long timestamp) {
    return getTimestamp(originId) >= timestamp;
  }

  public boolean covers(Stamp stamp) {
    return covers(stamp.originId(), stamp.timestamp());
  }

  /** Returns whether this vector covers every write that {@code other} covers. */
  public boolean dominates(VersionVector other) {
    for (int index = 0; index < other.size(); index++) {
      if (!covers(other.originIds[index], other.timestamps[index])) {
        return false;
      }
    }
    return true;
  }

  /** Returns a vector that also covers {@code originId} through {@code timestamp}. */
  public VersionVector advance(long originId, long timestamp) {
    int index = Arrays.binarySearch(originIds, originId);
    if (timestamp <= (index < 0 ? 0 : timestamps[index])) {
      return this;
    }
    if (index < 0) {
      return new VersionVector(
          insertElement(originIds, -index - 1, originId),
          insertElement(timestamps, -index - 1, timestamp));
    }
    long[] advanced = timestamps.clone();
    advanced[index] = timestamp;
    return new VersionVector(originIds, advanced);
  }

  /** Returns the element-wise maximum. */
  public VersionVector merge(VersionVector other) {
    VersionVector merged = this;
    for (int index = 0; index < other.size(); index++) {
      merged = merged.advance(other.originIds[index], other.timestamps[index]);
    }
    return merged;
  }

  /** Returns the elements that {@code other} does not cover. */
  public VersionVector subtract(VersionVector other) {
    long[] keptOriginIds = new long[size()];
    long[] keptTimestamps = new long[size()];
    int count = 0;
    for (int index = 0; index < size(); index++) {
      if (!other.covers(originIds[index], timestamps[index])) {
        keptOriginIds[count] = originIds[index];
        keptTimestamps[count++] = timestamps[index];
      }
    }
    return count == size()
        ? this
        : new VersionVector(
            Arrays.copyOf(keptOriginIds, count), Arrays.copyOf(keptTimestamps, count));
  }

  private static long[] insertElement(long[] source, int index, long element) {
    long[] result = Arrays.copyOf(source, source.length + 1);
    System.arraycopy(source, index, result, index + 1, source.length - index);
    result[index] = element;
    return result;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof VersionVector vector
        && Arrays.equals(originIds, vector.originIds)
        && Arrays.equals(timestamps, vector.timestamps);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(originIds) + Arrays.hashCode(timestamps);
  }

  @Override
  public String toString() {
    StringJoiner text = new StringJoiner(", ", "{", "}");
    for (int index = 0; index < size(); index++) {
      text.add(Long.toHexString(originIds[index]) + "=" + timestamps[index]);
    }
    return text.toString();
  }
}
