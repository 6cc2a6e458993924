package io.oxbow.commit.execution;

import io.oxbow.commit.effects.EffectSubscriber;
import io.oxbow.commit.state.CommitState;
import io.oxbow.consensus.CommittedEntry;
import io.oxbow.engine.WriteExecutor;
import io.oxbow.replication.wire.CommandEffects;
import io.oxbow.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * Committed commands on their way to execution. A command is speculated on a worker once the
 * earlier commands of its replica sets have been applied: one site's blocks share most of their hot
 * keys, so an earlier start would only be repeated. Small sections are exempt: consecutive live
 * commands nearly always share a replica set, and waiting would put a round trip to a worker
 * between any two of them. A follower waits for the leader's effects of a large command, and
 * speculates it only if they do not come. Owned by the executor loop.
 */
final class SpeculationQueue {
  /** Speculated commands hold their records on the heap, so their number is bounded. */
  private static final int COMMANDS_PER_WORKER = 3;

  /** A section up to this size neither waits for its replica set nor delays it. */
  private static final int SMALL_SECTION_BYTES = 2 << 10;

  /** The share of a command in the bound. One counts 1 for each small section's worth of bytes. */
  private static final int MAX_COMMAND_WEIGHT = 8;

  /** Speculating commands of this total weight hold as many records as one final pass may. */
  private static final int WEIGHT_PER_MEMORY_BUDGET = 4 * MAX_COMMAND_WEIGHT;

  private static final Comparator<QueuedCommand> LOG_ORDER =
      Comparator.comparingLong(queued -> queued.index);

  private final EventLoop loop;
  private final Executor workers;
  private final CommitState state;
  private final EffectSubscriber leaderEffects;
  private final int maxStartedWeight;
  private final Runnable onPrepared;
  private final Deque<QueuedCommand> commands = new ArrayDeque<>();
  private final Map<String, Deque<QueuedCommand>> commandsBySet = new HashMap<>();
  private final Queue<QueuedCommand> awaitingLeader = new ArrayDeque<>();
  private final NavigableSet<QueuedCommand> startable = new TreeSet<>(LOG_ORDER);

  /** Started commands that no worker has taken. The earliest delays the most others. */
  private final Queue<QueuedCommand> awaitingWorker = new PriorityBlockingQueue<>(1, LOG_ORDER);

  private final Deque<WriteExecutor> idleExecutors = new ArrayDeque<>();
  private int startedWeight;

  /** A log entry, and its job once a worker has prepared it. */
  static final class QueuedCommand {
    final long index;
    final long term;
    final Command command;
    final int sizeBytes;
    private final Set<String> replicaSets = new LinkedHashSet<>();
    private final int weight;
    private int blockedSetCount;
    private boolean awaitsLeader;
    private @Nullable CommandEffects effects;
    private @Nullable WriteExecutor executor;
    @Nullable PreparedCommand job;

    QueuedCommand(CommittedEntry entry) {
      index = entry.index();
      term = entry.term();
      command = Command.decode(entry.command());
      sizeBytes = entry.command().length;
      for (Command.Section section : command.sections()) {
        if (section.payload().length > SMALL_SECTION_BYTES) {
          replicaSets.add(section.replicaSet());
        }
      }
      weight = Math.clamp(sizeBytes / SMALL_SECTION_BYTES, 1, MAX_COMMAND_WEIGHT);
    }
  }

  SpeculationQueue(
      EventLoop loop,
      Executor workers,
      int workerCount,
      CommitState state,
      EffectSubscriber leaderEffects,
      Runnable onPrepared) {
    this.leaderEffects = leaderEffects;
    this.loop = loop;
    this.workers = workers;
    this.state = state;
    this.maxStartedWeight = COMMANDS_PER_WORKER * MAX_COMMAND_WEIGHT * workerCount;
    this.onPrepared = onPrepared;
  }

  boolean isEmpty() {
    return commands.isEmpty();
  }

  void add(CommittedEntry entry) {
    QueuedCommand queued = new QueuedCommand(entry);
    commands.add(queued);
    for (String replicaSet : queued.replicaSets) {
      Deque<QueuedCommand> ofSet =
          commandsBySet.computeIfAbsent(replicaSet, _ -> new ArrayDeque<>());
      queued.blockedSetCount += ofSet.isEmpty() ? 0 : 1;
      ofSet.add(queued);
    }
    queued.awaitsLeader =
        queued.command.isUploadOnly() && leaderEffects.awaitEffects(queued.index, queued.sizeBytes);
    if (queued.awaitsLeader) {
      awaitingLeader.add(queued);
    } else {
      takeEffects(queued);
    }
    startCommands();
  }

  /** Starts the commands for which the leader has answered, or no longer will. */
  void releaseAnsweredCommands() {
    for (QueuedCommand next;
        (next = awaitingLeader.peek()) != null
            && !leaderEffects.awaitEffects(next.index, next.sizeBytes); ) {
      next.awaitsLeader = false;
      takeEffects(awaitingLeader.remove());
    }
    startCommands();
  }

  /** Returns the next command in log order, or null if there is none. */
  @Nullable QueuedCommand peek() {
    return commands.peek();
  }

  /** Removes the next command, whose changes have been published. */
  void removeApplied() {
    QueuedCommand applied = commands.remove();
    startedWeight -= applied.weight;
    if (applied.executor != null) {
      idleExecutors.push(applied.executor);
    }
    for (String replicaSet : applied.replicaSets) {
      commandsBySet.computeIfPresent(replicaSet, (_, ofSet) -> releaseSuccessor(ofSet));
    }
    startCommands();
  }

  private void takeEffects(QueuedCommand queued) {
    queued.effects = leaderEffects.takeEffects(queued.index);
    if (queued.effects != null || queued.blockedSetCount == 0) {
      startable.add(queued);
    }
  }

  private @Nullable Deque<QueuedCommand> releaseSuccessor(Deque<QueuedCommand> ofSet) {
    ofSet.remove();
    QueuedCommand next = ofSet.peek();
    if (next == null) {
      return null;
    }
    if (--next.blockedSetCount == 0 && !next.awaitsLeader && next.effects == null) {
      startable.add(next);
    }
    return ofSet;
  }

  /** The next command in log order starts even at the limit, since all others wait for it. */
  private void startCommands() {
    while (!startable.isEmpty()
        && (startedWeight < maxStartedWeight
            || startable.first().index == commands.element().index)) {
      QueuedCommand queued = startable.removeFirst();
      queued.executor =
          idleExecutors.isEmpty() ? WriteExecutor.createForCommitGroup() : idleExecutors.pop();
      startedWeight += queued.weight;
      awaitingWorker.add(queued);
      workers.execute(this::prepareEarliestCommand);
    }
  }

  /** Runs on a worker. */
  private void prepareEarliestCommand() {
    QueuedCommand queued = awaitingWorker.remove();
    PreparedCommand job =
        queued.effects == null ? speculateCommand(queued) : new EffectsJob(state, queued.effects);
    loop.execute(
        () -> {
          queued.job = job;
          onPrepared.run();
        });
  }

  private CommandJob speculateCommand(QueuedCommand queued) {
    long memoryBytes = queued.command.memoryBytes();
    MemoryBudget budget =
        new MemoryBudget(memoryBytes, memoryBytes * queued.weight / WEIGHT_PER_MEMORY_BUDGET);
    return new CommandJob(state, queued.command, budget, Objects.requireNonNull(queued.executor));
  }
}
