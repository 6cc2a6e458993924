package io.oxbow.replay.memory;

import io.oxbow.storage.Disk;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.Executor;

/**
 * Numbered pages that live in memory frames and spill to unsynced scratch files, with CLOCK
 * replacement. Owned by one thread.
 *
 * <p>Pages are never pinned: a pointer to one is valid only until the next call to the cache. Page
 * 0 is never allocated.
 */
public final class PageCache implements AutoCloseable {
  public static final int PAGE_BYTES = 16 << 10;

  /** All that the addresses of a {@link PagedHeap} can reach. */
  private static final int MAX_PAGE_COUNT = 1 << 22;

  // A page's mapping is the pointer to its frame plus these bits, or 0 if it is not resident.
  private static final long REFERENCED = 1;
  private static final long DIRTY = 2;

  private static final int MAX_SECOND_CHANCES = 256;
  private static final int SPARE_FRAME_COUNT = 2 * Slab.FRAME_COUNT;
  private static final int MAX_LOADS_PER_RECLAIM = 16;

  private final PageCacheLimits limits;
  private final Executor releaser;
  private final ScratchFiles files;
  private final BitSet fullExtents = new BitSet();
  private final BitSet emptyExtents = new BitSet();
  private final BitSet slabsWithRoom = new BitSet();
  private Extent[] extents = new Extent[0];

  /** The page table. An access that sets no bit reads nothing else. */
  private long[] mappings = new long[0];

  private Slab[] slabs = new Slab[1];
  private int slabCount;
  private int clockHand;
  private int allocatedPageCount;
  private int residentPageCount;
  private long loadCount;

  /** The state of the consecutive pages that share one scratch file. */
  private static final class Extent {
    static final int PAGE_BITS = 9;
    static final int PAGE_COUNT = 1 << PAGE_BITS;

    final int[] frameByPage = new int[PAGE_COUNT];
    final BitSet allocatedPages = new BitSet(PAGE_COUNT);
    int allocatedCount;
    int spilledCount;
  }

  public PageCache(Disk disk, PageCacheLimits limits) {
    this(disk, limits, Runnable::run);
  }

  /** {@code releaser} frees unused memory and deletes unused files, which takes milliseconds. */
  public PageCache(Disk disk, PageCacheLimits limits, Executor releaser) {
    this.limits = limits;
    this.releaser = releaser;
    files = new ScratchFiles(disk, releaser);
  }

  public long getMemoryBytes() {
    return (long) slabCount * Slab.SIZE_BYTES;
  }

  public long getAllocatedBytes() {
    return (long) allocatedPageCount * PAGE_BYTES;
  }

  /** Returns an upper bound on the size of the scratch files. */
  public long getScratchBytes() {
    return (long) files.getFileCount() * Extent.PAGE_COUNT * PAGE_BYTES;
  }

  /** Returns how many pages were read back from scratch files. */
  public long getLoadCount() {
    return loadCount;
  }

  /** Returns the lowest free page number, so that high extents empty. The content is undefined. */
  int allocatePage() {
    int extentIndex = fullExtents.nextClearBit(0);
    if (extentIndex == extents.length) {
      addExtent();
    }
    Extent extent = extents[extentIndex];
    int indexInExtent = extent.allocatedPages.nextClearBit(extentIndex == 0 ? 1 : 0);
    extent.allocatedPages.set(indexInExtent);
    if (++extent.allocatedCount == Extent.PAGE_COUNT - (extentIndex == 0 ? 1 : 0)) {
      fullExtents.set(extentIndex);
    }
    emptyExtents.clear(extentIndex);
    allocatedPageCount++;
    int page = (extentIndex << Extent.PAGE_BITS) + indexInExtent;
    bindFrame(findFreeFrame(), page, DIRTY);
    return page;
  }

  private void addExtent() {
    if (extents.length == MAX_PAGE_COUNT >>> Extent.PAGE_BITS) {
      throw new IllegalStateException("all " + MAX_PAGE_COUNT + " pages are allocated");
    }
    extents = Arrays.copyOf(extents, extents.length + 1);
    extents[extents.length - 1] = new Extent();
    if (mappings.length < extents.length * Extent.PAGE_COUNT) {
      mappings = Arrays.copyOf(mappings, Math.max(Extent.PAGE_COUNT, 2 * mappings.length));
    }
  }

