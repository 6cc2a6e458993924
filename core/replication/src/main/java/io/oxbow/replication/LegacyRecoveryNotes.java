package io.oxbow.replication;

import com.google.protobuf.InvalidProtocolBufferException;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.wire.RecoveryNote;
import io.oxbow.runtime.MalformedDataException;
import java.util.UUID;

/**
 * What a recovery of release 0.6.0 or earlier stored in a replica set's partition for the next one,
 * which may start from the same backup. Each record is a {@code RecoveryNote} under the new CSN of
 * a recovered write.
 *
 * <ul>
 *   <li>{@code 'k' csn}: the recovery's report lists this write of the set. It expires with the
 *       acknowledged verdicts.
 *   <li>{@code 'n' csn}: the position and any rejection of a write whose site may not follow the
 *       history, such as a retired one. Its nodes then know only the former verdict. Each later
 *       recovery retains it, and it does not expire, since their copies of the write do not.
 * </ul>
 *
 * <p>Every set also has a {@code NoteLocation} of each recovery, as {@code 'q' hash}. It does not
 * expire.
 */
public record LegacyRecoveryNotes(String replicaSet) {
  private static final byte LISTING_TAG = 'k';
  private static final byte POSITION_TAG = 'n';
  private static final byte LOCATION_TAG = 'q';

  public static RecoveryNote decodeNote(byte[] value) {
    try {
      return RecoveryNote.parseFrom(value);
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedDataException("the record of a recovery note holds no message", e);
    }
  }

  public static long decodeTime(byte[] value) {
    return decodeNote(value).getTimeMillis();
  }

  public RecordKey getListingPrefix() {
    return RecordKey.of(Catalog.getSetPartition(replicaSet), new byte[] {LISTING_TAG});
  }

  public RecordKey getPositionPrefix() {
    return RecordKey.of(Catalog.getSetPartition(replicaSet), new byte[] {POSITION_TAG});
  }

  public RecordKey getLocationPrefix() {
    return RecordKey.of(Catalog.getSetPartition(replicaSet), new byte[] {LOCATION_TAG});
  }

  public RecordKey createLocationKey(byte[] location) {
    return SetRecords.appendNumber(
        getLocationPrefix(), UUID.nameUUIDFromBytes(location).getMostSignificantBits());
  }

  public RecordKey createListingKey(long csn) {
    return SetRecords.appendNumber(getListingPrefix(), csn);
  }

  public RecordKey createPositionKey(long csn) {
    return SetRecords.appendNumber(getPositionPrefix(), csn);
  }
}
