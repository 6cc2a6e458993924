package io.oxbow.commit.execution.records;

import io.oxbow.commit.cache.CacheWindow;
import io.oxbow.commit.cache.FlushUnit;
import io.oxbow.commit.cache.Prefetching;
import io.oxbow.commit.cache.RecordCache;
import io.oxbow.commit.hints.HintFormat;
import io.oxbow.commit.hints.HintFormat.RunningMaximum;
import io.oxbow.engine.record.KeySlice;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.runtime.ByteReader;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a hint's components, by index and by hash. Their bytes and values stay in the hint's
 * buffer, and go from there to the cache. Only a key that something else in the command accesses
 * gets a {@link Slot}, which then has its state. It has the owner of its command, except where a
 * method says otherwise.
 */
public final class HintedKeys {
  public static final int NOT_FOUND = -1;

  private static final int CACHE_LINE_BYTES = 64;

  /** The offsets of a key's fields in {@link #fields}. A value is an offset and a length. */
  private static final int KEY_OFFSET = 0;

  private static final int KEY_LENGTH = 1;
  private static final int PARTITION_LENGTH = 2;
  private static final int HASH = 3;
  private static final int COMPONENT = 4;
  private static final int FLAGS = 5;

  /** The index of the last write that changes the key, or -1 if the key is only read. */
  private static final int LAST_WRITER = 6;

  private static final int BASE_VALUE = 7;
  private static final int LAST_VALUE = 9;
  private static final int BASE_CHECKSUM_OFFSET = 11;
  private static final int FIELD_COUNT = 12;

  private final byte[] buffer;
  private final int[] fields;
  private final int[] localityHashes;
  private final long[] baseVersions;

  /** Of the written keys. */
  private final long[] stableHashes;

  private final @Nullable Slot[] slots;

  /** An open-addressing table of the keys' indexes plus 1. */
  private final int[] table;

  /** By component. A discarded one stays so. */
  private final boolean[] isDiscarded;

  /** The pass that wrote the last values of the other components, and its block's first CSN. */
  private int writtenPass = -1;

  private long firstCsn;

  /** {@link #isDiscarded} as of the end of speculation; null if its last pass wrote nothing. */
  private boolean @Nullable [] wasDiscardedInSpeculation;

  /** Reads {@code componentCount keyCount key*} of the {@link HintFormat}, from a whole body. */
  public HintedKeys(ByteReader input) {
    buffer = input.getBuffer();
    isDiscarded = new boolean[input.readLength()];
    int count = input.readLength();
    fields = new int[count * FIELD_COUNT];
    localityHashes = new int[count];
    baseVersions = new long[count];
    stableHashes = new long[count];
    slots = new Slot[count];
    table = new int[Integer.highestOneBit(Math.max(1, count)) * 4];
    RunningMaximum components = new RunningMaximum();
    RunningMaximum firstWrites = new RunningMaximum();
    int checksumOffset = buffer.length;
    for (int index = 0; index < count; index++) {
      readKey(input, index, components, firstWrites);
      checksumOffset -= baseVersions[index] == 0 ? 0 : Integer.BYTES;
      fields[index * FIELD_COUNT + BASE_CHECKSUM_OFFSET] = checksumOffset;
    }
  }

  public int getCount() {
    return slots.length;
  }

  public int getComponentCount() {
    return isDiscarded.length;
  }

  public int getComponent(int index) {
    return getField(index, COMPONENT);
  }

  /** {@code flag} is one of {@link HintFormat}. */
  public boolean hasFlag(int index, int flag) {
    return (getField(index, FLAGS) & flag) != 0;
  }

  public int[] getLocalityHashes() {
    return localityHashes;
  }

  /** Returns {@link RecordKey#computeStableHash} of a key that its component writes. */
  public long getStableHash(int index) {
    return stableHashes[index];
  }

  public KeySlice getSlice(int index) {
    return new KeySlice(
        buffer,
        getField(index, KEY_OFFSET),
        getField(index, KEY_LENGTH),
        getField(index, PARTITION_LENGTH),
        localityHashes[index],
        getField(index, HASH));
  }

