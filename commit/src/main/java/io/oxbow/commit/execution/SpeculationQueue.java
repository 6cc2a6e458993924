package io.oxbow.commit.execution;

import io.oxbow.commit.state.CommitState;
import io.oxbow.consensus.CommittedEntry;
import io.oxbow.engine.WriteExecutor;
import io.oxbow.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Committed commands on their way to execution. A command is speculated on a worker once the
 * earlier commands of its replica sets have been applied: one site's blocks share most of their hot
 * keys, so an earlier start would only be repeated. Owned by the executor loop.
 */
final class SpeculationQueue {
  /** Speculated commands hold their records on the heap, so their number is bounded. */
  private static final int COMMANDS_PER_WORKER = 3;

  private final EventLoop loop;
  private final Executor workers;
  private final CommitState state;
  private final int maxStartedCount;
  private final Runnable onPrepared;
  private final Deque<QueuedCommand> commands = new ArrayDeque<>();
  private final Map<String, Deque<QueuedCommand>> commandsBySet = new HashMap<>();
  private final NavigableSet<QueuedCommand> startable =
      new TreeSet<>((left, right) -> Long.compare(left.index, right.index));
  private final Deque<WriteExecutor> idleExecutors = new ArrayDeque<>();
  private int startedCount;

  /** A log entry, and its job once a worker has prepared it. */
  static final class QueuedCommand {
    final long index;
    final long term;
    final Command command;
    private final Set<String> replicaSets = new LinkedHashSet<>();
    private int blockedSetCount;
    private @Nullable WriteExecutor executor;
    @Nullable CommandJob job;

    QueuedCommand(CommittedEntry entry) {
      index = entry.index();
      term = entry.term();
      command = Command.decode(entry.command());
      command.sections().forEach(section -> replicaSets.add(section.replicaSet()));
    }
  }

  SpeculationQueue(
      EventLoop loop, Executor workers, int workerCount, CommitState state, Runnable onPrepared) {
    this.loop = loop;
    this.workers = workers;
    this.state = state;
    this.maxStartedCount = COMMANDS_PER_WORKER * workerCount;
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
    if (queued.blockedSetCount == 0) {
      startable.add(queued);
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
    startedCount--;
    if (applied.executor != null) {
      idleExecutors.push(applied.executor);
    }
    for (String replicaSet : applied.replicaSets) {
      commandsBySet.computeIfPresent(replicaSet, (_, ofSet) -> releaseSuccessor(ofSet));
    }
    startCommands();
  }

  private @Nullable Deque<QueuedCommand> releaseSuccessor(Deque<QueuedCommand> ofSet) {
    ofSet.remove();
    QueuedCommand next = ofSet.peek();
    if (next == null) {
      return null;
    }
    if (--next.blockedSetCount == 0) {
      startable.add(next);
    }
    return ofSet;
  }

  /** The next command in log order starts even at the limit, since all others wait for it. */
  private void startCommands() {
    while (!startable.isEmpty()
        && (startedCount < maxStartedCount
            || startable.first().index == commands.element().index)) {
      QueuedCommand queued = startable.removeFirst();
      WriteExecutor executor =
          idleExecutors.isEmpty() ? WriteExecutor.createForCommitGroup() : idleExecutors.pop();
      queued.executor = executor;
      startedCount++;
      workers.execute(
          () -> {
            CommandJob job = new CommandJob(state, queued.command, executor);
            loop.execute(
                () -> {
                  queued.job = job;
                  onPrepared.run();
                });
          });
    }
  }
}
