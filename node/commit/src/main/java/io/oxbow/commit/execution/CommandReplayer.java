package io.oxbow.commit.execution;

import io.oxbow.commit.cache.EntrySorter;
import io.oxbow.commit.cache.Generation;
import io.oxbow.commit.cache.PartitionChanges;
import io.oxbow.commit.cache.RecordCache;
import io.oxbow.commit.log.BatchWriter;
import io.oxbow.commit.log.Command;
import io.oxbow.commit.log.LoggedSection;
import io.oxbow.commit.log.WriteLog;
import io.oxbow.commit.settings.PipelineSettings;
import io.oxbow.commit.settings.WriteLogSettings;
import io.oxbow.commit.state.AppliedState;
import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.SessionRecord;
import io.oxbow.commit.state.StoreMetadata;
import io.oxbow.engine.Catalog;
import io.oxbow.engine.WriteExecutor;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.EffectBatch;
import io.oxbow.runtime.Metrics;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Executes logged commands again on the state of a stopped member, and checks that every verdict is
 * the logged one. The write log continues with them. One thread uses it, and every call blocks.
 */
public final class CommandReplayer implements AutoCloseable {
  private static final PipelineSettings SETTINGS = PipelineSettings.DEFAULTS;
  private static final long GENERATION_BYTES = 32 << 20;

  private final CommitState state;
  private final StoreFetcher fetcher;
  private final ExecutionMetrics metrics = new ExecutionMetrics(Metrics.DISCARDING);
  private final WriteExecutor executor = WriteExecutor.createForCommitGroup();
  private Generation generation = new Generation(SessionRecord.PARTITION);
  private @Nullable BatchWriter batch;

  public CommandReplayer(Disk disk) {
    state = new CommitState(disk, SETTINGS, WriteLogSettings.DEFAULTS, Metrics.DISCARDING);
    fetcher = new StoreFetcher(state, Runnable::run, 1);
  }

  public long getCsn() {
    return state.getApplied().csn();
  }

  /** Executes those commands of {@code record} that follow the state, up to {@code maxCsn}. */
  public void replayRecord(WriteLog.EncodedRecord record, long maxCsn) {
    List<LoggedSection> sections = record.decodeSections();
    for (int start = 0, end; start < sections.size() && getCsn() < maxCsn; start = end) {
      end = start + 1;
      while (end < sections.size() && sections.get(end).getSectionIndex() > 0) {
        end++;
      }
      if (sections.get(end - 1).getToCsn() > getCsn()) {
        replayCommand(sections.subList(start, end), maxCsn);
      }
    }
  }

  /** Makes everything that has been replayed durable. */
  public void finishReplay() {
    flushGeneration();
    state.getStore().flush();
  }

  @Override
  public void close() {
    state.close();
  }

  private void replayCommand(List<LoggedSection> logged, long maxCsn) {
    AppliedState before = state.getApplied();
    Command first = logged.getFirst().getCommand();
    Command command =
        new Command(
            first.timeMillis(),
            first.memoryBytes(),
            logged.stream().map(section -> section.getCommand().sections().getFirst()).toList(),
            first.formatVersion());
    CommandJob job =
        new CommandJob(
            state,
            command,
            List.of(),
            new MemoryBudget(command.memoryBytes(), command.memoryBytes()),
            executor);
    job.speculate(fetcher, () -> {});
    CommandOutcome outcome = job.commitThrough(maxCsn, generation, metrics);
    batch = batch == null ? new BatchWriter(state.getWriteLog(), before.csn()) : batch;
    List<LoggedSection> replayed =
        CommandLogger.appendCommand(batch, before.csn(), command, outcome);
    for (int index = 0; index < logged.size(); index++) {
      LoggedSection expected = logged.get(index);
      if (expected.getToCsn() <= maxCsn
          ? !expected.hasSameVerdicts(replayed.get(index))
          : outcome.csn() != maxCsn) {
        throw new DamagedDataException(
            "the command after CSN %d gives other verdicts than the archive holds"
                .formatted(before.csn()));
      }
    }
    publishState(outcome.csn(), outcome.catalog(), before.unflushedAddress());
    if (generation.getSizeBytes() >= GENERATION_BYTES) {
      flushGeneration();
    }
  }

  private void flushGeneration() {
    if (batch == null) {
      return;
    }
    AppliedState end = state.getApplied();
    CommittedStore store = state.getStore();
    StoreMetadata metadata = StoreMetadata.decode(store.getMetadata());
    // The store's clock resumes at its last sample.
    state
        .getWriteLog()
        .commitBatch(
            batch.finishBatch(),
            metadata.samples().isEmpty() ? 0 : metadata.samples().getLast().timeMillis());
    EffectBatch effects = new EffectBatch(1 << 20);
    for (PartitionChanges changes : generation.listPartitions()) {
      for (long address :
          EntrySorter.sortLatest(end.window(), changes.copyAddresses(0, end.endAddress()))) {
        end.window().copyTo(address, effects);
      }
    }
    store.apply(
        effects,
        store.getPosition().toBuilder().setCsn(end.csn()).build(),
        metadata.withWriteLogRange(state.getWriteLog().getRange()).encode());
    batch = null;
    generation = new Generation(SessionRecord.PARTITION);
    state.getCache().markFlushed(end.endAddress());
    publishState(end.csn(), end.catalog(), end.endAddress());
  }

  private void publishState(long csn, Catalog catalog, long unflushedAddress) {
    RecordCache cache = state.getCache();
    state.publishApplied(
        new AppliedState(
            state.getApplied().index(),
            csn,
            catalog,
            cache.getWindow(),
            unflushedAddress,
            cache.getEndAddress(),
            List.of(generation)));
  }
}
