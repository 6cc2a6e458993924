package io.oxbow.commit.cache;

import io.oxbow.engine.record.KeySlice;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.EffectSink;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The segments that a {@link RecordCache} held at one time. Entries never change, apart from their
 * chain link, so any thread may read those that were published to it.
 *
 * <p>An entry's address is its segment number and its offset. Addresses grow in append order. An
 * entry is aligned to 8 bytes, and consists of the link to the next older entry of its hash chain,
 * the record's version, the value's length (-1 for a deletion), the key's length, the key and the
 * value.
 */
public final class CacheWindow {
  /** The value length of a deletion. */
  public static final int NO_VALUE = EffectSink.DELETION;

  static final int OFFSET_BITS = 22;
  static final int MAX_SEGMENT_BYTES = 1 << OFFSET_BITS;
  static final int HEADER_BYTES = 24;

  private static final int VERSION_OFFSET = 8;
  private static final int VALUE_LENGTH_OFFSET = 16;
  private static final int KEY_LENGTH_OFFSET = 20;
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private final long firstSegmentNumber;
  private final byte[][] segments;

  CacheWindow(long firstSegmentNumber, byte[][] segments) {
    this.firstSegmentNumber = firstSegmentNumber;
    this.segments = segments;
  }

  /** Returns the lowest address in the window. Every change below it is in the store. */
  public long getStartAddress() {
    return firstSegmentNumber << OFFSET_BITS;
  }

  /** Returns the array that holds the entry, for use with the offsets below. */
  byte[] getSegment(long address) {
    return segments[(int) ((address >>> OFFSET_BITS) - firstSegmentNumber)];
  }

  /** Returns the offset of the entry's encoded key, which its value follows directly. */
  static int getKeyOffset(long address) {
    return getEntryOffset(address) + HEADER_BYTES;
  }

  static int getKeyLength(byte[] segment, long address) {
    return (int) INT.get(segment, getEntryOffset(address) + KEY_LENGTH_OFFSET);
  }

  /** Returns the length of the entry's value, or {@link EffectSink#DELETION}. */
  static int getValueLength(byte[] segment, long address) {
    return (int) INT.get(segment, getEntryOffset(address) + VALUE_LENGTH_OFFSET);
  }

  private static long getVersion(byte[] segment, long address) {
    return (long) LONG.get(segment, getEntryOffset(address) + VERSION_OFFSET);
  }

  public long getVersion(long address) {
    return getVersion(getSegment(address), address);
  }

  public Effect copyEffect(long address) {
    byte[] segment = getSegment(address);
    int offset = getKeyOffset(address);
    byte[] key = Arrays.copyOfRange(segment, offset, offset + getKeyLength(segment, address));
    return new Effect(RecordKey.wrap(key), getVersion(segment, address), copyValue(address));
  }

  /** Adds the entry to {@code sink} without creating an object. */
  public void copyTo(long address, EffectSink sink) {
    byte[] segment = getSegment(address);
    int keyOffset = getKeyOffset(address);
    int keyLength = getKeyLength(segment, address);
    sink.add(
        segment,
        keyOffset,
        keyLength,
        getVersion(segment, address),
        segment,
        keyOffset + keyLength,
        getValueLength(segment, address));
  }

  /** Adds the entry's version, lengths, key and value to {@code checksum}. */
  public void updateChecksum(long address, CRC32C checksum) {
    byte[] segment = getSegment(address);
    int length = getKeyLength(segment, address) + Math.max(0, getValueLength(segment, address));
    checksum.update(
        segment, getEntryOffset(address) + VERSION_OFFSET, HEADER_BYTES - VERSION_OFFSET + length);
  }

  /** Returns the entry's value, or null for a deletion. */
  public byte @Nullable [] copyValue(long address) {
    byte[] segment = getSegment(address);
    int length = getValueLength(segment, address);
    int offset = getKeyOffset(address) + getKeyLength(segment, address);
    return length == EffectSink.DELETION
        ? null
        : Arrays.copyOfRange(segment, offset, offset + length);
  }

