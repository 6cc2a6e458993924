package io.oxbow.commit.admission;

import io.oxbow.commit.admission.PipelineBudget.Round;
import io.oxbow.commit.admission.SubmissionQueue.Submission;
import io.oxbow.commit.execution.CommandResult.SectionResult;
import io.oxbow.commit.execution.CommandResult.Status;
import io.oxbow.commit.log.Command;
import io.oxbow.commit.log.CommandFeature;
import io.oxbow.commit.settings.AdmissionSettings;
import io.oxbow.commit.state.StateDurations;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.Invariants;
import io.oxbow.runtime.Metrics;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides, for one term, which queued submissions enter the log next. The live lane is never held
 * back for backlog. The backlog lane takes what the {@link PipelineBudget} leaves, by start-time
 * fair queuing, so that sites get bytes in proportion to their weights, whatever their block sizes.
 *
 * <p>Evaluator steps are known only after execution. A queue whose steps far exceed its bytes moves
 * to the costly lane, which has one command in flight at a time and queues fairly by steps. So
 * other writes wait for one step budget, however many queues are costly. A command there has only
 * the writes that the budget is expected to reach, as {@link WriteRange}s. That command counts as
 * live: the backlog's budget does not hold it back, so it would otherwise use that budget up. Owned
 * by the main loop.
 */
final class Proposer {
  /**
   * Both lanes are dispatched in rounds, spaced so that about this many are in flight. A round
   * shares one exchange of Raft messages and one sync. At a fixed interval, a large fleet would
   * produce rounds faster than they execute, and their queue would use up the backlog's budget.
   */
  private static final int ROUNDS_IN_FLIGHT = 8;

  /**
   * A follower's sites wait for the costly commands that it lacks. With a limit of one, the lane
   * would be idle during each report's round trip.
   */
  private static final int MAX_UNRELEASED_COSTLY_COUNT = 2;

  /** A round's commands have no site in common, so members speculate them in parallel. */
  private static final int COMMANDS_PER_LIVE_ROUND = 8;

  /** Below this size, a command's fixed cost outweighs the parallelism. */
  private static final int MIN_LIVE_COMMAND_BYTES = 24 << 10;

  /**
   * The backlog commands that precede a round's live ones. Members speculate backlog before its
   * commit, and so can apply about this many while their workers speculate the live commands.
   */
  private static final int MAX_LEADING_COMMAND_COUNT = 2;

  private static final long MIN_ROUND_INTERVAL_MILLIS = 1;
  private static final long MAX_ROUND_INTERVAL_MILLIS = 25;

  /** How often a backlog that waits for the store looks again. */
  private static final long LAG_POLL_MILLIS = 5;

  private static final long NO_LIMIT = Long.MAX_VALUE;

  /** The queue of a proposed section, and its epoch at that time. */
  private record SectionSource(SubmissionQueue queue, int epoch) {}

  private enum Lane {
    LIVE,
    BACKLOG,
    COSTLY
  }

  /** A proposed command. */
  private static final class Proposal {
    final Lane lane;
    final long costBytes;
    final List<SectionSource> sources;
    final Round round;
    final boolean startsRound;

    /** The sum of {@link Command#estimateCsnCount} in this term, before it and through it. */
    final long startEstimate;

    final long endEstimate;

    /** The leader's CSN after the command; null until the leader has executed it. */
    @Nullable Long csn;

    Proposal(
        Lane lane,
        long costBytes,
        List<SectionSource> sources,
        Round round,
        boolean startsRound,
        long startEstimate,
        long endEstimate) {
      this.lane = lane;
      this.costBytes = costBytes;
      this.sources = sources;
      this.round = round;
      this.startsRound = startsRound;
      this.startEstimate = startEstimate;
      this.endEstimate = endEstimate;
    }
  }

  private final Clock clock;
  private final EventLoop loop;
  private final AdmissionSettings settings;

  /** Stays below the entries that the replicated log takes before it has committed them. */
  private final int maxCommandCount;

