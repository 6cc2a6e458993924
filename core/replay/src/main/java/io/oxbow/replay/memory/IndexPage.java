package io.oxbow.replay.memory;

import static io.oxbow.replay.memory.NativeMemory.getInt;
import static io.oxbow.replay.memory.NativeMemory.getLong;
import static io.oxbow.replay.memory.NativeMemory.putInt;
import static io.oxbow.replay.memory.NativeMemory.putLong;

import java.util.ArrayList;
import java.util.List;

/**
 * One slotted page of a {@link BPlusTree}. An instance is valid until the next call to its {@link
 * PageCache}.
 *
 * <p>The header holds a prefix that all keys share. Sorted slots grow up from the header, and
 * entries, each a value and a whole key, grow down from the end. A slot holds the key's
 * <em>head</em>, which is its first six bytes after the prefix, then the entry's offset. Cache
 * misses dominate a search, and heads let it read one entry instead of nine.
 */
record IndexPage(long pointer) {
  // Offsets in the header.
  private static final int ENTRY_COUNT = 0;
  private static final int LOWEST_ENTRY = 4;
  private static final int PREFIX_LENGTH = 8;
  private static final int PREFIX_WORDS = 16;
  private static final int MAX_PREFIX_BYTES = 48;
  private static final int SLOTS = PREFIX_WORDS + MAX_PREFIX_BYTES;

  // Offsets in an entry.
  private static final int VALUE = 0;
  private static final int KEY_LENGTH = 4;
  private static final int KEY_WORDS = 8;

  private static final int HEAD_SHIFT = 16;
  private static final int ENTRY_OFFSET_MASK = (1 << HEAD_SHIFT) - 1;

  /** An entry outside any page. */
  record Entry(IndexKey key, int value) {
    /** Returns the size with the slot. */
    int getSizeBytes() {
      return Long.BYTES + KEY_WORDS + key.words().length * Long.BYTES;
    }
  }

  int getEntryCount() {
    return getInt(pointer + ENTRY_COUNT);
  }

  int getValue(int index) {
    return getInt(getEntryPointer(index) + VALUE);
  }

  void setValue(int index, int value) {
    putInt(getEntryPointer(index) + VALUE, value);
  }

  /** Searches the entries from {@code low} on, with the result of {@code Arrays.binarySearch}. */
  int search(IndexKey key, int low) {
    int count = getEntryCount();
    int prefixOrder = comparePrefix(key);
    if (prefixOrder != 0) {
      return -(prefixOrder > 0 ? low : count) - 1;
    }
    long head = computeHead(key);
    int high = count - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      long middleHead = getHead(middle);
      int order =
          middleHead != head
              ? Long.compare(middleHead, head)
              : compareEntry(getEntryPointer(middle), key);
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

  private int comparePrefix(IndexKey key) {
    int prefixLength = getInt(pointer + PREFIX_LENGTH);
    for (int offset = 0; offset < prefixLength; offset += Long.BYTES) {
      int ignoredBits = Math.max(0, offset + Long.BYTES - prefixLength) * Byte.SIZE;
      long prefixWord = getLong(pointer + PREFIX_WORDS + offset) >>> ignoredBits;
      long keyWord = key.getWordAt(offset) >>> ignoredBits;
      if (prefixWord != keyWord) {
        return Long.compareUnsigned(prefixWord, keyWord);
      }
    }
    return 0;
  }

  private static int compareEntry(long entry, IndexKey key) {
    int entryLength = getInt(entry + KEY_LENGTH);
    int commonLength = Math.min(entryLength, key.length());
    for (int offset = 0; offset < commonLength; offset += Long.BYTES) {
      long entryWord = getLong(entry + KEY_WORDS + offset);
      long keyWord = key.words()[offset >>> 3];
      if (entryWord != keyWord) {
        return Long.compareUnsigned(entryWord, keyWord);
      }
    }
    return entryLength - key.length();
  }

  /** Inserts {@code entry} at {@code index}, unless it lacks the prefix or contiguous room. */
  boolean tryInsert(int index, Entry entry) {
    int count = getEntryCount();
    int offset = getInt(pointer + LOWEST_ENTRY) - (entry.getSizeBytes() - Long.BYTES);
    if (pointer + offset < getSlotPointer(count + 1) || comparePrefix(entry.key()) != 0) {
      return false;
    }
    moveSlots(index, index + 1, count - index);
    putLong(getSlotPointer(index), (computeHead(entry.key()) << HEAD_SHIFT) | offset);
    putInt(pointer + ENTRY_COUNT, count + 1);
    putInt(pointer + LOWEST_ENTRY, offset);
    putInt(pointer + offset + VALUE, entry.value());
    putInt(pointer + offset + KEY_LENGTH, entry.key().length());
    long[] words = entry.key().words();
    for (int word = 0; word < words.length; word++) {
      putLong(pointer + offset + KEY_WORDS + (long) word * Long.BYTES, words[word]);
    }
    return true;
  }

  List<Entry> copyEntries() {
    int count = getEntryCount();
    List<Entry> entries = new ArrayList<>(count + 1);
    for (int index = 0; index < count; index++) {
      long entry = getEntryPointer(index);
      int keyLength = getInt(entry + KEY_LENGTH);
      long[] words = new long[Math.ceilDiv(keyLength, Long.BYTES)];
      for (int word = 0; word < words.length; word++) {
        words[word] = getLong(entry + KEY_WORDS + (long) word * Long.BYTES);
      }
      entries.add(new Entry(new IndexKey(words, keyLength), getValue(index)));
    }
    return entries;
  }

  /** Rewrites the page with the longest prefix that {@code entries} share. */
  void replaceEntries(List<Entry> entries) {
    int prefixLength = entries.size() < 2 ? 0 : MAX_PREFIX_BYTES;
    for (Entry entry : entries) {
      prefixLength = entry.key().countCommonBytes(entries.getFirst().key(), prefixLength);
    }
    for (int offset = 0; offset < prefixLength; offset += Long.BYTES) {
      putLong(pointer + PREFIX_WORDS + offset, entries.getFirst().key().getWordAt(offset));
    }
    putInt(pointer + PREFIX_LENGTH, prefixLength);
    putInt(pointer + ENTRY_COUNT, 0);
    putInt(pointer + LOWEST_ENTRY, PageCache.PAGE_BYTES);
    for (int index = 0; index < entries.size(); index++) {
      if (!tryInsert(index, entries.get(index))) {
        throw new IllegalStateException("only " + index + " of " + entries.size() + " entries fit");
      }
    }
  }

  private void moveSlots(int fromIndex, int toIndex, int count) {
    if (count > 0) {
      NativeMemory.copyBytes(
          getSlotPointer(fromIndex), getSlotPointer(toIndex), count * Long.BYTES);
    }
  }

  private long computeHead(IndexKey key) {
    return key.getWordAt(getInt(pointer + PREFIX_LENGTH)) >>> HEAD_SHIFT;
  }

  private long getHead(int index) {
    return getLong(getSlotPointer(index)) >>> HEAD_SHIFT;
  }

  private long getSlotPointer(int index) {
    return pointer + SLOTS + (long) index * Long.BYTES;
  }

  private long getEntryPointer(int index) {
    return pointer + (getLong(getSlotPointer(index)) & ENTRY_OFFSET_MASK);
  }
}
