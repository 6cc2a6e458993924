package io.oxbow.replay;

import io.oxbow.replay.memory.Blobs;
import io.oxbow.replay.memory.PagedHeap;
import org.jspecify.annotations.Nullable;

/**
 * Record values in paged memory. A handle is {@link #NONE}, {@link #ABSENT} or a blob, and the one
 * field that holds it owns it. An instance stores values of one lifetime together, and accepts the
 * handles of any other. Owned by one thread.
 */
final class ValueTable {
  /** No value is recorded. */
  static final int NONE = 0;

  /** The recorded value is that the record is absent or deleted. */
  private static final int ABSENT = 1;

  private final Blobs blobs;

  ValueTable(PagedHeap heap) {
    blobs = new Blobs(heap);
  }

  /** Returns a handle to {@code value}, which is null for absent. */
  int store(byte @Nullable [] value) {
    return value == null ? ABSENT : blobs.store(value);
  }

  /** Frees {@code handle} and returns a handle to {@code value}. */
  int replace(int handle, byte @Nullable [] value) {
    if (value != null && isBlob(handle)) {
      return blobs.replace(handle, value);
    }
    free(handle);
    return store(value);
  }

  /** Returns the value of a handle other than {@link #NONE}. */
  byte @Nullable [] load(int handle) {
    return handle == ABSENT ? null : blobs.load(handle);
  }

  /** Returns whether a handle other than {@link #NONE} has {@code value}. */
  boolean matches(int handle, byte @Nullable [] value) {
    return value == null ? handle == ABSENT : handle != ABSENT && blobs.matches(handle, value);
  }

  void free(int handle) {
    if (isBlob(handle)) {
      blobs.free(handle);
    }
  }

  private static boolean isBlob(int handle) {
    return handle != NONE && handle != ABSENT;
  }
}