  private final BooleanSupplier isStorageLagging;
  private final IntSupplier commandFormatVersion;
  private final Consumer<List<byte[]>> propose;
  private final PipelineBudget budget;
  private final Metrics.Histogram roundLatency;
  private final Metrics.Histogram leaderLatency;
  private final Metrics.Histogram roundWait;
  private final Metrics.Counter proposedWrites;
  private final Metrics.Counter splitSections;
  private final StateDurations<BacklogLimit> backlogLimits;
  private final Queue<SubmissionQueue> liveLane = new ArrayDeque<>();
  private final Queue<SubmissionQueue> backlogLane =
      new PriorityQueue<>(Comparator.comparingLong(queue -> queue.virtualTime));
  private final Queue<SubmissionQueue> costlyLane =
      new PriorityQueue<>(Comparator.comparingLong(queue -> queue.virtualSteps));
  private final Queue<Proposal> proposals = new ArrayDeque<>();
  private final Queue<Proposal> awaitingPacingMember = new ArrayDeque<>();
  private final Queue<Proposal> awaitingSlowest = new ArrayDeque<>();
  private List<Command.Section> sections = new ArrayList<>();
  private List<SectionSource> sources = new ArrayList<>();
  private long sectionBytes;
  private final List<byte[]> roundCommands = new ArrayList<>();
  private Round round;
  private long estimatedCsnTotal;

  /** The leader's latest executed proposal, from which the CSNs of later ones are estimated. */
  private @Nullable Proposal lastExecuted;

  /** The virtual time at which the last backlog submission started. */
  private long virtualTime;

  /** The same for the costly lane. */
  private long virtualSteps;

  private boolean isCostlyCommandInFlight;

  /** The costly commands that two or more members have not reported as executed. */
  private int unreleasedCostlyCount;

  private long roundIntervalMillis = MIN_ROUND_INTERVAL_MILLIS;
  private long fleetRoundIntervalMillis;
  private long lastRoundMillis;
  private boolean isPaused;
  private boolean dispatchScheduled;
  private boolean lagPollScheduled;

  Proposer(
      Clock clock,
      EventLoop loop,
      Metrics metrics,
      AdmissionSettings settings,
      int maxCommandCount,
      BooleanSupplier isStorageLagging,
      IntSupplier commandFormatVersion,
      Consumer<List<byte[]>> propose) {
    this.commandFormatVersion = commandFormatVersion;
    this.clock = clock;
    this.loop = loop;
    roundLatency =
        metrics.getHistogram(
            "commit_round_latency",
            "From a round's proposal to its first command's execution at the pacing member");
    leaderLatency = metrics.getHistogram("commit_leader_latency", "The same latency at the leader");
    roundWait =
        metrics.getHistogram("commit_live_round_wait", "From a live block's arrival to its round");
    proposedWrites =
        metrics.getCounter("commit_proposed_writes", "Writes that were proposed, repeats included");
    splitSections =
        metrics.getCounter("commit_split_sections", "Proposed parts of costly blocks and batches");
    backlogLimits =
        new StateDurations<>(
            clock,
            metrics,
            "commit_admission",
            "The time for which backlog was limited by",
            BacklogLimit.BLOCKS);
    this.settings = settings;
    this.maxCommandCount = maxCommandCount;
    this.isStorageLagging = isStorageLagging;
    this.propose = propose;
    this.budget = new PipelineBudget(settings);
    this.round = budget.startRound(clock.getMonotonicNanos());
  }

  PipelineBudget getBudget() {
    return budget;
  }

  long getRoundIntervalMillis() {
    return Math.max(fleetRoundIntervalMillis, proposals.isEmpty() ? 0 : roundIntervalMillis);
  }

  /** Lengthens the rounds by a delay that is small beside the interval between a site's blocks. */
  void setFleetRoundIntervalMillis(long intervalMillis) {
    fleetRoundIntervalMillis = intervalMillis;
  }

  boolean isPaused() {
    return isPaused;
  }

  /** Submissions stay queued during a pause, which must precede the first. */
  void setPaused(boolean pauses) {
    boolean resumes = isPaused && !pauses;
    isPaused = pauses;
    if (resumes) {
      scheduleDispatch();
    }
  }

  void submit(SubmissionQueue queue, Submission submission) {
    boolean wasEmpty = queue.isEmpty();
    queue.add(submission);
    if (wasEmpty) {
      queue.arrivalNanos = clock.getMonotonicNanos();
      enterLane(queue);
      scheduleDispatch();
    }
  }

  /** Drops what a closed link has queued. Its site resends from the committed vector. */
  void withdraw(SubmissionQueue queue) {
    leaveLane(queue);
    queue.clear();
  }

