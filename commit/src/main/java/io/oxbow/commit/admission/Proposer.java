package io.oxbow.commit.admission;

import io.oxbow.commit.admission.SubmissionQueue.Submission;
import io.oxbow.commit.execution.Command;
import io.oxbow.commit.settings.AdmissionSettings;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Decides, for one term, which queued submissions enter the log next. The live lane goes first. The
 * backlog lane takes what the {@link PipelineBudget} leaves, by start-time fair queuing, so that
 * sites get bytes in proportion to their weights, whatever their block sizes. Owned by the main
 * loop.
 */
final class Proposer {
  /**
   * Both lanes are dispatched in rounds, spaced so that about this many are in flight. A round
   * shares one exchange of Raft messages and one sync. At a fixed interval, a large fleet would
   * produce rounds faster than they execute, and their queue would use up the backlog's budget.
   */
  private static final int ROUNDS_IN_FLIGHT = 5;

  /** A round's commands have no site in common, so members speculate them in parallel. */
  private static final int COMMANDS_PER_LIVE_ROUND = 8;

  /** Below this size, a command's fixed cost outweighs the parallelism. */
  private static final int MIN_LIVE_COMMAND_BYTES = 4096;

  private static final long MIN_ROUND_INTERVAL_MILLIS = 1;
  private static final long MAX_ROUND_INTERVAL_MILLIS = 25;

  /** How often a backlog that waits for the store or the followers looks again. */
  private static final long LAG_POLL_MILLIS = 5;

  private record Proposal(long costBytes, long timeMillis) {}

  private final Clock clock;
  private final EventLoop loop;
  private final AdmissionSettings settings;

  /** Stays below the entries that the replicated log takes before it has committed them. */
  private final int maxCommandCount;

  private final BooleanSupplier isLaterStageLagging;
  private final Consumer<List<byte[]>> propose;
  private final PipelineBudget budget;
  private final Queue<SubmissionQueue> liveLane = new ArrayDeque<>();
  private final Queue<SubmissionQueue> backlogLane =
      new PriorityQueue<>(Comparator.comparingLong(queue -> queue.virtualTime));
  private final Queue<Proposal> proposals = new ArrayDeque<>();
  private List<Command.Section> sections = new ArrayList<>();
  private long sectionBytes;
  private final List<byte[]> roundCommands = new ArrayList<>();

  /** The virtual time at which the last backlog submission started. */
  private long virtualTime;

  private long roundIntervalMillis = MIN_ROUND_INTERVAL_MILLIS;
  private long lastRoundMillis;
  private boolean dispatchScheduled;
  private boolean lagPollScheduled;

  Proposer(
      Clock clock,
      EventLoop loop,
      AdmissionSettings settings,
      int maxCommandCount,
      BooleanSupplier isLaterStageLagging,
      Consumer<List<byte[]>> propose) {
    this.clock = clock;
    this.loop = loop;
    this.settings = settings;
    this.maxCommandCount = maxCommandCount;
    this.isLaterStageLagging = isLaterStageLagging;
    this.propose = propose;
    this.budget = new PipelineBudget(settings);
  }

  PipelineBudget getBudget() {
    return budget;
  }

  void submit(SubmissionQueue queue, Submission submission) {
    boolean wasEmpty = queue.isEmpty();
    queue.add(submission);
    if (wasEmpty) {
      enterLane(queue);
      scheduleDispatch();
    }
  }

  /** Drops what a closed link has queued. Its site resends from the committed vector. */
  void withdraw(SubmissionQueue queue) {
    if (!queue.isEmpty()) {
      (isLive(queue) ? liveLane : backlogLane).remove(queue);
      queue.clear();
    }
  }

  /** Records that the oldest proposal has been executed. */
  void completeProposal() {
    Proposal proposal = proposals.remove();
    long latencyMillis = clock.getMonotonicMillis() - proposal.timeMillis();
    budget.recordExecution(proposal.costBytes(), latencyMillis);
    roundIntervalMillis =
        Math.clamp(
            latencyMillis / ROUNDS_IN_FLIGHT, MIN_ROUND_INTERVAL_MILLIS, MAX_ROUND_INTERVAL_MILLIS);
    if (!liveLane.isEmpty() || !backlogLane.isEmpty()) {
      scheduleDispatch();
    }
  }

