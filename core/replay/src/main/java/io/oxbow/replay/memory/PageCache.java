package io.oxbow.replay.memory;

import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.Invariants;
import io.oxbow.storage.Disk;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.Executor;

/**
 * Numbered pages that live in memory frames and spill to {@link PageFiles}, with CLOCK replacement.
 * Owned by one thread.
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
  private static final long RECLAIM_INTERVAL_MILLIS = 1000;

  private final PageCacheLimits limits;
  private final Executor releaser;
  private final PageFiles files;
  private final BitSet allocatedPages = new BitSet();
  private final BitSet slabsWithRoom = new BitSet();

  /** The resident pages that {@link #image} lacks. Each is written before it changes or leaves. */
  private final BitSet unwrittenImagePages = new BitSet();

  private SlotTable image = new SlotTable();
  private int[] frameByPage = new int[0];

  /** All lower pages are allocated. */
  private int lowestFreePage = 1;

  /** The page table. An access that sets no bit reads nothing else. */
  private long[] mappings = new long[0];

  private Slab[] slabs = new Slab[1];
  private int slabCount;
  private int clockHand;
  private int allocatedPageCount;
  private int residentPageCount;
  private long loadCount;

  public PageCache(Disk disk, PageCacheLimits limits) {
    this(disk, limits, Runnable::run);
  }

  /** {@code releaser} frees unused memory and deletes unused files, which takes milliseconds. */
  public PageCache(Disk disk, PageCacheLimits limits, Executor releaser) {
    this(new PageFiles(disk, null, releaser), limits, releaser);
  }

  PageCache(PageFiles files, PageCacheLimits limits, Executor releaser) {
    this.files = files;
    this.limits = limits;
    this.releaser = releaser;
  }

  public long getMemoryBytes() {
    return (long) slabCount * Slab.SIZE_BYTES;
  }

  public long getAllocatedBytes() {
    return (long) allocatedPageCount * PAGE_BYTES;
  }

  /** Returns an upper bound on the size of the scratch files. */
  public long getScratchBytes() {
    return files.getSizeBytes();
  }

  /** Returns how many pages were read back from scratch files. */
  public long getLoadCount() {
    return loadCount;
  }

  /** Returns the lowest free page number. The content is undefined. */
  int allocatePage() {
    int page = allocatedPages.nextClearBit(lowestFreePage);
    lowestFreePage = page + 1;
    markAllocated(page);
    bindFrame(findFreeFrame(), page, DIRTY);
    return page;
  }

  /** Allocates the pages that the files of a restored checkpoint hold. */
  void allocateStoredPages() {
    Invariants.check(allocatedPageCount == 0, "%s pages precede a restore", allocatedPageCount);
    files.getStoredPages().stream().forEach(this::markAllocated);
  }

  private void markAllocated(int page) {
    if (page >= MAX_PAGE_COUNT) {
      throw new IllegalStateException("all " + MAX_PAGE_COUNT + " pages are allocated");
    }
    if (page >= mappings.length) {
      mappings = Arrays.copyOf(mappings, 2 * page);
      frameByPage = Arrays.copyOf(frameByPage, mappings.length);
    }
    allocatedPages.set(page);
    allocatedPageCount++;
  }

  void freePage(int page) {
    if (getMapping(page) != 0) {
      unbindFrame(frameByPage[page]);
    }
    files.releasePage(page);
    allocatedPages.clear(page);
    lowestFreePage = Math.min(lowestFreePage, page);
    allocatedPageCount--;
  }

  /**
   * Returns a pinned table that will hold every page as it is now, once {@link #writeImagePages}
   * has returned true. The dirty pages are marked clean, so that their next change is noticed.
   */
  SlotTable beginImage() {
    for (int page = 0; page < mappings.length; page++) {
      if ((getMapping(page) & DIRTY) != 0) {
        setMapping(page, getMapping(page) & ~DIRTY);
        files.releasePage(page);
        unwrittenImagePages.set(page);
      }
    }
    image = files.pinTable();
    return image;
  }

  boolean writeImagePages(int pageBudget) {
    int page = unwrittenImagePages.nextSetBit(0);
    for (int count = 0; count < pageBudget && page >= 0; count++) {
      writeImagePage(page);
      page = unwrittenImagePages.nextSetBit(page);
    }
    return page < 0;
  }

  void abandonImage() {
    unwrittenImagePages.stream().forEach(page -> setMapping(page, getMapping(page) | DIRTY));
    unwrittenImagePages.clear();
  }

  private void writeImagePage(int page) {
    if (unwrittenImagePages.get(page)) {
      unwrittenImagePages.clear(page);
      files.writePage(page, getFramePointer(frameByPage[page]));
      files.pinPage(image, page);
    }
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
    } else if ((bits & DIRTY) != 0) {
      writeImagePage(page);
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
    return files.deleteEmptyFile()
        || detachStoredPages()
        || reclaimSlab()
        || files.compactFiles(MAX_LOADS_PER_RECLAIM, 2 * getFrameLimit());
  }

  /** Calls {@link #reclaimSpace} on the owner's {@code loop} from now on, while it has work. */
  public void scheduleReclaim(EventLoop loop) {
    boolean hasReclaimed = mappings.length > 0 && reclaimSpace();
    loop.schedule(hasReclaimed ? 1 : RECLAIM_INTERVAL_MILLIS, () -> scheduleReclaim(loop));
  }

  /** Once everything fits with room to spare, a few long-lived pages must not keep their files. */
  private boolean detachStoredPages() {
    BitSet storedPages = files.getStoredPages();
    if (storedPages.isEmpty()
        || files.hasPinnedTable()
        || allocatedPageCount > getFrameLimit() / 2) {
      return false;
    }
    for (int count = 0; count < MAX_LOADS_PER_RECLAIM && !storedPages.isEmpty(); count++) {
      int page = storedPages.length() - 1;
      markPage(page, DIRTY);
      files.releasePage(page);
    }
    return true;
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
    if (!allocatedPages.get(page)) {
      throw new IllegalStateException("page " + page + " is not allocated");
    }
    int frame = findFreeFrame();
    files.readPage(page, getFramePointer(frame));
    bindFrame(frame, page, 0);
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
      files.writePage(page, getFramePointer(frame));
    }
  }

  private void bindFrame(int frame, int page, long bits) {
    Slab slab = getSlab(frame);
    slab.pageByFrame[frame & (Slab.FRAME_COUNT - 1)] = page;
    slab.usedMask |= 1L << frame;
    if (slab.usedMask == -1L) {
      slabsWithRoom.clear(frame >>> Slab.FRAME_BITS);
    }
    frameByPage[page] = frame;
    setMapping(page, getFramePointer(frame) | bits);
    residentPageCount++;
  }

  /** Marks {@code frame} unused and returns the page that it held. */
  private int unbindFrame(int frame) {
    int page = getPageInFrame(frame);
    writeImagePage(page);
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

  /** Frees all memory and closes the files. */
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
