package io.oxbow.replay.memory;

import io.oxbow.replay.memory.IndexPage.Entry;
import java.util.List;

/**
 * An ordered map from byte strings to nonzero integers in a {@link PageCache}. Owned by one thread.
 *
 * <p>Each entry has up to three flags, and an inner entry has the union of the flags below it, so
 * {@link #findCeiling} skips unflagged entries without visiting them. The key of an inner page's
 * first entry is ignored. Pages are freed when empty and never merged.
 */
public final class BPlusTree {
  /** The result of a search that finds nothing. */
  public static final int NOT_FOUND = 0;

  /** The longest key. Three such entries fit in a page, which guarantees that splits succeed. */
  public static final int MAX_KEY_BYTES = 1024;

  private static final int MAX_HEIGHT = 64;
  private static final int SPLIT_THRESHOLD_BYTES = PageCache.PAGE_BYTES * 3 / 4;

  private final PageCache pages;

  // The path of the last descent by level, where leaves are level 0.
  private final int[] pathPages = new int[MAX_HEIGHT];
  private final int[] pathIndexes = new int[MAX_HEIGHT];

  private int rootPage;
  private int rootLevel;

  public BPlusTree(PageCache pages) {
    this.pages = pages;
    rootPage = createPage(List.of());
  }

  /** Returns the value of {@code key}, or {@link #NOT_FOUND}. */
  public int find(byte[] key) {
    return descend(IndexKey.of(key)) ? readPage(pathPages[0]).getValue(pathIndexes[0]) : NOT_FOUND;
  }

  /** Returns the value of the least key from {@code key} on with any of {@code flags}, if any. */
  public int findCeiling(byte[] key, int flags) {
    descend(IndexKey.of(key));
    int level = 0;
    while (level <= rootLevel) {
      IndexPage page = readPage(pathPages[level]);
      int index = pathIndexes[level];
      int count = page.getEntryCount();
      while (index < count && (page.getFlags(index) & flags) == 0) {
        index++;
      }
      if (index == count) {
        pathIndexes[++level]++;
      } else if (level == 0) {
        return page.getValue(index);
      } else {
        pathIndexes[level--] = index;
        pathPages[level] = page.getValue(index);
        pathIndexes[level] = 0;
      }
    }
    return NOT_FOUND;
  }

  /** Adds {@code key}, which must be absent. */
  public void insert(byte[] key, int value, int flags) {
    IndexKey indexKey = IndexKey.of(key);
    if (key.length > MAX_KEY_BYTES || descend(indexKey)) {
      throw new IllegalArgumentException(
          "key of " + key.length + " bytes is present or exceeds " + MAX_KEY_BYTES + " bytes");
    }
    updateAncestorFlags(0, flags, 0);
    insertAtLevel(0, pathIndexes[0], new Entry(indexKey, value, flags));
  }

  /** Replaces the flags of {@code key}, which must be present. */
  public void setFlags(byte[] key, int flags) {
    descendToPresentKey(key);
    IndexPage leaf = writePage(pathPages[0]);
    int oldFlags = leaf.getFlags(pathIndexes[0]);
    leaf.setFlags(pathIndexes[0], flags);
    updateAncestorFlags(0, flags & ~oldFlags, oldFlags & ~flags);
  }

  /** Removes {@code key}, which must be present. */
  public void remove(byte[] key) {
    descendToPresentKey(key);
    int oldFlags = readPage(pathPages[0]).getFlags(pathIndexes[0]);
    int level = 0;
    while (level < rootLevel && readPage(pathPages[level]).getEntryCount() == 1) {
      pages.freePage(pathPages[level++]);
    }
    writePage(pathPages[level]).remove(pathIndexes[level]);
    updateAncestorFlags(level, 0, oldFlags);
    while (rootLevel > 0 && readPage(rootPage).getEntryCount() == 1) {
      int child = readPage(rootPage).getValue(0);
      pages.freePage(rootPage);
      rootPage = child;
      rootLevel--;
    }
  }

