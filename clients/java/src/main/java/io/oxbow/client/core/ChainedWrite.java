package io.oxbow.client.core;

import io.oxbow.api.Problem;
import io.oxbow.api.WriteReply;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The volatile state of a write in a {@link WriteChain}. */
final class ChainedWrite {
  /** A device cannot reach another site, which may use the same URLs, in less than this. */
  private static final long SAME_SITE_NANOS = TimeUnit.SECONDS.toNanos(60);

  final long sequence;
  StoredWrite stored;

  /** Whether a node has confirmed, during this opening, that it holds the write. */
  boolean isAcknowledged;

  /**
   * Whether a node has answered that a {@code noop} has the id; see {@link StoredWrite#noopCause}.
   */
  boolean isContested;

  /** Whether a node has answered that the id has a verdict, which that node cannot fetch. */
  boolean isDecided;

  /** The refusal that cannot be reported as final, because another node may hold the write. */
  @Nullable Problem blockingProblem;

  int refusalCount;
  @Nullable WriteReply prediction;
  @Nullable WriteReply verdict;
  @Nullable Problem expiry;

  /** Whether {@link #verdict} or {@link #expiry} is the write's final outcome. */
  boolean isResolved;

  /** Whether the write may be at a node that this client cannot ask. */
  private boolean mayBeAnywhere;

  private @Nullable BitSet unansweredNodes;
  private long firstUnansweredNanos;

  ChainedWrite(StoredWrite stored, boolean wasAttempted) {
    this.sequence = stored.sequence();
    this.stored = stored;
    this.mayBeAnywhere = wasAttempted;
  }

  /** Returns whether some node may hold the write, which may then still commit. */
  boolean mayBeHeld() {
    return isAcknowledged || mayBeAnywhere || findUnansweredNode() >= 0;
  }

  /** Returns whether its verdict can exist, and sending it again does not fetch that. */
  boolean awaitsVerdict() {
    return isDecided || hasOwnAnswer();
  }

  /** Returns whether a node has answered for this write's content, and not only for its id. */
  boolean hasOwnAnswer() {
    return isAcknowledged || isContested || blockingProblem != null;
  }

  void markOutcomeUnknown() {
    mayBeAnywhere = true;
  }

  void addUnansweredNodes(BitSet nodes, long nowNanos) {
    if (unansweredNodes == null) {
      unansweredNodes = new BitSet();
      firstUnansweredNanos = nowNanos;
    }
    unansweredNodes.or(nodes);
  }

  /**
   * A node that held the write would have acknowledged it, so its refusal answers for earlier
   * attempts.
   */
  void recordRefusal(int nodeIndex, Problem problem, long nowNanos) {
    refusalCount++;
    boolean mayBeOtherSite =
        problem.status() == 403 && nowNanos - firstUnansweredNanos > SAME_SITE_NANOS;
    if (unansweredNodes != null && !mayBeOtherSite) {
      unansweredNodes.clear(nodeIndex);
    }
  }

  /** Returns a node that may have received the write without answering, or -1. */
  int findUnansweredNode() {
    return unansweredNodes == null ? -1 : unansweredNodes.nextSetBit(0);
  }
}
