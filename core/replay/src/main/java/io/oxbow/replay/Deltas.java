package io.oxbow.replay;

import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a value as its difference from a similar one.
 *
 * <p>A delta is the value's length and a series of (literal bytes, copy length, copy offset).
 * Copies are sought only with the two values aligned at their starts or at their ends, which covers
 * one insertion or deletion and any number of changes that keep their length.
 */
final class Deltas {
  private static final int MIN_COPY_BYTES = 8;
  private static final int LITERAL_STEP_BYTES = 4;

  private Deltas() {}

  /**
   * Returns the delta from {@code base} to {@code value}, or null if it exceeds {@code maxBytes}.
   */
  static byte @Nullable [] computeDelta(byte[] base, byte[] value, int maxBytes) {
    ByteWriter delta = new ByteWriter(128);
    delta.writeVarint(value.length);
    int literalStart = 0;
    int position = 0;
    while (position < value.length && delta.getLength() + position - literalStart <= maxBytes) {
      int endAligned = position + base.length - value.length;
      int startLength = countEqualBytes(base, position, value, position);
      int endLength = countEqualBytes(base, endAligned, value, position);
      int copyLength = Math.max(startLength, endLength);
      if (copyLength < MIN_COPY_BYTES) {
        position += LITERAL_STEP_BYTES;
      } else {
        delta.writeVarint(position - literalStart);
        delta.writeRaw(value, literalStart, position - literalStart);
        delta.writeVarint(copyLength);
        delta.writeVarint(startLength >= endLength ? position : endAligned);
        position += copyLength;
        literalStart = position;
      }
    }
    if (delta.getLength() + value.length - literalStart > maxBytes) {
      return null;
    }
    delta.writeVarint(value.length - literalStart);
    delta.writeRaw(value, literalStart, value.length - literalStart);
    return delta.toByteArray();
  }

  static byte[] applyDelta(byte[] base, byte[] delta) {
    ByteReader input = new ByteReader(delta);
    byte[] value = new byte[(int) input.readVarint()];
    for (int position = 0; ; ) {
      int literalLength = input.readLength();
      System.arraycopy(delta, input.skip(literalLength), value, position, literalLength);
      if (!input.hasRemaining()) {
        return value;
      }
      int copyLength = (int) input.readVarint();
      System.arraycopy(base, (int) input.readVarint(), value, position + literalLength, copyLength);
      position += literalLength + copyLength;
    }
  }

  private static int countEqualBytes(byte[] base, int baseStart, byte[] value, int valueStart) {
    if (baseStart < 0 || baseStart >= base.length) {
      return 0;
    }
    int index = Arrays.mismatch(base, baseStart, base.length, value, valueStart, value.length);
    return index < 0 ? value.length - valueStart : index;
  }
}
