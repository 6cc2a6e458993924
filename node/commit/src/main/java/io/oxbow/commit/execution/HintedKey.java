package io.oxbow.commit.execution;

import io.oxbow.commit.cache.CacheWindow;
import io.oxbow.engine.KeySlice;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One key that a hint's writes access. Its bytes and values stay in the hint's buffer, and go from
 * there to the cache. Only a key that something else in the command accesses gets a {@link Slot}.
 */
final class HintedKey {
  /** A value in the hint's buffer. The length of an absent one is {@link CacheWindow#NO_VALUE}. */
  record ValueRange(int offset, int length) {
    static final ValueRange ABSENT = new ValueRange(0, CacheWindow.NO_VALUE);
  }

  final KeySlice slice;
  final int component;

  /** The version that a committed base must have; 0 for no value. */
  final long baseVersion;

  /** The value that a speculated base must have. */
  final ValueRange baseValue;

  /** In {@link HintedBlock#writes}, or -1 if the key is only read. */
  final int lastWriterIndex;

  final ValueRange lastValue;
  private final int flags;

  /** Once set, the slot has the key's state, and the fields below do not count. */
  @Nullable Slot slot;

  /** The pass that last wrote {@code lastValue}. */
  int writtenPass = -1;

  long writtenVersion;

  /** Fixed at the end of speculation, for later commands' workers. */
  boolean isSpeculativelyWritten;

  HintedKey(
      KeySlice slice,
      int component,
      int flags,
      long baseVersion,
      ValueRange baseValue,
      int lastWriterIndex,
      ValueRange lastValue) {
    this.slice = slice;
    this.component = component;
    this.flags = flags;
    this.baseVersion = baseVersion;
    this.baseValue = baseValue;
    this.lastWriterIndex = lastWriterIndex;
    this.lastValue = lastValue;
  }

  /** {@code flag} is one of {@link HintFormat}. */
  boolean hasFlag(int flag) {
    return (flags & flag) != 0;
  }

  byte @Nullable [] copyValue(ValueRange value) {
    return value.length() == CacheWindow.NO_VALUE
        ? null
        : Arrays.copyOfRange(slice.buffer(), value.offset(), value.offset() + value.length());
  }
}