  void withdrawCostlyLane() {
    costlyLane.clear();
  }

  /**
   * Returns the size of the commit nodes' sections that are first in a queue of the costly lane.
   */
  long getCostlyDirectBytes() {
    return costlyLane.stream()
        .map(SubmissionQueue::getFirst)
        .filter(first -> first.section().kind() == Command.Kind.DIRECT)
        .mapToLong(Submission::getCostBytes)
        .sum();
  }

  /** Records that the leader has executed the oldest proposal, and is now at {@code csn}. */
  void completeProposal(List<SectionResult> results, long csn) {
    Proposal proposal = proposals.remove();
    proposal.csn = csn;
    lastExecuted = proposal;
    Invariants.check(
        results.size() == proposal.sources.size(),
        "a proposal of %s sections has %s results",
        proposal.sources.size(),
        results.size());
    for (int index = 0; index < results.size(); index++) {
      SectionSource source = proposal.sources.get(index);
      if (source.epoch() == source.queue().getEpoch()) {
        Submission submission = completeSection(source.queue(), results.get(index));
        source.queue().reportResult(submission, results.get(index).status());
      }
    }
    isCostlyCommandInFlight &= proposal.lane != Lane.COSTLY;
    if (proposal.startsRound) {
      leaderLatency.recordNanos(clock.getMonotonicNanos() - proposal.round.startNanos());
    }
    if (proposal.lane != Lane.BACKLOG) {
      budget.recordExecution(/* isLive= */ true, proposal.costBytes);
    }
    if (!liveLane.isEmpty() || !backlogLane.isEmpty() || !costlyLane.isEmpty()) {
      scheduleDispatch();
    }
  }

  /**
   * Releases the backlog and the costly commands that the members have executed. The delay that the
   * budget controls is the one at the pacing member, and the slowest bounds the pace. Live writes
   * do not wait.
   */
  void releaseThrough(FollowerProgress.Progress progress) {
    boolean hasReleased = false;
    budget.setHasSlowMember(progress.hasSlowMember());
    while (isExecutedAt(awaitingPacingMember.peek(), progress.pacingCsn())) {
      Proposal proposal = awaitingPacingMember.remove();
      if (proposal.startsRound) {
        recordLatency(proposal.round);
      }
      if (proposal.lane == Lane.BACKLOG) {
        budget.recordExecution(/* isLive= */ false, proposal.costBytes);
        budget.addLaggingBytes(proposal.costBytes);
        awaitingSlowest.add(proposal);
        hasReleased = true;
      } else if (proposal.lane == Lane.COSTLY && progress.hasSlowMember()) {
        // The lag of the slow members is bounded in bytes, which say nothing of these commands.
        awaitingSlowest.add(proposal);
      } else if (proposal.lane == Lane.COSTLY) {
        unreleasedCostlyCount--;
        hasReleased = true;
      }
    }
    while (isExecutedAt(awaitingSlowest.peek(), progress.slowestCsn())) {
      Proposal proposal = awaitingSlowest.remove();
      if (proposal.lane == Lane.COSTLY) {
        unreleasedCostlyCount--;
      } else {
        budget.releaseLaggingBytes(proposal.costBytes);
      }
      hasReleased = true;
    }
    if (hasReleased && !(backlogLane.isEmpty() && costlyLane.isEmpty())) {
      scheduleDispatch();
    }
  }

  /**
   * Returns whether a member at {@code memberCsn} has executed {@code proposal}. The leader is one
   * member among the others, so until its own execution the declared write counts decide. An
   * estimate that proves wrong only delays the release, or releases the bytes early.
   */
  private boolean isExecutedAt(@Nullable Proposal proposal, long memberCsn) {
    if (proposal == null || proposal.csn != null) {
      return proposal != null && Objects.requireNonNull(proposal.csn) <= memberCsn;
    }
    return lastExecuted != null
        && memberCsn != FollowerProgress.NO_LIMIT
        && proposal.lane != Lane.COSTLY
        && proposal.endEstimate > proposal.startEstimate
        && Objects.requireNonNull(lastExecuted.csn)
                + proposal.endEstimate
                - lastExecuted.endEstimate
            <= memberCsn;
  }

