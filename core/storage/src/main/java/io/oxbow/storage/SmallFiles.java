package io.oxbow.storage;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Files that are replaced as a whole: a CRC32C of the rest, a format version, the content. */
final class SmallFiles {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private SmallFiles() {}

  static void replaceFile(Disk disk, String path, int formatVersion, byte[] content) {
    ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + content.length);
    bytes.putInt(0).putInt(formatVersion).put(content);
    bytes.putInt(0, computeChecksum(bytes.array()));
    writeAtomically(disk, path, bytes.array());
  }

  /** Syncs the content before the rename, so that {@code path} never names a partial file. */
  static void writeAtomically(Disk disk, String path, byte[] bytes) {
    String temporaryPath = path + ".tmp";
    try (DiskFile file = disk.openFile(temporaryPath)) {
      file.truncate(0);
      file.write(0, bytes);
      file.sync();
    }
    disk.rename(temporaryPath, path);
    disk.syncDirectory(Disk.getParent(path));
  }

  static byte @Nullable [] readFile(Disk disk, String path, int oldestVersion, int newestVersion) {
    if (!disk.exists(path)) {
      return null;
    }
    byte[] bytes;
    try (DiskFile file = disk.openFile(path)) {
      bytes = file.read(0, Math.toIntExact(file.getSizeBytes()));
    }
    ByteBuffer header = ByteBuffer.wrap(bytes);
    if (bytes.length < HEADER_BYTES || header.getInt() != computeChecksum(bytes)) {
      throw new DamagedDataException("file " + path + " does not match its checksum");
    }
    int version = header.getInt();
    checkFormatVersion(path, version, Math.clamp(version, oldestVersion, newestVersion));
    return Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length);
  }

  static void checkFormatVersion(String path, int actualVersion, int expectedVersion) {
    if (actualVersion != expectedVersion) {
      throw new UnusableDirectoryException(
          "file %s has format version %d, but this release reads version %d"
              .formatted(path, actualVersion, expectedVersion));
    }
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