  /** Returns the version that a committed base must have; 0 for no value. */
  public long getBaseVersion(int index) {
    return baseVersions[index];
  }

  /** Returns whether the key's first access read the preparer's committed state. */
  public boolean hasCommittedBase(int index) {
    return hasFlag(index, HintFormat.KEY_IS_READ) && !hasFlag(index, HintFormat.KEY_IS_SPECULATED);
  }

  /** Returns the {@link HintFormat#computeBaseChecksum} that a committed base must have. */
  public int getBaseChecksum(int index) {
    return baseVersions[index] == 0
        ? 0
        : ByteBuffer.wrap(buffer).getInt(getField(index, BASE_CHECKSUM_OFFSET));
  }

  /** Returns whether a record of {@code version} and {@code value} is the key's committed base. */
  public boolean matchesBase(int index, long version, byte @Nullable [] value) {
    return HintFormat.matchesBase(baseVersions[index], getBaseChecksum(index), version, value);
  }

  /** Returns the value that a speculated base must have. */
  public byte @Nullable [] copyBaseValue(int index) {
    return copyValue(index, BASE_VALUE);
  }

  /** Returns whether the entry at {@code address} has the value of {@link #copyBaseValue}. */
  public boolean hasBaseValue(int index, CacheWindow window, long address) {
    return window.hasValue(
        address, buffer, getField(index, BASE_VALUE), getField(index, BASE_VALUE + 1));
  }

  public @Nullable Slot findSlot(int index) {
    return slots[index];
  }

  /** Returns the index of {@code key}, or {@link #NOT_FOUND}. Any thread may call this. */
  public int findKey(RecordKey key) {
    byte[] encoded = key.getEncoded();
    int mask = table.length - 1;
    for (int bucket = key.hashCode() & mask; table[bucket] != 0; bucket = (bucket + 1) & mask) {
      int index = table[bucket] - 1;
      int offset = getField(index, KEY_OFFSET);
      if (getField(index, HASH) == key.hashCode()
          && Arrays.equals(
              buffer, offset, offset + getField(index, KEY_LENGTH), encoded, 0, encoded.length)) {
        return index;
      }
    }
    return NOT_FOUND;
  }

  /** If the hint has the key of {@code slot}, moves that key's state in {@code pass} to it. */
  void linkSlot(Slot slot, int pass) {
    int index = findKey(slot.key);
    if (index != NOT_FOUND) {
      slots[index] = slot;
      if (writtenPass == pass && isWritten(index, isDiscarded)) {
        slot.writtenPass = pass;
        slot.writtenValue = copyValue(index, LAST_VALUE);
        slot.writtenVersion = getLastVersion(index);
      }
    }
  }

  public boolean isDiscarded(int component) {
    return isDiscarded[component];
  }

  public void discardComponent(int component) {
    isDiscarded[component] = true;
  }

  /** Writes the net effects of the remaining components of a block from {@code blockFirstCsn}. */
  public void writeLastValues(WorkingSet records, long blockFirstCsn) {
    writtenPass = records.getPass();
    firstCsn = blockFirstCsn;
    for (int index = 0; index < slots.length; index++) {
      Slot slot = slots[index];
      if (slot != null && isWritten(index, isDiscarded)) {
        records.write(slot, getLastVersion(index), copyValue(index, LAST_VALUE));
      }
    }
  }

  /** Fixes what {@link #supplySpeculatedValue} sees: the writes of {@code pass}. */
  void endSpeculation(int pass) {
    wasDiscardedInSpeculation = writtenPass == pass ? isDiscarded.clone() : null;
  }

  /** See {@link Predecessor#supplyBase}. Any thread may call this. */
  boolean supplySpeculatedValue(Slot slot) {
    boolean[] wasDiscarded = wasDiscardedInSpeculation;
    int index = findKey(slot.key);
    if (wasDiscarded == null || index == NOT_FOUND || !isWritten(index, wasDiscarded)) {
      return false;
    }
    slot.baseValue = copyValue(index, LAST_VALUE);
    return true;
  }

