package io.oxbow.replay.memory;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * One slotted page of a {@link BPlusTree}. An instance is valid until the next call to its {@link
 * PageCache}.
 *
 * <p>Sorted two-byte slots grow up from the header, and entries grow down from the end. A slot is
 * its entry's offset, a multiple of 8, plus the entry's flags. An entry is a value followed by a
 * key in the form of {@link #toWords}.
 */
record IndexPage(ByteBuffer buffer, int start) {
  static final int FLAG_MASK = 7;

  private static final VarHandle BIG_ENDIAN_LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private static final int ENTRY_COUNT = 0;
  private static final int LOWEST_ENTRY = 2;
  private static final int SLOTS = 4;

  private static final int VALUE = 0;
  private static final int KEY_LENGTH = 4;
  private static final int KEY_WORDS = 8;

  /** An entry outside any page. */
  record Entry(long[] keyWords, int keyLength, int value, int flags) {
    int getSizeBytes() {
      return Short.BYTES + KEY_WORDS + keyWords.length * Long.BYTES;
    }
  }

  /**
   * Converts {@code key} to zero-padded big-endian words. Comparing these unsigned, then the
   * lengths, gives the unsigned lexicographic order of the bytes.
   */
  static long[] toWords(byte[] key) {
    long[] words = new long[Math.ceilDiv(key.length, Long.BYTES)];
    int fullWordCount = key.length / Long.BYTES;
    for (int index = 0; index < fullWordCount; index++) {
      words[index] = (long) BIG_ENDIAN_LONGS.get(key, index * Long.BYTES);
    }
    for (int index = fullWordCount * Long.BYTES; index < key.length; index++) {
      words[fullWordCount] |= (key[index] & 0xffL) << (56 - 8 * (index % Long.BYTES));
    }
    return words;
  }

  int getEntryCount() {
    return buffer.getChar(start + ENTRY_COUNT);
  }

  int getValue(int index) {
    return buffer.getInt(getEntryOffset(index) + VALUE);
  }

  int getFlags(int index) {
    return buffer.getChar(getSlotOffset(index)) & FLAG_MASK;
  }

  void setFlags(int index, int flags) {
    int slot = getSlotOffset(index);
    buffer.putChar(slot, (char) ((buffer.getChar(slot) & ~FLAG_MASK) | flags));
  }

  /** Returns those of {@code mask} that any entry has. */
  int findFlags(int mask) {
    int found = 0;
    for (int index = getEntryCount() - 1; index >= 0 && found != mask; index--) {
      found |= getFlags(index) & mask;
    }
    return found;
  }

  /** Searches the entries from {@code low} on, with the result of {@code Arrays.binarySearch}. */
  int search(long[] keyWords, int keyLength, int low) {
    int high = getEntryCount() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order = compareEntry(getEntryOffset(middle), keyWords, keyLength);
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -low - 1;
  }

  private int compareEntry(int entry, long[] keyWords, int keyLength) {
    int entryLength = buffer.getInt(entry + KEY_LENGTH);
    int commonLength = Math.min(entryLength, keyLength);
    for (int offset = 0; offset < commonLength; offset += Long.BYTES) {
      long entryWord = buffer.getLong(entry + KEY_WORDS + offset);
      long keyWord = keyWords[offset >>> 3];
      if (entryWord != keyWord) {
        return Long.compareUnsigned(entryWord, keyWord);
      }
    }
    return entryLength - keyLength;
  }

  /** Inserts {@code entry} at {@code index}, or returns false if contiguous room is lacking. */
  boolean tryInsert(int index, Entry entry) {
    int count = getEntryCount();
    int offset = buffer.getChar(start + LOWEST_ENTRY) - (entry.getSizeBytes() - Short.BYTES);
    if (start + offset < getSlotOffset(count + 1)) {
      return false;
    }
    moveSlots(index, index + 1, count - index);
    buffer.putChar(getSlotOffset(index), (char) (offset | entry.flags()));
    buffer.putChar(start + ENTRY_COUNT, (char) (count + 1));
    buffer.putChar(start + LOWEST_ENTRY, (char) offset);
    buffer.putInt(start + offset + VALUE, entry.value());
    buffer.putInt(start + offset + KEY_LENGTH, entry.keyLength());
    for (int word = 0; word < entry.keyWords().length; word++) {
      buffer.putLong(start + offset + KEY_WORDS + word * Long.BYTES, entry.keyWords()[word]);
    }
    return true;
  }

  /** Removes an entry. Its bytes stay in use until {@link #replaceEntries}. */
  void remove(int index) {
    int count = getEntryCount() - 1;
    moveSlots(index + 1, index, count - index);
    buffer.putChar(start + ENTRY_COUNT, (char) count);
  }

  List<Entry> copyEntries() {
    int count = getEntryCount();
    List<Entry> entries = new ArrayList<>(count + 1);
    for (int index = 0; index < count; index++) {
      int entry = getEntryOffset(index);
      int keyLength = buffer.getInt(entry + KEY_LENGTH);
      long[] keyWords = new long[Math.ceilDiv(keyLength, Long.BYTES)];
      for (int word = 0; word < keyWords.length; word++) {
        keyWords[word] = buffer.getLong(entry + KEY_WORDS + word * Long.BYTES);
      }
      entries.add(new Entry(keyWords, keyLength, getValue(index), getFlags(index)));
    }
    return entries;
  }

  void replaceEntries(List<Entry> entries) {
    buffer.putChar(start + ENTRY_COUNT, (char) 0);
    buffer.putChar(start + LOWEST_ENTRY, (char) PageCache.PAGE_BYTES);
    for (int index = 0; index < entries.size(); index++) {
      if (!tryInsert(index, entries.get(index))) {
        throw new IllegalStateException("only " + index + " of " + entries.size() + " entries fit");
      }
    }
  }

  private void moveSlots(int fromIndex, int toIndex, int count) {
    if (count > 0) {
      buffer.put(getSlotOffset(toIndex), buffer, getSlotOffset(fromIndex), count * Short.BYTES);
    }
  }

  private int getSlotOffset(int index) {
    return start + SLOTS + index * Short.BYTES;
  }

  private int getEntryOffset(int index) {
    return start + (buffer.getChar(getSlotOffset(index)) & ~FLAG_MASK);
  }
}
