package io.oxbow.replication;

import com.google.protobuf.InvalidProtocolBufferException;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.wire.GapListing;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;
import java.util.Map;

/**
 * A replica set's part of the report of gaps: one {@link GapListing} for each listed write, as
 * {@code 'y' session 0x00 sequence} in the set's partition. The set's nodes hold them, and resubmit
 * those that a later gap loses.
 */
public record GapListings(String replicaSet) {
  /** The codes of the exceptions' causes. */
  public static final String VERDICT_CHANGED = "verdict_changed";

  public static final String WRITE_LOST = "write_lost";

  /** The procedure of a placeholder, which no client can call or retry. */
  private static final String PLACEHOLDER_PROCEDURE = "_lost_write";

  private static final byte KEY_TAG = 'y';

  /** Returns what stands for a write of which only the id is known. */
  public static Write createPlaceholder(
      SessionKey session, long sequence, String site, long timeMillis) {
    return Write.create(
        WriteRequest.createCall(session.getSession(), sequence, PLACEHOLDER_PROCEDURE, Map.of()),
        new Caller(session.getPrincipal(), "", Role.SCANNER, site),
        site,
        timeMillis);
  }

  public static boolean isPlaceholder(Write write) {
    return write.getProcedure().equals(PLACEHOLDER_PROCEDURE);
  }

  /** Returns whether {@code verdict} only fills the exception of a write that has no verdict. */
  public static boolean isStandIn(Verdict verdict) {
    return verdict.hasReason(WRITE_LOST) || verdict.hasReason(VERDICT_CHANGED);
  }

  public static GapListing decodeListing(byte[] value) {
    try {
      return GapListing.parseFrom(value);
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedDataException("the record of a gap's listing holds no message", e);
    }
  }

  public RecordKey getPrefix() {
    return RecordKey.of(Catalog.getSetPartition(replicaSet), new byte[] {KEY_TAG});
  }

  /** {@link SetRecords#getKeySession} and {@link SetRecords#getKeyNumber} decode the key. */
  public RecordKey createKey(SessionKey session, long sequence) {
    ByteWriter key = new ByteWriter(64);
    key.writeByte(KEY_TAG);
    key.writeRaw(session.getEncoded());
    key.writeByte(0);
    key.writeLong(sequence);
    return RecordKey.of(Catalog.getSetPartition(replicaSet), key.toByteArray());
  }
}
