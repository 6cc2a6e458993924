package io.oxbow.replay.memory;

import io.oxbow.storage.Disk;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Numbered pages that live in memory frames and spill to unsynced scratch files, with CLOCK
 * replacement. Owned by one thread.
 *
 * <p>Pages are never pinned: a frame is valid only until the next call that takes or returns a page
 * number. Page 0 is never allocated.
 */
public final class PageCache implements AutoCloseable {
  public static final int PAGE_BYTES = 4096;

  /** All that the addresses of a {@link PagedHeap} can reach. */
  private static final int MAX_PAGE_COUNT = 1 << 24;

  private static final int NO_FRAME = -1;
  private static final int SPARE_FRAME_COUNT = 8 * Slab.FRAME_COUNT;
  private static final int MAX_LOADS_PER_RECLAIM = 32;

  private final PageCacheLimits limits;
  private final ScratchFiles files;
  private final BitSet fullExtents = new BitSet();
  private final BitSet slabsWithRoom = new BitSet();
  private Extent[] extents = new Extent[0];
  private Slab[] slabs = new Slab[1];
  private int slabCount;
  private int clockHand;
  private int allocatedPageCount;
  private int residentPageCount;
  private long loadCount;

  /** The state of the consecutive pages that share one scratch file. */
  private static final class Extent {
    static final int PAGE_BITS = 11;
    static final int PAGE_COUNT = 1 << PAGE_BITS;

    final int[] frameByPage = new int[PAGE_COUNT];
    final BitSet allocatedPages = new BitSet(PAGE_COUNT);
    int allocatedCount;
    int spilledCount;

    Extent() {
      Arrays.fill(frameByPage, NO_FRAME);
    }
  }

  public PageCache(Disk disk, PageCacheLimits limits) {
    this.limits = limits;
    files = new ScratchFiles(disk);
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
    allocatedPageCount++;
    int page = (extentIndex << Extent.PAGE_BITS) + indexInExtent;
    int frame = findFreeFrame();
    bindFrame(frame, page);
    getSlab(frame).dirtyMask |= 1L << frame;
    return page;
  }

  private void addExtent() {
    if (extents.length == MAX_PAGE_COUNT >>> Extent.PAGE_BITS) {
      throw new IllegalStateException("all " + MAX_PAGE_COUNT + " pages are allocated");
    }
    extents = Arrays.copyOf(extents, extents.length + 1);
    extents[extents.length - 1] = new Extent();
  }

  void freePage(int page) {
    Extent extent = getExtent(page);
    int frame = extent.frameByPage[getIndexInExtent(page)];
    if (frame == NO_FRAME) {
      extent.spilledCount--;
    } else {
      unbindFrame(frame);
    }
    extent.allocatedPages.clear(getIndexInExtent(page));
    extent.allocatedCount--;
    fullExtents.clear(page >>> Extent.PAGE_BITS);
    allocatedPageCount--;
  }

  int getFrameForRead(int page) {
    int frame = getExtent(page).frameByPage[getIndexInExtent(page)];
    if (frame == NO_FRAME) {
      frame = loadPage(page);
    }
    getSlab(frame).referencedMask |= 1L << frame;
    return frame;
  }

  int getFrameForWrite(int page) {
    int frame = getFrameForRead(page);
    getSlab(frame).dirtyMask |= 1L << frame;
    return frame;
  }

  ByteBuffer getBuffer(int frame) {
    return getSlab(frame).buffer;
  }

  /** Returns where {@code frame} starts in {@link #getBuffer}. */
  static int getOffset(int frame) {
    return (frame & (Slab.FRAME_COUNT - 1)) * PAGE_BYTES;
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
    boolean shouldLoadAll = allocatedPageCount <= getFrameLimit() / 2;
    for (int extentIndex = extents.length - 1; extentIndex >= 0; extentIndex--) {
      Extent extent = extents[extentIndex];
      if ((shouldLoadAll || extent.allocatedCount == 0) && files.hasFile(extentIndex)) {
        if (detachFromFile(extentIndex)) {
          files.deleteFile(extentIndex);
        }
        return true;
      }
    }
    return false;
  }

