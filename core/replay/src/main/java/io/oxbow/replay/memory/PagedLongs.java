package io.oxbow.replay.memory;

import java.util.Arrays;

/**
 * A sequence of longs that grows at its end and shrinks at either end. It is on the Java heap up to
 * 2 KiB, and in a {@link PageCache} beyond. Owned by one thread.
 */
public final class PagedLongs {
  private static final int PAGE_LONGS = PageCache.PAGE_BYTES / Long.BYTES;
  private static final int PAGE_BITS = Integer.numberOfTrailingZeros(PAGE_LONGS);
  private static final int MAX_HEAP_LONGS = 256;
  private static final long[] NO_LONGS = {};
  private static final int[] NO_PAGES = {};

  private final PageCache cache;

  /** The content while {@code pageCount} is 0. */
  private long[] heapLongs = NO_LONGS;

  private int[] pages = NO_PAGES;
  private int pageCount;

  /** The number of removed elements at the start of the first page or of {@code heapLongs}. */
  private int offset;

  private int size;

  public PagedLongs(PageCache cache) {
    this.cache = cache;
  }

  public int size() {
    return size;
  }

  public long get(int index) {
    int position = offset + index;
    return pageCount == 0
        ? heapLongs[position]
        : NativeMemory.getLong(
            cache.getPointerForRead(pages[position >>> PAGE_BITS]) + getByteOffset(position));
  }

  public void set(int index, long value) {
    int position = offset + index;
    if (pageCount == 0) {
      heapLongs[position] = value;
    } else {
      NativeMemory.putLong(
          cache.getPointerForWrite(pages[position >>> PAGE_BITS]) + getByteOffset(position), value);
    }
  }

  public void addLast(long value) {
    int position = offset + size;
    if (pageCount == 0 && position == MAX_HEAP_LONGS) {
      moveToPage();
    } else if (pageCount == 0 && position == heapLongs.length) {
      heapLongs = Arrays.copyOf(heapLongs, Math.max(8, 2 * position));
    } else if (pageCount > 0 && position >>> PAGE_BITS == pageCount) {
      addPage();
    }
    set(size++, value);
  }

  public void removeFirst(int count) {
    offset += count;
    size -= count;
    if (size == 0) {
      clear();
    } else if (pageCount == 0 && offset >= size) {
      System.arraycopy(heapLongs, offset, heapLongs, 0, size);
      offset = 0;
    } else if (offset >= PAGE_LONGS) {
      int freedCount = offset >>> PAGE_BITS;
      freeFirstPages(freedCount);
      pageCount -= freedCount;
      System.arraycopy(pages, freedCount, pages, 0, pageCount);
      offset &= PAGE_LONGS - 1;
    }
  }

  /** Keeps the pages until the sequence is empty. */
  public void removeLast(int count) {
    size -= count;
    if (size == 0) {
      clear();
    }
  }

  /** Removes all elements, and returns the pages to the cache. */
  public void clear() {
    freeFirstPages(pageCount);
    pageCount = 0;
    offset = 0;
    size = 0;
  }

  public void transferState(Archive archive) {
    heapLongs = archive.transferLongs(heapLongs);
    pages = archive.transferInts(pages);
    pageCount = archive.transferInt(pageCount);
    offset = archive.transferInt(offset);
    size = archive.transferInt(size);
  }

  private void moveToPage() {
    addPage();
    for (int index = 0; index < size; index++) {
      set(index, heapLongs[offset + index]);
    }
    heapLongs = NO_LONGS;
  }

  private void addPage() {
    if (pageCount == pages.length) {
      pages = Arrays.copyOf(pages, Math.max(2, 2 * pageCount));
    }
    pages[pageCount++] = cache.allocatePage();
  }

  private void freeFirstPages(int count) {
    for (int index = 0; index < count; index++) {
      cache.freePage(pages[index]);
    }
  }

  private static long getByteOffset(int position) {
    return (long) (position & (PAGE_LONGS - 1)) * Long.BYTES;
  }
}
