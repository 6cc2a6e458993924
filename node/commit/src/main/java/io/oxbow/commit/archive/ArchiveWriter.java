package io.oxbow.commit.archive;

import io.oxbow.commit.log.WriteLog;
import io.oxbow.storage.Disk;
import io.oxbow.storage.DiskFile;
import io.oxbow.storage.LocalDisk;
import java.nio.file.Path;
import java.util.List;

/**
 * Appends to one member's directory of an {@link ArchivedHistory}. One thread uses it, and every
 * call blocks.
 */
final class ArchiveWriter {
  /** An operator deletes whole files. */
  private static final long MAX_FILE_BYTES = 64 << 20;

  private final Path memberDirectory;
  private String fileName = "";
  private long fileBytes;

  /** The CSN at which the current file ends, or -1 without one. */
  private long endCsn = -1;

  ArchiveWriter(Path memberDirectory) {
    this.memberDirectory = memberDirectory;
  }

  /**
   * Durably appends consecutive {@code records}, which continue after {@code afterCsn}. A failure
   * leaves the recorded end unchanged, and the next call then starts a new file.
   */
  void appendRecords(long afterCsn, List<WriteLog.EncodedRecord> records, long forkCsn) {
    try (Disk directory = LocalDisk.open(memberDirectory)) {
      if (afterCsn != endCsn || fileBytes >= MAX_FILE_BYTES || !directory.exists(fileName)) {
        // An existing file of this name holds nothing below the recorded end.
        fileName = ArchiveFile.getName(afterCsn);
        fileBytes = 0;
      }
      endCsn = -1;
      try (DiskFile file = directory.openFile(fileName)) {
        if (fileBytes == 0) {
          file.truncate(0);
          directory.syncDirectory("");
        }
        for (WriteLog.EncodedRecord record : records) {
          byte[] frame = ArchiveFile.encodeFrame(record);
          file.write(fileBytes, frame);
          fileBytes += frame.length;
        }
        file.sync();
      }
      new ArchivedHistory.End(records.getLast().toCsn(), forkCsn).write(directory);
      endCsn = records.getLast().toCsn();
    }
  }
}
