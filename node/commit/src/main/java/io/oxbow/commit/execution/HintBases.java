package io.oxbow.commit.execution;

import io.oxbow.commit.execution.records.HintedKeys;
import io.oxbow.commit.hints.HintFormat;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.Vectors;
import io.oxbow.runtime.ByteReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lists the committed records that a hint's preparer has read. */
public final class HintBases {
  /**
   * One such record.
   *
   * @param keyIndex see {@code HintConfirmation#unconfirmedKeys}
   * @param version 0 if the key had no value, in which case {@code checksum} is 0 too
   */
  public record Base(int keyIndex, RecordKey key, long version, int checksum) {
    public boolean matchesRecord(long otherVersion, byte @Nullable [] value) {
      return HintFormat.matchesBase(version, checksum, otherVersion, value);
    }
  }

  private HintBases() {}

  /** Reads a hint's body after its assumptions. */
  public static List<Base> readBases(ByteReader input) {
    var _ = Vectors.readVector(input);
    var _ = HintedUpload.readOrigins(input);
    long _ = input.readVarint();
    HintedKeys keys = new HintedKeys(input);
    List<Base> bases = new ArrayList<>(keys.getCount());
    for (int index = 0; index < keys.getCount(); index++) {
      if (keys.hasCommittedBase(index)) {
        bases.add(
            new Base(
                index,
                keys.getSlice(index).copyKey(),
                keys.getBaseVersion(index),
                keys.getBaseChecksum(index)));
      }
    }
    int freeKeyCount = input.readLength();
    for (int index = 0; index < freeKeyCount; index++) {
      PreparedExecutions.FreeKey free = PreparedExecutions.FreeKey.readFrom(input);
      if (free.hasCommittedBase()) {
        bases.add(
            new Base(
                keys.getCount() + index,
                free.key(),
                free.baseVersion(),
                HintFormat.computeBaseChecksum(free.baseValue())));
      }
    }
    return bases;
  }
}
