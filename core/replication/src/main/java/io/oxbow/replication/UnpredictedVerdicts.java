package io.oxbow.replication;

import com.google.protobuf.ByteString;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.Write;
import io.oxbow.runtime.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The verdicts that a resubmission could not derive from a replica set's copy of the write:
 * rejections that the copy did not predict, and commits of a copy that predicted a rejection. One
 * is stored when no exception of the set shows it any longer, as {@code 'u' session 0x00 sequence
 * contentHash} in the set's partition. It never expires, since a site retains writes by size and
 * not by age.
 */
public record UnpredictedVerdicts(String replicaSet) {
  private static final byte KEY_TAG = 'u';

  public static boolean isUnpredicted(Write copy, Verdict verdict) {
    return (copy.getPredictedOutcome() == Outcome.CONFLICT)
        != (verdict.outcome() == Outcome.CONFLICT);
  }

  public static byte[] encodeVerdict(Verdict verdict) {
    return VerdictCodec.encodeVerdict(verdict).toByteArray();
  }

  public static @Nullable Verdict decodeVerdict(Write write, byte @Nullable [] value) {
    return value == null
        ? null
        : VerdictCodec.decodeVerdict(write.getSequence(), ByteString.copyFrom(value));
  }

  public RecordKey createKey(Write write) {
    return createKey(write, write.getContentHash());
  }

  /** Returns the key for a copy that was rejected as unverifiable, while another may have run. */
  public RecordKey createCopyKey(Write copy) {
    return createKey(copy, copy.computeCopyHash());
  }

  private RecordKey createKey(Write write, long hash) {
    ByteWriter key = new ByteWriter(64);
    key.writeByte(KEY_TAG);
    key.writeRaw(write.getSessionKey().getEncoded());
    key.writeByte(0);
    key.writeLong(write.getSequence());
    key.writeLong(hash);
    return RecordKey.of(Catalog.getSetPartition(replicaSet), key.toByteArray());
  }
}
