package io.oxbow.commit.revert;

import io.oxbow.storage.Disk;

/** Keeps a revert's scratch copy from filling the disk of a running member. */
public final class ScratchSpace {
  private static final long MAX_RESERVED_BYTES = 2L << 30;

  private ScratchSpace() {}

  /** Throws unless {@code disk} keeps a reserve after {@code neededBytes} more are written. */
  public static void checkFreeBytes(Disk disk, long neededBytes) {
    long requiredBytes = neededBytes + Math.min(MAX_RESERVED_BYTES, disk.getCapacityBytes() / 20);
    long freeBytes = disk.getFreeBytes();
    if (freeBytes < requiredBytes) {
      throw new RevertException(
          "this member has %d free bytes, and its replay needs %d; use another member"
              .formatted(freeBytes, requiredBytes));
    }
  }
}
