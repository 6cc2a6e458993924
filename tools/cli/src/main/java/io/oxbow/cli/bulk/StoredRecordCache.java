package io.oxbow.cli.bulk;

import io.oxbow.api.RecordReply;
import io.oxbow.api.ScanReply;
import io.oxbow.bench.load.ParallelTasks;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.RefusedException;
import io.oxbow.client.View;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.engine.value.Values;
import io.oxbow.fleet.NodeDirectory;
import io.oxbow.storage.KeyValueStore;
import io.oxbow.storage.LocalDisk;
import io.oxbow.storage.StoreBatch;
import io.oxbow.storage.StoreOptions;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's records with local effects on top, in a temporary store. It fetches a key with the page
 * that follows it, so one request answers for a whole range of absent keys. Thread-safe.
 */
final class StoredRecordCache implements RecordReader, Closeable {
  /** A request costs about as much as this many records. */
  private static final int PAGE_SIZE = 32;

  private static final int PARALLEL_FETCH_COUNT = 16;
  private static final byte[] DELETION = {};

  private final OxbowClient client;
  private final Path directory = Files.createTempDirectory("oxbow-import-");
  private final LocalDisk disk = LocalDisk.open(directory);
  private final KeyValueStore fetched = openStore("fetched");
  private final KeyValueStore effects = openStore("effects");

  /** The last key of each range that has been fetched, by its first key. They are disjoint. */
  private final NavigableMap<RecordKey, RecordKey> fetchedRanges = new TreeMap<>();

  StoredRecordCache(OxbowClient client) throws IOException {
    this.client = client;
  }

  /** Fetches {@code sortedKeys} in parallel, where {@link #read} would wait for each in turn. */
  void prefetchRecords(List<RecordKey> sortedKeys) {
    List<RecordKey> keys = sortedKeys.stream().filter(key -> !isFetched(key)).toList();
    int taskCount = Math.min(PARALLEL_FETCH_COUNT, keys.size());
    ParallelTasks.runAll(
        IntStream.range(0, taskCount).boxed().toList(),
        task ->
            keys.subList(task * keys.size() / taskCount, (task + 1) * keys.size() / taskCount)
                .forEach(this::fetchRecord));
  }

  /** Internal and hidden records are absent, since no record rule can read them. */
  @Override
  public byte @Nullable [] read(RecordKey key) {
    byte[] effect = effects.get(key.getEncoded());
    if (effect != null) {
      return effect.length == 0 ? null : effect;
    }
    if (key.isInternal() || SplitRecords.isHiddenKey(key)) {
      return null;
    }
    fetchRecord(key);
    return fetched.get(key.getEncoded());
  }

  void applyEffects(Execution execution) {
    StoreBatch batch = new StoreBatch();
    for (int index = 0; index < execution.getEffectCount(); index++) {
      byte[] value = execution.getEffectValue(index);
      batch.put(execution.getEffectKey(index).getEncoded(), value == null ? DELETION : value);
    }
    effects.write(batch);
  }

  @Override
  public void close() throws IOException {
    fetched.close();
    effects.close();
    disk.close();
    NodeDirectory.deleteRecursively(directory);
  }

  private KeyValueStore openStore(String name) {
    return disk.openStore(
        name,
        new StoreOptions(32 << 20, 32 << 20, 256 << 20, 8, StoreOptions.WritePath.MEMTABLE, 2));
  }

  private void fetchRecord(RecordKey key) {
    if (isFetched(key)) {
      return;
    }
    String partition = key.getPartition();
    ScanReply following = fetchPage(client, partition, "", key.getKey(), PAGE_SIZE);
    List<RecordReply> records =
        new ArrayList<>(fetchPage(client, partition, key.getKey(), null, 1).records());
    records.addAll(following.records());
    StoreBatch batch = new StoreBatch();
    for (RecordReply record : records) {
      batch.put(
          RecordKey.of(partition, record.key()).getEncoded(),
          Values.fromJson(record.value().toString()));
    }
    fetched.write(batch);
    addRange(
        key,
        following.next() == null
            ? SplitRecords.createHiddenStartKey(partition)
            : RecordKey.of(partition, following.next()));
  }

  /** Returns the records whose keys have {@code prefix}, without caching them. */
  static Stream<RecordReply> scanRecords(OxbowClient client, String partition, String prefix) {
    return fetchPage(client, partition, prefix, null, 1).records().isEmpty()
        ? Stream.empty()
        : client.scanRecords(partition, prefix, View.TENTATIVE);
  }

  /** A partition that the import creates is empty. */
  private static ScanReply fetchPage(
      OxbowClient client, String partition, String prefix, @Nullable String afterKey, int limit) {
    try {
      return client.scanPage(partition, prefix, afterKey, limit, View.TENTATIVE);
    } catch (RefusedException e) {
      if (!e.getProblem().retrySafe() && "partition".equals(e.getProblem().field())) {
        return new ScanReply(List.of(), null, 0);
      }
      throw e;
    }
  }

  private synchronized boolean isFetched(RecordKey key) {
    Map.Entry<RecordKey, RecordKey> range = fetchedRanges.floorEntry(key);
    return range != null && key.compareTo(range.getValue()) <= 0;
  }

  private synchronized void addRange(RecordKey firstKey, RecordKey lastKey) {
    RecordKey start = isFetched(firstKey) ? fetchedRanges.floorKey(firstKey) : firstKey;
    RecordKey end = isFetched(lastKey) ? fetchedRanges.floorEntry(lastKey).getValue() : lastKey;
    fetchedRanges.subMap(start, true, end, true).clear();
    fetchedRanges.put(start, end);
  }
}