  private void recordLatency(Round executed) {
    long nowNanos = clock.getMonotonicNanos();
    long latencyNanos = nowNanos - executed.startNanos();
    budget.recordLatency(executed, nowNanos);
    roundLatency.recordNanos(latencyNanos);
    roundIntervalMillis =
        Math.clamp(
            latencyNanos / 1_000_000 / ROUNDS_IN_FLIGHT,
            MIN_ROUND_INTERVAL_MILLIS,
            MAX_ROUND_INTERVAL_MILLIS);
  }

  /** Returns the executed submission. */
  private Submission completeSection(SubmissionQueue queue, SectionResult result) {
    if (result.status() == Status.COMPLETED
        && result.excessSteps() == 0
        && !queue.isCostly()
        && !queue.isBatchQueue()) {
      // The queue stays in its lane.
      return queue.recordExecution(result);
    }
    leaveLane(queue);
    Submission submission = queue.recordExecution(result);
    if (result.status() == Status.INTERRUPTED
        && submission.section().kind() == Command.Kind.DIRECT
        && !queue.isBatchQueue()) {
      // The other batches of the commit nodes' queue need not wait for this one.
      SubmissionQueue ownQueue = queue.createBatchQueue(submission);
      ownQueue.continueAfter(submission, result, maySplitSections());
      enterLane(ownQueue);
    } else {
      queue.continueAfter(submission, result, maySplitSections());
    }
    reenterLane(queue);
    return submission;
  }

  private void scheduleDispatch() {
    if (!dispatchScheduled && !isPaused) {
      dispatchScheduled = true;
      long intervalMillis = getRoundIntervalMillis();
      long dueMillis = lastRoundMillis + intervalMillis - clock.getMonotonicMillis();
      loop.schedule(
          Math.clamp(dueMillis, 0, intervalMillis),
          () -> {
            dispatchScheduled = false;
            dispatchRound();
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
            scheduleDispatch();
          });
    }
  }

  private void dispatchRound() {
    lastRoundMillis = clock.getMonotonicMillis();
    round = budget.startRound(clock.getMonotonicNanos());
    if (!liveLane.isEmpty()) {
      dispatchBacklog(MAX_LEADING_COMMAND_COUNT);
    }
    dispatchLive();
    dispatchCostly();
    dispatchBacklog(Integer.MAX_VALUE);
    boolean hasProposed = !roundCommands.isEmpty();
    if (hasProposed) {
      propose.accept(List.copyOf(roundCommands));
      roundCommands.clear();
    }
    if ((!liveLane.isEmpty() && hasLiveCapacity())
        || (hasProposed && !backlogLane.isEmpty() && budget.hasBacklogCapacity())) {
      scheduleDispatch();
    }
  }

  private void dispatchLive() {
    long roundBytes = liveLane.stream().mapToLong(SubmissionQueue::getQueuedBytes).sum();
    long commandBytes = Math.max(MIN_LIVE_COMMAND_BYTES, roundBytes / COMMANDS_PER_LIVE_ROUND);
    while (!liveLane.isEmpty() && hasLiveCapacity()) {
      SubmissionQueue queue = liveLane.remove();
      roundWait.recordNanos(round.startNanos() - queue.arrivalNanos);
      do {
        takeSubmission(queue, Lane.LIVE);
      } while (!queue.isEmpty() && isLive(queue) && hasLiveCapacity());
      reenterLane(queue);
      if (sectionBytes >= commandBytes) {
        closeCommand(Lane.LIVE);
      }
    }
    closeCommand(Lane.LIVE);
  }

  private boolean hasLiveCapacity() {
    return proposals.size() < maxCommandCount && (budget.hasLiveCapacity() || !settings.enabled());
  }

  /** Proposes backlog until a limit applies, or the round has {@code maxRoundCommandCount}. */
  private void dispatchBacklog(int maxRoundCommandCount) {
    BacklogLimit limit;
    while ((limit = findBacklogLimit()) == null) {
      if (roundCommands.size() >= maxRoundCommandCount) {
        return;
      }
      SubmissionQueue queue = backlogLane.remove();
      virtualTime = queue.virtualTime;
      queue.virtualTime +=
          (long) Math.ceil(queue.getFirst().getCostBytes() / queue.getFirst().weight());
      takeSubmission(queue, Lane.BACKLOG);
      reenterLane(queue);
    }
    closeCommand(Lane.BACKLOG);
    backlogLimits.enterState(limit);
    if (limit == BacklogLimit.STORAGE) {
      scheduleLagPoll();
    }
  }

