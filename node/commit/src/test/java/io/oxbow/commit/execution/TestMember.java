package io.oxbow.commit.execution;

import io.oxbow.commit.cache.FlushUnit;
import io.oxbow.commit.cache.PartitionChanges;
import io.oxbow.commit.cache.RecordCache;
import io.oxbow.commit.execution.pipeline.HintLoader;
import io.oxbow.commit.execution.pipeline.SpeculationQueue;
import io.oxbow.commit.execution.pipeline.SpeculationQueue.QueuedCommand;
import io.oxbow.commit.execution.prepare.HintProducer;
import io.oxbow.commit.execution.records.MemoryBudget;
import io.oxbow.commit.execution.records.StoreFetcher;
import io.oxbow.commit.execution.supply.ColdKeySearch;
import io.oxbow.commit.execution.supply.StoreVerifier;
import io.oxbow.commit.execution.supply.UnpredictedReads;
import io.oxbow.commit.hints.HintConfirmation;
import io.oxbow.commit.hints.HintStore;
import io.oxbow.commit.log.BatchWriter;
import io.oxbow.commit.log.Command;
import io.oxbow.commit.log.LoggedSection;
import io.oxbow.commit.settings.PipelineSettings;
import io.oxbow.commit.settings.WriteLogSettings;
import io.oxbow.commit.state.AppliedState;
import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.SessionRecord;
import io.oxbow.consensus.CommittedEntry;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateCursor;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.Hint;
import io.oxbow.replication.wire.Position;
import io.oxbow.runtime.Metrics;
import io.oxbow.runtime.Metrics.Counter;
import io.oxbow.storage.Disk;
import io.oxbow.testkit.Simulation;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;

/** One member's execution stages without a log or links, on the threads that a test gives it. */
final class TestMember implements Metrics, AutoCloseable {
  /** So small that a few blocks evict all that has been flushed. */
  private static final long CACHE_BYTES = 16 << 10;

  final CommitState state;
  final HintStore hints;
  final StoreVerifier storeVerifier;
  private final Map<String, Long> counts = new ConcurrentHashMap<>();
  private final ExecutionMetrics metrics = new ExecutionMetrics(this);

  /** The sections of each applied command, as the write log would hold them. */
  final List<LoggedSection> loggedSections = new ArrayList<>();

  private final Executor loop;
  private final StoreFetcher fetcher;
  private final SpeculationQueue queue;

  TestMember(Disk disk, Catalog catalog, Executor loop, Executor workers) {
    PipelineSettings settings = createSettings();
    this.loop = loop;
    hints = new HintStore(1 << 20, () -> 0, disk, Runnable::run, this);
    state = new CommitState(disk, settings, WriteLogSettings.DEFAULTS, this);
    fetcher = new StoreFetcher(state, workers, 4);
    storeVerifier = new StoreVerifier(state, fetcher, workers, workers, this);
    HintLoader loader = new HintLoader(state, hints, 1, this);
    queue =
        new SpeculationQueue(
            new Simulation(1).addNode("hq-1", "hq").start().getClock(),
            loop,
            workers,
            fetcher,
            settings,
            state,
            loader,
            this::applyCommands);
    publishState(1, 0, catalog);
  }

  HintProducer createProducer(Consumer<Hint> onHint) {
    return createProducer(onHint, CompletableFuture::allOf);
  }

  HintProducer createProducer(
      Consumer<Hint> onHint, Supplier<CompletableFuture<Void>> confirmations) {
    return new HintProducer(
        state,
        fetcher,
        metrics,
        (hint, _) -> {
          onHint.accept(hint.build());
          return confirmations.get();
        });
  }

  /** Compares the bases of {@code hint} with this member's records, for {@code receiver}. */
  void confirmHint(Hint hint, TestMember receiver) {
    storeVerifier.verifyHint(
        hint,
        confirmation ->
            receiver
                .hints
                .getConfirmations()
                .addConfirmation(HintConfirmation.decode(confirmation.encode())));
  }

  ColdKeySearch createSearch(UnpredictedReads unpredictedReads) {
    return new ColdKeySearch(
        state, fetcher, WriteExecutor.createForCommitGroup(), unpredictedReads);
  }

  /** The catalog is entry 1, so the first block has index 2. */
  void addEntry(long index, Command.Section block) {
    addEntry(index, new Command(0, 64 << 20, List.of(block)));
  }

