package io.oxbow.commit.execution.supply;

import io.oxbow.commit.cache.RecordCache;
import io.oxbow.commit.cache.ValueBatch;
import io.oxbow.commit.execution.records.StoreFetcher;
import io.oxbow.commit.state.AppliedState;
import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.analysis.ArgumentKeys;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.write.Write;
import io.oxbow.replication.state.Effect;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys of writes that miss the cache, and reads those from the store. The first round
 * reads the keys that the arguments name. The writes that {@link UnpredictedReads} selects then
 * run. A miss counts as absent until the round's batched read, after which the writes that missed a
 * present record run again. Effects are dropped: a key that an earlier write changes will be in
 * every member's cache. One thread at a time owns it.
 */
public final class ColdKeySearch implements RecordReader {
  /** A holding names its stock record, whose head names its body. */
  private static final int MAX_ROUND_COUNT = 3;

  private static final long MAX_RECORD_BYTES = 1 << 20;
  private static final int MAX_KEY_COUNT = 8192;
  private static final long MAX_COST_STEPS = 1_000_000;

  /** A key that needs the store. {@code record} is null until it has been read. */
  private static final class ColdKey {
    private final RecordKey key;
    private @Nullable Effect record;

    /** False while only runs that took a present record for absent have read it. */
    private boolean isNeeded;

    private ColdKey(RecordKey key) {
      this.key = key;
    }
  }

  private record Miss(Write write, ColdKey key) {}

  private final CommitState state;
  private final StoreFetcher fetcher;
  private final WriteExecutor executor;
  private final UnpredictedReads unpredictedReads;
  private final AppliedState start;
  private final RecordCache cache;
  private final long endCostSteps;
  private final Map<RecordKey, ColdKey> coldKeys = new LinkedHashMap<>();
  private final List<ColdKey> requestedKeys = new ArrayList<>();
  private final List<Miss> misses = new ArrayList<>();
  private @Nullable Write runningWrite;
  private long remainingBytes = MAX_RECORD_BYTES;
  private int roundCount;

  public ColdKeySearch(
      CommitState state,
      StoreFetcher fetcher,
      WriteExecutor executor,
      UnpredictedReads unpredictedReads) {
    this.unpredictedReads = unpredictedReads;
    this.state = state;
    this.fetcher = fetcher;
    this.executor = executor;
    // A checkpoint replaces the cache before it publishes its CSN.
    start = state.getApplied();
    cache = state.getCache();
    endCostSteps = executor.getTotalCostSteps() + MAX_COST_STEPS;
  }

  /** It blocks on the disk, and {@code onFound} may run on another thread. */
  public void findValues(List<Write> writes, Consumer<ValueBatch> onFound) {
    List<RecordKey> predictedKeys = new ArrayList<>();
    writes.forEach(write -> ArgumentKeys.predictReads(start.catalog(), write, predictedKeys::add));
    cache.prefetchChains(predictedKeys.stream().mapToInt(RecordKey::getLocalityHash).toArray(), 0);
    for (RecordKey key : predictedKeys) {
      ColdKey cold = cache.findRecord(key) == null ? requestKey(key) : null;
      if (cold != null) {
        cold.isNeeded = true;
      }
    }
    List<Write> selectedWrites = writes.stream().filter(unpredictedReads::selectWrite).toList();
    fetchRequestedKeys(() -> runWrites(selectedWrites, onFound));
  }

  private void runWrites(List<Write> writes, Consumer<ValueBatch> onFound) {
    for (Write write : writes) {
      if (executor.getTotalCostSteps() < endCostSteps) {
        runningWrite = write;
        var _ = executor.execute(start.catalog(), write, this);
      }
    }
    if (requestedKeys.isEmpty() || remainingBytes <= 0) {
      onFound.accept(createBatch());
    } else {
      fetchRequestedKeys(() -> runWrites(finishRound(), onFound));
    }
  }

  private void fetchRequestedKeys(Runnable onFetched) {
    if (requestedKeys.isEmpty()) {
      onFetched.run();
      return;
    }
    requestedKeys.sort((left, right) -> left.key.compareTo(right.key));
    fetcher.fetchRecords(
        requestedKeys.stream().map(cold -> cold.key).toList(),
        remainingBytes,
        (record, index) -> {
          ColdKey cold = requestedKeys.get(index);
          cold.record = record == null ? new Effect(cold.key, 0, null) : record;
        },
        () -> {
          for (ColdKey cold : requestedKeys) {
            remainingBytes -= cold.record == null ? 0 : cold.record.getSizeBytes();
          }
          requestedKeys.clear();
          onFetched.run();
        });
  }

  @Override
  public byte @Nullable [] read(RecordKey key) {
    Effect cached = cache.findRecord(key);
    if (cached != null) {
      return cached.value();
    }
    ColdKey cold = requestKey(key);
    if (cold == null) {
      return null;
    }
    if (cold.record != null) {
      cold.isNeeded = true;
      return cold.record.value();
    }
    if (runningWrite != null) {
      misses.add(new Miss(runningWrite, cold));
      unpredictedReads.recordMiss(runningWrite);
    }
    return null;
  }

  /** Returns the entry of {@code key}, a cache miss, or null if this search does not read it. */
  private @Nullable ColdKey requestKey(RecordKey key) {
    ColdKey cold = coldKeys.get(key);
    // An internal record can be stored with an earlier version than the CSN that changed it.
    if (cold == null && !key.isInternal() && coldKeys.size() < MAX_KEY_COUNT) {
      cold = new ColdKey(key);
      coldKeys.put(key, cold);
      requestedKeys.add(cold);
    }
    return cold;
  }

  /** Returns the writes that the records of this round may lead to further keys. */
  private List<Write> finishRound() {
    List<Write> writes = new ArrayList<>();
    Set<Write> repeatedWrites = Collections.newSetFromMap(new IdentityHashMap<>());
    if (++roundCount < MAX_ROUND_COUNT && remainingBytes > 0) {
      for (Miss miss : misses) {
        Effect record = miss.key().record;
        if (record != null && !record.isDeletion() && repeatedWrites.add(miss.write())) {
          writes.add(miss.write());
        }
      }
    }
    misses.forEach(miss -> miss.key().isNeeded |= !repeatedWrites.contains(miss.write()));
    misses.clear();
    return writes;
  }

  /** A key that the cache lacks has not changed since the last version that the cache evicted. */
  private ValueBatch createBatch() {
    List<Effect> records = new ArrayList<>();
    for (ColdKey cold : coldKeys.values()) {
      if (cold.isNeeded && cold.record != null && cache.findRecord(cold.key) == null) {
        records.add(cold.record);
      }
    }
    long fromCsn = cache.getEvictedCsn();
    boolean isValid = fromCsn <= start.csn() && state.hasCache(cache);
    return new ValueBatch(start.getBranchId(), fromCsn, start.csn(), isValid ? records : List.of());
  }
}
