package io.oxbow.site.log;

import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The permission to follow a restored history, which holds while the node is at {@code csn}. It is
 * durable, so that a restarted node can follow a peer while its site is cut off.
 *
 * @param minFollowedCsn an earlier state of the history may lack the node's resubmitted writes,
 *     whose verdicts the node could then not send after another gap
 */
public record HistoryRelease(long historyId, long csn, long minFollowedCsn) {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryRelease.class);
  private static final String FILE = "history-release";
  private static final int FORMAT_VERSION = 1;

  /** Returns a release for no history if there is no readable one. It blocks on the disk. */
  public static HistoryRelease read(Disk disk) {
    try {
      byte[] stored = disk.readSmallFile(FILE, FORMAT_VERSION);
      if (stored != null) {
        ByteReader input = new ByteReader(stored);
        return new HistoryRelease(input.readLong(), input.readVarint(), input.readVarint());
      }
    } catch (DamagedDataException e) {
      LOG.warn("ignoring the recorded release: {}", e.getMessage());
    }
    return new HistoryRelease(0, 0, 0);
  }

  /** Blocks on the disk. */
  public void write(Disk disk) {
    ByteWriter output = new ByteWriter(28);
    output.writeLong(historyId);
    output.writeVarint(csn);
    output.writeVarint(minFollowedCsn);
    disk.replaceSmallFile(FILE, FORMAT_VERSION, output.toByteArray());
  }
}
