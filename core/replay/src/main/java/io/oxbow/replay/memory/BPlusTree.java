package io.oxbow.replay.memory;

import io.oxbow.replay.memory.IndexPage.Entry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * An ordered map from byte strings to non-negative integers in a {@link PageCache}. It only grows,
 * and is freed as a whole. The key of an inner page's first entry is ignored. Owned by one thread.
 */
final class BPlusTree {
  /** The result of a search that finds nothing. */
  static final int NOT_FOUND = -1;

  /** The longest key. Three such entries fit in a page, which guarantees that splits succeed. */
  static final int MAX_KEY_BYTES = 1024;

  private static final int MAX_HEIGHT = 16;
  private static final int SPLIT_THRESHOLD_BYTES = PageCache.PAGE_BYTES * 3 / 4;

  private final PageCache pages;
  private final List<Integer> pageNumbers = new ArrayList<>();

  // The path of the last descent by level, where leaves are level 0.
  private final int[] pathPages = new int[MAX_HEIGHT];
  private final int[] pathIndexes = new int[MAX_HEIGHT];

  private int rootPage;
  private int rootLevel;

  /** Call {@link #createRoot} or load the state, before any other method. */
  BPlusTree(PageCache pages) {
    this.pages = pages;
  }

  void createRoot() {
    rootPage = createPage(List.of());
  }

  void transferState(Archive archive) {
    long[] numbers = archive.transferNumbers(pageNumbers);
    if (archive.isLoading()) {
      Arrays.stream(numbers).forEach(number -> pageNumbers.add((int) number));
    }
    rootPage = archive.transferInt(rootPage);
    rootLevel = archive.transferInt(rootLevel);
  }

  /** Returns the first value from {@code key} on that satisfies {@code isMatch}, if any. */
  int findCeiling(IndexKey key, IntPredicate isMatch) {
    descend(key);
    int level = 0;
    while (level <= rootLevel) {
      IndexPage page = readPage(pathPages[level]);
      int index = pathIndexes[level];
      int count = page.getEntryCount();
      // The predicate may use the cache, which invalidates the page.
      while (level == 0 && index < count && !isMatch.test(readPage(pathPages[0]).getValue(index))) {
        index++;
      }
      if (index == count) {
        pathIndexes[++level]++;
      } else if (level == 0) {
        return readPage(pathPages[0]).getValue(index);
      } else {
        pathPages[--level] = page.getValue(index);
        pathIndexes[level] = 0;
      }
    }
    return NOT_FOUND;
  }

  /** Adds {@code key}, or replaces its value. */
  void put(IndexKey key, int value) {
    if (key.length() > MAX_KEY_BYTES) {
      throw new IllegalArgumentException(
          "key of " + key.length() + " bytes exceeds " + MAX_KEY_BYTES + " bytes");
    }
    if (descend(key)) {
      writePage(pathPages[0]).setValue(pathIndexes[0], value);
    } else {
      insertAtLevel(0, pathIndexes[0], new Entry(key, value));
    }
  }

  /** Frees the tree without reading it. */
  void freePages() {
    pageNumbers.forEach(pages::freePage);
    pageNumbers.clear();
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
    Entry right =
        new Entry(
            entries.get(leftCount).key(), createPage(entries.subList(leftCount, entries.size())));
    if (level == rootLevel) {
      rootPage = createPage(List.of(new Entry(entries.getFirst().key(), rootPage), right));
      rootLevel++;
    } else {
      insertAtLevel(level + 1, pathIndexes[level + 1] + 1, right);
    }
  }

  /** Returns how many of {@code entries} stay in their page: all if only its prefix changes. */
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

  private int createPage(List<Entry> entries) {
    int pageNumber = pages.allocatePage();
    pageNumbers.add(pageNumber);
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