  void addEntry(long index, Command decoded) {
    byte[] command = decoded.encode();
    loop.execute(
        () -> {
          queue.add(new CommittedEntry(index, 1, command), 0);
          applyCommands();
        });
  }

  /** {@link #addEntry} commits a preview of term 1, and replaces one of any other. */
  void previewEntry(long index, int term, Command decoded) {
    byte[] command = decoded.encode();
    loop.execute(() -> queue.preview(new CommittedEntry(index, term, command)));
  }

  void publishState(long index, long csn, Catalog catalog) {
    RecordCache cache = state.getCache();
    long address = cache.getEndAddress();
    state.publishApplied(new AppliedState(index, csn, catalog, cache, address, address, List.of()));
  }

  List<Effect> listRecords() {
    List<Effect> records = new ArrayList<>();
    try (StateView view = state.getStore().openView();
        StateCursor cursor =
            view.openCursor(KeyRange.ALL_RECORDS, StateCursor.Direction.ASCENDING)) {
      for (Effect record; (record = cursor.readNext()) != null; ) {
        records.add(record);
      }
    }
    return records;
  }

  /** Returns a counter's growth since the previous call. */
  long takeCount(String name) {
    Long count = counts.remove(name);
    return count == null ? 0 : count;
  }

  @Override
  public Counter getCounter(String name, String description) {
    return amount -> counts.merge(name, amount, Long::sum);
  }

  @Override
  public Histogram getHistogram(String name, String description) {
    return _ -> {};
  }

  @Override
  public void registerGauge(String name, String description, DoubleSupplier value) {}

  @Override
  public void close() {
    state.close();
  }

  /** Runs {@code command} in one final pass, on the calling thread. */
  void applyWithoutSpeculation(long index, Command command) {
    applyThroughCsn(index, command, Long.MAX_VALUE);
  }

  /** Like {@link #applyWithoutSpeculation}, but ends at {@code maxCsn}, as a restore does. */
  void applyThroughCsn(long index, Command command, long maxCsn) {
    MemoryBudget budget = new MemoryBudget(command.memoryBytes(), 0);
    applyJob(
        index,
        command,
        new CommandJob(state, command, List.of(), budget, WriteExecutor.createForCommitGroup()),
        maxCsn);
  }

  private void applyCommands() {
    for (QueuedCommand next; (next = queue.peek()) != null && next.job != null; ) {
      applyJob(next.index, next.command, next.job, Long.MAX_VALUE);
      queue.removeApplied();
    }
  }

  /** Flushes after the command. */
  private void applyJob(long index, Command command, CommandJob job, long maxCsn) {
    FlushUnit flushUnit = new FlushUnit(SessionRecord.PARTITION);
    CommandOutcome outcome = job.commitThrough(maxCsn, flushUnit, metrics);
    metrics.storeReads().add(outcome.storeReadCount());
    long fromCsn = state.getApplied().csn();
    loggedSections.addAll(
        OutcomeEncoder.appendCommand(
            new BatchWriter(state.getWriteLog(), fromCsn), fromCsn, command, outcome));
    publishState(index, outcome.csn(), outcome.catalog());
    AppliedState applied = state.getApplied();
    List<Effect> effects = new ArrayList<>();
    for (PartitionChanges changes : flushUnit.listPartitions()) {
      for (long address : changes.copyAddresses(0, applied.endAddress())) {
        effects.add(applied.cache().getWindow().copyEffect(address));
      }
    }
    state.getStore().apply(effects, Position.newBuilder().setCsn(outcome.csn()).build());
    state.getCache().markFlushed(applied.endAddress());
  }

  static PipelineSettings createSettings() {
    return createSettings("cacheBytes", CACHE_BYTES);
  }

  /** Returns the default settings, with {@code value} for the component {@code name}. */
  static PipelineSettings createSettings(String name, Object value) {
    try {
      RecordComponent[] components = PipelineSettings.class.getRecordComponents();
      Object[] values = new Object[components.length];
      for (int index = 0; index < values.length; index++) {
        values[index] =
            components[index].getName().equals(name)
                ? value
                : components[index].getAccessor().invoke(PipelineSettings.DEFAULTS);
      }
      Class<?>[] types =
          Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
      return PipelineSettings.class.getConstructor(types).newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot copy the default PipelineSettings", e);
    }
  }
}
