package io.oxbow.replication.snapshot;

import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateCursor;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.Position;
import io.oxbow.replication.wire.SnapshotChunk;
import io.oxbow.replication.wire.SnapshotRequest.Range;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.runtime.TransferControl;
import io.oxbow.storage.BulkCopy;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import io.oxbow.storage.UnusableDirectoryException;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * A site's subscribed partitions at one CSN, as the staged chunks of an interrupted snapshot. A
 * node that starts with them resumes that transfer. The copy lacks the catalog and the replica
 * set's own partition, so it is never installed without a sender's later changes. Every call blocks
 * on the disk.
 *
 * @param sizeBytes that of the {@link StagingLog}
 */
public record SiteCopy(
    String replicaSet, long historyId, long csn, long recordCount, long sizeBytes) {
  /** Written last, so a copy without it is incomplete. */
  private static final String MANIFEST_FILE = "site-copy";

  private static final int FORMAT_VERSION = 1;
  private static final long SYNC_BYTES = 64 << 20;

  /**
   * Writes the copy for {@code site} to the empty disk {@code target}.
   *
   * @param onProgress gets the number of records written so far
   */
  public static SiteCopy writeCopy(
      StateView view, SiteRecord site, Disk target, LongConsumer onProgress) {
    Position position = view.getPosition();
    StagingLog log = new StagingLog(target, position.getHistoryId());
    long recordCount = 0;
    try {
      for (String partition : site.subscriptions().getNames()) {
        for (KeyRange keys = KeyRange.ofPartition(partition); !keys.isEmpty(); ) {
          SnapshotChunk chunk = scanChunk(view, partition, keys);
          int chunkRecordCount = StagedSnapshot.decodeEffects(chunk).size();
          log.appendChunk(chunk, chunkRecordCount);
          if (log.getUnsyncedBytes() >= SYNC_BYTES) {
            log.sync();
          }
          recordCount += chunkRecordCount;
          onProgress.accept(recordCount);
          keys = new KeyRange(chunk.getRange().getEndKey().toByteArray(), keys.endKey());
        }
      }
      log.sync();
      SiteCopy copy =
          new SiteCopy(
              site.replicaSet(),
              position.getHistoryId(),
              position.getCsn(),
              recordCount,
              log.getSizeBytes());
      target.replaceSmallFile(MANIFEST_FILE, FORMAT_VERSION, copy.encode());
      return copy;
    } finally {
      log.close();
    }
  }

  /**
   * Stages and verifies the copy in {@code source} on the disk of a node of {@code replicaSet} that
   * has never run. It leaves nothing after a failure, and a valid prefix or damage after a crash.
   */
  public static SiteCopy stageCopy(Disk source, String replicaSet, Disk node) {
    SiteCopy copy = readManifest(source);
    if (!copy.replicaSet.equals(replicaSet)) {
      throw new UnusableDirectoryException(
          "the copy is for the replica set %s, not for %s".formatted(copy.replicaSet, replicaSet));
    }
    if (!node.listFiles("").stream().allMatch(SiteCopy::isFileOfUnstartedNode)) {
      throw new UnusableDirectoryException(
          "the node's data directory is not empty; a copy serves only a node's first start");
    }
    StagingLog.deleteLog(node);
    try {
      List<String> paths =
          source.listFiles(StagingLog.DIRECTORY).stream()
              .map(name -> StagingLog.DIRECTORY + "/" + name)
              .toList();
      BulkCopy transfer = new BulkCopy("site copy", source, paths, node, TransferControl.NONE);
      var _ = transfer.processFiles(path -> transfer.copyFile(path, path));
      copy.verifyChunks(node);
      node.syncDirectory(StagingLog.DIRECTORY);
      return copy;
    } catch (RuntimeException e) {
      StagingLog.deleteLog(node);
      throw e;
    }
  }

  private static boolean isFileOfUnstartedNode(String name) {
    return name.equals(StagingLog.DIRECTORY) || name.startsWith("oxbow.");
  }

  private static SnapshotChunk scanChunk(StateView view, String partition, KeyRange keys) {
    SnapshotSettings settings = SnapshotSettings.DEFAULTS;
    Range range = WireRanges.createRange(partition, keys, /* sinceCsn= */ 0);
    try (StateCursor cursor = view.openCursor(keys, StateCursor.Direction.ASCENDING)) {
      return ChunkScan.scanRange(
              cursor, view, range, settings.chunkBytes(), settings.chunkScanBytes())
          .chunk()
          .build();
    }
  }

  private void verifyChunks(Disk node) {
    StagingLog log = new StagingLog(node, historyId);
    try {
      log.visitChunks((_, _) -> {});
      if (log.getSizeBytes() != sizeBytes) {
        throw new DamagedDataException(
            "the copy has %d intact bytes, expected %d".formatted(log.getSizeBytes(), sizeBytes));
      }
    } catch (MalformedDataException e) {
      throw new DamagedDataException("the copy does not match its manifest: " + e.getMessage(), e);
    } finally {
      log.close();
    }
  }

  private static SiteCopy readManifest(Disk source) {
    byte[] manifest = source.readSmallFile(MANIFEST_FILE, FORMAT_VERSION);
    if (manifest == null) {
      throw new UnusableDirectoryException(
          "the directory has no file " + MANIFEST_FILE + ", so it holds no complete copy");
    }
    ByteReader input = new ByteReader(manifest);
    return new SiteCopy(
        input.readString(),
        input.readLong(),
        input.readVarint(),
        input.readVarint(),
        input.readVarint());
  }

  private byte[] encode() {
    ByteWriter output = new ByteWriter(64);
    output.writeString(replicaSet);
    output.writeLong(historyId);
    output.writeVarint(csn);
    output.writeVarint(recordCount);
    output.writeVarint(sizeBytes);
    return output.toByteArray();
  }
}
