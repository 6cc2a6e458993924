package io.oxbow.commit.execution.supply;

import io.oxbow.commit.cache.RecordCache;
import io.oxbow.commit.cache.SuppliedValues;
import io.oxbow.commit.state.AppliedState;
import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.state.Effect;
import io.oxbow.runtime.Metrics;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Compares samples of the supplied records with this member's store as they arrive, so that no
 * command waits for those reads. Thread-safe.
 */
public final class ValueAudit {
  /** A later sample's command would be applied before its read, which then proves nothing. */
  private static final int MAX_QUEUED_COUNT = 8;

  private final CommitState state;
  private final Executor reader;
  private final Metrics.Counter auditedRecords;
  private final Semaphore permits = new Semaphore(MAX_QUEUED_COUNT);

  public ValueAudit(CommitState state, Executor reader, Metrics metrics) {
    this.state = state;
    this.reader = reader;
    auditedRecords =
        metrics.getCounter(
            "commit_audited_records", "Supplied records that were compared with the store");
  }

  public void addSample(SuppliedValues.Sample sample) {
    if (permits.tryAcquire()) {
      reader.execute(
          () -> {
            permits.release();
            compareWithStore(sample);
          });
    }
  }

  private void compareWithStore(SuppliedValues.Sample sample) {
    // A checkpoint replaces the cache before it publishes its CSN.
    AppliedState applied = state.getApplied();
    RecordCache cache = state.getCache();
    RecordKey key = sample.record().key();
    Effect stored = state.<@Nullable Effect>useStore(store -> store.get(key));
    if (cache.findRecord(key) == null
        && sample.isCurrent(applied.getBranchId(), applied.csn(), cache)
        && cache.holdsAllChangesAfter(applied.csn())
        && state.hasCache(cache)) {
      auditedRecords.increment();
      sample.checkRecord(stored);
    }
  }
}
