package io.oxbow.replay;

import io.oxbow.replay.memory.Blobs;
import org.jspecify.annotations.Nullable;

/**
 * Record values in paged memory. A handle is {@link #NONE}, {@link #ABSENT} or a blob, and the one
 * field that holds it owns it. Owned by one thread.
 */
final class ValueTable {
  /** No value is recorded. */
  static final int NONE = 0;

  /** The recorded value is that the record is absent or deleted. */
  private static final int ABSENT = 1;

  private final Blobs blobs;

  ValueTable(Blobs blobs) {
    this.blobs = blobs;
  }

  /** Frees {@code handle} and returns a handle to {@code value}, which is null for absent. */
  int replace(int handle, byte @Nullable [] value) {
    if (value == null) {
      free(handle);
      return ABSENT;
    }
    return handle == NONE || handle == ABSENT ? blobs.store(value) : blobs.replace(handle, value);
  }

  /** Returns the value of a handle other than {@link #NONE}. */
  byte @Nullable [] load(int handle) {
    return handle == ABSENT ? null : blobs.load(handle);
  }

  void free(int handle) {
    if (handle != NONE && handle != ABSENT) {
      blobs.free(handle);
    }
  }
}
