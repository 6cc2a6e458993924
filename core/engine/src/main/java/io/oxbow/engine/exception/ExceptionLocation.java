package io.oxbow.engine.exception;

import io.oxbow.engine.record.ByteHashing;
import io.oxbow.engine.record.RecordKey;
import org.jspecify.annotations.Nullable;

/** The position of an exception: its list, and the CSN at which it was listed. */
public record ExceptionLocation(String replicaSet, long csn) {
  public RecordKey createExceptionKey() {
    return createKey(ExceptionResolution.EXCEPTION_KEY_TAG);
  }

  public RecordKey createResolutionKey() {
    return createKey(ExceptionResolution.RESOLUTION_KEY_TAG);
  }

  public RecordKey createRetryLockKey() {
    return createKey(ExceptionResolution.RETRY_LOCK_KEY_TAG);
  }

  /** Returns the key of the resolution that the latest reopening removed. */
  public RecordKey createPreviousResolutionKey() {
    return createKey(ExceptionResolution.PREVIOUS_RESOLUTION_KEY_TAG);
  }

  /** Returns the key of the id of the entry that was here in a history which a restore lost. */
  public RecordKey createFormerCsnKey() {
    return createKey(ExceptionResolution.FORMER_CSN_KEY_TAG);
  }

  /**
   * Hashes the entry's position and state. The digest of several entries is the exclusive or of
   * theirs.
   *
   * @param resolution null if the entry is open
   */
  public long computeDigest(@Nullable ExceptionResolution resolution) {
    return ByteHashing.computeHash(
        createExceptionKey().computeStableHash(),
        resolution == null ? 0 : resolution.computeDigest());
  }

  private RecordKey createKey(byte tag) {
    return ExceptionResolution.createKey(replicaSet, tag, csn);
  }
}
