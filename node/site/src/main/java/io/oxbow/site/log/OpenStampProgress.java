package io.oxbow.site.log;

import io.oxbow.engine.write.VersionVector;
import io.oxbow.replication.Vectors;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last complete search of this disk for entries with open stamps.
 *
 * @param searchedCsn the search covered the stamps that were open at this CSN
 * @param executedCsn the commit group had run what it found by this CSN, which a gap may lose
 * @param submittedVector covers the entries that the node resubmitted while it was forked. A search
 *     omits them, since the node has lost their former verdicts
 */
public record OpenStampProgress(long searchedCsn, long executedCsn, VersionVector submittedVector) {
  public static final OpenStampProgress NONE = new OpenStampProgress(0, 0, VersionVector.EMPTY);

  private static final Logger LOG = LoggerFactory.getLogger(OpenStampProgress.class);
  private static final String FILE = "open-stamp-progress";
  private static final int FORMAT_VERSION = 1;

  /** Blocks on the disk. */
  public static OpenStampProgress read(Disk disk) {
    try {
      byte[] stored = disk.readSmallFile(FILE, FORMAT_VERSION);
      if (stored != null) {
        ByteReader input = new ByteReader(stored);
        return new OpenStampProgress(
            input.readVarint(), input.readVarint(), Vectors.readVector(input));
      }
    } catch (DamagedDataException e) {
      LOG.warn("searching for open stamps again: {}", e.getMessage());
    }
    return NONE;
  }

  /** Blocks on the disk. */
  public void write(Disk disk) {
    ByteWriter output = new ByteWriter(20);
    output.writeVarint(searchedCsn);
    output.writeVarint(executedCsn);
    Vectors.writeVector(output, submittedVector);
    disk.replaceSmallFile(FILE, FORMAT_VERSION, output.toByteArray());
  }
}
