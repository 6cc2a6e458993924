package io.oxbow.consensus;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.oxbow.consensus.wire.ManifestFile;
import io.oxbow.storage.BulkCopy;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The descriptors that let either end of a transfer resume it after a restart. Calls block. */
final class CheckpointFiles {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointFiles.class);
  private static final int FORMAT_VERSION = 1;

  private CheckpointFiles() {}

  static void writeDescriptor(Disk disk, String path, MessageLite descriptor) {
    disk.replaceSmallFile(path, FORMAT_VERSION, descriptor.toByteArray());
  }

  /** Returns null if the file is absent or damaged, which only restarts its transfer. */
  static <T> @Nullable T readDescriptor(Disk disk, String path, Parser<T> parser) {
    try {
      byte[] content = disk.readSmallFile(path, FORMAT_VERSION);
      return content == null ? null : WireFormat.parse(parser, content, 0);
    } catch (DamagedDataException e) {
      LOG.warn("a checkpoint transfer cannot resume: {}", e.getMessage());
      return null;
    }
  }

  /** Deletes a checkpoint, so that no crash leaves its descriptor without its files. */
  static void deleteCheckpoint(Disk disk, String directory, String descriptorPath) {
    deleteDescriptor(disk, descriptorPath);
    disk.delete(directory);
  }

  static void deleteDescriptor(Disk disk, String path) {
    if (disk.exists(path)) {
      disk.delete(path);
      disk.syncDirectory(Disk.getParent(path));
    }
  }

  /** Returns whether {@code directory} has each of {@code files}, at its size or larger. */
  static boolean hasFiles(Disk disk, String directory, List<ManifestFile> files) {
    return files.stream()
        .allMatch(
            file ->
                disk.exists(directory + "/" + file.getName())
                    && BulkCopy.readSizeBytes(disk, directory + "/" + file.getName())
                        >= file.getSizeBytes());
  }

  static long sumSizeBytes(List<ManifestFile> files) {
    return files.stream().mapToLong(ManifestFile::getSizeBytes).sum();
  }
}
