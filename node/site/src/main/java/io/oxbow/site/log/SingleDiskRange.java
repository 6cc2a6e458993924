package io.oxbow.site.log;

import io.oxbow.engine.VersionVector;
import io.oxbow.replication.Entry;
import io.oxbow.replication.Vectors;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The entries that a node accepted without a peer, and has yet to copy to one.
 *
 * @param fromCsn precedes their commits
 * @param firstTimestamps where the range starts for each of the node's origins
 */
public record SingleDiskRange(long fromCsn, VersionVector firstTimestamps) {
  public static final SingleDiskRange EMPTY =
      new SingleDiskRange(Long.MAX_VALUE, VersionVector.EMPTY);

  private static final Logger LOG = LoggerFactory.getLogger(SingleDiskRange.class);
  private static final String FILE = "single-disk-range";
  private static final int FORMAT_VERSION = 1;

  /** Blocks on the disk. */
  public static SingleDiskRange read(Disk disk) {
    byte[] stored;
    try {
      stored = disk.readSmallFile(FILE, FORMAT_VERSION);
    } catch (DamagedDataException e) {
      LOG.warn("some committed writes may be retained only by this node: {}", e.getMessage());
      return EMPTY;
    }
    if (stored == null) {
      return EMPTY;
    }
    ByteReader input = new ByteReader(stored);
    return new SingleDiskRange(input.readLong(), Vectors.readVector(input));
  }

  public boolean hasOrigin(long originId) {
    return firstTimestamps.getTimestamp(originId) != 0;
  }

  public boolean includesEntry(Entry entry) {
    return hasOrigin(entry.originId())
        && entry.timestamp() >= firstTimestamps.getTimestamp(entry.originId());
  }

  public SingleDiskRange withOrigin(long originId, long firstTimestamp, long csn) {
    return new SingleDiskRange(
        Math.min(fromCsn, csn), firstTimestamps.advance(originId, firstTimestamp));
  }

  /** Blocks on the disk. */
  public void write(Disk disk) {
    ByteWriter output = new ByteWriter(64);
    output.writeLong(fromCsn);
    Vectors.writeVector(output, firstTimestamps);
    disk.replaceSmallFile(FILE, FORMAT_VERSION, output.toByteArray());
  }
}
