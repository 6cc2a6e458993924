package io.oxbow.replay.memory;

import static io.oxbow.replay.memory.PagedHeap.NULL;
import static io.oxbow.replay.memory.PagedHeap.PAGE_UNITS;
import static io.oxbow.replay.memory.PagedHeap.UNIT_BYTES;

/**
 * Fills pages of a {@link PagedHeap} with objects in allocation order. Objects that are used and
 * freed together should share an allocator, so that visiting the tail in order reads pages
 * sequentially and skips those of other allocators. Owned by one thread.
 *
 * <p>No object starts at the first byte of a page.
 */
public final class BumpAllocator {
  /** The size of the largest object. */
  public static final int MAX_OBJECT_BYTES = PageCache.PAGE_BYTES - UNIT_BYTES;

  private final PagedHeap heap;
  private final boolean isTagging;
  private int pageAddress = NULL;
  private int usedUnits = PAGE_UNITS;

  public BumpAllocator(PagedHeap heap) {
    this(heap, false);
  }

  /** With {@code isTagging}, {@link PagedHeap#isTagged} holds for the objects. */
  public BumpAllocator(PagedHeap heap, boolean isTagging) {
    this.heap = heap;
    this.isTagging = isTagging;
  }

  /** Returns the address of a new object whose content is undefined. */
  public int allocate(int sizeBytes) {
    int units = Math.ceilDiv(sizeBytes, UNIT_BYTES);
    if (usedUnits + units > PAGE_UNITS) {
      startPage(sizeBytes);
    }
    int address = pageAddress + usedUnits;
    usedUnits += units;
    heap.addObject(address);
    return address;
  }

  /** Returns the address of a new object whose first {@code sizeBytes}, a multiple of 8, are 0. */
  public int allocateZeroed(int sizeBytes) {
    int address = allocate(sizeBytes);
    heap.clearBytes(address, sizeBytes);
    return address;
  }

  public void transferState(Archive archive) {
    pageAddress = archive.transferInt(pageAddress);
    usedUnits = archive.transferInt(usedUnits);
  }

  private void startPage(int sizeBytes) {
    if (sizeBytes > MAX_OBJECT_BYTES) {
      throw new IllegalArgumentException("sizeBytes " + sizeBytes + " exceeds " + MAX_OBJECT_BYTES);
    }
    if (pageAddress != NULL) {
      heap.releasePage(pageAddress);
    }
    pageAddress = heap.allocatePage();
    heap.retainPage(pageAddress);
    if (isTagging) {
      heap.tagPage(pageAddress);
    }
    usedUnits = 1;
  }
}
