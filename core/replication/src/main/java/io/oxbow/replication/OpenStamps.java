package io.oxbow.replication;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stamps that a replica set's committed vector covers only because a forked node raised it.
 * Their entries may not have run, so every node that holds one submits it. Immutable.
 *
 * <p>Lamport timestamps are not dense, so nothing shows that a range has no further entry. A range
 * therefore stays, and the sessions' records keep each write from running twice.
 */
public record OpenStamps(List<Range> ranges) {
  public static final OpenStamps NONE = new OpenStamps(List.of());

  /** The timestamps ({@code afterTimestamp}, {@code lastTimestamp}] of one origin. */
  public record Range(long originId, long afterTimestamp, long lastTimestamp) {}

  public static RecordKey createKey(String replicaSet) {
    return RecordKey.of(Catalog.getSetPartition(replicaSet), "z");
  }

  public boolean containsStamp(long originId, long timestamp) {
    return ranges.stream()
        .anyMatch(
            range ->
                range.originId() == originId
                    && range.afterTimestamp() < timestamp
                    && timestamp <= range.lastTimestamp());
  }

  public OpenStamps withRange(Range added) {
    return new OpenStamps(Stream.concat(ranges.stream(), Stream.of(added)).toList());
  }

  public byte[] encode() {
    ByteWriter output = new ByteWriter(64);
    for (Range range : ranges) {
      output.writeLong(range.originId());
      output.writeVarint(range.afterTimestamp());
      output.writeVarint(range.lastTimestamp());
    }
    return output.toByteArray();
  }

  /** Returns {@link #NONE} for null. */
  public static OpenStamps decode(byte @Nullable [] value) {
    if (value == null) {
      return NONE;
    }
    List<Range> ranges = new ArrayList<>();
    for (ByteReader input = new ByteReader(value); input.hasRemaining(); ) {
      ranges.add(new Range(input.readLong(), input.readVarint(), input.readVarint()));
    }
    return new OpenStamps(List.copyOf(ranges));
  }
}
