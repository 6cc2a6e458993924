package io.oxbow.fleet.load;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.ProcedureRecord;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.value.MapValues;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.EffectRuns;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs one partition's records through the engine in chunks, as an import's writes do, and stores
 * the effects as sorted table files. One thread uses it.
 */
public final class PartitionLoader {
  /** So few that the maps of an execution stay in the processor's cache. */
  public static final int MAX_CHUNK_RECORDS = 100;

  private static final int MAX_CHUNK_BYTES = 128 << 10;
  private static final long MAX_BUFFER_BYTES = 2L << 30;
  private static final byte[] TRUE = Values.fromJava(true);

  /** The freight rules that let only procedures create a title or a provisional pallet. */
  private static final Set<String> TITLE_RULES =
      Set.of("handover_rule", "title_rule", "pallet_rule");

  /** A chunk of records cannot be loaded. */
  public static final class RejectedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final String key;
    private final boolean isKeyAtFault;

    private RejectedException(String message, String key, boolean isKeyAtFault) {
      super(message);
      this.key = key;
      this.isKeyAtFault = isKeyAtFault;
    }

    /** Returns the key of the record at fault if that is known, or else the chunk's first. */
    public String getKey() {
      return key;
    }

    public boolean isKeyAtFault() {
      return isKeyAtFault;
    }
  }

  private final OfflineLoader loader;
  private final String partition;
  private final RecordKey partitionPrefix;
  private final long maxBufferBytes;
  private final long expectedBufferBytes;
  private final WriteExecutor executor = WriteExecutor.createForOnePartition();
  private final Map<String, byte[]> chunk = new HashMap<>();
  private final Map<RecordKey, Effect> internalEffects = new HashMap<>();
  private RowBuffer buffer;
  private String firstChunkKey = "";
  private int chunkBytes;
  private boolean chunkHasExportedTitles;
  private @Nullable Catalog catalogWithoutTitleRules;
  private long chunkCount;
  private long recordCount;
  private RecordReader storedRows = _ -> null;

  /** {@code inputBytes} estimates the size of the keys and values. */
  public PartitionLoader(
      OfflineLoader loader, String partition, long inputBytes, long maxBufferBytes) {
    expectedBufferBytes = Math.min(2 * inputBytes, maxBufferBytes);
    buffer = new RowBuffer(expectedBufferBytes, loader.getCsn());
    this.loader = loader;
    this.partition = partition;
    this.maxBufferBytes = maxBufferBytes;
    partitionPrefix = RecordKey.of(partition, "");
  }

  /** Returns each loader's share of the heap, if the processors load {@code partitionCount}. */
  public static long computeBufferBytes(int partitionCount) {
    Runtime runtime = Runtime.getRuntime();
    int workerCount = Math.clamp(partitionCount, 1, runtime.availableProcessors());
    return Math.min(runtime.maxMemory() / 3 / workerCount, MAX_BUFFER_BYTES);
  }

  /** Adds a record with a canonical {@code value}. Its rules see all earlier ones. */
  public void addRecord(String key, byte[] value) {
    addRecord(key, value, /* isExportedTitle= */ false);
  }

  /**
   * The same for a record that another fleet had with this value. It may hold a pallet in transit,
   * which no import may create in a running fleet.
   */
  public void addExportedRecord(String key, byte[] value) {
    addRecord(
        key,
        value,
        key.startsWith("handover/")
            || key.startsWith("title/")
            || (key.startsWith("pallet/")
                && MapValues.splitMap(value).containsKey("provisional_receipt")));
  }

  private void addRecord(String key, byte[] value, boolean isExportedTitle) {
    if (chunk.containsKey(key) || isExportedTitle != chunkHasExportedTitles) {
      flushChunk();
    }
    chunkHasExportedTitles = isExportedTitle;
    firstChunkKey = chunk.isEmpty() ? key : firstChunkKey;
    chunk.put(key, value);
    chunkBytes += key.length() + value.length;
    if (chunk.size() == MAX_CHUNK_RECORDS || chunkBytes >= MAX_CHUNK_BYTES) {
      flushChunk();
    }
  }

  /** Executes the records that were added, or throws {@link RejectedException}. */
  public void flushChunk() {
    if (chunk.isEmpty()) {
      return;
    }
    bufferEffects(executeWrite(createWrite()));
    recordCount += chunk.size();
    chunk.clear();
    chunkBytes = 0;
    if (buffer.getSizeBytes() >= maxBufferBytes) {
      storeBuffer(OptionalLong.empty());
      buffer = new RowBuffer(expectedBufferBytes, loader.getCsn());
      storedRows = loader::readStored;
    }
  }

  /** Makes the partition durable, and returns its number of records. */
  public long finishPartition() {
    flushChunk();
    loader.saveInternalEffects(partition, internalEffects.values());
    storeBuffer(OptionalLong.of(recordCount));
    return recordCount;
  }

  private Write createWrite() {
    byte[] arguments =
        MapValues.joinMap(
            Map.of(
                "partition",
                Values.fromJava(partition),
                "records",
                MapValues.joinMap(chunk),
                "allow_unknown_partition",
                TRUE,
                "create_only",
                TRUE));
    WriteRequest request =
        WriteRequest.createCall("load-" + partition, ++chunkCount, "put_records", arguments)
            .withCsns(loader.getCsn(), 0);
    // The executor repeats every check that a node makes before it accepts this call.
    return Write.create(
        request,
        LoadCatalog.CALLER,
        Catalog.HEADQUARTERS,
        System.currentTimeMillis(),
        loader.getCatalog().getWriteFormatVersion());
  }

  private Catalog getChunkCatalog() {
    if (!chunkHasExportedTitles) {
      return loader.getCatalog();
    }
    if (catalogWithoutTitleRules == null) {
      Catalog.Builder builder = loader.getCatalog().toBuilder();
      for (ProcedureRecord rule : loader.getCatalog().listProcedureVersions()) {
        if (TITLE_RULES.contains(rule.name())) {
          builder.applyRecord(ProcedureRecord.createKey(rule.name(), rule.version()), 0, null);
        }
      }
      catalogWithoutTitleRules = builder.build();
    }
    return catalogWithoutTitleRules;
  }

  private Execution executeWrite(Write write) {
    Execution execution = executor.execute(getChunkCatalog(), write, this::readRow);
    byte[] encodedReason = execution.getReason();
    if (encodedReason != null) {
      Map<String, ?> reason = Values.toJavaMap(encodedReason);
      String message = String.valueOf(reason.get("message"));
      throw reason.get("details") instanceof Map<?, ?> details
              && details.get("key") instanceof String key
              && chunk.containsKey(key)
          ? new RejectedException(message, key, true)
          : new RejectedException(message, firstChunkKey, false);
    }
    if (!execution.getCauses().isEmpty()) {
      throw createUnsupportedError("lists an exception");
    }
    return execution;
  }

  private byte @Nullable [] readRow(RecordKey key) {
    if (key.isInternal()) {
      Effect effect = internalEffects.get(key);
      return effect != null ? effect.value() : loader.readStored(key);
    }
    if (!key.hasSamePartition(partitionPrefix)) {
      throw createUnsupportedError("reads " + key);
    }
    return buffer.readRow(key, storedRows);
  }

  private void bufferEffects(Execution execution) {
    for (int index = 0; index < execution.getEffectCount(); index++) {
      RecordKey key = execution.getEffectKey(index);
      byte[] value = execution.getEffectValue(index);
      if (key.hasSamePartition(partitionPrefix)) {
        buffer.putRow(key, value);
      } else if (key.isInternal()) {
        internalEffects.put(key, new Effect(key, loader.getCsn(), value));
      } else {
        throw createUnsupportedError("changes " + key);
      }
    }
  }

  /** Partitions load in no order, and a new fleet has no exception list yet. */
  private RejectedException createUnsupportedError(String action) {
    return new RejectedException(
        "a record rule " + action + ", which needs a running fleet; import those rows afterwards",
        firstChunkKey,
        false);
  }

  private void storeBuffer(OptionalLong finalCount) {
    try (EffectRuns runs = loader.createRuns()) {
      buffer.writeRows(runs);
      runs.finishRun();
      loader.ingestRuns(partition, runs, finalCount);
    }
  }
}
