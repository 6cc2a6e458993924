package io.oxbow.engine.value;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * The canonical encoding, in which equal values have equal bytes. A value is one tag and a payload:
 *
 * <pre>
 * 00 null   01 false   02 true   03 int: zigzag varint   10-7f int 0 to 111
 * 04 decimal, 05 string, 06 list, 07 map: varint byte length, then the content
 * 80-ff string of 0 to 127 bytes
 * </pre>
 *
 * <p>The shortest form is mandatory. A map holds string keys and values alternately, in unsigned
 * byte order of the keys. The format that contains a value carries the version.
 *
 * <p>These accessors do not check their input: {@link ValueValidator} checks untrusted bytes first.
 */
public final class Encoding {
  public static final byte NULL = 0;
  public static final byte FALSE = 1;
  public static final byte TRUE = 2;
  public static final byte INT = 3;
  public static final byte DECIMAL = 4;
  public static final byte STRING = 5;
  public static final byte LIST = 6;
  public static final byte MAP = 7;

  /** The longest int, which is also longer than any header. */
  public static final int MAX_HEADER_BYTES = 11;

  static final int SMALL_INT = 0x10;
  static final int MAX_SMALL_INT = 0x7f - SMALL_INT;
  static final int MAX_SHORT_STRING_BYTES = 0x7f;

  private Encoding() {}

  public static ValueType getType(byte[] buffer, int offset) {
    return switch (buffer[offset]) {
      case NULL -> ValueType.NULL;
      case FALSE, TRUE -> ValueType.BOOL;
      case DECIMAL -> ValueType.DECIMAL;
      case LIST -> ValueType.LIST;
      case MAP -> ValueType.MAP;
      default -> isString(buffer[offset]) ? ValueType.STRING : ValueType.INT;
    };
  }

  public static boolean isString(byte tag) {
    return tag < 0 || tag == STRING;
  }

  public static boolean isInt(byte tag) {
    return tag >= SMALL_INT || tag == INT;
  }

  /** Returns the offset after the value at {@code offset}. */
  public static int getEnd(byte[] buffer, int offset) {
    byte tag = buffer[offset];
    if (tag < 0) {
      return offset + 1 + (tag & MAX_SHORT_STRING_BYTES);
    }
    if (tag >= SMALL_INT || tag < INT) {
      return offset + 1;
    }
    int payloadEnd = skipVarint(buffer, offset + 1);
    return tag == INT ? payloadEnd : payloadEnd + (int) readVarint(buffer, offset + 1);
  }

  /** Returns the offset of the content of the string, decimal, list or map at {@code offset}. */
  public static int getContentStart(byte[] buffer, int offset) {
    return buffer[offset] < 0 ? offset + 1 : skipVarint(buffer, offset + 1);
  }

  public static long readInt(byte[] buffer, int offset) {
    if (buffer[offset] != INT) {
      return (long) buffer[offset] - SMALL_INT;
    }
    long zigzag = readVarint(buffer, offset + 1);
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  /** Returns the text of the string or decimal at {@code offset}. */
  public static String readString(byte[] buffer, int offset) {
    int start = getContentStart(buffer, offset);
    return new String(buffer, start, getEnd(buffer, offset) - start, StandardCharsets.UTF_8);
  }

  /** Compares two strings in unsigned byte order, which is the order of their code points. */
  public static int compareStrings(byte[] left, int leftOffset, byte[] right, int rightOffset) {
    return Arrays.compareUnsigned(
        left,
        getContentStart(left, leftOffset),
        getEnd(left, leftOffset),
        right,
        getContentStart(right, rightOffset),
        getEnd(right, rightOffset));
  }

  /** Writes an int at {@code offset}, and returns the offset after it. */
  public static int writeInt(byte[] buffer, int offset, long value) {
    if (value >= 0 && value <= MAX_SMALL_INT) {
      buffer[offset] = (byte) (SMALL_INT + value);
      return offset + 1;
    }
    buffer[offset] = INT;
    return writeVarint(buffer, offset + 1, (value << 1) ^ (value >> 63));
  }

  /** Writes the header of a string, decimal, list or map, and returns the offset of its content. */
  public static int writeHeader(byte[] buffer, int offset, byte tag, int contentLength) {
    if (tag == STRING && contentLength <= MAX_SHORT_STRING_BYTES) {
      buffer[offset] = (byte) (0x80 | contentLength);
      return offset + 1;
    }
    buffer[offset] = tag;
    return writeVarint(buffer, offset + 1, contentLength);
  }

  private static int writeVarint(byte[] buffer, int offset, long value) {
    int position = offset;
    long rest = value;
    while ((rest & ~0x7fL) != 0) {
      buffer[position++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    buffer[position] = (byte) rest;
    return position + 1;
  }

  private static long readVarint(byte[] buffer, int offset) {
    int position = offset;
    long value = buffer[position] & 0x7f;
    for (int shift = 7; buffer[position] < 0; shift += 7) {
      value |= (long) (buffer[++position] & 0x7f) << shift;
    }
    return value;
  }

  private static int skipVarint(byte[] buffer, int offset) {
    int position = offset;
    while (buffer[position] < 0) {
      position++;
    }
    return position + 1;
  }
}
