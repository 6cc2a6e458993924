package io.oxbow.commit.execution.replay;

import io.oxbow.commit.cache.CacheWindow;
import io.oxbow.commit.cache.EntrySorter;
import io.oxbow.commit.cache.FlushUnit;
import io.oxbow.commit.cache.PartitionChanges;
import io.oxbow.commit.cache.RecordCache;
import io.oxbow.commit.execution.CommandJob;
import io.oxbow.commit.execution.CommandOutcome;
import io.oxbow.commit.execution.ExecutionMetrics;
import io.oxbow.commit.execution.OutcomeEncoder;
import io.oxbow.commit.execution.WriteImages;
import io.oxbow.commit.execution.records.MemoryBudget;
import io.oxbow.commit.execution.records.StoreFetcher;
import io.oxbow.commit.feed.ChunkEncoder;
import io.oxbow.commit.feed.FeedLog;
import io.oxbow.commit.log.BatchWriter;
import io.oxbow.commit.log.Command;
import io.oxbow.commit.log.LoggedSection;
import io.oxbow.commit.log.WriteLog;
import io.oxbow.commit.settings.LogSettings;
import io.oxbow.commit.settings.PipelineSettings;
import io.oxbow.commit.settings.WriteLogSettings;
import io.oxbow.commit.state.AppliedState;
import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.SessionRecord;
import io.oxbow.commit.state.StoreMetadata;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.engine.catalog.StartRecord;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.EffectBatch;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.Position;
import io.oxbow.runtime.Metrics;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Executes logged commands again on the state of a stopped member, and checks that every verdict is
 * the logged one. The write log continues with them. One thread uses it, and every call blocks.
 */
public final class CommandReplayer implements AutoCloseable {
  private static final long FLUSH_UNIT_BYTES = 32 << 20;

  private final CommitState state;
  private final StoreFetcher fetcher;
  private final ExecutionMetrics metrics = new ExecutionMetrics(Metrics.DISCARDING);
  private final WriteExecutor executor = WriteExecutor.createForCommitGroup();
  private FlushUnit flushUnit = new FlushUnit(SessionRecord.PARTITION);
  private @Nullable BatchWriter batch;
  private long appliedIndex;
  private LongPredicate observedCsns = _ -> false;
  private @Nullable Consumer<WriteImages> observer;

  public CommandReplayer(Disk disk) {
    this(disk, PipelineSettings.DEFAULTS);
  }

  public CommandReplayer(Disk disk, PipelineSettings settings) {
    state = new CommitState(disk, settings, WriteLogSettings.DEFAULTS, Metrics.DISCARDING);
    fetcher = new StoreFetcher(state, Runnable::run, 1);
    appliedIndex = state.getApplied().index();
  }

  public long getCsn() {
    return state.getApplied().csn();
  }

  /** Has the replay pass each later write whose CSN is {@code selected} to {@code consumer}. */
  public void observeWrites(LongPredicate selected, Consumer<WriteImages> consumer) {
    observedCsns = selected;
    observer = consumer;
  }

  /**
   * Durably executes the {@link Command#createStart start} of a generation, as the entry {@code
   * index}. The feed log continues through it, so that sites can.
   *
   * @throws DamagedDataException if the state is not at the record's fork point
   */
  public static void startGeneration(Disk disk, Command start, long index) {
    StartRecord record = Objects.requireNonNull(start.findStartRecord());
    try (CommandReplayer replayer = new CommandReplayer(disk);
        FeedLog feedLog = new FeedLog(disk, LogSettings.DEFAULTS, replayer.getCsn())) {
      if (replayer.getCsn() != record.forkCsn()) {
        throw new DamagedDataException(
            "generation %d continues from CSN %d, but the replay is at CSN %d"
                .formatted(record.generation(), record.forkCsn(), replayer.getCsn()));
      }
      replayer.appliedIndex = index;
      var _ = replayer.executeCommand(start, Long.MAX_VALUE, /* isObserved= */ false);
      AppliedState end = replayer.state.getApplied();
      SequencedMap<String, List<byte[]>> chunks = new LinkedHashMap<>();
      for (PartitionChanges changes : replayer.flushUnit.listPartitions()) {
        chunks.put(
            changes.getPartition(),
            ChunkEncoder.encodeChanges(changes, end.cache().getWindow(), 0, end.endAddress()));
      }
      feedLog.append(end.csn(), index, replayer.getStoreMillis(), chunks);
      replayer.finishReplay();
    }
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
    flushChanges();
    state.getStore().flush();
  }

