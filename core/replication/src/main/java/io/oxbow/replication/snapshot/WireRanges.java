package io.oxbow.replication.snapshot;

import com.google.protobuf.ByteString;
import io.oxbow.replication.state.EffectChunks;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.wire.SnapshotRequest.Range;
import io.oxbow.runtime.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Converts and checks the ranges of snapshot messages. */
final class WireRanges {
  private WireRanges() {}

  static Range createRange(String partition, KeyRange keys, long sinceCsn) {
    return Range.newBuilder()
        .setPartition(partition)
        .setStartKey(ByteString.copyFrom(keys.startKey()))
        .setEndKey(ByteString.copyFrom(keys.endKey()))
        .setSinceCsn(sinceCsn)
        .build();
  }

  /** Returns the keys of {@code range}, and throws unless they lie within its partition. */
  static KeyRange parseKeys(Range range) {
    checkPartitionName(range.getPartition());
    KeyRange keys =
        new KeyRange(range.getStartKey().toByteArray(), range.getEndKey().toByteArray());
    KeyRange partition = KeyRange.ofPartition(range.getPartition());
    if (keys.isEmpty()
        || Arrays.compareUnsigned(keys.startKey(), partition.startKey()) < 0
        || Arrays.compareUnsigned(keys.endKey(), partition.endKey()) > 0
        || range.getSinceCsn() < 0) {
      throw new MalformedDataException("snapshot range is empty or leaves its partition");
    }
    return keys;
  }

  static void checkPartitionName(String partition) {
    if (!EffectChunks.isValidPartition(partition.getBytes(StandardCharsets.UTF_8))) {
      throw new MalformedDataException("snapshot message has an invalid partition name");
    }
  }
}
