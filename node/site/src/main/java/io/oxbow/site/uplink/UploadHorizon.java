package io.oxbow.site.uplink;

import io.oxbow.engine.VersionVector;
import io.oxbow.replication.Vectors;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.site.log.TentativeLog;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import java.io.UncheckedIOException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Covers every tentative entry that this node, or a peer that it could see, may have uploaded.
 * After a restore, only those entries can have lost a verdict.
 *
 * <p>While the replica set is disconnected, a file holds the vector, so that a restart does not
 * extend it to the whole backlog. The file is durably deleted before the next upload. Owned by the
 * main loop.
 */
final class UploadHorizon {
  private static final Logger LOG = LoggerFactory.getLogger(UploadHorizon.class);
  private static final String FILE = "upload-horizon";
  private static final int FORMAT_VERSION = 1;

  /** A change of leader is shorter, and so costs no sync. */
  private static final long STORE_DELAY_MILLIS = 5000;

  /** ABSENT and STORED lead to each other through CHANGING, in which a worker uses the disk. */
  private enum FileState {
    ABSENT,
    STORED,
    CHANGING
  }

  private final EventLoop mainLoop;
  private final Executor worker;
  private final Disk disk;
  private final TentativeLog tail;
  private final Runnable onEvent;
  private VersionVector vector;
  private FileState fileState;
  private boolean mayHaveUploaded;
  private long disconnectedMillis;

  UploadHorizon(Environment environment, Disk disk, TentativeLog tail, Runnable onEvent) {
    mainLoop = environment.getMainLoop();
    worker = environment.createWorkerPool("upload-horizon", 1);
    this.disk = disk;
    this.tail = tail;
    this.onEvent = onEvent;
    VersionVector stored = readFile();
    vector = stored == null ? tail.getReceivedVector() : stored;
    fileState = stored == null ? FileState.ABSENT : FileState.STORED;
  }

  VersionVector getVector() {
    return vector;
  }

  boolean allowsUploads() {
    return fileState == FileState.ABSENT;
  }

  /** Notes that a node of the replica set can upload, if only until the next tick. */
  void markUploading() {
    mayHaveUploaded = true;
    if (fileState == FileState.STORED) {
      changeFile(this::deleteFile, FileState.ABSENT);
    }
  }

  void handleTick(long elapsedMillis, boolean canUpload) {
    if (mayHaveUploaded || canUpload) {
      vector = tail.getReceivedVector();
      disconnectedMillis = 0;
    } else {
      disconnectedMillis += elapsedMillis;
    }
    mayHaveUploaded = false;
    if (canUpload) {
      markUploading();
    } else if (fileState == FileState.ABSENT && disconnectedMillis >= STORE_DELAY_MILLIS) {
      VersionVector stored = vector;
      changeFile(() -> writeFile(stored), FileState.STORED);
    }
  }

  private void changeFile(Runnable change, FileState nextState) {
    fileState = FileState.CHANGING;
    worker.execute(
        () -> {
          change.run();
          mainLoop.execute(
              () -> {
                fileState = nextState;
                onEvent.run();
              });
        });
  }

  private @Nullable VersionVector readFile() {
    try {
      byte[] stored = disk.readSmallFile(FILE, FORMAT_VERSION);
      if (stored != null) {
        return Vectors.readVector(new ByteReader(stored));
      }
    } catch (DamagedDataException e) {
      LOG.warn("ignoring the recorded upload horizon: {}", e.getMessage());
    }
    // After a process crash, an earlier deletion may be in the page cache only.
    deleteFile();
    return null;
  }

  /** A full disk must not stop the node. Without the file, a report only lists more writes. */
  private void writeFile(VersionVector stored) {
    ByteWriter output = new ByteWriter(64);
    Vectors.writeVector(output, stored);
    try {
      disk.replaceSmallFile(FILE, FORMAT_VERSION, output.toByteArray());
    } catch (UncheckedIOException e) {
      LOG.warn("cannot record the upload horizon: {}", e.getMessage());
    }
  }

  private void deleteFile() {
    disk.delete(FILE);
    disk.syncDirectory("");
  }
}