  private void scheduleDispatch() {
    if (!dispatchScheduled) {
      dispatchScheduled = true;
      long dueMillis = lastRoundMillis + roundIntervalMillis - clock.getMonotonicMillis();
      loop.schedule(
          proposals.isEmpty() ? 0 : Math.clamp(dueMillis, 0, roundIntervalMillis),
          () -> {
            dispatchScheduled = false;
            dispatchLive();
            dispatchBacklog();
          });
    }
  }

  private void scheduleLagPoll() {
    if (!lagPollScheduled) {
      lagPollScheduled = true;
      loop.schedule(
          LAG_POLL_MILLIS,
          () -> {
            lagPollScheduled = false;
            dispatchBacklog();
          });
    }
  }

  private void dispatchLive() {
    lastRoundMillis = clock.getMonotonicMillis();
    long roundBytes = liveLane.stream().mapToLong(SubmissionQueue::getQueuedBytes).sum();
    long commandBytes = Math.max(MIN_LIVE_COMMAND_BYTES, roundBytes / COMMANDS_PER_LIVE_ROUND);
    while (!liveLane.isEmpty() && hasLiveCapacity()) {
      SubmissionQueue queue = liveLane.remove();
      do {
        takeSubmission(queue);
      } while (!queue.isEmpty() && isLive(queue) && hasLiveCapacity());
      reenterLane(queue);
      if (sectionBytes >= commandBytes) {
        closeCommand();
      }
    }
    closeCommand();
  }

  private boolean hasLiveCapacity() {
    return proposals.size() < maxCommandCount && (budget.hasLiveCapacity() || !settings.enabled());
  }

  /** Adds backlog to the round, and proposes the round. */
  private void dispatchBacklog() {
    while (!backlogLane.isEmpty()
        && proposals.size() < maxCommandCount
        && budget.hasBacklogCapacity()) {
      if (isLaterStageLagging.getAsBoolean()) {
        scheduleLagPoll();
        break;
      }
      SubmissionQueue queue = backlogLane.remove();
      virtualTime = queue.virtualTime;
      queue.virtualTime +=
          (long) Math.ceil(queue.getFirst().getCostBytes() / queue.getFirst().weight());
      takeSubmission(queue);
      reenterLane(queue);
    }
    closeCommand();
    if (!roundCommands.isEmpty()) {
      propose.accept(List.copyOf(roundCommands));
      roundCommands.clear();
    }
    if (!liveLane.isEmpty() && hasLiveCapacity()) {
      scheduleDispatch();
    }
  }

  private void takeSubmission(SubmissionQueue queue) {
    Submission submission = queue.removeFirst();
    sections.add(submission.section());
    sectionBytes += submission.getCostBytes();
    budget.recordProposal(submission.getCostBytes());
    if (sectionBytes >= settings.commandBytes()) {
      closeCommand();
    }
  }

  private void reenterLane(SubmissionQueue queue) {
    if (!queue.isEmpty()) {
      enterLane(queue);
    }
  }

  private void enterLane(SubmissionQueue queue) {
    queue.virtualTime = Math.max(queue.virtualTime, virtualTime);
    (isLive(queue) ? liveLane : backlogLane).add(queue);
  }

  private boolean isLive(SubmissionQueue queue) {
    return queue.getFirst().live() || !settings.enabled();
  }

  private void closeCommand() {
    if (!sections.isEmpty()) {
      proposals.add(new Proposal(sectionBytes, clock.getMonotonicMillis()));
      roundCommands.add(
          new Command(clock.getWallClockMillis(), settings.commandMemoryBytes(), sections)
              .encode());
      sections = new ArrayList<>();
      sectionBytes = 0;
    }
  }
}
