package io.oxbow.commit.admission;

import io.oxbow.commit.execution.CommandResult.SectionResult;
import io.oxbow.commit.execution.CommandResult.Status;
import io.oxbow.commit.execution.StepBudget;
import io.oxbow.commit.log.Command;
import io.oxbow.replication.Blocks;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One submitter's sections that wait at the leader, in order. Owned by the main loop. */
final class SubmissionQueue {
  /**
   * A section, its size after decompression, its lane, and its share of the backlog lane.
   *
   * @param range if not null, only these writes are submitted. They are encoded when proposed
   */
  record Submission(
      Command.Section section,
      int rawBytes,
      boolean live,
      double weight,
      @Nullable WriteRange range) {
    Submission(Command.Section section, int rawBytes, boolean live, double weight) {
      this(section, rawBytes, live, weight, null);
    }

    /** Returns whether the section is finished with this submission. */
    boolean isLast() {
      // A batch gets its results from a last proposal of all its writes.
      return range == null || (range.isLast() && section.kind() == Command.Kind.UPLOAD);
    }

    private Submission withRange(WriteRange writes) {
      return new Submission(section, rawBytes, live, weight, writes);
    }

    private Submission withSection(Command.Section encoded, @Nullable WriteRange writes) {
      long encodedRawBytes =
          encoded.kind() == Command.Kind.UPLOAD ? Blocks.peekRawBytes(encoded.payload()) : 0;
      return new Submission(encoded, (int) encodedRawBytes, live, weight, writes);
    }

    int getCostBytes() {
      return Math.max(rawBytes, section.payload().length);
    }
  }

  /** About 1.5 ms of execution. */
  private static final long MIN_COSTLY_STEPS = 250_000;

  private final Queue<Submission> submissions = new ArrayDeque<>();

  /** Proposed submissions whose results have not arrived. */
  private final Deque<Submission> inFlight = new ArrayDeque<>();

  /** Submissions to propose again, before all others. */
  private final Deque<Submission> repeated = new ArrayDeque<>();

  private final Consumer<Status> onFinished;
  private final Consumer<Command.Section> onSplitFinished;
  private long queuedBytes;

  /** The writes that one command is expected to execute before its budget ends. */
  private long affordableWriteCount = Integer.MAX_VALUE;

  private boolean isBatchQueue;

  /** Changes whenever the results of the submissions in flight become irrelevant. */
  private int epoch;

  /** The excess steps of the executed submissions, each with half the weight of the next. */
  private long recentExcessSteps;

  /** Orders the costly lane: the excess steps that this queue has been served. */
  long virtualSteps;

  /** Orders the backlog lane: the bytes that this queue has been served, over their weights. */
  long virtualTime;

  /** When a submission last entered the queue while it was empty. */
  long arrivalNanos;

  /** Creates a queue that reports each submission that is completed or skipped, in order. */
  SubmissionQueue(Consumer<Status> onFinished) {
    this(onFinished, _ -> {});
  }

  /** {@code onSplitFinished} also gets each such block that was proposed in parts. */
  SubmissionQueue(Consumer<Status> onFinished, Consumer<Command.Section> onSplitFinished) {
    this.onFinished = onFinished;
    this.onSplitFinished = onSplitFinished;
  }

  /** Returns a queue for one interrupted batch of this one, which reports nothing. */
  SubmissionQueue createBatchQueue(Submission interrupted) {
    SubmissionQueue queue = new SubmissionQueue(_ -> {});
    queue.isBatchQueue = true;
    queue.virtualSteps = virtualSteps + interrupted.getCostBytes();
    queue.affordableWriteCount = affordableWriteCount;
    return queue;
  }

  boolean isBatchQueue() {
    return isBatchQueue;
  }

  long getAffordableWriteCount() {
    return affordableWriteCount;
  }

  boolean isEmpty() {
    return submissions.isEmpty() && repeated.isEmpty();
  }

  /** Returns whether bytes have recently understated the cost of this queue's submissions. */
  boolean isCostly() {
    return !repeated.isEmpty() || recentExcessSteps >= MIN_COSTLY_STEPS;
  }

  int getEpoch() {
    return epoch;
  }

