package io.oxbow.replay;

import io.oxbow.replay.memory.Archive;
import io.oxbow.replay.memory.Blobs;
import io.oxbow.replay.memory.PagedHeap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Record values in paged memory. A handle is {@link #NONE}, {@link #ABSENT}, a blob or a version of
 * the {@link VersionTable}, and the one field that holds it owns it. An instance stores values of
 * one lifetime together, and accepts the handles of any other. Owned by one thread.
 */
final class ValueTable {
  /** No value is recorded. */
  static final int NONE = 0;

  /** The recorded value is that the record is absent or deleted. */
  private static final int ABSENT = 1;

  /** Smaller values are blobs, since a delta would save too little. */
  private static final int MIN_VERSION_BYTES = 256;

  private final Blobs blobs;
  private final VersionTable versions;

  ValueTable(PagedHeap heap, VersionTable versions) {
    this.versions = versions;
    blobs = new Blobs(heap);
  }

  /** Returns a handle to {@code value}, which is null for absent. */
  int store(byte @Nullable [] value) {
    return replace(NONE, value, NONE);
  }

  /** Frees {@code handle} and returns a handle to {@code value}. */
  int replace(int handle, byte @Nullable [] value) {
    return replace(handle, value, NONE);
  }

  /** Does the same, and saves space if the value resembles that of the handle {@code similar}. */
  int replace(int handle, byte @Nullable [] value, int similar) {
    if (value != null && !isLarge(value) && isBlob(handle)) {
      return blobs.replace(handle, value);
    }
    free(handle);
    if (value == null) {
      return ABSENT;
    }
    return !isLarge(value)
        ? blobs.store(value)
        : versions.store(value, versions.isVersion(similar) ? similar : PagedHeap.NULL);
  }

  /**
   * Frees {@code handle} and returns one to its value. Only a {@link Blobs#relocate blob} moves.
   */
  int relocate(int handle) {
    return isBlob(handle) ? blobs.relocate(handle) : handle;
  }

  /** Returns whether {@code value} can be stored as a delta. */
  static boolean isLarge(byte @Nullable [] value) {
    return value != null && value.length >= MIN_VERSION_BYTES;
  }

  /** Returns the value of a handle other than {@link #NONE}. Nobody may modify it. */
  byte @Nullable [] load(int handle) {
    if (handle == ABSENT) {
      return null;
    }
    return versions.isVersion(handle) ? versions.load(handle) : blobs.load(handle);
  }

  /** Returns whether a handle other than {@link #NONE} has {@code value}. */
  boolean matches(int handle, byte @Nullable [] value) {
    return (value != null && isBlob(handle))
        ? blobs.matches(handle, value)
        : Arrays.equals(load(handle), value);
  }

  void free(int handle) {
    if (isBlob(handle)) {
      blobs.free(handle);
    } else if (versions.isVersion(handle)) {
      versions.free(handle);
    }
  }

  void transferState(Archive archive) {
    blobs.transferState(archive);
  }

  private boolean isBlob(int handle) {
    return handle != NONE && handle != ABSENT && !versions.isVersion(handle);
  }
}
