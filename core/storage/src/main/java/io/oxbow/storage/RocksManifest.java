package io.oxbow.storage;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;

/**
 * Checks the record headers of RocksDB's manifest before RocksDB opens it. Its own reader acts on a
 * header before it verifies the checksum: it loops for ever on the record types of recycled logs,
 * and silently skips from a zeroed header to the next block.
 */
final class RocksManifest {
  private static final int BLOCK_BYTES = 32 << 10;

  /** A checksum (4 bytes), the payload's length (2, little-endian) and the record type (1). */
  private static final int HEADER_BYTES = 7;

  private static final int LENGTH_OFFSET = 4;
  private static final int TYPE_OFFSET = 6;

  /** Types 1 to 4 are a whole record, and its first, middle and last fragment. */
  private static final int MAX_RECORD_TYPE = 4;

  private RocksManifest() {}

  /** Throws {@link DamagedDataException} unless the store in {@code directory} is safe to open. */
  static void checkHeaders(Disk disk, String directory) {
    if (!disk.exists(directory + "/CURRENT")) {
      return;
    }
    String name;
    try (DiskFile current = disk.openFile(directory + "/CURRENT")) {
      name = new String(readBlock(current, 0), StandardCharsets.US_ASCII).strip();
    }
    String path = directory + "/" + name;
    if (!name.matches("MANIFEST-[0-9]+") || !disk.exists(path)) {
      throw new DamagedDataException(
          "store is damaged: " + directory + "/CURRENT names no manifest");
    }
    try (DiskFile manifest = disk.openFile(path)) {
      long offset = findInvalidByte(manifest);
      if (offset >= 0) {
        throw new DamagedDataException(
            "store is damaged: " + path + " has an invalid record at offset " + offset);
      }
    }
  }

  /** Returns -1 if only zeros or a torn record, which a crash leaves, follow the valid headers. */
  private static long findInvalidByte(DiskFile manifest) {
    boolean hasEnded = false;
    for (long start = 0; start < manifest.getSizeBytes(); start += BLOCK_BYTES) {
      ByteBuffer block = ByteBuffer.wrap(readBlock(manifest, start)).order(ByteOrder.LITTLE_ENDIAN);
      int offset = 0;
      while (!hasEnded && offset + HEADER_BYTES <= block.limit()) {
        byte type = block.get(offset + TYPE_OFFSET);
        if (type < 1 || type > MAX_RECORD_TYPE) {
          hasEnded = true;
        } else {
          offset += HEADER_BYTES + Short.toUnsignedInt(block.getShort(offset + LENGTH_OFFSET));
        }
      }
      for (; hasEnded && offset < block.limit(); offset++) {
        if (block.get(offset) != 0) {
          return start + offset;
        }
      }
    }
    return -1;
  }

  private static byte[] readBlock(DiskFile file, long start) {
    return file.read(start, (int) Math.min(BLOCK_BYTES, file.getSizeBytes() - start));
  }
}
