package io.oxbow.replay.memory;

import io.oxbow.runtime.Invariants;

/**
 * Allocates small objects in a {@link PageCache}. Owned by one thread.
 *
 * <p>An address is an unsigned count of 16-byte units, so one heap spans 64 GiB. Addresses below
 * 256 are never allocated and can serve as sentinels. Each page holds objects of one size and is
 * freed with its last object, which returns the space of a tail that drains oldest first.
 */
public final class PagedHeap {
  /** The address of no object. */
  public static final int NULL = 0;

  private static final int UNIT_BYTES = 16;
  private static final int PAGE_UNIT_BITS = 8;
  private static final int PAGE_UNITS = 1 << PAGE_UNIT_BITS;
  private static final int HEADER_UNITS = 2;
  private static final int USABLE_UNITS = PAGE_UNITS - HEADER_UNITS;
  private static final int MAX_EXACT_UNITS = 16;

  /** The size of the largest object. */
  public static final int MAX_OBJECT_BYTES = USABLE_UNITS * UNIT_BYTES;

  // Offsets in a page header. Pages with room form a doubly linked list per object size.
  private static final int OBJECT_UNITS = 0;
  private static final int LIVE_COUNT = 4;
  private static final int FIRST_FREE = 8;
  private static final int PREVIOUS_WITH_ROOM = 12;
  private static final int NEXT_WITH_ROOM = 16;

  private final PageCache pages;
  private final int[] firstWithRoomByUnits = new int[USABLE_UNITS + 1];
  private long objectCount;

  public PagedHeap(PageCache pages) {
    this.pages = pages;
  }

  public long getObjectCount() {
    return objectCount;
  }

  /** Returns the address of a new object whose content is undefined. */
  public int allocate(int sizeBytes) {
    int units = Math.ceilDiv(sizeBytes, UNIT_BYTES);
    if (units > MAX_EXACT_UNITS) {
      if (sizeBytes > MAX_OBJECT_BYTES) {
        Invariants.check(false, "sizeBytes %s exceeds %s", sizeBytes, MAX_OBJECT_BYTES);
      }
      units = USABLE_UNITS / (USABLE_UNITS / units);
    }
    int header = firstWithRoomByUnits[units];
    if (header == NULL) {
      header = addPage(units);
    }
    long start = getPointerForWrite(header);
    int address = NativeMemory.getInt(start + FIRST_FREE);
    int nextFree = NativeMemory.getInt(start + getOffsetInPage(address));
    NativeMemory.putInt(start + FIRST_FREE, nextFree);
    NativeMemory.putInt(start + LIVE_COUNT, NativeMemory.getInt(start + LIVE_COUNT) + 1);
    if (nextFree == NULL) {
      unlinkPage(header, units);
    }
    objectCount++;
    return address;
  }

  /** Returns the address of a new object whose first {@code sizeBytes}, a multiple of 8, are 0. */
  public int allocateZeroed(int sizeBytes) {
    int address = allocate(sizeBytes);
    clearBytes(address, sizeBytes);
    return address;
  }

  /** Sets the first {@code sizeBytes} of an object, a multiple of 8, to 0. */
  public void clearBytes(int address, int sizeBytes) {
    long start = getPointerForWrite(address);
    for (int offset = 0; offset < sizeBytes; offset += Long.BYTES) {
      NativeMemory.putLong(start + offset, 0);
    }
  }

  public void free(int address) {
    int header = address & -PAGE_UNITS;
    long start = getPointerForWrite(header);
    int units = NativeMemory.getInt(start + OBJECT_UNITS);
    int nextFree = NativeMemory.getInt(start + FIRST_FREE);
    int liveCount = NativeMemory.getInt(start + LIVE_COUNT) - 1;
    NativeMemory.putInt(start + getOffsetInPage(address), nextFree);
    NativeMemory.putInt(start + FIRST_FREE, address);
    NativeMemory.putInt(start + LIVE_COUNT, liveCount);
    objectCount--;
    if (nextFree == NULL) {
      linkPage(header, units);
    }
    // The only page with room stays, so that alternating allocate and free do not rebuild it.
    if (liveCount == 0
        && (firstWithRoomByUnits[units] != header || getInt(header, NEXT_WITH_ROOM) != NULL)) {
      unlinkPage(header, units);
      pages.freePage(getPage(header));
    }
  }

  private int addPage(int units) {
    int header = pages.allocatePage() << PAGE_UNIT_BITS;
    long start = getPointerForWrite(header);
    int firstFree = NULL;
    for (int index = USABLE_UNITS / units - 1; index >= 0; index--) {
      int address = header + HEADER_UNITS + index * units;
      NativeMemory.putInt(start + getOffsetInPage(address), firstFree);
      firstFree = address;
    }
    NativeMemory.putInt(start + OBJECT_UNITS, units);
    NativeMemory.putInt(start + LIVE_COUNT, 0);
    NativeMemory.putInt(start + FIRST_FREE, firstFree);
    linkPage(header, units);
    return header;
  }

  private void linkPage(int header, int units) {
    int next = firstWithRoomByUnits[units];
    putInt(header, PREVIOUS_WITH_ROOM, NULL);
    putInt(header, NEXT_WITH_ROOM, next);
    if (next != NULL) {
      putInt(next, PREVIOUS_WITH_ROOM, header);
    }
    firstWithRoomByUnits[units] = header;
  }

  private void unlinkPage(int header, int units) {
    int previous = getInt(header, PREVIOUS_WITH_ROOM);
    int next = getInt(header, NEXT_WITH_ROOM);
    if (previous == NULL) {
      firstWithRoomByUnits[units] = next;
    } else {
      putInt(previous, NEXT_WITH_ROOM, next);
    }
    if (next != NULL) {
      putInt(next, PREVIOUS_WITH_ROOM, previous);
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

  private long getPointerForRead(int address) {
    return pages.getPointerForRead(getPage(address)) + getOffsetInPage(address);
  }

  private long getPointerForWrite(int address) {
    return pages.getPointerForWrite(getPage(address)) + getOffsetInPage(address);
  }

  private static int getPage(int address) {
    return address >>> PAGE_UNIT_BITS;
  }

  private static int getOffsetInPage(int address) {
    return (address & (PAGE_UNITS - 1)) * UNIT_BYTES;
  }
}
