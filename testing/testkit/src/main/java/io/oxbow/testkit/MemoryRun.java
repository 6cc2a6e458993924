package io.oxbow.testkit;

import io.oxbow.runtime.Invariants;
import io.oxbow.storage.KeyValueStore.PreparedRun;
import io.oxbow.storage.KeyValueStore.RunWriter;
import io.oxbow.storage.StoreBatch;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** A sorted run of a {@link MemoryStore}. It refuses the input that RocksDB would refuse. */
final class MemoryRun implements PreparedRun, StoreBatch.Visitor {
  private final NavigableMap<byte[], Optional<byte[]>> changes = createChangeMap();

  static final class Writer implements RunWriter {
    private MemoryRun run = new MemoryRun();

    @Override
    public void append(StoreBatch sortedBatch) {
      sortedBatch.visitOperations(run);
    }

    @Override
    public PreparedRun finish() {
      MemoryRun finished = run;
      Invariants.check(!finished.changes.isEmpty(), "a sorted run is empty");
      close();
      return finished;
    }

    @Override
    public void close() {
      run = new MemoryRun();
    }
  }

  static StoreBatch mergeRuns(List<PreparedRun> runs) {
    NavigableMap<byte[], Optional<byte[]>> merged = createChangeMap();
    for (PreparedRun prepared : runs) {
      MemoryRun run = (MemoryRun) prepared;
      Invariants.check(!run.changes.isEmpty(), "a closed run is ingested");
      int expectedCount = merged.size() + run.changes.size();
      merged.putAll(run.changes);
      Invariants.check(merged.size() == expectedCount, "two sorted runs share a key");
      run.close();
    }
    StoreBatch batch = new StoreBatch();
    merged.forEach(
        (key, value) ->
            value.ifPresentOrElse(bytes -> batch.put(key, bytes), () -> batch.delete(key)));
    return batch;
  }

  @Override
  public void put(byte[] buffer, int keyOffset, int keyLength, int valueOffset, int valueLength) {
    addChange(
        Arrays.copyOfRange(buffer, keyOffset, keyOffset + keyLength),
        Optional.of(Arrays.copyOfRange(buffer, valueOffset, valueOffset + valueLength)));
  }

  @Override
  public void delete(byte[] key) {
    addChange(key, Optional.empty());
  }

  @Override
  public void deleteRange(byte[] startKey, byte[] endKey) {
    throw new IllegalArgumentException("a sorted run cannot contain a range deletion");
  }

  @Override
  public void close() {
    changes.clear();
  }

  private void addChange(byte[] key, Optional<byte[]> value) {
    Invariants.check(changes.ceilingKey(key) == null, "a sorted run's keys do not ascend");
    changes.put(key, value);
  }

  private static NavigableMap<byte[], Optional<byte[]>> createChangeMap() {
    return new TreeMap<>(Arrays::compareUnsigned);
  }
}