  /** Makes an extent's pages resident and dirty, and returns whether it reached the last one. */
  private boolean detachFromFile(int extentIndex) {
    BitSet allocatedPages = extents[extentIndex].allocatedPages;
    long loadLimit = loadCount + MAX_LOADS_PER_RECLAIM;
    int index = allocatedPages.nextSetBit(0);
    for (; index >= 0 && loadCount < loadLimit; index = allocatedPages.nextSetBit(index + 1)) {
      getFrameForWrite((extentIndex << Extent.PAGE_BITS) + index);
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
    slab.free();
    return true;
  }

  private void moveFrame(int source, int target) {
    getBuffer(target).put(getOffset(target), getBuffer(source), getOffset(source), PAGE_BYTES);
    getSlab(target).dirtyMask |= 1L << target;
    bindFrame(target, unbindFrame(source));
  }

  private int loadPage(int page) {
    Extent extent = getExtent(page);
    if (!extent.allocatedPages.get(getIndexInExtent(page))) {
      throw new IllegalStateException("page " + page + " is not allocated");
    }
    int frame = findFreeFrame();
    files.read(page >>> Extent.PAGE_BITS, getFileOffset(page), sliceFrame(frame));
    bindFrame(frame, page);
    extent.spilledCount--;
    loadCount++;
    return frame;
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

  /** Advances the clock hand, a slab at a time, past the next used and unreferenced frame. */
  private int chooseVictim() {
    while (true) {
      if (clockHand >= slabCount * Slab.FRAME_COUNT) {
        clockHand = 0;
      }
      Slab slab = getSlab(clockHand);
      int firstFrame = clockHand & -Slab.FRAME_COUNT;
      long aheadMask = -1L << clockHand;
      long candidateMask = slab.usedMask & ~slab.referencedMask & aheadMask;
      slab.referencedMask &= ~(aheadMask & (Long.lowestOneBit(candidateMask) - 1));
      if (candidateMask != 0) {
        int victim = firstFrame + Long.numberOfTrailingZeros(candidateMask);
        clockHand = victim + 1;
        return victim;
      }
      clockHand = firstFrame + Slab.FRAME_COUNT;
    }
  }

  private void evictFrame(int frame) {
    boolean isDirty = (getSlab(frame).dirtyMask & (1L << frame)) != 0;
    int page = unbindFrame(frame);
    if (isDirty) {
      files.write(page >>> Extent.PAGE_BITS, getFileOffset(page), sliceFrame(frame));
    }
    getExtent(page).spilledCount++;
  }

  private void bindFrame(int frame, int page) {
    Slab slab = getSlab(frame);
    slab.pageByFrame[frame & (Slab.FRAME_COUNT - 1)] = page;
    slab.usedMask |= 1L << frame;
    if (slab.usedMask == -1L) {
      slabsWithRoom.clear(frame >>> Slab.FRAME_BITS);
    }
    getExtent(page).frameByPage[getIndexInExtent(page)] = frame;
    residentPageCount++;
  }

  /** Marks {@code frame} unused and returns the page that it held. */
  private int unbindFrame(int frame) {
    Slab slab = getSlab(frame);
    int page = slab.pageByFrame[frame & (Slab.FRAME_COUNT - 1)];
    slab.usedMask &= ~(1L << frame);
    slab.dirtyMask &= ~(1L << frame);
    slabsWithRoom.set(frame >>> Slab.FRAME_BITS);
    getExtent(page).frameByPage[getIndexInExtent(page)] = NO_FRAME;
    residentPageCount--;
    return page;
  }

  private long getFrameLimit() {
    return limits.getFrameLimit(allocatedPageCount);
  }

  private ByteBuffer sliceFrame(int frame) {
    return getBuffer(frame).slice(getOffset(frame), PAGE_BYTES);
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
    while (slabCount > 0) {
      slabs[--slabCount].free();
    }
    files.close();
  }
}
