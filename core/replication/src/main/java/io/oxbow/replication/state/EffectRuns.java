package io.oxbow.replication.state;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.storage.KeyValueStore;
import io.oxbow.storage.StoreBatch;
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
  private final RunSequence records = new RunSequence();
  private final RunSequence bodies = new RunSequence();
  private final List<RecordKey> bodyKeys = new ArrayList<>();
  private final boolean collectsBodyKeys;
  private long indexBytes;

  /** Creates runs for {@link CommittedStore#ingest}. */
  public EffectRuns(CommittedStore store) {
    this(store, true);
  }

  private EffectRuns(CommittedStore store, boolean collectsBodyKeys) {
    this.store = store.getKeyValueStore();
    this.collectsBodyKeys = collectsBodyKeys;
  }

  /** Creates runs that take no memory for each body, since an installation retains none. */
  public static EffectRuns createForInstallation(CommittedStore store) {
    return new EffectRuns(store, false);
  }

  /** Adds {@code effects}, whose keys ascend strictly and follow all earlier ones. */
  public void addEffects(List<Effect> effects) {
    addBatch(CommittedStore.createBatch(effects));
  }

  /** Like {@link #addEffects}. The batch must be cleared before it is used again. */
  public void addBatch(EffectBatch batch) {
    records.appendRows(batch.getRecords());
    bodies.appendRows(batch.getBodies());
    if (collectsBodyKeys) {
      bodyKeys.addAll(batch.getBodyKeys());
    }
    for (Map.Entry<byte[], byte[]> row : batch.finishIndexRows().entrySet()) {
      indexRows.put(row.getKey(), row.getValue());
      indexBytes += row.getValue().length;
    }
  }

  /** Ends the open table files, if any, and releases their buffers. */
  public void finishRun() {
    records.finishRun();
    bodies.finishRun();
  }

  /** Returns the heap that the index of the deletions takes. */
  public long getIndexBytes() {
    return indexBytes;
  }

  List<KeyValueStore.PreparedRun> getRuns() {
    return runs;
  }

  List<RecordKey> getBodyKeys() {
    return bodyKeys;
  }

  NavigableMap<byte[], byte[]> getIndexRows() {
    return indexRows;
  }

  /** Discards whatever has not been ingested. */
  @Override
  public void close() {
    records.discardOpenRun();
    bodies.discardOpenRun();
    runs.forEach(KeyValueStore.PreparedRun::close);
    runs.clear();
  }

  /** Writes the table files of one range of stored keys. */
  private final class RunSequence {
    private KeyValueStore.@Nullable RunWriter writer;
    private long runBytes;

    void appendRows(StoreBatch rows) {
      if (rows.isEmpty()) {
        return;
      }
      if (writer == null) {
        writer = store.openRun();
      }
      writer.append(rows);
      runBytes += rows.getSizeBytes();
      if (runBytes >= MAX_RUN_BYTES) {
        finishRun();
      }
    }

    void finishRun() {
      if (writer != null) {
        runs.add(writer.finish());
        writer = null;
        runBytes = 0;
      }
    }

    void discardOpenRun() {
      if (writer != null) {
        writer.close();
        writer = null;
      }
    }
  }
}
