package io.oxbow.simulator;

import io.oxbow.replication.Entry;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.site.log.LogDirectories;
import io.oxbow.storage.Disk;
import io.oxbow.storage.SegmentLog;
import io.oxbow.storage.SegmentLogOptions;

/** Gives a stopped site node entries that only an earlier release would accept. */
final class LoggedEntries {
  private LoggedEntries() {}

  static void appendEntry(Disk disk, Entry entry) {
    ByteWriter record = new ByteWriter(256);
    record.writeByte(1);
    record.writeLong(entry.originId());
    record.writeVarint(entry.timestamp());
    entry.writeBody(record);
    try (SegmentLog log =
        SegmentLog.open(disk, LogDirectories.TAIL_DIRECTORY, SegmentLogOptions.DEFAULTS)) {
      log.append(record.toByteArray());
      log.sync();
    }
  }
}
