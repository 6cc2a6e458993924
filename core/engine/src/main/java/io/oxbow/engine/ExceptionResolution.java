package io.oxbow.engine;

import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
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
  static final byte RETRY_LOCK_KEY_TAG = 'l';

  public static RecordKey createKey(String replicaSet, byte tag, long csn) {
    return RecordKey.of(
        Catalog.getSetPartition(replicaSet),
        ByteBuffer.allocate(1 + Long.BYTES).put(tag).putLong(csn).array());
  }

  /** Returns whether {@code key}, which is internal, is that of an exception or a resolution. */
  public static boolean isExceptionOrResolutionKey(RecordKey key) {
    return hasKeyTag(key, EXCEPTION_KEY_TAG) || hasKeyTag(key, RESOLUTION_KEY_TAG);
  }

  /** Returns whether {@code key}, which is internal, is that of a retry lock. */
  public static boolean isRetryLockKey(RecordKey key) {
    return hasKeyTag(key, RETRY_LOCK_KEY_TAG);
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

  byte[] encode() {
    Map<String, Object> fields =
        new HashMap<>(
            Map.of("principal", principal, "site", site, "time_millis", timeMillis, "note", note));
    if (retrySession != null) {
      fields.put("retry_session", retrySession);
    }
    return Values.fromJava(fields);
  }
}
