package io.oxbow.storage;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Recently read blocks as they are stored, in a ring outside the heap. A backlog's keys are spread
 * over one site's blocks, so it reads each of them many times. The owner of an index keeps the
 * addresses of its blocks, so the ring needs no table.
 *
 * <p>Any thread may use it, without a lock. A writer that stalls for a whole turn of the ring
 * overwrites a newer block, so a reader must verify the checksum of what it gets.
 */
@SuppressWarnings("restricted")
final class DataBlockCache {
  /** The address that no block has. */
  static final long NO_ADDRESS = 0;

  /** A look-up of this many keys belongs to a backlog. */
  private static final int MIN_BULK_KEY_COUNT = 128;

  /** After a backlog's block, this many blocks of other look-ups are not added. */
  private static final int BYPASSED_BLOCK_COUNT = 4096;

  private final long capacityBytes;

  /** Written without a lock, since a lost update only changes what is cached. */
  private volatile int remainingBypassCount;

  /** A block that starts near the end continues beyond {@link #capacityBytes}. */
  private final MemorySegment memory;

  /** It starts a turn ahead, so that {@link #NO_ADDRESS} counts as overwritten. */
  private final AtomicLong endAddress;

  /** Its memory becomes resident as it fills. */
  DataBlockCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    long sizeBytes = capacityBytes + BlockReader.MAX_RANGE_BYTES;
    memory = MemorySegment.ofAddress(LinuxCalls.mapMemory(sizeBytes)).reinterpret(sizeBytes);
    endAddress = new AtomicLong(capacityBytes + 1);
  }

  /**
   * Like {@link #addBlock}, for a block that a look-up of {@code keyCount} keys has read. Live
   * writes are spread over all sites and seldom read a block twice, so they evict no backlog's
   * blocks, and then get {@link #NO_ADDRESS}.
   */
  long offerBlock(MemorySegment block, int keyCount) {
    int remainingCount = remainingBypassCount;
    if (keyCount >= MIN_BULK_KEY_COUNT) {
      remainingBypassCount = BYPASSED_BLOCK_COUNT;
    } else if (remainingCount > 0) {
      remainingBypassCount = remainingCount - 1;
      return NO_ADDRESS;
    }
    return addBlock(block);
  }

  /**
   * Returns whether {@code address} is in the oldest quarter, so that a hit should add it again.
   */
  boolean isAging(long address) {
    return endAddress.get() > address + capacityBytes - capacityBytes / 4;
  }

  /** Returns the address of a copy of {@code block}. */
  long addBlock(MemorySegment block) {
    long address = endAddress.getAndAdd(block.byteSize());
    MemorySegment.copy(block, 0, memory, address % capacityBytes, block.byteSize());
    return address;
  }

  /** Fills {@code target} from {@code address}. Returns false if that has been overwritten. */
  boolean copyBlock(long address, MemorySegment target) {
    if (isOverwritten(address)) {
      return false;
    }
    MemorySegment.copy(memory, address % capacityBytes, target, 0, target.byteSize());
    VarHandle.acquireFence();
    return !isOverwritten(address);
  }

  /** No thread may use the cache during or after this call. */
  void close() {
    LinuxCalls.unmapMemory(memory.address(), memory.byteSize());
  }

  private boolean isOverwritten(long address) {
    return endAddress.get() > address + capacityBytes;
  }
}