  /** Sets the path to where the key is or belongs, and returns whether it is present. */
  private boolean descend(IndexKey key) {
    int pageNumber = rootPage;
    for (int level = rootLevel; level > 0; level--) {
      IndexPage page = readPage(pageNumber);
      int result = page.search(key, 1);
      pathPages[level] = pageNumber;
      pathIndexes[level] = result >= 0 ? result : -result - 2;
      pageNumber = page.getValue(pathIndexes[level]);
    }
    int result = readPage(pageNumber).search(key, 0);
    pathPages[0] = pageNumber;
    pathIndexes[0] = result >= 0 ? result : -result - 1;
    return result >= 0;
  }

  private void descendToPresentKey(byte[] key) {
    if (!descend(IndexKey.of(key))) {
      throw new IllegalArgumentException("key of " + key.length + " bytes is absent");
    }
  }

  /** Propagates upward that an entry of the path's page at {@code level} gained and lost flags. */
  private void updateAncestorFlags(int level, int addedFlags, int removedFlags) {
    for (; level < rootLevel; level++) {
      removedFlags &= ~readPage(pathPages[level]).findFlags(removedFlags);
      int oldFlags = readPage(pathPages[level + 1]).getFlags(pathIndexes[level + 1]);
      int newFlags = (oldFlags | addedFlags) & ~removedFlags;
      if (newFlags == oldFlags) {
        return;
      }
      writePage(pathPages[level + 1]).setFlags(pathIndexes[level + 1], newFlags);
    }
  }

  private void insertAtLevel(int level, int index, Entry entry) {
    IndexPage page = writePage(pathPages[level]);
    if (page.tryInsert(index, entry)) {
      return;
    }
    List<Entry> entries = page.copyEntries();
    entries.add(index, entry);
    int leftCount = chooseLeftCount(entries, index);
    page.replaceEntries(entries.subList(0, leftCount));
    if (leftCount == entries.size()) {
      return;
    }
    Entry left = createInnerEntry(entries.getFirst(), pathPages[level]);
    Entry right =
        createInnerEntry(
            entries.get(leftCount), createPage(entries.subList(leftCount, entries.size())));
    if (level == rootLevel) {
      rootPage = createPage(List.of(left, right));
      rootLevel++;
    } else {
      writePage(pathPages[level + 1]).setFlags(pathIndexes[level + 1], left.flags());
      insertAtLevel(level + 1, pathIndexes[level + 1] + 1, right);
    }
  }

  /** Returns how many of {@code entries} stay in their page: all if compaction frees enough. */
  private static int chooseLeftCount(List<Entry> entries, int insertedIndex) {
    int totalBytes = 0;
    for (Entry entry : entries) {
      totalBytes += entry.getSizeBytes();
    }
    if (totalBytes <= SPLIT_THRESHOLD_BYTES) {
      return entries.size();
    }
    if (insertedIndex == entries.size() - 1) {
      // Ascending insertions would otherwise leave every page half empty.
      return insertedIndex;
    }
    int leftCount = 0;
    for (int leftBytes = 0; leftBytes < totalBytes / 2; leftCount++) {
      leftBytes += entries.get(leftCount).getSizeBytes();
    }
    return Math.min(leftCount, entries.size() - 1);
  }

  private Entry createInnerEntry(Entry firstEntry, int childPage) {
    int flags = readPage(childPage).findFlags(IndexPage.FLAG_MASK);
    return new Entry(firstEntry.key(), childPage, flags);
  }

  private int createPage(List<Entry> entries) {
    int pageNumber = pages.allocatePage();
    writePage(pageNumber).replaceEntries(entries);
    return pageNumber;
  }

  private IndexPage readPage(int pageNumber) {
    return new IndexPage(pages.getPointerForRead(pageNumber));
  }

  private IndexPage writePage(int pageNumber) {
    return new IndexPage(pages.getPointerForWrite(pageNumber));
  }
}