  void freePage(int page) {
    Extent extent = getExtent(page);
    if (getMapping(page) == 0) {
      extent.spilledCount--;
    } else {
      unbindFrame(extent.frameByPage[getIndexInExtent(page)]);
    }
    extent.allocatedPages.clear(getIndexInExtent(page));
    if (--extent.allocatedCount == 0) {
      emptyExtents.set(page >>> Extent.PAGE_BITS);
    }
    fullExtents.clear(page >>> Extent.PAGE_BITS);
    allocatedPageCount--;
  }

  long getPointerForRead(int page) {
    long mapping = getMapping(page);
    return ((mapping & REFERENCED) != 0 ? mapping : markPage(page, REFERENCED)) & -PAGE_BYTES;
  }

  long getPointerForWrite(int page) {
    long mapping = getMapping(page);
    long bits = REFERENCED | DIRTY;
    return ((mapping & bits) == bits ? mapping : markPage(page, bits)) & -PAGE_BYTES;
  }

  /** Makes {@code page} resident, sets {@code bits} in its mapping, and returns the mapping. */
  private long markPage(int page, long bits) {
    if (getMapping(page) == 0) {
      loadPage(page);
    }
    setMapping(page, getMapping(page) | bits);
    return getMapping(page);
  }

  /**
   * Does one bounded unit of work toward returning memory and disk space.
   *
   * @return false if nothing was left to do
   */
  public boolean reclaimSpace() {
    return reclaimScratchFile() || reclaimSlab();
  }

  private boolean reclaimScratchFile() {
    if (files.getFileCount() == 0) {
      return false;
    }
    // Once everything fits with room to spare, a few long-lived pages must not keep their files.
    BitSet candidates = files.copyFileIndexes();
    if (allocatedPageCount > getFrameLimit() / 2) {
      candidates.and(emptyExtents);
    }
    int extentIndex = candidates.length() - 1;
    if (extentIndex >= 0 && detachFromFile(extentIndex)) {
      files.deleteFile(extentIndex);
    }
    return extentIndex >= 0;
  }

  /** Makes an extent's pages resident and dirty, and returns whether it reached the last one. */
  private boolean detachFromFile(int extentIndex) {
    BitSet allocatedPages = extents[extentIndex].allocatedPages;
    long loadLimit = loadCount + MAX_LOADS_PER_RECLAIM;
    int index = allocatedPages.nextSetBit(0);
    for (; index >= 0 && loadCount < loadLimit; index = allocatedPages.nextSetBit(index + 1)) {
      markPage((extentIndex << Extent.PAGE_BITS) + index, DIRTY);
    }
    return extents[extentIndex].spilledCount == 0 && index < 0;
  }

  private boolean reclaimSlab() {
    int remainingFrameCount = (slabCount - 1) * Slab.FRAME_COUNT;
    if (remainingFrameCount < Math.min(allocatedPageCount, getFrameLimit()) + SPARE_FRAME_COUNT) {
      return false;
    }
    Slab slab = slabs[slabCount - 1];
    while (slab.usedMask != 0) {
      int frame = remainingFrameCount + Long.numberOfTrailingZeros(slab.usedMask);
      if (slabsWithRoom.nextSetBit(0) < slabCount - 1 && !slabsWithRoom.isEmpty()) {
        moveFrame(frame, findUnusedFrame());
      } else {
        evictFrame(frame);
      }
    }
    slabsWithRoom.clear(--slabCount);
    slabs[slabCount] = null;
    releaser.execute(slab::free);
    return true;
  }

  private void moveFrame(int source, int target) {
    NativeMemory.copyBytes(getFramePointer(source), getFramePointer(target), PAGE_BYTES);
    bindFrame(target, unbindFrame(source), DIRTY);
  }

  private void loadPage(int page) {
    Extent extent = getExtent(page);
    if (!extent.allocatedPages.get(getIndexInExtent(page))) {
      throw new IllegalStateException("page " + page + " is not allocated");
    }
    int frame = findFreeFrame();
    files.read(page >>> Extent.PAGE_BITS, getFileOffset(page), getFramePointer(frame));
    bindFrame(frame, page, 0);
    extent.spilledCount--;
    loadCount++;
  }

