package io.oxbow.replay.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_SHORT_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Access to cache frames by pointer. A constant segment lets the compiler drop the bounds and
 * liveness checks that made a {@code ByteBuffer} per slab slow (journal/replay.md). In their place,
 * pointers come only from a {@link PageCache}, and copies are checked against the end of the page.
 */
final class NativeMemory {
  private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  private static final VarHandle ARRAY_LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private NativeMemory() {}

  static short getShort(long pointer) {
    return ALL.get(JAVA_SHORT_UNALIGNED, pointer);
  }

  static void putShort(long pointer, short value) {
    ALL.set(JAVA_SHORT_UNALIGNED, pointer, value);
  }

  static int getInt(long pointer) {
    return ALL.get(JAVA_INT_UNALIGNED, pointer);
  }

  static void putInt(long pointer, int value) {
    ALL.set(JAVA_INT_UNALIGNED, pointer, value);
  }

  static long getLong(long pointer) {
    return ALL.get(JAVA_LONG_UNALIGNED, pointer);
  }

  static void putLong(long pointer, long value) {
    ALL.set(JAVA_LONG_UNALIGNED, pointer, value);
  }

  static void getBytes(long pointer, byte[] target, int targetOffset, int length) {
    checkWithinPage(pointer, length);
    MemorySegment.copy(ALL, JAVA_BYTE, pointer, target, targetOffset, length);
  }

  static void putBytes(long pointer, byte[] source, int sourceOffset, int length) {
    checkWithinPage(pointer, length);
    MemorySegment.copy(source, sourceOffset, ALL, JAVA_BYTE, pointer, length);
  }

  /** Returns whether the memory at {@code pointer} starts with {@code bytes}. */
  static boolean matchesBytes(long pointer, byte[] bytes) {
    checkWithinPage(pointer, bytes.length);
    int lastOffset = bytes.length - Long.BYTES;
    if (lastOffset < 0) {
      for (int offset = 0; offset < bytes.length; offset++) {
        if (ALL.get(JAVA_BYTE, pointer + offset) != bytes[offset]) {
          return false;
        }
      }
      return true;
    }
    for (int offset = 0; offset < lastOffset; offset += Long.BYTES) {
      if (getLong(pointer + offset) != (long) ARRAY_LONGS.get(bytes, offset)) {
        return false;
      }
    }
    return getLong(pointer + lastOffset) == (long) ARRAY_LONGS.get(bytes, lastOffset);
  }

  /** Copies between ranges that may overlap. */
  static void copyBytes(long sourcePointer, long targetPointer, int length) {
    checkWithinPage(sourcePointer, length);
    checkWithinPage(targetPointer, length);
    MemorySegment.copy(ALL, sourcePointer, ALL, targetPointer, length);
  }

  private static void checkWithinPage(long pointer, int length) {
    long offset = pointer & (PageCache.PAGE_BYTES - 1);
    if (offset + length > PageCache.PAGE_BYTES) {
      throw new IllegalStateException(length + " bytes at offset " + offset + " exceed the page");
    }
  }
}