  @Override
  public void close() {
    state.close();
  }

  private void replayCommand(List<LoggedSection> logged, long maxCsn) {
    long fromCsn = getCsn();
    Command first = logged.getFirst().getCommand();
    Command command =
        new Command(
            first.timeMillis(),
            first.memoryBytes(),
            logged.stream().map(section -> section.getCommand().sections().getFirst()).toList(),
            first.formatVersion());
    boolean isObserved =
        observer != null
            && command.findStartRecord() == null
            && LongStream.rangeClosed(fromCsn + 1, logged.getLast().getToCsn())
                .anyMatch(observedCsns);
    List<LoggedSection> replayed = executeCommand(command, maxCsn, isObserved);
    for (int index = 0; index < logged.size(); index++) {
      LoggedSection expected = logged.get(index);
      if (expected.getToCsn() <= maxCsn
          ? !expected.hasSameVerdicts(replayed.get(index))
          : getCsn() != maxCsn) {
        throw new DamagedDataException(
            "the command after CSN %d gives other verdicts than the archive holds"
                .formatted(fromCsn));
      }
    }
    if (flushUnit.getSizeBytes() >= FLUSH_UNIT_BYTES) {
      flushChanges();
    }
  }

  private List<LoggedSection> executeCommand(Command command, long maxCsn, boolean isObserved) {
    if (isObserved) {
      // The cache drops the versions that the command replaces, and the store keeps them.
      flushChanges();
    }
    AppliedState before = state.getApplied();
    CommandJob job =
        new CommandJob(
            state,
            command,
            List.of(),
            new MemoryBudget(command.memoryBytes(), command.memoryBytes()),
            executor);
    job.speculate(fetcher, () -> {});
    CommandOutcome outcome = job.commitThrough(maxCsn, flushUnit, metrics);
    if (isObserved) {
      try (StateView view = state.openStoredView()) {
        WriteImages.collectImages(view, outcome, observedCsns, Objects.requireNonNull(observer));
      }
    }
    batch = batch == null ? new BatchWriter(state.getWriteLog(), before.csn()) : batch;
    publishState(outcome.csn(), outcome.catalog(), before.unflushedAddress());
    return OutcomeEncoder.appendCommand(batch, before.csn(), command, outcome);
  }

  /** The store's clock resumes at its last sample. */
  private long getStoreMillis() {
    List<StoreMetadata.Sample> samples =
        StoreMetadata.decode(state.getStore().getMetadata()).samples();
    return samples.isEmpty() ? 0 : samples.getLast().timeMillis();
  }

  private void flushChanges() {
    if (batch == null) {
      return;
    }
    AppliedState end = state.getApplied();
    CommittedStore store = state.getStore();
    state.getWriteLog().commitBatch(batch.finishBatch(), getStoreMillis());
    EffectBatch effects = new EffectBatch(1 << 20);
    CacheWindow window = end.cache().getWindow();
    for (PartitionChanges changes : flushUnit.listPartitions()) {
      for (long address :
          EntrySorter.sortLatest(window, changes.copyAddresses(0, end.endAddress()))) {
        window.copyTo(address, effects);
      }
    }
    Position.Builder position = store.getPosition().toBuilder().setCsn(end.csn());
    RestoreRecord restore = end.catalog().getRestores().findLatest();
    if (restore != null) {
      position.setHistoryId(restore.historyId());
    }
    StoreMetadata metadata =
        new StoreMetadata(
            appliedIndex,
            StoreMetadata.decode(store.getMetadata()).samples(),
            state.getWriteLog().getRange());
    store.apply(effects, position.build(), metadata.encode());
    batch = null;
    flushUnit = new FlushUnit(SessionRecord.PARTITION);
    state.getCache().markFlushed(end.endAddress());
    publishState(end.csn(), end.catalog(), end.endAddress());
  }

  private void publishState(long csn, Catalog catalog, long unflushedAddress) {
    RecordCache cache = state.getCache();
    state.publishApplied(
        new AppliedState(
            appliedIndex,
            csn,
            catalog,
            cache,
            unflushedAddress,
            cache.getEndAddress(),
            List.of(flushUnit)));
  }
}
