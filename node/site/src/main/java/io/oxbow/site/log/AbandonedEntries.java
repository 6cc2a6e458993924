package io.oxbow.site.log;

import io.oxbow.engine.Histories;
import io.oxbow.engine.VersionVector;
import io.oxbow.replication.Vectors;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The entries that committed in a history which the node left without a report. An admin gave them
 * up, so no later recovery may bring them back. Any thread may read them. The main loop changes
 * them, which blocks on the disk.
 */
public final class AbandonedEntries {
  private static final Logger LOG = LoggerFactory.getLogger(AbandonedEntries.class);
  private static final String FILE = "abandoned-vector";
  private static final int FORMAT_VERSION = 1;

  private final Disk disk;
  private volatile VersionVector vector = VersionVector.EMPTY;

  /** {@code discardedVector} covers the entries of all histories that the node has left. */
  public AbandonedEntries(Disk disk, VersionVector discardedVector) {
    this.disk = disk;
    byte[] stored = readFile(disk);
    if (stored != null) {
      vector = Vectors.readVector(new ByteReader(stored));
    } else if (!discardedVector.isEmpty()) {
      // Release 0.2.0 had no such file. Its last release shows whether a first restore had a
      // report.
      HistoryRelease release = HistoryRelease.read(disk);
      boolean isReported = release.followsReport() && Histories.getGeneration(release.csn()) == 0;
      addEntries(isReported ? VersionVector.EMPTY : discardedVector);
    }
  }

  public VersionVector getVector() {
    return vector;
  }

  /** Always writes the file, whose absence has another meaning than an empty vector. */
  public void addEntries(VersionVector entries) {
    VersionVector merged = vector.merge(entries);
    vector = merged;
    ByteWriter output = new ByteWriter(64);
    Vectors.writeVector(output, vector);
    disk.replaceSmallFile(FILE, FORMAT_VERSION, output.toByteArray());
  }

  private static byte @Nullable [] readFile(Disk disk) {
    try {
      return disk.readSmallFile(FILE, FORMAT_VERSION);
    } catch (DamagedDataException e) {
      LOG.warn("deriving the abandoned entries from the last release: {}", e.getMessage());
      return null;
    }
  }
}
