package io.oxbow.replay.memory;

import java.util.Arrays;
import java.util.BitSet;

/**
 * Small objects in a {@link PageCache}, which a {@link BumpAllocator} creates. Owned by one thread.
 *
 * <p>An address is an unsigned count of 16-byte units, so one heap spans 64 GiB. Addresses in page
 * 0 are never allocated and can serve as sentinels. A page is freed with its last object, which
 * returns the space of a tail that drains oldest first. The reference counts are not in the pages,
 * so freeing an object never loads one.
 */
public final class PagedHeap {
  /** The address of no object. */
  public static final int NULL = 0;

  static final int UNIT_BYTES = 16;
  static final int PAGE_UNITS = PageCache.PAGE_BYTES / UNIT_BYTES;

  private static final int PAGE_UNIT_BITS = Integer.numberOfTrailingZeros(PAGE_UNITS);

  private final PageCache pages;

  /** By page: one for each object, and one while an allocator fills the page. */
  private short[] referenceCounts = new short[64];

  private final BitSet taggedPages = new BitSet();
  private long objectCount;

  public PagedHeap(PageCache pages) {
    this.pages = pages;
  }

  public long getObjectCount() {
    return objectCount;
  }

  /** Saves or loads the state outside the pages. */
  public void transferState(Archive archive) {
    referenceCounts = archive.transferShorts(referenceCounts);
    archive.transferBits(taggedPages);
    objectCount = archive.transferLong(objectCount);
  }

  /** Returns the address of a new page without references. */
  int allocatePage() {
    int page = pages.allocatePage();
    if (page >= referenceCounts.length) {
      referenceCounts = Arrays.copyOf(referenceCounts, 2 * page);
    }
    return page << PAGE_UNIT_BITS;
  }

  void tagPage(int address) {
    taggedPages.set(getPage(address));
  }

  /** Returns whether a tagging {@link BumpAllocator} created the object. It loads no page. */
  public boolean isTagged(int address) {
    return taggedPages.get(getPage(address));
  }

  void retainPage(int address) {
    referenceCounts[getPage(address)]++;
  }

  void releasePage(int address) {
    if (--referenceCounts[getPage(address)] == 0) {
      pages.freePage(getPage(address));
      taggedPages.clear(getPage(address));
    }
  }

  void addObject(int address) {
    objectCount++;
    retainPage(address);
  }

  public void free(int address) {
    objectCount--;
    releasePage(address);
  }

  /** Sets the first {@code sizeBytes} of an object, a multiple of 8, to 0. */
  public void clearBytes(int address, int sizeBytes) {
    long start = getPointerForWrite(address);
    for (int offset = 0; offset < sizeBytes; offset += Long.BYTES) {
      NativeMemory.putLong(start + offset, 0);
    }
  }

  public int getInt(int address, int offset) {
    return NativeMemory.getInt(getPointerForRead(address) + offset);
  }

  public void putInt(int address, int offset, int value) {
    NativeMemory.putInt(getPointerForWrite(address) + offset, value);
  }

  public long getLong(int address, int offset) {
    return NativeMemory.getLong(getPointerForRead(address) + offset);
  }

  public void putLong(int address, int offset, long value) {
    NativeMemory.putLong(getPointerForWrite(address) + offset, value);
  }

  public void getBytes(int address, int offset, byte[] target, int targetOffset, int length) {
    NativeMemory.getBytes(getPointerForRead(address) + offset, target, targetOffset, length);
  }

  public void putBytes(int address, int offset, byte[] source, int sourceOffset, int length) {
    NativeMemory.putBytes(getPointerForWrite(address) + offset, source, sourceOffset, length);
  }

  /** Returns whether the object holds {@code bytes} at {@code offset}. */
  public boolean matchesBytes(int address, int offset, byte[] bytes) {
    return NativeMemory.matchesBytes(getPointerForRead(address) + offset, bytes);
  }

  long getPointerForRead(int address) {
    return pages.getPointerForRead(getPage(address)) + getOffsetInPage(address);
  }

  long getPointerForWrite(int address) {
    return pages.getPointerForWrite(getPage(address)) + getOffsetInPage(address);
  }

  static int getOffsetInPage(int address) {
    return (address & (PAGE_UNITS - 1)) * UNIT_BYTES;
  }

  private static int getPage(int address) {
    return address >>> PAGE_UNIT_BITS;
  }
}
