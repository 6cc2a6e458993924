package io.oxbow.replication.digest;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.Sha256;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateCursor;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.state.VerdictFloor;
import io.oxbow.replication.state.VerdictKeys;
import io.oxbow.runtime.ByteWriter;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A bounded part of a partition, summarized so that replicas at different CSNs can compare it.
 *
 * @param range the keys that were read, which may be fewer than were asked for
 * @param hashes a hash of each live record that is unchanged since the CSN of the comparison.
 *     Tombstones are left out, because each replica drops them at its own pace.
 * @param changedKeys the keys that were written or deleted after that CSN
 */
public record RangeScan(KeyRange range, Map<RecordKey, Long> hashes, List<RecordKey> changedKeys) {
  /** Bounds a reply, which may cross a slow uplink. */
  private static final int MAX_CHANGED_KEYS = 256;

  /** Reads {@code range} from its start, up to about {@code maxBytes}. It blocks on the disk. */
  public static RangeScan scanRange(StateView view, KeyRange range, long csn, long maxBytes) {
    Map<RecordKey, Long> hashes = new LinkedHashMap<>();
    List<RecordKey> changedKeys = new ArrayList<>();
    MessageDigest sha256 = Sha256.createDigest();
    long bytes = 0;
    try (StateCursor cursor = view.openCursor(range, StateCursor.Direction.ASCENDING)) {
      for (Effect effect; (effect = cursor.readNext()) != null; ) {
        if (bytes >= maxBytes || changedKeys.size() >= MAX_CHANGED_KEYS) {
          KeyRange scanned = new KeyRange(range.startKey(), effect.key().getEncoded());
          return createScan(view, scanned, csn, hashes, changedKeys);
        }
        bytes += effect.getSizeBytes();
        if (effect.version() > csn) {
          changedKeys.add(effect.key());
        } else if (!effect.isDeletion()) {
          hashes.put(effect.key(), hashRecord(sha256, effect));
        }
      }
    }
    return createScan(view, range, csn, hashes, changedKeys);
  }

  /** Returns whether {@code changedKeys} has neither {@code key} nor a floor that may cover it. */
  public static boolean isUnchanged(RecordKey key, Set<RecordKey> changedKeys) {
    return !changedKeys.contains(key)
        && !(VerdictKeys.isRunKey(key) && changedKeys.contains(VerdictFloor.createKey(key)));
  }

  /** A floor leaves no tombstones, so its change counts as one of each run of its session. */
  private static RangeScan createScan(
      StateView view,
      KeyRange range,
      long csn,
      Map<RecordKey, Long> hashes,
      List<RecordKey> changedKeys) {
    Set<RecordKey> changedFloors = new LinkedHashSet<>();
    for (Effect floor : VerdictFloor.listFloors(view, range)) {
      if (floor.version() > csn) {
        changedFloors.add(floor.key());
      }
    }
    if (!changedFloors.isEmpty()) {
      hashes.keySet().removeIf(key -> !isUnchanged(key, changedFloors));
      changedKeys.addAll(changedFloors);
    }
    return new RangeScan(range, hashes, changedKeys);
  }

  /** Returns the sum of the hashes of the records that {@code isIncluded} accepts. */
  public long computeDigest(Predicate<RecordKey> isIncluded) {
    return hashes.entrySet().stream()
        .filter(entry -> isIncluded.test(entry.getKey()))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  private static long hashRecord(MessageDigest sha256, Effect record) {
    ByteWriter encoded = new ByteWriter(record.getSizeBytes() + 32);
    encoded.writeBytes(record.key().getEncoded());
    encoded.writeVarint(record.version());
    encoded.writeBytes(record.getLiveValue());
    sha256.update(encoded.getBuffer(), 0, encoded.getLength());
    return ByteBuffer.wrap(sha256.digest()).getLong();
  }
}
