package io.oxbow.replication.state;

import io.oxbow.storage.KeyValueStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * Effects in ascending key order that are written to table files as they come, to be ingested. The
 * store does not change until then, and a crash loses them. One thread at a time uses it.
 */
public final class EffectRuns implements AutoCloseable {
  /** Large, because each file that lands in level 0 brings the store closer to a write stall. */
  private static final long MAX_RUN_BYTES = 256 << 20;

  private final KeyValueStore store;
  private final List<KeyValueStore.PreparedRun> runs = new ArrayList<>();
  private final NavigableMap<byte[], byte[]> indexRows = TombstoneIndex.createRowMap();
  private KeyValueStore.@Nullable RunWriter writer;
  private long runBytes;
  private long indexBytes;

  public EffectRuns(CommittedStore store) {
    this.store = store.getKeyValueStore();
  }

  /** Adds {@code effects}, whose keys ascend strictly and follow all earlier ones. */
  public void addEffects(List<Effect> effects) {
    addBatch(CommittedStore.createBatch(effects));
  }

  /** Like {@link #addEffects}. The batch must be cleared before it is used again. */
  public void addBatch(EffectBatch batch) {
    if (batch.isEmpty()) {
      return;
    }
    if (writer == null) {
      writer = store.openRun();
    }
    writer.append(batch.getRecords());
    for (Map.Entry<byte[], byte[]> row : batch.finishIndexRows().entrySet()) {
      indexRows.put(row.getKey(), row.getValue());
      indexBytes += row.getValue().length;
    }
    runBytes += batch.getSizeBytes();
    if (runBytes >= MAX_RUN_BYTES) {
      finishRun();
    }
  }

  /** Ends the open table file, if any, and releases its buffers. */
  public void finishRun() {
    if (writer != null) {
      runs.add(writer.finish());
      writer = null;
      runBytes = 0;
    }
  }

  /** Returns the heap that the index of the deletions takes. */
  public long getIndexBytes() {
    return indexBytes;
  }

  List<KeyValueStore.PreparedRun> getRuns() {
    return runs;
  }

  NavigableMap<byte[], byte[]> getIndexRows() {
    return indexRows;
  }

  /** Discards whatever has not been ingested. */
  @Override
  public void close() {
    if (writer != null) {
      writer.close();
      writer = null;
    }
    runs.forEach(KeyValueStore.PreparedRun::close);
    runs.clear();
  }
}
