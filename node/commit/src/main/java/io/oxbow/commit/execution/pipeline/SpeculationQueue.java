package io.oxbow.commit.execution.pipeline;

import com.google.protobuf.ByteString;
import io.oxbow.commit.execution.CommandJob;
import io.oxbow.commit.execution.records.MemoryBudget;
import io.oxbow.commit.execution.records.Predecessor;
import io.oxbow.commit.execution.records.StoreFetcher;
import io.oxbow.commit.execution.records.WorkingSet;
import io.oxbow.commit.log.Command;
import io.oxbow.commit.settings.PipelineSettings;
import io.oxbow.commit.state.CommitState;
import io.oxbow.consensus.CommittedEntry;
import io.oxbow.engine.WriteExecutor;
import io.oxbow.runtime.Clock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * Committed commands on their way to execution. One site's blocks share most of their hot keys, so
 * a command is speculated after the earlier commands of its replica sets, on top of what they
 * wrote. Otherwise its sessions would be outdated, and the executor loop would have to run it in
 * full, just when it is behind. A small section skips that wait for the nearest commands: those of
 * a few sites nearly always share a replica set, and waiting would put a round trip to a worker
 * between any two.
 *
 * <p>Owned by the executor loop.
 */
public final class SpeculationQueue {
  /** Speculated commands hold their records on the heap, and each young collection copies them. */
  private static final int COMMANDS_PER_WORKER = 2;

  /** A command's weight is its share in that bound. */
  private static final int BYTES_PER_WEIGHT = 2 << 10;

  private static final int MAX_COMMAND_WEIGHT = 8;

  /** Speculating commands of this total weight hold as many records as one final pass may. */
  private static final int WEIGHT_PER_MEMORY_BUDGET = 4 * MAX_COMMAND_WEIGHT;

  /** A small section waits only for commands that are at least this far ahead of it. */
  private static final int MIN_AWAITED_DISTANCE = 3;

  private static final Comparator<QueuedCommand> LOG_ORDER =
      Comparator.comparingLong(queued -> queued.index);

  private final Clock clock;
  private final Executor loop;
  private final Executor workers;
  private final StoreFetcher fetcher;
  private final CommitState state;
  private final HintLoader hints;
  private final int maxStartedWeight;
  private final int smallSectionBytes;
  private final int preparedBlockBytes;
  private final Runnable onPrepared;
  private final Deque<QueuedCommand> commands = new ArrayDeque<>();
  private final Map<String, QueuedCommand> lastCommandBySet = new HashMap<>();
  private final NavigableSet<QueuedCommand> startable = new TreeSet<>(LOG_ORDER);

  /** Started commands that no worker has taken. The earliest delays the most others. */
  private final Queue<QueuedCommand> awaitingWorker = new PriorityBlockingQueue<>(1, LOG_ORDER);

  private final Deque<WriteExecutor> idleExecutors = new ArrayDeque<>();

  /**
   * The unapplied commands that start a history. Later commands wait for them, since a hint or a
   * supplied value is checked against the applied state's history.
   */
  private final Queue<Long> historyStartIndexes = new ArrayDeque<>();

  private int startedWeight;

  /** The sum of {@link Command#estimateCsnCount} over all commands that were added. */
  private long estimatedCsnTotal;

  /** A log entry, and its job from when a worker has prepared it until it is applied. */
  public static final class QueuedCommand {
    public final long index;
    final long term;
    public final Command command;
    final long deliveryNanos;
    final boolean isBacklog;
    long speculationStartNanos;
    long speculationEndNanos;
    private final int weight;

    /** The previous command of each replica set, and the next ones that wait for this one. */
    private final List<QueuedCommand> predecessors = new ArrayList<>();

    private final List<QueuedCommand> successors = new ArrayList<>();
    private int unpreparedPredecessorCount;
    private long earlierCsnTotal;
    private long expectedStartCsn;
    private @Nullable WriteExecutor executor;
    private List<Predecessor> predecessorRecords = List.of();
    public @Nullable CommandJob job;

    /** Those of its large blocks, once it has a job. */
    List<ByteString> blockDigests = List.of();

    QueuedCommand(CommittedEntry entry, long deliveryNanos, int preparedBlockBytes) {
      index = entry.index();
      term = entry.term();
      command = Command.decode(entry.command());
      this.deliveryNanos = deliveryNanos;
      isBacklog =
          !command.sections().isEmpty()
              && command.sections().getLast().isLargeBlock(preparedBlockBytes);
      weight = Math.clamp(entry.command().length / BYTES_PER_WEIGHT, 1, MAX_COMMAND_WEIGHT);
    }
  }

  public SpeculationQueue(
      Clock clock,
      Executor loop,
      Executor workers,
      StoreFetcher fetcher,
      PipelineSettings settings,
      CommitState state,
      HintLoader hints,
      Runnable onPrepared) {
    this.clock = clock;
    this.loop = loop;
    this.workers = workers;
    this.fetcher = fetcher;
    this.state = state;
    this.hints = hints;
    this.maxStartedWeight = COMMANDS_PER_WORKER * MAX_COMMAND_WEIGHT * settings.workerThreadCount();
    this.smallSectionBytes = settings.smallSectionBytes();
    this.preparedBlockBytes = settings.preparedBlockBytes();
    this.onPrepared = onPrepared;
  }

