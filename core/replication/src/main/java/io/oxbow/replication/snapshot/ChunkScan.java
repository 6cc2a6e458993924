package io.oxbow.replication.snapshot;

import com.google.protobuf.UnsafeByteOperations;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.EffectChunks;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateCursor;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.SnapshotChunk;
import io.oxbow.replication.wire.SnapshotRequest.Range;

/** The first chunk of a range, and how many bytes were read to build it. */
public record ChunkScan(SnapshotChunk.Builder chunk, long scannedBytes) {
  /**
   * Reads a bounded part of {@code range} from {@code cursor}, which is on {@code view}. It blocks
   * on the disk.
   */
  static ChunkScan scanRange(
      StateCursor cursor, StateView view, Range range, int chunkBytes, int chunkScanBytes) {
    long missingTombstoneCsn = view.getTombstoneHorizon();
    long sinceCsn = range.getSinceCsn();
    KeyRange keys = WireRanges.parseKeys(range);
    EffectChunks.Builder effects = new EffectChunks.Builder(range.getPartition());
    long scannedBytes = 0;

    for (Effect effect; (effect = cursor.readNext()) != null; ) {
      if (effects.getRawBytes() >= chunkBytes || scannedBytes >= chunkScanBytes) {
        keys = new KeyRange(keys.startKey(), effect.key().getEncoded());
        break;
      }
      scannedBytes += effect.getSizeBytes();
      if (sinceCsn == 0 ? !effect.isDeletion() : effect.version() > sinceCsn) {
        effects.add(effect);
      } else if (sinceCsn == 0) {
        missingTombstoneCsn = Math.max(missingTombstoneCsn, effect.version());
      }
    }
    SnapshotChunk.Builder chunk =
        SnapshotChunk.newBuilder()
            .setCsn(view.getPosition().getCsn())
            .setRange(WireRanges.createRange(range.getPartition(), keys, sinceCsn));
    if (sinceCsn == 0) {
      chunk.setMissingTombstoneCsn(missingTombstoneCsn);
    }
    if (!effects.isEmpty()) {
      chunk.setEffects(UnsafeByteOperations.unsafeWrap(effects.build()));
    }
    return new ChunkScan(chunk, scannedBytes);
  }
}