  public boolean hasKey(long address, byte[] encodedKey) {
    return compareKey(address, encodedKey) == 0;
  }

  public boolean hasKey(long address, KeySlice key) {
    byte[] segment = getSegment(address);
    int offset = getKeyOffset(address);
    int endOffset = offset + getKeyLength(segment, address);
    return Arrays.equals(
        segment, offset, endOffset, key.buffer(), key.offset(), key.offset() + key.length());
  }

  /** Compares the entry's value with a range of {@code buffer}, or with {@link #NO_VALUE}. */
  public boolean hasValue(long address, byte[] buffer, int offset, int length) {
    byte[] segment = getSegment(address);
    int ownOffset = getKeyOffset(address) + getKeyLength(segment, address);
    return length == getValueLength(segment, address)
        && (length == NO_VALUE
            || Arrays.equals(
                segment, ownOffset, ownOffset + length, buffer, offset, offset + length));
  }

  public boolean isDeletion(long address) {
    return getValueLength(getSegment(address), address) == NO_VALUE;
  }

  /** Returns the space that an entry takes. */
  public static int getEntryBytes(int keyLength, int valueLength) {
    return (HEADER_BYTES + keyLength + Math.max(0, valueLength) + Long.BYTES - 1) & -Long.BYTES;
  }

  /** Compares the entry's key with {@code encodedKey}, as unsigned bytes. */
  public int compareKey(long address, byte[] encodedKey) {
    byte[] segment = getSegment(address);
    int offset = getKeyOffset(address);
    return Arrays.compareUnsigned(
        segment, offset, offset + getKeyLength(segment, address), encodedKey, 0, encodedKey.length);
  }

  /** Compares the keys of two entries, as unsigned bytes. */
  int compareKeys(long leftAddress, long rightAddress) {
    if (leftAddress == rightAddress) {
      return 0;
    }
    byte[] left = getSegment(leftAddress);
    byte[] right = getSegment(rightAddress);
    int leftOffset = getKeyOffset(leftAddress);
    int rightOffset = getKeyOffset(rightAddress);
    return Arrays.compareUnsigned(
        left,
        leftOffset,
        leftOffset + getKeyLength(left, leftAddress),
        right,
        rightOffset,
        rightOffset + getKeyLength(right, rightAddress));
  }

  long getEndAddress() {
    return (firstSegmentNumber + segments.length) << OFFSET_BITS;
  }

  long getLink(long address) {
    return (long) LONG.get(getSegment(address), getEntryOffset(address));
  }

  void setLink(long address, long link) {
    LONG.set(getSegment(address), getEntryOffset(address), link);
  }

  /** Returns a window without the first {@code evictedCount} segments and with a new last one. */
  CacheWindow advance(int evictedCount, byte[] addedSegment) {
    byte[][] next = Arrays.copyOfRange(segments, evictedCount, segments.length + 1);
    next[next.length - 1] = addedSegment;
    return new CacheWindow(firstSegmentNumber + evictedCount, next);
  }

  static void writeEntry(
      byte[] segment,
      int offset,
      long link,
      long version,
      KeySlice key,
      byte[] valueBuffer,
      int valueOffset,
      int valueLength) {
    LONG.set(segment, offset, link);
    LONG.set(segment, offset + VERSION_OFFSET, version);
    INT.set(segment, offset + VALUE_LENGTH_OFFSET, valueLength);
    INT.set(segment, offset + KEY_LENGTH_OFFSET, key.length());
    int keyOffset = offset + HEADER_BYTES;
    System.arraycopy(key.buffer(), key.offset(), segment, keyOffset, key.length());
    if (valueLength > 0) {
      System.arraycopy(valueBuffer, valueOffset, segment, keyOffset + key.length(), valueLength);
    }
  }

  private static int getEntryOffset(long address) {
    return (int) address & (MAX_SEGMENT_BYTES - 1);
  }
}
