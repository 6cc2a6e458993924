package io.oxbow.site.log;

import com.google.protobuf.InvalidProtocolBufferException;
import io.oxbow.replication.KnownRestores;
import io.oxbow.replication.wire.RestoreList;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores a node's {@link KnownRestores}. Thread-safe; a change blocks on the disk. */
public final class KnownRestoresFile {
  private static final Logger LOG = LoggerFactory.getLogger(KnownRestoresFile.class);
  private static final String FILE = "known-restores";
  private static final int FORMAT_VERSION = 1;

  private final Disk disk;
  private volatile KnownRestores restores = KnownRestores.NONE;

  /** Blocks on the disk. */
  public KnownRestoresFile(Disk disk) {
    this.disk = disk;
    try {
      byte[] stored = disk.readSmallFile(FILE, FORMAT_VERSION);
      if (stored != null) {
        restores = KnownRestores.fromWire(RestoreList.parseFrom(stored));
      }
    } catch (DamagedDataException | InvalidProtocolBufferException e) {
      LOG.warn("ignoring the recorded restores: {}", e.getMessage());
    }
  }

  public KnownRestores getRestores() {
    return restores;
  }

  public synchronized void addRestores(KnownRestores added) {
    KnownRestores merged = restores.mergeRestores(added);
    if (!merged.equals(restores)) {
      disk.replaceSmallFile(FILE, FORMAT_VERSION, merged.toWire().toByteArray());
      restores = merged;
    }
  }
}
