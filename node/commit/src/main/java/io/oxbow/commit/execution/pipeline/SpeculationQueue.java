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
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.runtime.Clock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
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
 * full, just when it is behind. Small sections skip that wait while the executor loop is about to
 * idle: consecutive rounds nearly always share a replica set, and a slow member could not keep up
 * with a round trip to a worker between any two.
 *
 * <p>Backlog is speculated from a preview, while it is being replicated, so that the live writes
 * behind it wait only for its serial part. A live command first awaits its supplied values.
 *
 * <p>Owned by the executor loop.
 */
public final class SpeculationQueue {
  /** Speculated commands hold their records on the heap, and each young collection copies them. */
  private static final int COMMANDS_PER_WORKER = 3;

  /** A command's weight is its share in that bound. */
  private static final int BYTES_PER_WEIGHT = 2 << 10;

  private static final int MAX_COMMAND_WEIGHT = 8;

  /** Speculating commands of this total weight hold as many records as one final pass may. */
  private static final int WEIGHT_PER_MEMORY_BUDGET = 4 * MAX_COMMAND_WEIGHT;

  /** While the next command is not speculated, this many skip their optional waits. */
  private static final int URGENT_COMMAND_COUNT = 8;

  /** A live command's supplied values have arrived this long after its preview. */
  private static final long LIVE_PREVIEW_DELAY_NANOS = 12_000_000;

  /** A live command behind more previews would have more predecessors than it can build on. */
  private static final int MAX_LIVE_PREVIEW_DISTANCE = 12;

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

  /** The end of {@link #commands} that is not known to be committed. */
  private final Deque<QueuedCommand> previews = new ArrayDeque<>();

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

  /** The weight of all commands that were added. */
  private long weightTotal;

  /** The sum of {@link Command#estimateCsnCount} over all commands that were added. */
  private long estimatedCsnTotal;

  private record Wait(QueuedCommand successor, boolean isRequired) {}

  /** A log entry, and its job from when a worker has prepared it until it is applied. */
  public static final class QueuedCommand {
    public final long index;
    final long term;
    public final Command command;
    final boolean isBacklog;
    long deliveryNanos;
    boolean isStartedEarly;
    private boolean isCommitted;
    private boolean isDiscarded;

    /** Whether a worker has found that a hint has yet to arrive. */
    private boolean lacksHint;

    /** Whether it has been a preview for long enough that its supplied values have arrived. */
    private boolean hasValues;

    private long previewNanos;
    long speculationStartNanos;
    long speculationEndNanos;
    private final int weight;

    /** The previous command of each replica set, and the waits of the next ones for this one. */
    private final List<QueuedCommand> predecessors = new ArrayList<>();

    private final List<Wait> waits = new ArrayList<>();
    private int requiredWaitCount;
    private int optionalWaitCount;
    private boolean isUrgent;
    private long earlierCsnTotal;
    private long earlierWeightTotal;
    private long expectedStartCsn;
    private @Nullable WriteExecutor executor;
    private List<Predecessor> predecessorRecords = List.of();
    public @Nullable CommandJob job;

    /** Those of its large blocks, once it has a job. */
    List<ByteString> blockDigests = List.of();

