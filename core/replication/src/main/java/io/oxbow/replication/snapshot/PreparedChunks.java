package io.oxbow.replication.snapshot;

import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.EffectRuns;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.wire.SnapshotChunk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Chunks as table files, which an installation ingests in a time that hardly depends on their size.
 * Consecutive chunks with ascending ranges form a <em>layer</em>, and a later layer overrides an
 * earlier one. One thread at a time uses it.
 */
final class PreparedChunks implements AutoCloseable {
  private static final int MAX_LAYER_COUNT = 16;
  private static final long MAX_INDEX_BYTES = 16 << 20;

  private final CommittedStore store;
  private final List<Layer> layers = new ArrayList<>();
  private final Set<String> partitions = new HashSet<>();
  private byte[] endKey = new byte[0];
  private long missingTombstoneCsn;

  /** Effects, and the ranges whose old records they replace. */
  private record Layer(EffectRuns runs, List<KeyRange> replacedRanges) {
    void addReplacedRange(KeyRange keys) {
      if (!replacedRanges.isEmpty()
          && Arrays.equals(replacedRanges.getLast().endKey(), keys.startKey())) {
        replacedRanges.add(new KeyRange(replacedRanges.removeLast().startKey(), keys.endKey()));
      } else {
        replacedRanges.add(keys);
      }
    }
  }

  PreparedChunks(CommittedStore store) {
    this.store = store;
  }

  /** Adds a valid chunk, whose decoded content is {@code effects}. */
  void addChunk(SnapshotChunk chunk, List<Effect> effects) {
    KeyRange keys = WireRanges.parseKeys(chunk.getRange());
    if (layers.isEmpty() || Arrays.compareUnsigned(keys.startKey(), endKey) < 0) {
      layers.forEach(layer -> layer.runs().finishRun());
      layers.add(new Layer(EffectRuns.createForInstallation(store), new ArrayList<>()));
    }
    endKey = keys.endKey();
    partitions.add(chunk.getRange().getPartition());
    layers.getLast().runs().addEffects(effects);
    if (chunk.getRange().getSinceCsn() == 0) {
      layers.getLast().addReplacedRange(keys);
      missingTombstoneCsn =
          Math.max(
              missingTombstoneCsn,
              chunk.hasMissingTombstoneCsn() ? chunk.getMissingTombstoneCsn() : chunk.getCsn());
    }
  }

  /** Returns whether the layers must be applied or discarded before another chunk is added. */
  boolean isFull() {
    return layers.size() >= MAX_LAYER_COUNT
        || layers.stream().mapToLong(layer -> layer.runs().getIndexBytes()).sum()
            >= MAX_INDEX_BYTES;
  }

  /** Returns whether every chunk so far belongs to one of {@code targetPartitions}. */
  boolean isWithin(List<String> targetPartitions) {
    return targetPartitions.containsAll(partitions);
  }

  /** Returns the highest CSN of a deletion whose tombstone the chunks may lack. */
  long getMissingTombstoneCsn() {
    return missingTombstoneCsn;
  }

  /** Applies and removes the layers. */
  void applyLayers(CommittedStore.Installation installation) {
    for (Layer layer : layers) {
      layer.replacedRanges().forEach(installation::deleteRange);
      installation.ingestEffects(layer.runs());
    }
    close();
  }

  /** Discards the layers. */
  @Override
  public void close() {
    layers.forEach(layer -> layer.runs().close());
    layers.clear();
  }
}
