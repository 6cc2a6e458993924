package io.oxbow.runtime;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A growable buffer for Oxbow's binary formats. {@link ByteReader} reads what it writes. */
public final class ByteWriter {
  public static final int MAX_VARINT_BYTES = 10;

  private byte[] buffer;
  private int length;

  public ByteWriter(int initialCapacity) {
    buffer = new byte[initialCapacity];
  }

  /** Returns the number of bytes that {@link #writeVarint} writes for {@code value}. */
  public static int computeVarintLength(long value) {
    return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(value | 1), 7);
  }

  /** Returns the number of bytes that {@link #writeBytes} writes for {@code byteCount} bytes. */
  public static int computeBytesLength(int byteCount) {
    return computeVarintLength(byteCount) + byteCount;
  }

  public int getLength() {
    return length;
  }

  /** Returns the backing array, valid up to {@link #getLength} and until the next write. */
  public byte[] getBuffer() {
    return buffer;
  }

  /** Discards everything after the first {@code newLength} bytes. */
  public void truncate(int newLength) {
    length = Math.min(length, newLength);
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, length);
  }

  public void writeByte(int value) {
    reserveCapacity(1);
    buffer[length++] = (byte) value;
  }

  /** Writes {@code value} as unsigned, 7 bits a byte, least significant first. */
  public void writeVarint(long value) {
    if (buffer.length - length < MAX_VARINT_BYTES) {
      reserveCapacity(computeVarintLength(value));
    }
    long rest = value;
    while ((rest & ~0x7fL) != 0) {
      buffer[length++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    buffer[length++] = (byte) rest;
  }

  /** Writes a zigzag varint, which is short for small negative values too. */
  public void writeSignedVarint(long value) {
    writeVarint((value << 1) ^ (value >> 63));
  }

  /** Writes 8 bytes, big-endian, so that non-negative values sort as bytes. */
  public void writeLong(long value) {
    reserveCapacity(Long.BYTES);
    ByteReader.BIG_ENDIAN_LONG.set(buffer, length, value);
    length += Long.BYTES;
  }

  public void writeRaw(byte[] source, int offset, int count) {
    reserveCapacity(count);
    System.arraycopy(source, offset, buffer, length, count);
    length += count;
  }

  public void writeRaw(byte[] source) {
    writeRaw(source, 0, source.length);
  }

  /** Writes a varint length and then the bytes. */
  public void writeBytes(byte[] source) {
    writeVarint(source.length);
    writeRaw(source);
  }

  public void writeString(String text) {
    writeBytes(text.getBytes(StandardCharsets.UTF_8));
  }

  /** Makes {@link #getBuffer} at least {@code count} bytes longer than the content. */
  public void reserveCapacity(int count) {
    if (count > buffer.length - length) {
      buffer = Arrays.copyOf(buffer, Math.max(Math.addExact(length, count), buffer.length * 2));
    }
  }
}
