package io.oxbow.engine.exception;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.ByteHashing;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Write;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A supervisor's statement that an exception has been dealt with.
 *
 * <p>It is a record beside the exception, which ordinary writes put and delete. The exception
 * itself never changes, and the tentative view shows a resolution at a disconnected site.
 *
 * @param site the site that accepted the resolving write
 * @param timeMillis that write's accept time
 * @param retrySession the session of the write that repeated the exception's, or null
 */
public record ExceptionResolution(
    String principal, String site, long timeMillis, String note, @Nullable String retrySession) {
  /** The first byte of an exception's key, and of a resolution's. The big-endian CSN follows. */
  public static final byte EXCEPTION_KEY_TAG = 'e';

  public static final byte RESOLUTION_KEY_TAG = 'r';

  /** The first byte of the key of an exception's retry lock, whose value is the retry's session. */
  public static final byte RETRY_LOCK_KEY_TAG = 'l';

  static final byte PREVIOUS_RESOLUTION_KEY_TAG = 'p';

  public static final byte FORMER_CSN_KEY_TAG = 'f';

  private static final byte BACKDATED_KEY_TAG = 'c';

  public static ExceptionResolution create(
      Write write, String note, @Nullable String retrySession) {
    return new ExceptionResolution(
        write.getSessionKey().getPrincipal(),
        write.getSite(),
        write.getAcceptTimeMillis(),
        note,
        retrySession);
  }

  public static @Nullable ExceptionResolution readFrom(RecordReader reader, RecordKey key) {
    byte[] value = reader.read(key);
    return value == null ? null : decode(value);
  }

  /** Returns the key that a command of version 2 rewrites when it lists under an earlier CSN. */
  public static RecordKey createBackdatedKey(String replicaSet) {
    return RecordKey.of(Catalog.getSetPartition(replicaSet), new byte[] {BACKDATED_KEY_TAG});
  }

  public static RecordKey createKey(String replicaSet, byte tag, long csn) {
    return RecordKey.of(
        Catalog.getSetPartition(replicaSet),
        ByteBuffer.allocate(1 + Long.BYTES).put(tag).putLong(csn).array());
  }

  /** Returns whether {@code key}, which is internal, is that of an exception or a resolution. */
  public static boolean isExceptionOrResolutionKey(RecordKey key) {
    return hasKeyTag(key, EXCEPTION_KEY_TAG)
        || hasKeyTag(key, RESOLUTION_KEY_TAG)
        || hasKeyTag(key, PREVIOUS_RESOLUTION_KEY_TAG);
  }

  /** Returns whether {@code key}, which is internal, is that of a retry lock. */
  public static boolean isRetryLockKey(RecordKey key) {
    return hasKeyTag(key, RETRY_LOCK_KEY_TAG);
  }

  static boolean isResolutionKey(RecordKey key) {
    return hasKeyTag(key, RESOLUTION_KEY_TAG);
  }

  private static boolean hasKeyTag(RecordKey key, byte tag) {
    byte[] encoded = key.getEncoded();
    int tagIndex = key.getPartitionLength() + 1;
    return encoded.length == tagIndex + 1 + Long.BYTES && encoded[tagIndex] == tag;
  }

  public static ExceptionResolution decode(byte[] value) {
    ValueNode fields = ValueNode.decode("resolution", value);
    ValueNode retrySession = fields.getField("retry_session");
    return new ExceptionResolution(
        fields.getField("principal").getString(),
        fields.getField("site").getString(),
        fields.getField("time_millis").getLong(Long.MIN_VALUE, Long.MAX_VALUE),
        fields.getField("note").getString(),
        retrySession.isPresent() ? retrySession.getString() : null);
  }

  /** Hashes who resolved the exception and how, which is known before the write is accepted. */
  public long computeDigest() {
    byte[] fields = new ExceptionResolution(principal, "", 0, note, retrySession).encode();
    return ByteHashing.computeHash(fields, 0, fields.length);
  }

  ExceptionResolution withNote(String newNote) {
    return new ExceptionResolution(principal, site, timeMillis, newNote, retrySession);
  }

  public byte[] encode() {
    Map<String, Object> fields =
        new HashMap<>(
            Map.of("principal", principal, "site", site, "time_millis", timeMillis, "note", note));
    if (retrySession != null) {
      fields.put("retry_session", retrySession);
    }
    return Values.fromJava(fields);
  }
}
