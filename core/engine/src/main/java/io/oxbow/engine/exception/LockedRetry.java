package io.oxbow.engine.exception;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.write.ExceptionRetry;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A retry that a node of release 0.2.0 began. Its session has three writes: one locks the
 * exception, one is the call, and one resolves the exception. A fourth write unlocks it. A failure
 * of the node can have lost any suffix of them.
 */
public final class LockedRetry {
  public static final long CALL_SEQUENCE = 2;

  private static final int WRITE_FORMAT_VERSION = 2;

  private LockedRetry() {}

  /** Returns the retry as which the commit group runs {@code write}, if that is such a call. */
  public static @Nullable ExceptionRetry findRetry(Write write, RecordReader reader) {
    if (write.getSequence() != CALL_SEQUENCE
        || write.getFormatVersion() != WRITE_FORMAT_VERSION
        || !write.getRole().includes(Role.SUPERVISOR)
        || !ExceptionIndex.isHeldBy(reader)) {
      return null;
    }
    long csn = ExceptionRetry.parseSessionCsn(write.getSessionKey().getSession());
    return csn == 0 ? null : new ExceptionRetry(csn, null, "", null);
  }

  /** Returns whether {@code write} is the one that adds its note to the call's resolution. */
  public static boolean isCompletedBy(
      Write write, RecordReader reader, ExceptionResolution resolution) {
    return write.getFormatVersion() == WRITE_FORMAT_VERSION
        && ExceptionIndex.isHeldBy(reader)
        && resolution.note().isEmpty()
        && write.getSessionKey().getSession().equals(resolution.retrySession());
  }

  /**
   * Returns the effects that end a retry, which are none if it has ended. This is safe while its
   * call is pending, since {@link #findRetry} makes that call check and resolve the exception.
   *
   * @param resolution names the retry's session, and is stored if {@code hasCallCommitted}
   */
  public static Map<RecordKey, byte @Nullable []> listFinalEffects(
      Catalog catalog,
      RecordReader reader,
      String replicaSet,
      ExceptionResolution resolution,
      boolean hasCallCommitted) {
    String session = Objects.requireNonNull(resolution.retrySession());
    ExceptionLocation named =
        new ExceptionLocation(replicaSet, ExceptionRetry.parseSessionCsn(session));
    ExceptionLocation location = ExceptionIndex.findLocation(reader, named, null);
    Map<RecordKey, byte @Nullable []> effects = new LinkedHashMap<>();
    RecordKey lockKey = location.createRetryLockKey();
    if (Arrays.equals(reader.read(lockKey), RetryExecutor.encodeLock(session))) {
      effects.put(lockKey, null);
    }
    if (hasCallCommitted) {
      for (ExceptionLocation entry : RetryExecutor.listEntries(catalog, reader, location, null)) {
        RecordKey key = entry.createResolutionKey();
        ExceptionResolution stored = ExceptionResolution.readFrom(reader, key);
        if (stored == null || stored.retrySession() == null) {
          effects.put(key, resolution.withNote(stored == null ? "" : stored.note()).encode());
        }
      }
    }
    return effects;
  }
}
