package io.oxbow.commit.execution.supply;

import io.oxbow.commit.cache.RecordCache;
import io.oxbow.commit.cache.ValueBatch;
import io.oxbow.commit.execution.HintBases;
import io.oxbow.commit.execution.HintReplay;
import io.oxbow.commit.execution.records.StoreFetcher;
import io.oxbow.commit.hints.BaseVerifier;
import io.oxbow.commit.hints.HintAssumptions;
import io.oxbow.commit.hints.HintConfirmation;
import io.oxbow.commit.hints.HintFormat;
import io.oxbow.commit.log.Command;
import io.oxbow.commit.settings.PipelineSettings;
import io.oxbow.commit.state.AppliedState;
import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.wire.Hint;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.Metrics;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The second reader of another member's hints and supplied values. The remaining members take a
 * record without reading their own only if both have read the same, and a hint's results only if
 * both have derived the same. Thread-safe.
 */
public final class StoreVerifier implements BaseVerifier {
  private static final Logger LOG = LoggerFactory.getLogger(StoreVerifier.class);

  /** Further hints or batches would be verified after their blocks' turns, and are dropped. */
  private static final int MAX_PENDING_HINT_COUNT = 64;

  private static final int MAX_PENDING_BATCH_COUNT = 8;
  private static final int VALUE_THREAD_COUNT = 2;

  /** Bounds the records of one read. Those beyond it stay unconfirmed. */
  private static final long MAX_RECORD_BYTES = 16 << 20;

  private final CommitState state;
  private final StoreFetcher fetcher;
  private final Executor hintWorkers;

  /** Values have threads of their own, since they would be late behind a backlog's hints. */
  private final Executor valueWorkers;

  private final HintReplay replay;
  private final Metrics.Counter refutedHints;
  private final Metrics.Counter verifiedRecords;
  private final Semaphore hintPermits = new Semaphore(MAX_PENDING_HINT_COUNT);
  private final Semaphore batchPermits = new Semaphore(MAX_PENDING_BATCH_COUNT);

  public StoreVerifier(
      CommitState state,
      StoreFetcher fetcher,
      Executor hintWorkers,
      Executor valueWorkers,
      Metrics metrics) {
    this.state = state;
    this.fetcher = fetcher;
    this.hintWorkers = hintWorkers;
    this.valueWorkers = valueWorkers;
    replay = new HintReplay(state);
    refutedHints =
        metrics.getCounter(
            "commit_refuted_hints", "Hints for which this member derived other results");
    verifiedRecords =
        metrics.getCounter(
            "commit_audited_records", "Supplied records that were compared with the store");
  }

  public static StoreVerifier create(
      Environment environment, CommitState state, PipelineSettings settings) {
    int threadCount = settings.fetchThreadCount();
    return new StoreVerifier(
        state,
        new StoreFetcher(
            state, environment.createWorkerPool("commit-verify-fetch", threadCount), threadCount),
        state.useStore(store -> store.getKeyValueStore().overlapsReads())
            ? environment.createIdlePool("commit-verify", settings.workerThreadCount())
            : environment.createBackgroundPool("commit-verify", settings.workerThreadCount()),
        environment.createWorkerPool("commit-audit", VALUE_THREAD_COUNT),
        environment.getMetrics());
  }

  @Override
  public void verifyHint(Hint hint, Consumer<HintConfirmation> onVerified) {
    if (hintPermits.tryAcquire()) {
      hintWorkers.execute(() -> compareHint(hint, onVerified));
    }
  }

  @Override
  public void verifyValues(ValueBatch batch, String supplierName, Consumer<ValueBatch> onVerified) {
    if (batchPermits.tryAcquire()) {
      valueWorkers.execute(() -> compareValues(batch, supplierName, onVerified));
    }
  }

  private void compareHint(Hint hint, Consumer<HintConfirmation> onVerified) {
    RecordRead read = new RecordRead();
    ByteReader input = HintFormat.openBody(hint, HintFormat.MAX_BODY_BYTES);
    Command.Section block = HintFormat.openBlock(hint);
    if (input == null || block == null || !reproducesBody(hint, block, input, read.start)) {
      hintPermits.release();
      onVerified.accept(HintConfirmation.createRefusal(hint));
      return;
    }
    List<HintBases.Base> bases = HintBases.readBases(input);
    read.readRecords(
        bases.stream().map(HintBases.Base::key).toList(),
        records -> {
          hintPermits.release();
          BitSet unconfirmedKeys = new BitSet();
          for (int index = 0; index < records.length; index++) {
            Effect own = records[index];
            if (own == null || !bases.get(index).matchesRecord(own.version(), own.value())) {
              unconfirmedKeys.set(bases.get(index).keyIndex());
            }
          }
          onVerified.accept(
              new HintConfirmation(
                  hint.getBlockDigest(),
                  hint.getBodyChecksum(),
                  /* hasSameBody= */ true,
                  read.start.csn(),
                  unconfirmedKeys));
        });
  }

