package io.oxbow.replication;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.StateView;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;

/**
 * The contradicted predictions of copies that reached the commit group after their write's verdict
 * run was stored. A run is never rewritten, because a resubmission orders copies by its version. A
 * record is {@code 'i' verdictCsn} in the set's partition. It holds the time of its command and a
 * {@link ResultChange}, and expires with the unacknowledged verdicts.
 */
public record CopyPredictions(String replicaSet) {
  private static final byte KEY_TAG = 'i';

  public static byte[] encodeChange(long timeMillis, ResultChange change) {
    ByteWriter value = new ByteWriter(32);
    value.writeVarint(timeMillis);
    change.writeTo(value);
    return value.toByteArray();
  }

  public static long decodeTime(byte[] value) {
    return new ByteReader(value).readVarint();
  }

  public static ResultChange decodeChange(byte[] value) {
    ByteReader input = new ByteReader(value);
    var _ = input.readVarint();
    return ResultChange.readFrom(input);
  }

  public RecordKey getPrefix() {
    return RecordKey.of(Catalog.getSetPartition(replicaSet), new byte[] {KEY_TAG});
  }

  public RecordKey createKey(long verdictCsn) {
    return SetRecords.appendNumber(getPrefix(), verdictCsn);
  }

  /** Returns the changes of the verdicts that have one of {@code csns}, by CSN. */
  public Map<Long, ResultChange> readChanges(StateView state, NavigableSet<Long> csns) {
    Map<Long, ResultChange> changes = new HashMap<>();
    // A point read uses the Bloom filters. A seek skips all CSNs up to the next record.
    if (csns.size() == 1) {
      byte[] value = state.readValue(createKey(csns.first()));
      return value == null ? changes : Map.of(csns.first(), decodeChange(value));
    }
    for (Long csn = csns.ceiling(0L); csn != null; ) {
      Effect record = state.findCeiling(getPrefix(), createKey(csn));
      if (record == null) {
        break;
      }
      long recordCsn = SetRecords.getKeyNumber(record.key());
      if (csns.contains(recordCsn)) {
        changes.put(recordCsn, decodeChange(record.getLiveValue()));
      }
      csn = csns.higher(recordCsn);
    }
    return changes;
  }
}
