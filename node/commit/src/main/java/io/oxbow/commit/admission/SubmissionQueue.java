package io.oxbow.commit.admission;

import io.oxbow.commit.execution.CommandResult.SectionResult;
import io.oxbow.commit.execution.CommandResult.Status;
import io.oxbow.commit.log.Command;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.function.Consumer;

/** One submitter's sections that wait at the leader, in order. Owned by the main loop. */
final class SubmissionQueue {
  /** A section, its size after decompression, its lane, and its share of the backlog lane. */
  record Submission(Command.Section section, int rawBytes, boolean live, double weight) {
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
  private long queuedBytes;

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
    this.onFinished = onFinished;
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

  /** Returns the next submission, which is in flight from now on. */
  Submission proposeFirst() {
    Submission first = repeated.poll();
    if (first == null) {
      first = submissions.remove();
      queuedBytes -= first.getCostBytes();
    }
    inFlight.add(first);
    return first;
  }

  /** Returns the oldest submission in flight, which has been executed. */
  Submission recordExecution(SectionResult result) {
    // A section that was interrupted before its first write says nothing about its cost.
    if (result.excessSteps() > 0 || result.status() == Status.COMPLETED) {
      recentExcessSteps = recentExcessSteps / 2 + result.excessSteps();
    }
    virtualSteps += result.excessSteps();
    return inFlight.remove();
  }

  void reportResult(Status status) {
    if (status != Status.INTERRUPTED) {
      onFinished.accept(status);
    }
  }

  /** Queues an interrupted submission again, and those in flight, which build on it. */
  void repeatFrom(Submission interrupted) {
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