  /** Reads the assumptions from {@code input}, and executes {@code block} if they hold here. */
  private boolean reproducesBody(
      Hint hint, Command.Section block, ByteReader input, AppliedState applied) {
    HintAssumptions assumptions = HintAssumptions.readFrom(input);
    if (assumptions.branchId() != applied.getBranchId()
        || !assumptions.hasCatalogOf(state.getFirstCatalogIndex(applied), applied.index())) {
      return false;
    }
    byte[] inputs = hint.getDerivation().getInputs().toByteArray();
    if (replay.reproducesBody(block, inputs, applied.catalog(), assumptions, input.getBuffer())) {
      return true;
    }
    refutedHints.increment();
    LOG.error(
        "a block of replica set {} has other results here than in its hint, so every member executes it",
        block.replicaSet());
    return false;
  }

  private void compareValues(
      ValueBatch batch, String supplierName, Consumer<ValueBatch> onVerified) {
    RecordRead read = new RecordRead();
    if (batch.branchId() != read.start.getBranchId()) {
      batchPermits.release();
      return;
    }
    read.readRecords(
        batch.records().stream().map(Effect::key).toList(),
        records -> {
          batchPermits.release();
          List<Effect> confirmed = new ArrayList<>();
          RecordKey differingKey = null;
          for (int index = 0; index < records.length; index++) {
            Effect supplied = batch.records().get(index);
            Effect own = records[index];
            if (own != null && isSameRecord(own, supplied)) {
              confirmed.add(supplied);
            } else if (own != null && read.contradictsBatch(own, supplied, batch)) {
              differingKey = supplied.key();
            }
          }
          verifiedRecords.add(records.length);
          if (differingKey != null) {
            state.getPeerDifferences().reportDifference(differingKey, supplierName);
          }
          if (!confirmed.isEmpty()) {
            long toCsn = Math.min(batch.toCsn(), read.start.csn());
            onVerified.accept(new ValueBatch(batch.branchId(), batch.fromCsn(), toCsn, confirmed));
          }
        });
  }

  private static boolean isSameRecord(Effect left, Effect right) {
    return Arrays.equals(left.value(), right.value())
        && (left.isDeletion() || left.version() == right.version());
  }

  /** A read of this member's records, each as it was in {@link #start} or later. */
  private final class RecordRead {
    /** A checkpoint replaces the cache before it publishes its CSN. */
    private final AppliedState start = state.getApplied();

    private final RecordCache cache = state.getCache();

    /**
     * {@code onRead} gets a deletion for an absent record, and null for one that was not read. It
     * may run on another thread.
     */
    void readRecords(List<RecordKey> keys, Consumer<@Nullable Effect[]> onRead) {
      @Nullable Effect[] records = new Effect[keys.size()];
      cache.prefetchChains(keys.stream().mapToInt(RecordKey::getLocalityHash).toArray(), 0);
      List<Integer> coldIndexes = new ArrayList<>();
      long remainingBytes = MAX_RECORD_BYTES;
      for (int index = 0; index < records.length && remainingBytes > 0; index++) {
        Effect cached = cache.findRecord(keys.get(index));
        records[index] = cached;
        if (cached == null) {
          coldIndexes.add(index);
        } else {
          remainingBytes -= cached.getSizeBytes();
        }
      }
      Runnable finishRead =
          () -> onRead.accept(state.hasCache(cache) ? records : new Effect[records.length]);
      if (coldIndexes.isEmpty() || remainingBytes <= 0) {
        finishRead.run();
        return;
      }
      coldIndexes.sort(Comparator.comparing(keys::get));
      List<RecordKey> coldKeys = coldIndexes.stream().map(keys::get).toList();
      fetcher.fetchRecords(
          coldKeys,
          remainingBytes,
          (record, index) ->
              records[coldIndexes.get(index)] =
                  record == null ? new Effect(coldKeys.get(index), 0, null) : record,
          finishRead);
    }

    /** Returns whether no change of the key explains why {@code own} is not {@code supplied}. */
    boolean contradictsBatch(Effect own, Effect supplied, ValueBatch batch) {
      if (own.version() != 0 && own.version() == supplied.version()) {
        return true;
      }
      long csn = Math.min(start.csn(), batch.toCsn());
      return batch.fromCsn() <= start.csn()
          && own.version() <= csn
          && (own.version() != 0
              || (cache.findRecord(own.key()) == null && cache.holdsAllChangesAfter(csn)));
    }
  }
}
