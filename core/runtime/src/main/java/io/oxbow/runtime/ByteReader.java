package io.oxbow.runtime;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Reads what {@link ByteWriter} wrote. Bad input throws {@link MalformedDataException}. */
public final class ByteReader {
  static final VarHandle BIG_ENDIAN_LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final byte[] buffer;
  private final int end;
  private int position;

  public ByteReader(byte[] buffer) {
    this(buffer, 0, buffer.length);
  }

  public ByteReader(byte[] buffer, int offset, int length) {
    this.buffer = buffer;
    this.position = offset;
    this.end = offset + length;
  }

  public byte[] getBuffer() {
    return buffer;
  }

  /** Returns the index in {@link #getBuffer} of the next byte. */
  public int getPosition() {
    return position;
  }

  public boolean hasRemaining() {
    return position < end;
  }

  /** Returns the next byte, unsigned. */
  public int readByte() {
    return buffer[skip(1)] & 0xff;
  }

  public long readVarint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7f) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new MalformedDataException("varint before offset " + position + " exceeds 10 bytes");
  }

  public long readSignedVarint() {
    long zigzag = readVarint();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  /** Reads a byte length or an element count, which cannot exceed the remaining input. */
  public int readLength() {
    long length = readVarint();
    if (length < 0 || length > end - position) {
      throw createOverrunError(length);
    }
    return (int) length;
  }

  public long readLong() {
    return (long) BIG_ENDIAN_LONG.get(buffer, skip(Long.BYTES));
  }

  public byte[] readRaw(int count) {
    int start = skip(count);
    return Arrays.copyOfRange(buffer, start, start + count);
  }

  public byte[] readBytes() {
    return readRaw(readLength());
  }

  public String readString() {
    int length = readLength();
    return new String(buffer, skip(length), length, StandardCharsets.UTF_8);
  }

  /** Advances by {@code count} bytes, and returns the index of the first one. */
  public int skip(int count) {
    if (count < 0 || count > end - position) {
      throw createOverrunError(count);
    }
    position += count;
    return position - count;
  }

  /** Reads a format version byte, and throws unless it is {@code expectedVersion}. */
  public void expectVersion(int expectedVersion, String formatName) {
    int version = readByte();
    if (version != expectedVersion) {
      throw new MalformedDataException(
          formatName + " has format version " + version + ", expected " + expectedVersion);
    }
  }

  /** Reads a format version from 1 to {@code maxVersion}. */
  public int readVersion(int maxVersion, String formatName) {
    int version = readByte();
    if (version < 1 || version > maxVersion) {
      throw new MalformedDataException(
          formatName + " has format version " + version + ", expected 1 to " + maxVersion);
    }
    return version;
  }

  private MalformedDataException createOverrunError(long length) {
    return new MalformedDataException(
        "length " + length + " at offset " + position + " exceeds the input end " + end);
  }
}
