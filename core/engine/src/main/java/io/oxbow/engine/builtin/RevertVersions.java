package io.oxbow.engine.builtin;

import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import java.util.HexFormat;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the last change of a record that was not part of a revert. Equal values do not exclude such
 * a change, and the record's version may be that of a revert. So a revert stores the earlier
 * version in a record of its own, which is current while both records have the same version.
 */
final class RevertVersions {
  private static final String CSN = "csn";

  private RevertVersions() {}

  /** Returns the CSN of that change of {@code key}, or 0 if the record is absent. */
  static long readChangeCsn(RecordReader reader, RecordKey key) {
    long version = reader.readVersion(key);
    RecordKey versionKey = createVersionKey(key);
    byte[] stored = reader.read(versionKey);
    return stored != null && reader.readVersion(versionKey) == version
        ? ValueNode.decode("version", stored).getField(CSN).getLong(0, Long.MAX_VALUE)
        : version;
  }

  /** Returns {@code execution}, a phase of a revert, with the versions that its effects replace. */
  static Execution addVersions(RecordReader reader, Execution execution) {
    if (!execution.isSuccess()) {
      return execution;
    }
    SequencedMap<RecordKey, byte @Nullable []> effects = execution.copyEffects();
    for (int index = 0; index < execution.getEffectCount(); index++) {
      RecordKey key = execution.getEffectKey(index);
      if (!key.isInternal()) {
        effects.put(
            createVersionKey(key),
            execution.getEffectValue(index) == null
                ? null
                : Values.fromJava(Map.of(CSN, readChangeCsn(reader, key))));
      }
    }
    return execution.withEffects(effects);
  }

  private static RecordKey createVersionKey(RecordKey key) {
    return RecordKey.of(
        RevertRecords.PARTITION, "version/" + HexFormat.of().toHexDigits(key.computeStableHash()));
  }
}