  int getQueuedCount() {
    return submissions.size();
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  Submission getFirst() {
    return repeated.isEmpty() ? submissions.element() : repeated.element();
  }

  void add(Submission submission) {
    submissions.add(submission);
    queuedBytes += submission.getCostBytes();
  }

  /**
   * Returns the next submission, which is in flight from now on. A block or a range of more than
   * {@code maxWriteCount} writes is split, and its rest stays first in the queue.
   */
  Submission proposeFirst(long maxWriteCount) {
    Submission first = repeated.poll();
    if (first == null) {
      first = submissions.remove();
      queuedBytes -= first.getCostBytes();
    }
    WriteRange range = first.range();
    if (range == null
        && maxWriteCount < Integer.MAX_VALUE
        && first.section().kind() == Command.Kind.UPLOAD
        && first.section().estimateCsnCount() > maxWriteCount) {
      range = WriteRange.decode(first.section());
    }
    if (range != null && range.getWriteCount() > maxWriteCount) {
      repeated.addFirst(first.withRange(range.skipWrites((int) maxWriteCount)));
      range = range.limitWrites((int) maxWriteCount);
    }
    inFlight.add(range == null ? first : first.withSection(range.encodeSection(), range));
    return inFlight.getLast();
  }

  /** Returns the oldest submission in flight, which has been executed. */
  Submission recordExecution(SectionResult result) {
    Submission submission = inFlight.remove();
    // A section that was interrupted before its first write says nothing about its cost.
    if (result.excessSteps() > 0 || result.status() == Status.COMPLETED) {
      recentExcessSteps = recentExcessSteps / 2 + result.excessSteps();
    }
    virtualSteps += result.excessSteps();
    if (result.status() == Status.INTERRUPTED && result.visitedWriteCount() > 0) {
      affordableWriteCount = result.visitedWriteCount();
    } else if (result.status() == Status.COMPLETED
        && (result.excessSteps() > 0 || affordableWriteCount < Integer.MAX_VALUE)) {
      estimateAffordableWrites(submission.section().estimateCsnCount(), result.excessSteps());
    }
    return submission;
  }

  /** The growth is bounded, since the writes after an interruption are logged again. */
  private void estimateAffordableWrites(long writeCount, long excessSteps) {
    long maxCount = Math.max(affordableWriteCount, 2 * writeCount);
    long count =
        excessSteps == 0
            ? maxCount
            : Math.ceilDiv(writeCount * StepBudget.MAX_EXCESS_STEPS, excessSteps);
    affordableWriteCount = Math.clamp(Math.min(count, maxCount), 1, Integer.MAX_VALUE);
  }

  void reportResult(Submission submission, Status status) {
    if (status == Status.SKIPPED || (status == Status.COMPLETED && submission.isLast())) {
      if (submission.range() != null) {
        onSplitFinished.accept(submission.range().getWholeSection());
      }
      onFinished.accept(status);
    }
  }

  /**
   * Queues what is left of an executed submission, if anything.
   *
   * @param maySplit whether a command may have a partial entry
   */
  void continueAfter(Submission executed, SectionResult result, boolean maySplit) {
    WriteRange range = executed.range();
    if (range != null
        && executed.section().kind() == Command.Kind.DIRECT
        && (result.visitedWriteCount() == SectionResult.HAS_REFUSAL
            || (result.status() == Status.COMPLETED && range.isLast()))) {
      clear();
      repeatFrom(executed.withSection(range.getWholeSection(), null));
    } else if (result.status() == Status.INTERRUPTED) {
      if (maySplit && result.visitedWriteCount() > 0) {
        range = range != null ? range : WriteRange.decode(executed.section());
        executed =
            executed.withRange(
                Objects.requireNonNull(range).skipWrites(result.visitedWriteCount()));
      }
      repeatFrom(executed);
    }
  }

  /** Queues an interrupted submission again, and those in flight, which build on it. */
  private void repeatFrom(Submission interrupted) {
    while (!inFlight.isEmpty()) {
      repeated.addFirst(inFlight.removeLast());
    }
    repeated.addFirst(interrupted);
    epoch++;
  }

  void clear() {
    submissions.clear();
    inFlight.clear();
    repeated.clear();
    queuedBytes = 0;
    epoch++;
  }
}