  private @Nullable BacklogLimit findBacklogLimit() {
    if (backlogLane.isEmpty()) {
      return BacklogLimit.BLOCKS;
    }
    BacklogLimit limit =
        proposals.size() < maxCommandCount ? budget.findBacklogLimit() : BacklogLimit.BUDGET;
    return limit == null && isStorageLagging.getAsBoolean() ? BacklogLimit.STORAGE : limit;
  }

  private void dispatchCostly() {
    if (costlyLane.isEmpty()
        || isCostlyCommandInFlight
        || unreleasedCostlyCount >= MAX_UNRELEASED_COSTLY_COUNT
        || proposals.size() >= maxCommandCount) {
      return;
    }
    if (isStorageLagging.getAsBoolean()) {
      scheduleLagPoll();
      return;
    }
    SubmissionQueue queue = costlyLane.remove();
    virtualSteps = queue.virtualSteps;
    // Writes that the budget does not reach would be logged again.
    long remainingWriteCount = maySplitSections() ? queue.getAffordableWriteCount() : NO_LIMIT;
    Submission submission;
    do {
      submission = addSection(queue, Lane.COSTLY, remainingWriteCount);
      remainingWriteCount -= submission.section().estimateCsnCount();
    } while (submission.isLast()
        && !queue.isEmpty()
        && sectionBytes < settings.commandBytes()
        && queue.getFirst().section().estimateCsnCount() <= remainingWriteCount);
    queue.virtualSteps += sectionBytes;
    reenterLane(queue);
    isCostlyCommandInFlight = true;
    unreleasedCostlyCount++;
    closeCommand(Lane.COSTLY);
  }

  private void takeSubmission(SubmissionQueue queue, Lane lane) {
    var _ = addSection(queue, lane, NO_LIMIT);
    if (sectionBytes >= settings.commandBytes()) {
      closeCommand(lane);
    }
  }

  private Submission addSection(SubmissionQueue queue, Lane lane, long maxWriteCount) {
    sources.add(new SectionSource(queue, queue.getEpoch()));
    Submission submission = queue.proposeFirst(maxWriteCount);
    splitSections.add(submission.range() == null ? 0 : 1);
    sections.add(submission.section());
    sectionBytes += submission.getCostBytes();
    budget.recordProposal(/* isLive= */ lane != Lane.BACKLOG, submission.getCostBytes());
    return submission;
  }

  private boolean maySplitSections() {
    return CommandFeature.PARTIAL_ENTRIES.isEnabledIn(commandFormatVersion.getAsInt());
  }

  private void reenterLane(SubmissionQueue queue) {
    if (!queue.isEmpty()) {
      enterLane(queue);
    }
  }

  private void enterLane(SubmissionQueue queue) {
    queue.virtualTime = Math.max(queue.virtualTime, virtualTime);
    queue.virtualSteps = Math.max(queue.virtualSteps, virtualSteps);
    getLane(queue).add(queue);
  }

  private void leaveLane(SubmissionQueue queue) {
    if (!queue.isEmpty()) {
      getLane(queue).remove(queue);
    }
  }

  private Queue<SubmissionQueue> getLane(SubmissionQueue queue) {
    if (queue.isCostly()) {
      return costlyLane;
    }
    return isLive(queue) ? liveLane : backlogLane;
  }

  private boolean isLive(SubmissionQueue queue) {
    return queue.getFirst().live() || !settings.enabled();
  }

  private void closeCommand(Lane lane) {
    if (!sections.isEmpty()) {
      Command command =
          new Command(
              clock.getWallClockMillis(),
              settings.commandMemoryBytes(),
              sections,
              commandFormatVersion.getAsInt());
      long startEstimate = estimatedCsnTotal;
      estimatedCsnTotal += command.estimateCsnCount();
      proposedWrites.add(estimatedCsnTotal - startEstimate);
      Proposal proposal =
          new Proposal(
              lane,
              sectionBytes,
              sources,
              round,
              roundCommands.isEmpty(),
              startEstimate,
              estimatedCsnTotal);
      proposals.add(proposal);
      awaitingPacingMember.add(proposal);
      sources = new ArrayList<>();
      roundCommands.add(command.encode());
      sections = new ArrayList<>();
      sectionBytes = 0;
    }
  }
}