  boolean isEmpty() {
    return commands.isEmpty();
  }

  public void add(CommittedEntry entry, long deliveryNanos) {
    QueuedCommand queued = new QueuedCommand(entry, deliveryNanos, preparedBlockBytes);
    commands.add(queued);
    queued.earlierCsnTotal = estimatedCsnTotal;
    estimatedCsnTotal += queued.command.estimateCsnCount();
    for (Command.Section section : queued.command.sections()) {
      if (section.kind() == Command.Kind.START) {
        historyStartIndexes.add(queued.index);
      }
      QueuedCommand previous = lastCommandBySet.put(section.replicaSet(), queued);
      if (previous != null && !previous.equals(queued)) {
        if (!queued.predecessors.contains(previous)) {
          queued.predecessors.add(previous);
        }
        // A hint builds on the earlier blocks, so without them its reads would look changed.
        if (previous.job == null
            && (queued.index - previous.index >= MIN_AWAITED_DISTANCE
                || section.payload().length > smallSectionBytes
                || section.isLargeBlock(preparedBlockBytes))) {
          queued.unpreparedPredecessorCount++;
          previous.successors.add(queued);
        }
      }
    }
    if (queued.unpreparedPredecessorCount == 0) {
      startable.add(queued);
    }
    startCommands();
  }

  /** Returns the next command in log order, or null if there is none. */
  public @Nullable QueuedCommand peek() {
    return commands.peek();
  }

  /** Removes the next command, whose changes have been published. */
  public void removeApplied() {
    QueuedCommand applied = commands.remove();
    startedWeight -= applied.weight;
    historyStartIndexes.removeIf(index -> index == applied.index);
    if (applied.executor != null) {
      idleExecutors.push(applied.executor);
    }
    applied.job = null;
    applied.predecessors.clear();
    applied
        .command
        .sections()
        .forEach(section -> lastCommandBySet.remove(section.replicaSet(), applied));
    startCommands();
  }

  /** The next command in log order starts even at the limit, since all others wait for it. */
  private void startCommands() {
    while (!startable.isEmpty()
        && (historyStartIndexes.isEmpty()
            || startable.first().index <= historyStartIndexes.element())
        && (startedWeight < maxStartedWeight
            || startable.first().index == commands.element().index)) {
      QueuedCommand queued = startable.removeFirst();
      startedWeight += queued.weight;
      queued.executor =
          idleExecutors.isEmpty() ? WriteExecutor.createForCommitGroup() : idleExecutors.pop();
      queued.predecessorRecords = listPredecessorRecords(queued);
      queued.expectedStartCsn =
          state.getApplied().csn() + queued.earlierCsnTotal - commands.element().earlierCsnTotal;
      awaitingWorker.add(queued);
      workers.execute(this::prepareEarliestCommand);
    }
  }

  /**
   * Returns the records of the nearest speculated commands that precede one, newest first. Its
   * direct predecessors have its sessions, so theirs never displace them.
   */
  private static List<Predecessor> listPredecessorRecords(QueuedCommand queued) {
    NavigableSet<QueuedCommand> selected = new TreeSet<>(LOG_ORDER);
    List<QueuedCommand> level = queued.predecessors;
    while (!level.isEmpty()) {
      NavigableSet<QueuedCommand> candidates = new TreeSet<>(LOG_ORDER);
      candidates.addAll(level);
      level = new ArrayList<>();
      for (QueuedCommand candidate : candidates.reversed()) {
        if (candidate.job != null
            && selected.size() < WorkingSet.MAX_PREDECESSOR_COUNT
            && selected.add(candidate)) {
          level.addAll(candidate.predecessors);
        }
      }
    }
    return selected.reversed().stream()
        .<Predecessor>map(earlier -> Objects.requireNonNull(earlier.job).getRecords())
        .toList();
  }

  /** Runs on a worker. */
  private void prepareEarliestCommand() {
    QueuedCommand queued = awaitingWorker.remove();
    queued.speculationStartNanos = clock.getMonotonicNanos();
    CommandJob job = decodeCommand(queued);
    job.expectStartCsn(queued.expectedStartCsn);
    job.speculate(
        fetcher,
        () -> {
          queued.speculationEndNanos = clock.getMonotonicNanos();
          loop.execute(() -> finishPreparation(queued, job));
        });
  }

  private CommandJob decodeCommand(QueuedCommand queued) {
    long memoryBytes = queued.command.memoryBytes();
    MemoryBudget budget =
        new MemoryBudget(memoryBytes, memoryBytes * queued.weight / WEIGHT_PER_MEMORY_BUDGET);
    HintLoader.CommandHints loaded = hints.loadHints(queued.command, queued.index, budget);
    queued.blockDigests = loaded.blockDigests();
    return new CommandJob(
        state,
        queued.command,
        queued.predecessorRecords,
        budget,
        Objects.requireNonNull(queued.executor),
        loaded.hintsBySection());
  }

  private void finishPreparation(QueuedCommand queued, CommandJob job) {
    queued.job = job;
    queued.predecessorRecords = List.of();
    for (QueuedCommand next : queued.successors) {
      if (--next.unpreparedPredecessorCount == 0) {
        startable.add(next);
      }
    }
    queued.successors.clear();
    startCommands();
    onPrepared.run();
  }
}
