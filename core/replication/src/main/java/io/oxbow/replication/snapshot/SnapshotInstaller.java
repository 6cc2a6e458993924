package io.oxbow.replication.snapshot;

import com.google.protobuf.InvalidProtocolBufferException;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.wire.Position;
import io.oxbow.replication.wire.SnapshotChunk;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import org.jspecify.annotations.Nullable;

/**
 * Applies staged chunks to the store, with the staging log as the redo log. The order is: sync the
 * log; mark the store; apply; flush the new position; delete the log. The store keeps a prefix of
 * its batches, so after a crash it is either untouched or marked.
 */
final class SnapshotInstaller {
  private static final int FORMAT_VERSION = 1;

  private final CommittedStore.Installation installation;
  private final Position target;
  private final CommittedStore store;

  private SnapshotInstaller(CommittedStore store, byte[] recoveryData, Position target) {
    this.store = store;
    installation = store.startInstallation(recoveryData);
    this.target = target;
  }

  /**
   * Installs {@code log} as {@code target}, and closes and deletes it. It blocks throughout.
   *
   * @param prepared all chunks of the log, or null to prepare them from it
   */
  static void installSnapshot(
      Disk disk,
      CommittedStore store,
      StagingLog log,
      @Nullable PreparedChunks prepared,
      Position target) {
    log.sync();
    ByteWriter recoveryData = new ByteWriter(256);
    recoveryData.writeByte(FORMAT_VERSION);
    recoveryData.writeVarint(log.getSizeBytes());
    recoveryData.writeBytes(target.toByteArray());
    Position old = store.getPosition();
    try {
      new SnapshotInstaller(store, recoveryData.toByteArray(), target)
          .replaceState(old, log, prepared);
    } finally {
      log.close();
    }
    StagingLog.deleteLog(disk);
  }

  static void recoverInstallation(Disk disk, CommittedStore store) {
    byte[] recoveryData = store.getUnfinishedInstallation();
    if (recoveryData == null) {
      return;
    }
    ByteReader input = new ByteReader(recoveryData);
    input.expectVersion(FORMAT_VERSION, "snapshot installation");
    long expectedBytes = input.readVarint();
    Position target;
    try {
      target = Position.parseFrom(input.readBytes());
    } catch (InvalidProtocolBufferException e) {
      throw new DamagedDataException("the unfinished installation has an invalid position", e);
    }
    StagingLog log = new StagingLog(disk, target.getHistoryId());
    if (log.getSizeBytes() != expectedBytes) {
      log.close();
      throw new DamagedDataException(
          "the unfinished installation needs %d staged bytes, but there are %d"
              .formatted(expectedBytes, log.getSizeBytes()));
    }
    installSnapshot(disk, store, log, null, target);
  }

  private void replaceState(Position old, StagingLog log, @Nullable PreparedChunks prepared) {
    if (old.getHistoryId() != target.getHistoryId()) {
      installation.deleteAll();
    }
    for (String partition : old.getPartitionsList()) {
      if (!target.getPartitionsList().contains(partition)) {
        installation.deleteRange(KeyRange.ofPartition(partition));
      }
    }
    try (PreparedChunks chunks = prepared != null ? prepared : new PreparedChunks(store)) {
      if (prepared == null) {
        log.visitChunks((chunk, _) -> prepareChunk(chunks, chunk));
      }
      chunks.applyLayers(installation);
      installation.finish(target, chunks.getMissingTombstoneCsn());
    }
  }

  private void prepareChunk(PreparedChunks chunks, SnapshotChunk chunk) {
    // An earlier target may have had other partitions.
    if (target.getPartitionsList().contains(chunk.getRange().getPartition())) {
      chunks.addChunk(chunk, StagedSnapshot.decodeEffects(chunk));
      if (chunks.isFull()) {
        chunks.applyLayers(installation);
      }
    }
  }
}
