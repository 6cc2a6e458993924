package io.oxbow.commit.admission;

import io.oxbow.commit.execution.Command;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.IntConsumer;

/** One submitter's sections that wait at the leader, in order. Owned by the main loop. */
final class SubmissionQueue {
  /** A section, its size after decompression, its lane, and its share of the backlog lane. */
  record Submission(Command.Section section, int rawBytes, boolean live, double weight) {
    int getCostBytes() {
      return Math.max(rawBytes, section.payload().length);
    }
  }

  private final Queue<Submission> submissions = new ArrayDeque<>();
  private final IntConsumer onProposed;
  private long queuedBytes;

  /** Orders the backlog lane: the bytes that this queue has been served, over their weights. */
  long virtualTime;

  /** Creates a queue that reports the raw bytes of each submission that leaves it. */
  SubmissionQueue(IntConsumer onProposed) {
    this.onProposed = onProposed;
  }

  boolean isEmpty() {
    return submissions.isEmpty();
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  Submission getFirst() {
    return submissions.element();
  }

  void add(Submission submission) {
    submissions.add(submission);
    queuedBytes += submission.getCostBytes();
  }

  Submission removeFirst() {
    Submission removed = submissions.remove();
    queuedBytes -= removed.getCostBytes();
    onProposed.accept(removed.rawBytes());
    return removed;
  }

  void clear() {
    submissions.clear();
    queuedBytes = 0;
  }
}
