package io.oxbow.replication;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.exception.ExceptionLocation;
import io.oxbow.engine.exception.ExceptionResolution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.replication.state.VerdictKeys;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * The keys of a replica set's internal partition. Keeping the set's bookkeeping as records lets
 * frames and snapshots carry it atomically with the data.
 *
 * <ul>
 *   <li>{@code "announced_reverts/" hash}: the {@link io.oxbow.engine.builtin.RevertMarks} of owned
 *       records.
 *   <li>{@code "blocks/" site}: the site's {@link io.oxbow.engine.builtin.DeviceBlocks}.
 *   <li>{@code 'c'}: a marker that a command of version 2 rewrites when it lists under an earlier
 *       CSN.
 *   <li>{@code 'd' csn hash}: one of the {@link LaterCopies}.
 *   <li>{@code 'e' csn}: an {@link ExceptionRecord}, which was listed at that CSN.
 *   <li>{@code 'f' csn}: the id of the exception that had this CSN before a restore.
 *   <li>{@code 'g' generation originId}: the origin's last committed timestamp at the fork point of
 *       that generation.
 *   <li>{@code 'h' generation}: the copy hashes of the last writes that had run in an interrupted
 *       entry at that fork point.
 *   <li>{@code 'i' csn}: one of the {@link CopyPredictions}.
 *   <li>{@code 'k' csn}, {@code 'n' csn} and {@code 'q' hash}: the {@link LegacyRecoveryNotes}.
 *   <li>{@code 'l' csn}: the session of the retry that has locked that exception.
 *   <li>{@code "marker"}: the set's {@link io.oxbow.engine.schedule.Seal}.
 *   <li>{@code 'o' originId}: the origin's last committed timestamp, as a varint.
 *   <li>{@code 'p' csn}: the resolution that the exception had when it was last reopened.
 *   <li>{@code 'r' csn}: that exception's {@link ExceptionResolution}.
 *   <li>{@code 's' csn}: one of the {@link ScheduledRuns}.
 *   <li>{@code 'u' session 0x00 sequence hash}: one of the {@link UnpredictedVerdicts}.
 *   <li>{@code 'v' session 0x00 lastSequence}: a {@link VerdictRun}.
 *   <li>{@code 'w' page}: the expired {@link OneWriteSessions}.
 *   <li>{@code 'x' session 0x00}: a {@link io.oxbow.replication.state.VerdictFloor}.
 *   <li>{@code 'y' session 0x00 sequence}: one of the {@link GapListings}.
 *   <li>{@code 'z'}: the set's {@link OpenStamps}.
 * </ul>
 *
 * Numbers in keys are 8 bytes, big-endian.
 */
public final class SetRecords {
  private static final byte FORK_ORIGIN = 'g';
  private static final byte KEPT_WRITES = 'h';
  private static final byte ORIGIN = 'o';
  private static final byte[] PARTITION_PREFIX =
      Catalog.getSetPartition("").getBytes(StandardCharsets.UTF_8);

  private final String partition;
  private final RecordKey exceptionPrefix;
  private final RecordKey resolutionPrefix;
  private final RecordKey originPrefix;
  private final RecordKey verdictPrefix;

  public SetRecords(String replicaSet) {
    partition = Catalog.getSetPartition(replicaSet);
    exceptionPrefix = RecordKey.of(partition, new byte[] {ExceptionResolution.EXCEPTION_KEY_TAG});
    resolutionPrefix = RecordKey.of(partition, new byte[] {ExceptionResolution.RESOLUTION_KEY_TAG});
    originPrefix = RecordKey.of(partition, new byte[] {ORIGIN});
    verdictPrefix = RecordKey.of(partition, new byte[] {VerdictKeys.RUN_TAG});
  }

  public String getReplicaSet() {
    return partition.substring(PARTITION_PREFIX.length);
  }

  public String getPartition() {
    return partition;
  }