  private int findFreeFrame() {
    if (residentPageCount >= getFrameLimit()) {
      int victim = chooseVictim();
      evictFrame(victim);
      return victim;
    }
    if (slabsWithRoom.isEmpty()) {
      if (slabCount == slabs.length) {
        slabs = Arrays.copyOf(slabs, 2 * slabCount);
      }
      slabs[slabCount] = new Slab();
      slabsWithRoom.set(slabCount++);
    }
    return findUnusedFrame();
  }

  private int findUnusedFrame() {
    int slabIndex = slabsWithRoom.nextSetBit(0);
    return (slabIndex << Slab.FRAME_BITS) + Long.numberOfTrailingZeros(~slabs[slabIndex].usedMask);
  }

  /** Advances the clock hand past an unreferenced frame, or a bounded number of referenced ones. */
  private int chooseVictim() {
    int secondChanceCount = 0;
    while (true) {
      int frame = clockHand < slabCount * Slab.FRAME_COUNT ? clockHand : 0;
      clockHand = frame + 1;
      if ((getSlab(frame).usedMask & (1L << frame)) != 0) {
        int page = getPageInFrame(frame);
        if ((getMapping(page) & REFERENCED) == 0 || secondChanceCount++ == MAX_SECOND_CHANCES) {
          return frame;
        }
        setMapping(page, getMapping(page) & ~REFERENCED);
      }
    }
  }

  private void evictFrame(int frame) {
    boolean isDirty = (getMapping(getPageInFrame(frame)) & DIRTY) != 0;
    int page = unbindFrame(frame);
    if (isDirty) {
      files.write(page >>> Extent.PAGE_BITS, getFileOffset(page), getFramePointer(frame));
    }
    getExtent(page).spilledCount++;
  }

  private void bindFrame(int frame, int page, long bits) {
    Slab slab = getSlab(frame);
    slab.pageByFrame[frame & (Slab.FRAME_COUNT - 1)] = page;
    slab.usedMask |= 1L << frame;
    if (slab.usedMask == -1L) {
      slabsWithRoom.clear(frame >>> Slab.FRAME_BITS);
    }
    getExtent(page).frameByPage[getIndexInExtent(page)] = frame;
    setMapping(page, getFramePointer(frame) | bits);
    residentPageCount++;
  }

  /** Marks {@code frame} unused and returns the page that it held. */
  private int unbindFrame(int frame) {
    int page = getPageInFrame(frame);
    getSlab(frame).usedMask &= ~(1L << frame);
    slabsWithRoom.set(frame >>> Slab.FRAME_BITS);
    setMapping(page, 0);
    residentPageCount--;
    return page;
  }

  private long getFrameLimit() {
    return limits.getFrameLimit(allocatedPageCount);
  }

  private long getMapping(int page) {
    return mappings[page];
  }

  private void setMapping(int page, long mapping) {
    mappings[page] = mapping;
  }

  private int getPageInFrame(int frame) {
    return getSlab(frame).pageByFrame[frame & (Slab.FRAME_COUNT - 1)];
  }

  private long getFramePointer(int frame) {
    return getSlab(frame).pointer + (long) (frame & (Slab.FRAME_COUNT - 1)) * PAGE_BYTES;
  }

  private Slab getSlab(int frame) {
    return slabs[frame >>> Slab.FRAME_BITS];
  }

  private Extent getExtent(int page) {
    return extents[page >>> Extent.PAGE_BITS];
  }

  private static int getIndexInExtent(int page) {
    return page & (Extent.PAGE_COUNT - 1);
  }

  private static long getFileOffset(int page) {
    return (long) getIndexInExtent(page) * PAGE_BYTES;
  }

  /** Frees all memory and deletes the scratch files. */
  @Override
  public void close() {
    // A later access then throws, where a stale mapping would touch freed memory.
    mappings = new long[0];
    while (slabCount > 0) {
      slabs[--slabCount].free();
    }
    files.close();
  }
}
