package io.oxbow.replay.memory;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * A byte string as zero-padded big-endian words. Comparing the words unsigned, then the lengths,
 * gives the unsigned lexicographic order of the bytes.
 */
record IndexKey(long[] words, int length) {
  private static final VarHandle BIG_ENDIAN_LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  static IndexKey of(byte[] bytes) {
    long[] words = new long[Math.ceilDiv(bytes.length, Long.BYTES)];
    int fullWordCount = bytes.length / Long.BYTES;
    for (int index = 0; index < fullWordCount; index++) {
      words[index] = (long) BIG_ENDIAN_LONGS.get(bytes, index * Long.BYTES);
    }
    for (int index = fullWordCount * Long.BYTES; index < bytes.length; index++) {
      words[fullWordCount] |= (bytes[index] & 0xffL) << (56 - 8 * (index % Long.BYTES));
    }
    return new IndexKey(words, bytes.length);
  }

  /** Returns the eight bytes from {@code offset} on, with zeros beyond the end. */
  long getWordAt(int offset) {
    int index = offset >>> 3;
    int shift = (offset & 7) * Byte.SIZE;
    long high = index < words.length ? words[index] << shift : 0;
    return shift == 0 || index + 1 >= words.length ? high : high | (words[index + 1] >>> -shift);
  }

  /** Returns how many leading bytes, up to {@code limit}, the padded keys have in common. */
  int countCommonBytes(IndexKey other, int limit) {
    for (int offset = 0; offset < limit; offset += Long.BYTES) {
      long difference = getWordAt(offset) ^ other.getWordAt(offset);
      if (difference != 0) {
        return Math.min(limit, offset + Long.numberOfLeadingZeros(difference) / Byte.SIZE);
      }
    }
    return limit;
  }
}