  /** Loads the keys, and their chains in {@code cache}, into this processor's cache. */
  void prefetchPuts(RecordCache cache) {
    long sum = 0;
    if (slots.length > 0) {
      int endOffset = getField(slots.length - 1, KEY_OFFSET);
      for (int offset = getField(0, KEY_OFFSET); offset < endOffset; offset += CACHE_LINE_BYTES) {
        sum += buffer[offset];
      }
    }
    Prefetching.keepLoads(sum);
    cache.prefetchPuts(localityHashes);
  }

  /** Puts the keys that {@code pass} wrote, and that have no slot, in the cache. */
  void install(int pass, RecordCache cache, FlushUnit flushUnit) {
    for (int index = 0; writtenPass == pass && index < slots.length; index++) {
      cache.prefetchBuckets(localityHashes, index);
      if (slots[index] == null && isWritten(index, isDiscarded)) {
        KeySlice slice = getSlice(index);
        int length = getField(index, LAST_VALUE + 1);
        long address =
            cache.put(
                slice,
                getLastVersion(index),
                buffer,
                getField(index, LAST_VALUE),
                length,
                /* mayBeCached= */ true);
        flushUnit.addChange(slice, address, CacheWindow.getEntryBytes(slice.length(), length));
      }
    }
  }

  private boolean isWritten(int index, boolean[] isComponentDiscarded) {
    return getField(index, LAST_WRITER) >= 0 && !isComponentDiscarded[getComponent(index)];
  }

  private long getLastVersion(int index) {
    return firstCsn + getField(index, LAST_WRITER);
  }

  private int getField(int index, int field) {
    return fields[index * FIELD_COUNT + field];
  }

  private byte @Nullable [] copyValue(int index, int field) {
    int offset = getField(index, field);
    int length = getField(index, field + 1);
    return length == CacheWindow.NO_VALUE
        ? null
        : Arrays.copyOfRange(buffer, offset, offset + length);
  }

  private void readKey(
      ByteReader input, int index, RunningMaximum components, RunningMaximum firstWrites) {
    int start = index * FIELD_COUNT;
    int length = input.readLength();
    KeySlice slice = KeySlice.of(buffer, input.skip(length), length);
    localityHashes[index] = slice.localityHash();
    fields[start + KEY_OFFSET] = slice.offset();
    fields[start + KEY_LENGTH] = length;
    fields[start + PARTITION_LENGTH] = slice.partitionLength();
    fields[start + HASH] = slice.hash();
    fields[start + FLAGS] = input.readByte();
    fields[start + COMPONENT] = (int) components.readValue(input);
    long firstWrite = firstWrites.readValue(input);
    boolean isWritten = hasFlag(index, HintFormat.KEY_IS_WRITTEN);
    fields[start + LAST_WRITER] = isWritten ? (int) (firstWrite + input.readVarint()) : -1;
    fields[start + BASE_VALUE + 1] = CacheWindow.NO_VALUE;
    if (hasFlag(index, HintFormat.KEY_IS_SPECULATED)) {
      locateValue(input, start + BASE_VALUE);
    } else {
      baseVersions[index] = input.readVarint();
    }
    if (isWritten) {
      stableHashes[index] = slice.computeStableHash();
      locateValue(input, start + LAST_VALUE);
    }
    int bucket = slice.hash() & (table.length - 1);
    while (table[bucket] != 0) {
      bucket = (bucket + 1) & (table.length - 1);
    }
    table[bucket] = index + 1;
  }

  private void locateValue(ByteReader input, int fieldIndex) {
    int length = (int) input.readVarint() - 1;
    fields[fieldIndex] = input.skip(Math.max(0, length));
    fields[fieldIndex + 1] = length < 0 ? CacheWindow.NO_VALUE : length;
  }
}
