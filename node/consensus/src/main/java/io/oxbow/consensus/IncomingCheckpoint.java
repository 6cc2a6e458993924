package io.oxbow.consensus;

import io.oxbow.consensus.wire.Chunk;
import io.oxbow.consensus.wire.ChunkRange;
import io.oxbow.consensus.wire.DamageReport;
import io.oxbow.consensus.wire.DownloadProgress;
import io.oxbow.consensus.wire.Manifest;
import io.oxbow.consensus.wire.ManifestFile;
import io.oxbow.runtime.Progress;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import io.oxbow.storage.DiskFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of a checkpoint that is being downloaded. A chunk's checksum covers only the transfer,
 * so each complete file is synced and then verified against the store's own checksums, while later
 * files arrive. A {@link DownloadProgress} on disk says where a later download of the same
 * checkpoint resumes. The checkpoint loop makes every call, and gets every callback.
 */
final class IncomingCheckpoint {
  private static final Logger LOG = LoggerFactory.getLogger(IncomingCheckpoint.class);
  private static final String DIRECTORY = DiskLayout.INCOMING_CHECKPOINT_DIRECTORY;

  /** The progress is saved this many times, and at least once in {@link #MAX_UNSAVED_BYTES}. */
  private static final int MIN_SAVE_COUNT = 64;

  private static final long MAX_UNSAVED_BYTES = 128 << 20;

  /**
   * A full copy is renamed into place. An incremental one takes its size three times: as the
   * download, in the member's logs and in its store.
   */
  private static final int INCREMENTAL_SPACE_FACTOR = 3;

  private final MemberContext context;
  private final String peer;
  private final Manifest manifest;
  private final long sizeBytes;
  private final Consumer<@Nullable DamageReport> onEnd;
  private volatile @Nullable Progress shownProgress;
  private final AtomicLong writtenBytes = new AtomicLong();
  private long savedBytes;
  private volatile boolean closed;

  /**
   * Prepares nothing on disk before {@link #prepareDirectory}.
   *
   * @param onEnd gets the first damage, or null once every file is durable and verified
   */
  IncomingCheckpoint(
      MemberContext context,
      String peer,
      Manifest manifest,
      Consumer<@Nullable DamageReport> onEnd) {
    this.context = context;
    this.peer = peer;
    this.manifest = manifest;
    this.sizeBytes = CheckpointFiles.sumSizeBytes(manifest.getFilesList());
    this.onEnd = onEnd;
  }

  /** Returns the progress of an interrupted download, if any. It blocks on the disk. */
  static @Nullable DownloadProgress readProgress(Disk disk) {
    return CheckpointFiles.readDescriptor(
        disk, DiskLayout.DOWNLOAD_PROGRESS_FILE, DownloadProgress.parser());
  }

  static void deleteFiles(Disk disk) {
    CheckpointFiles.deleteCheckpoint(disk, DIRECTORY, DiskLayout.DOWNLOAD_PROGRESS_FILE);
  }

  long getWrittenBytes() {
    return writtenBytes.get();
  }

  /**
   * Keeps an earlier download of this checkpoint, and deletes one of any other.
   *
   * @param onPrepared gets the position at which the download starts, if the rest and the
   *     installation fit on the disk
   * @param onShortage otherwise gets the free bytes that are missing
   */
  void prepareDirectory(Consumer<DownloadProgress> onPrepared, LongConsumer onShortage) {
    runOnVerificationLoop(
        () -> {
          DownloadProgress start = recoverProgress();
          long neededBytes =
              manifest.getAfterPosition() == 0 ? sizeBytes : INCREMENTAL_SPACE_FACTOR * sizeBytes;
          long missingBytes = neededBytes - start.getSavedBytes() - context.disk().getFreeBytes();
          runOnCheckpointLoop(
              () -> {
                writtenBytes.set(start.getSavedBytes());
                savedBytes = writtenBytes.get();
                if (missingBytes > 0) {
                  onShortage.accept(missingBytes);
                } else {
                  shownProgress =
                      new Progress(
                          manifest.getAfterPosition() == 0 ? "rebuild" : "catch-up download",
                          "bytes",
                          sizeBytes,
                          this::getWrittenBytes,
                          context.environment().getClock()::getMonotonicNanos);
                  context.checkpointStore().getTransferControl().addProgress(shownProgress);
                  onPrepared.accept(start);
                }
              });
        });
  }

