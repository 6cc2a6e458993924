package io.oxbow.replay.memory;

import static io.oxbow.replay.memory.PagedHeap.NULL;

import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * A multimap from 32-bit hashes to addresses, with linear probing. Owned by one thread.
 *
 * <p>The high bits of a hash select one of many tables, which bounds the pause of a resize.
 */
public final class HashIndex {
  private static final int TABLE_BITS = 8;
  private static final int MIN_TABLE_SLOTS = 8;

  /** A slot holds a hash above an address, or 0. */
  private final PagedLongs[] tables = new PagedLongs[1 << TABLE_BITS];

  private final PageCache pages;

  private final int[] entryCounts = new int[1 << TABLE_BITS];

  // Removals wait here until there is a batch, or until another operation needs the tables.
  private final int[] removedHashes = new int[Long.SIZE];
  private final int[] removedAddresses = new int[Long.SIZE];
  private int removedCount;

  public HashIndex(PageCache pages) {
    this.pages = pages;
    Arrays.setAll(tables, _ -> createTable(MIN_TABLE_SLOTS));
  }

  /** Returns an address of {@code hash} that satisfies {@code isMatch}, or NULL. */
  public int find(int hash, IntPredicate isMatch) {
    applyRemovals();
    PagedLongs table = tables[getTableIndex(hash)];
    int mask = table.size() - 1;
    long entry;
    for (int index = hash & mask; (entry = table.get(index)) != 0; index = (index + 1) & mask) {
      if (getHash(entry) == hash && isMatch.test((int) entry)) {
        return (int) entry;
      }
    }
    return NULL;
  }

  /**
   * Returns a bit for each of up to 64 {@code hashes}, which is 0 only if it has no address. The
   * loop has no branch that depends on a table, so its cache misses overlap.
   */
  public long findCandidates(int[] hashes, int count) {
    long candidateMask = 0;
    for (int index = 0; index < count; index++) {
      PagedLongs table = tables[getTableIndex(hashes[index])];
      long entry = table.get(hashes[index] & (table.size() - 1));
      candidateMask |= ((entry | -entry) >>> (Long.SIZE - 1)) << index;
    }
    return candidateMask;
  }

  public void insert(int hash, int address) {
    applyRemovals();
    int tableIndex = getTableIndex(hash);
    int slotCount = tables[tableIndex].size();
    if (++entryCounts[tableIndex] > slotCount / 8 * 5) {
      resizeTable(tableIndex, 2 * slotCount);
    }
    insertEntry(tables[tableIndex], createEntry(hash, address));
  }

  /** Removes an entry, which must be present. A later call throws if it is not. */
  public void remove(int hash, int address) {
    removedHashes[removedCount] = hash;
    removedAddresses[removedCount] = address;
    if (++removedCount == removedHashes.length) {
      applyRemovals();
    }
  }

  public void transferState(Archive archive) {
    applyRemovals();
    for (int index = 0; index < tables.length; index++) {
      tables[index].transferState(archive);
      entryCounts[index] = archive.transferInt(entryCounts[index]);
    }
  }

  private void applyRemovals() {
    int count = removedCount;
    if (count == 0) {
      return;
    }
    removedCount = 0;
    // This check loads the slots in parallel, which the removals would do one after another.
    if (Long.bitCount(findCandidates(removedHashes, count)) != count) {
      throw new IllegalStateException("one of " + count + " removed hashes has no address");
    }
    for (int index = 0; index < count; index++) {
      removeEntry(removedHashes[index], removedAddresses[index]);
    }
  }

  private void removeEntry(int hash, int address) {
    int tableIndex = getTableIndex(hash);
    PagedLongs table = tables[tableIndex];
    int mask = table.size() - 1;
    int gap = hash & mask;
    for (long entry = createEntry(hash, address); table.get(gap) != entry; gap = (gap + 1) & mask) {
      if (table.get(gap) == 0) {
        throw new IllegalStateException("hash " + hash + " has no address " + address);
      }
    }
    for (int index = (gap + 1) & mask; table.get(index) != 0; index = (index + 1) & mask) {
      // An entry moves back unless its first slot lies after the gap.
      if (((index - getHash(table.get(index))) & mask) >= ((index - gap) & mask)) {
        table.set(gap, table.get(index));
        gap = index;
      }
    }
    table.set(gap, 0);
    if (--entryCounts[tableIndex] < table.size() / 32) {
      resizeTable(tableIndex, table.size() / 4);
    }
  }

  private void resizeTable(int tableIndex, int slotCount) {
    PagedLongs table = tables[tableIndex];
    PagedLongs resized = createTable(slotCount);
    for (int index = 0; index < table.size(); index++) {
      long entry = table.get(index);
      if (entry != 0) {
        insertEntry(resized, entry);
      }
    }
    table.clear();
    tables[tableIndex] = resized;
  }

  private PagedLongs createTable(int slotCount) {
    PagedLongs table = new PagedLongs(pages);
    while (table.size() < slotCount) {
      table.addLast(0);
    }
    return table;
  }

  private static void insertEntry(PagedLongs table, long entry) {
    int mask = table.size() - 1;
    int index = getHash(entry) & mask;
    while (table.get(index) != 0) {
      index = (index + 1) & mask;
    }
    table.set(index, entry);
  }

  private static long createEntry(int hash, int address) {
    return ((long) hash << Integer.SIZE) | Integer.toUnsignedLong(address);
  }

  private static int getHash(long entry) {
    return (int) (entry >>> Integer.SIZE);
  }

  private static int getTableIndex(int hash) {
    return hash >>> (Integer.SIZE - TABLE_BITS);
  }
}
