package io.oxbow.consensus;

import io.oxbow.consensus.wire.Chunk;
import io.oxbow.consensus.wire.ChunkRange;
import io.oxbow.consensus.wire.DamageReport;
import io.oxbow.consensus.wire.Manifest;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.DiskFile;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of a checkpoint that is being downloaded. A chunk's checksum covers only the transfer,
 * so each complete file is synced and then verified against the store's own checksums, while later
 * files arrive. The checkpoint loop makes every call, and gets every callback.
 */
final class IncomingCheckpoint {
  private static final Logger LOG = LoggerFactory.getLogger(IncomingCheckpoint.class);
  private static final String DIRECTORY = DiskLayout.INCOMING_CHECKPOINT_DIRECTORY;

  private final MemberContext context;
  private final Manifest manifest;
  private final Consumer<@Nullable DamageReport> onEnd;
  private volatile boolean closed;

  /**
   * Prepares nothing on disk before {@link #prepareDirectory}.
   *
   * @param onEnd gets the first damage, or null once every file is durable and verified
   */
  IncomingCheckpoint(
      MemberContext context, Manifest manifest, Consumer<@Nullable DamageReport> onEnd) {
    this.context = context;
    this.manifest = manifest;
    this.onEnd = onEnd;
  }

  /** Deletes an earlier download, and calls {@code onPrepared} if this one fits on the disk. */
  void prepareDirectory(Runnable onPrepared) {
    long sizeBytes = manifest.getFilesList().stream().mapToLong(file -> file.getSizeBytes()).sum();
    runOnVerificationLoop(
        () -> {
          context.disk().delete(DIRECTORY);
          long freeBytes = context.disk().getFreeBytes();
          if (sizeBytes <= freeBytes) {
            runOnCheckpointLoop(onPrepared);
          } else {
            LOG.error(
                "{} needs {} bytes for a checkpoint, but has {} free",
                context.name(),
                sizeBytes,
                freeBytes);
          }
        });
  }

  /** Writes {@code chunk}, which must follow the previous one. */
  void writeChunk(Chunk chunk) {
    ChunkRange range = chunk.getRange();
    int fileIndex = range.getFileIndex();
    try (DiskFile file = context.disk().openFile(getPath(fileIndex))) {
      file.write(range.getOffset(), chunk.getData().toByteArray());
    }
    if (range.getOffset() + range.getLength() == manifest.getFiles(fileIndex).getSizeBytes()) {
      runOnVerificationLoop(() -> finishFile(fileIndex));
    }
  }

  /** Ends the callbacks, and skips the work that has not started. */
  void close() {
    closed = true;
  }

  private void finishFile(int fileIndex) {
    try (DiskFile file = context.disk().openFile(getPath(fileIndex))) {
      file.sync();
    }
    DamageReport.Builder report =
        DamageReport.newBuilder().setCheckpointId(manifest.getCheckpointId());
    try {
      report.setFileIndex(fileIndex);
      context.disk().verifyCheckpointFile(getPath(fileIndex));
      if (fileIndex == manifest.getFilesCount() - 1) {
        report.clearFileIndex();
        context.disk().syncDirectory(DIRECTORY);
        context.verifyCheckpointIndex(DIRECTORY, manifest.getBase().getIndex());
        runOnCheckpointLoop(() -> onEnd.accept(null));
      }
    } catch (DamagedDataException e) {
      LOG.error("{} discards a damaged checkpoint: {}", context.name(), e.getMessage());
      context.incrementCounter(
          "consensus_damaged_checkpoints", "Fetched checkpoints that failed verification");
      // It reaches the checkpoint loop before the outcome of any later file.
      runOnCheckpointLoop(
          () -> {
            close();
            onEnd.accept(report.build());
          });
    }
  }

  private String getPath(int fileIndex) {
    return DIRECTORY + "/" + manifest.getFiles(fileIndex).getName();
  }

  private void runOnVerificationLoop(Runnable task) {
    context.verificationLoop().execute(() -> runUnlessClosed(task));
  }

  private void runOnCheckpointLoop(Runnable task) {
    context.checkpointLoop().execute(() -> runUnlessClosed(task));
  }

  private void runUnlessClosed(Runnable task) {
    if (!closed) {
      task.run();
    }
  }
}