  /** Writes {@code chunk}, which must follow the previous one. */
  void writeChunk(Chunk chunk) {
    ChunkRange range = chunk.getRange();
    int fileIndex = range.getFileIndex();
    try (DiskFile file = context.disk().openFile(getPath(fileIndex))) {
      file.write(range.getOffset(), chunk.getData().toByteArray());
    }
    writtenBytes.addAndGet(range.getLength());
    Objects.requireNonNull(shownProgress).logIfDue();
    long endOffset = range.getOffset() + range.getLength();
    if (endOffset == manifest.getFiles(fileIndex).getSizeBytes()) {
      runOnVerificationLoop(() -> finishFile(fileIndex));
    }
    // A saved position lies before the end of its file, so every earlier file has been verified.
    if (writtenBytes.get() - savedBytes
        >= Math.min(sizeBytes / MIN_SAVE_COUNT, MAX_UNSAVED_BYTES)) {
      boolean isFileComplete = endOffset == manifest.getFiles(fileIndex).getSizeBytes();
      int nextFileIndex = isFileComplete ? fileIndex + 1 : fileIndex;
      if (nextFileIndex < manifest.getFilesCount()) {
        savedBytes = writtenBytes.get();
        DownloadProgress progress =
            DownloadProgress.newBuilder()
                .setPeer(peer)
                .setCheckpointId(manifest.getCheckpointId())
                .setAppliedIndex(manifest.getBase().getIndex())
                .setFileIndex(nextFileIndex)
                .setOffset(isFileComplete ? 0 : endOffset)
                .setSavedBytes(savedBytes)
                .build();
        runOnVerificationLoop(() -> saveProgress(progress));
      }
    }
  }

  /** Ends the callbacks, and skips the work that has not started. */
  void close() {
    closed = true;
    Progress progress = shownProgress;
    if (progress != null) {
      context.checkpointStore().getTransferControl().removeProgress(progress);
    }
  }

  private DownloadProgress recoverProgress() {
    DownloadProgress progress = readProgress(context.disk());
    if (progress != null && progress.getCheckpointId() == manifest.getCheckpointId()) {
      int fileIndex = progress.getFileIndex();
      List<ManifestFile> savedFiles =
          new ArrayList<>(manifest.getFilesList().subList(0, fileIndex));
      if (progress.getOffset() > 0) {
        savedFiles.add(
            manifest.getFiles(fileIndex).toBuilder().setSizeBytes(progress.getOffset()).build());
      }
      if (CheckpointFiles.hasFiles(context.disk(), DIRECTORY, savedFiles)) {
        LOG.info(
            "{} resumes a checkpoint after {} of {} bytes",
            context.name(),
            progress.getSavedBytes(),
            sizeBytes);
        context.incrementCounter(
            "consensus_checkpoints_resumed", "Downloads that continued from saved files");
        return progress;
      }
    }
    deleteFiles(context.disk());
    return DownloadProgress.getDefaultInstance();
  }

  private void saveProgress(DownloadProgress progress) {
    if (progress.getOffset() > 0) {
      syncFile(progress.getFileIndex());
    }
    context.disk().syncDirectory(DIRECTORY);
    CheckpointFiles.writeDescriptor(context.disk(), DiskLayout.DOWNLOAD_PROGRESS_FILE, progress);
  }

  private void syncFile(int fileIndex) {
    try (DiskFile file = context.disk().openFile(getPath(fileIndex))) {
      file.sync();
    }
  }

  private void finishFile(int fileIndex) {
    syncFile(fileIndex);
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
      // Closing here keeps the queued steps from saving a position beyond the damaged file.
      close();
      context.checkpointLoop().execute(() -> onEnd.accept(report.build()));
      CheckpointFiles.deleteDescriptor(context.disk(), DiskLayout.DOWNLOAD_PROGRESS_FILE);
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