  public RecordKey getExceptionPrefix() {
    return exceptionPrefix;
  }

  public RecordKey createFormerCsnPrefix() {
    return RecordKey.of(partition, new byte[] {ExceptionResolution.FORMER_CSN_KEY_TAG});
  }

  public RecordKey getResolutionPrefix() {
    return resolutionPrefix;
  }

  public RecordKey getOriginPrefix() {
    return originPrefix;
  }

  public RecordKey getVerdictPrefix() {
    return verdictPrefix;
  }

  /** Returns the prefix of the verdict runs of {@code session}. */
  public RecordKey createSessionPrefix(SessionKey session) {
    byte[] prefix = verdictPrefix.getEncoded();
    byte[] name = session.getEncoded();
    byte[] encoded = Arrays.copyOf(prefix, prefix.length + name.length + 1);
    System.arraycopy(name, 0, encoded, prefix.length, name.length);
    return RecordKey.wrap(encoded);
  }

  public RecordKey createExceptionKey(long csn) {
    return appendNumber(exceptionPrefix, csn);
  }

  public RecordKey createBackdatedExceptionKey() {
    return ExceptionResolution.createBackdatedKey(getReplicaSet());
  }

  public RecordKey createResolutionKey(long csn) {
    return appendNumber(resolutionPrefix, csn);
  }

  /** Returns the location of the exception that has {@code key} as its resolution or lock. */
  public static ExceptionLocation toExceptionLocation(RecordKey key) {
    return new ExceptionLocation(
        key.getPartition().substring(PARTITION_PREFIX.length), getKeyNumber(key));
  }

  public RecordKey createOriginKey(long originId) {
    return appendNumber(originPrefix, originId);
  }

  public RecordKey createForkOriginPrefix(int generation) {
    return appendNumber(RecordKey.of(partition, new byte[] {FORK_ORIGIN}), generation);
  }

  public RecordKey createKeptWritesKey(int generation) {
    return appendNumber(RecordKey.of(partition, new byte[] {KEPT_WRITES}), generation);
  }

  public RecordKey createVerdictRunKey(SessionKey session, long lastSequence) {
    byte[] prefix = verdictPrefix.getEncoded();
    ByteWriter output =
        new ByteWriter(prefix.length + session.getEncoded().length + 1 + Long.BYTES);
    output.writeRaw(prefix);
    output.writeRaw(session.getEncoded());
    output.writeByte(0);
    output.writeLong(lastSequence);
    return RecordKey.wrap(output.getBuffer());
  }

  /** Returns whether {@code key} is that of a verdict run of any replica set. */
  public static boolean isVerdictRunKey(RecordKey key) {
    return VerdictKeys.isRunKey(key);
  }

  /** Returns the CSN, origin id or last sequence with which {@code key} ends. */
  public static long getKeyNumber(RecordKey key) {
    byte[] encoded = key.getEncoded();
    return new ByteReader(encoded, encoded.length - Long.BYTES, Long.BYTES).readLong();
  }

  /** Returns the session of a verdict run's key. */
  public static SessionKey getKeySession(RecordKey key) {
    byte[] encoded = key.getEncoded();
    return SessionKey.wrap(
        Arrays.copyOfRange(encoded, key.getPartitionLength() + 2, encoded.length - Long.BYTES - 1));
  }

  public static byte[] encodeTimestamp(long timestamp) {
    ByteWriter output = new ByteWriter(10);
    output.writeVarint(timestamp);
    return output.toByteArray();
  }

  public static long decodeTimestamp(byte[] value) {
    return new ByteReader(value).readVarint();
  }

  static RecordKey appendNumber(RecordKey prefix, long number) {
    ByteWriter output = new ByteWriter(prefix.getEncoded().length + Long.BYTES);
    output.writeRaw(prefix.getEncoded());
    output.writeLong(number);
    return RecordKey.wrap(output.getBuffer());
  }
}