    QueuedCommand(CommittedEntry entry, int preparedBlockBytes) {
      index = entry.index();
      term = entry.term();
      command = Command.decode(entry.command());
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

  public void add(CommittedEntry entry, long deliveryNanos) {
    QueuedCommand queued = previews.peek();
    if (queued == null || queued.index != entry.index() || queued.term != entry.term()) {
      discardPreviewsFrom(0);
      queued = appendCommand(entry);
    } else {
      previews.remove();
    }
    queued.isCommitted = true;
    queued.deliveryNanos = deliveryNanos;
    offerCommand(queued);
    startCommands();
  }

  /** Adds an entry that may never be committed, in place of the previews from its index on. */
  public void preview(CommittedEntry entry) {
    discardPreviewsFrom(entry.index());
    long lastIndex = commands.isEmpty() ? state.getApplied().index() : commands.getLast().index;
    if (entry.index() == lastIndex + 1) {
      previews.add(appendCommand(entry));
      previews.getLast().previewNanos = clock.getMonotonicNanos();
      offerCommand(previews.getLast());
      startCommands();
    }
  }

  private void discardPreviewsFrom(long index) {
    if (previews.isEmpty() || previews.getLast().index < index) {
      return;
    }
    while (!previews.isEmpty() && previews.getLast().index >= index) {
      QueuedCommand discarded = previews.removeLast();
      commands.removeLast();
      discarded.isDiscarded = true;
      startable.remove(discarded);
      historyStartIndexes.remove(discarded.index);
      estimatedCsnTotal = discarded.earlierCsnTotal;
      weightTotal = discarded.earlierWeightTotal;
    }
    lastCommandBySet.clear();
    for (QueuedCommand kept : commands) {
      kept.waits.removeIf(wait -> wait.successor().isDiscarded);
      kept.command.sections().forEach(section -> lastCommandBySet.put(section.replicaSet(), kept));
    }
  }

  private void offerCommand(QueuedCommand queued) {
    if (queued.requiredWaitCount == 0
        && (queued.optionalWaitCount == 0 || queued.isUrgent)
        && queued.executor == null
        && (queued.isCommitted || ((queued.isBacklog || queued.hasValues) && !queued.lacksHint))) {
      startable.add(queued);
    }
  }

  private QueuedCommand appendCommand(CommittedEntry entry) {
    QueuedCommand queued = new QueuedCommand(entry, preparedBlockBytes);
    commands.add(queued);
    queued.earlierWeightTotal = weightTotal;
    weightTotal += queued.weight;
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
        boolean isRequired =
            section.payload().length > smallSectionBytes
                || section.isLargeBlock(preparedBlockBytes);
        if (previous.job == null) {
          queued.requiredWaitCount += isRequired ? 1 : 0;
          queued.optionalWaitCount += isRequired ? 0 : 1;
          previous.waits.add(new Wait(queued, isRequired));
        }
      }
    }
    return queued;
  }

  /** Returns the next committed command, or null if there is none. */
  public @Nullable QueuedCommand peek() {
    QueuedCommand first = commands.peek();
    return first != null && first.isCommitted ? first : null;
  }

  /** Removes the next command, whose changes have been published. */
  public void removeApplied() {
    QueuedCommand applied = commands.remove();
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

  private void markUrgentCommands() {
    Iterator<QueuedCommand> remaining = commands.iterator();
    for (int count = 0; count < URGENT_COMMAND_COUNT && remaining.hasNext(); count++) {
      QueuedCommand queued = remaining.next();
      if (queued.isCommitted && !queued.isUrgent) {
        queued.isUrgent = true;
        offerCommand(queued);
      }
    }
  }

  private void offerLivePreviews() {
    long maxNanos = clock.getMonotonicNanos() - LIVE_PREVIEW_DELAY_NANOS;
    Iterator<QueuedCommand> remaining = previews.iterator();
    for (int count = 0; count < MAX_LIVE_PREVIEW_DISTANCE && remaining.hasNext(); count++) {
      QueuedCommand queued = remaining.next();
      if (!queued.hasValues && queued.previewNanos <= maxNanos) {
        queued.hasValues = true;
        offerCommand(queued);
      }
    }
  }

  private void startCommands() {
    offerLivePreviews();
    QueuedCommand next = peek();
    if (next != null && next.job == null) {
      markUrgentCommands();
    }
    while (!startable.isEmpty() && mayStart(startable.first())) {
      QueuedCommand queued = startable.removeFirst();
      queued.isStartedEarly = !queued.isCommitted;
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
   * The limit is a distance in the log. If it counted the started commands, later ones could fill
   * it while an earlier one awaits a predecessor, and that one would then run with no overlap.
   */
  private boolean mayStart(QueuedCommand queued) {
    return (historyStartIndexes.isEmpty() || queued.index <= historyStartIndexes.element())
        && queued.earlierWeightTotal - commands.element().earlierWeightTotal < maxStartedWeight;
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
    if (queued.isStartedEarly && !hints.hasHints(queued.command)) {
      loop.execute(() -> postponeUntilCommit(queued));
      return;
    }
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

  private void postponeUntilCommit(QueuedCommand queued) {
    if (!queued.isDiscarded) {
      idleExecutors.push(Objects.requireNonNull(queued.executor));
      queued.executor = null;
      queued.lacksHint = true;
      offerCommand(queued);
      startCommands();
    }
  }

  private void finishPreparation(QueuedCommand queued, CommandJob job) {
    if (queued.isDiscarded) {
      return;
    }
    queued.job = job;
    queued.predecessorRecords = List.of();
    for (Wait wait : queued.waits) {
      wait.successor().requiredWaitCount -= wait.isRequired() ? 1 : 0;
      wait.successor().optionalWaitCount -= wait.isRequired() ? 0 : 1;
      offerCommand(wait.successor());
    }
    queued.waits.clear();
    startCommands();
    onPrepared.run();
  }
}
