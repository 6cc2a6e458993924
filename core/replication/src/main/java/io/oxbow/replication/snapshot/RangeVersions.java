package io.oxbow.replication.snapshot;

import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.wire.SnapshotRequest.Range;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Maps each key to the CSN that the store, overlaid by the staged chunks, has reached for it. If a
 * key maps to CSN x, it needs only the changes after x. One thread at a time uses it.
 */
final class RangeVersions {
  /** Nothing is known about the key, so it needs a full copy. */
  static final long UNKNOWN = -1;

  /** Each entry holds up to the next one. Neighbours differ, so a round adds O(1) entries. */
  private final NavigableMap<byte[], Long> csnByStartKey = new TreeMap<>(Arrays::compareUnsigned);

  RangeVersions() {
    csnByStartKey.put(new byte[0], UNKNOWN);
  }

  void setCsn(KeyRange keys, long csn) {
    long followingCsn = csnByStartKey.floorEntry(keys.endKey()).getValue();
    csnByStartKey.subMap(keys.startKey(), true, keys.endKey(), true).clear();
    if (csnByStartKey.lowerEntry(keys.startKey()).getValue() != csn) {
      csnByStartKey.put(keys.startKey(), csn);
    }
    if (followingCsn != csn) {
      csnByStartKey.put(keys.endKey(), followingCsn);
    }
  }

  long getLowestCsn(KeyRange keys) {
    return Collections.min(
        csnByStartKey.subMap(csnByStartKey.floorKey(keys.startKey()), keys.endKey()).values());
  }

  /** Returns the ranges that make up {@code partition}, each with its CSN as {@code since_csn}. */
  List<Range> listRanges(String partition) {
    KeyRange keys = KeyRange.ofPartition(partition);
    List<Range> ranges = new ArrayList<>();
    byte[] startKey = keys.startKey();
    long csn = csnByStartKey.floorEntry(startKey).getValue();
    for (Map.Entry<byte[], Long> next :
        csnByStartKey.subMap(startKey, false, keys.endKey(), false).entrySet()) {
      ranges.add(createRange(partition, startKey, next.getKey(), csn));
      startKey = next.getKey();
      csn = next.getValue();
    }
    ranges.add(createRange(partition, startKey, keys.endKey(), csn));
    return ranges;
  }

  private static Range createRange(String partition, byte[] startKey, byte[] endKey, long csn) {
    return WireRanges.createRange(partition, new KeyRange(startKey, endKey), Math.max(0, csn));
  }
}
