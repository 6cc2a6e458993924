package io.oxbow.consensus;

import io.oxbow.consensus.wire.AppendRequest;
import io.oxbow.consensus.wire.AppendResponse;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a member fetches a checkpoint, and installs it. It must if the leader no longer
 * retains the entries that it lacks, or if its state ends before its log starts. It also does if
 * that is faster than executing the entries, and falls back on them if the fetches fail. Owned by
 * the Raft loop.
 */
final class CatchUp {
  /** Up to the pending limit divided by this, entries are always executed. */
  private static final int PENDING_LIMIT_DIVISOR = 4;

  /** Copying this much state takes about as long as executing one small entry. */
  private static final long STATE_BYTES_PER_ENTRY = 16 << 10;

  private static final int OPTIONAL_ATTEMPT_COUNT = 8;

  private final MemberContext context;
  private final MetadataFile metadata;
  private final EntryLog log;
  private final Delivery delivery;
  private final CheckpointTransfers checkpoints;
  private final Runnable onInstalled;

  /** The least index of a checkpoint that is worth more than the entries. */
  private long optionalIndex;

  private int remainingAttemptCount;
  private boolean choiceMade;
  private boolean fetchingByChoice;

  /** The log starts at a checkpoint, and has not reached the leader's commit index since. */
  private boolean followingCheckpoint;

  private boolean closed;

  CatchUp(
      MemberContext context,
      MetadataFile metadata,
      EntryLog log,
      Delivery delivery,
      CheckpointTransfers checkpoints,
      Runnable onInstalled) {
    this.context = context;
    this.metadata = metadata;
    this.log = log;
    this.delivery = delivery;
    this.checkpoints = checkpoints;
    this.onInstalled = onInstalled;
  }

  void start() {
    if (metadata.getContent().getInstallPending()) {
      settleIncomingCheckpoint(log.getBaseIndex());
      return;
    }
    checkpoints.deleteIncomingCheckpoint();
    if (delivery.getDeliveredIndex() == 0) {
      considerCheckpoint(log.getRecoveredCommitIndex());
    }
  }

  void close() {
    closed = true;
  }

  /** Returns whether a checkpoint is about to replace the state, so that delivery should wait. */
  boolean isReplacingState() {
    return checkpoints.isFetching()
        || remainingAttemptCount > 0
        || delivery.lacksState()
        || delivery.isInstalling();
  }

  /** Returns the index after which the other members should retain the log, if any. */
  @Nullable Long getNeededAfterIndex(long commitIndex) {
    Long incomingIndex = checkpoints.getIncomingIndex();
    if (incomingIndex != null) {
      return Math.max(incomingIndex, commitIndex);
    }
    return followingCheckpoint ? commitIndex : null;
  }

  void runTick(@Nullable String leader) {
    if (checkpoints.isFetching() || delivery.isInstalling()) {
      return;
    }
    if (delivery.lacksState()) {
      startFetch(leader, log.getBaseIndex());
    } else if (remainingAttemptCount > 0) {
      remainingAttemptCount--;
      startFetch(leader, optionalIndex);
      fetchingByChoice = true;
    }
  }

  /** Takes a request of the current term's {@code leader}, and this member's response to it. */
  void handleAppendRequest(String leader, AppendRequest request, AppendResponse.Builder response) {
    if (response.getAccepted()) {
      boolean lagging = response.getMatchIndex() < request.getCommitIndex();
      followingCheckpoint &= lagging;
      choiceMade &= lagging;
      if (!fetchingByChoice && !delivery.lacksState()) {
        checkpoints.cancelFetch();
      }
    } else if (request.getIsAtBase()) {
      followingCheckpoint = false;
      startFetch(leader, request.getPreviousIndex());
    } else if (!followingCheckpoint) {
      considerCheckpoint(request.getCommitIndex() - log.getLastIndex());
    }
  }

  /** A leader holds every entry, and the others wait for it to execute them. */
  void handleElection() {
    remainingAttemptCount = 0;
    checkpoints.cancelFetch();
  }

  /**
   * Installs the verified checkpoint at {@code index}, unless the state has reached it.
   *
   * @param logWasReset whether the log now starts at the checkpoint
   */
  void handleCheckpoint(long index, boolean logWasReset) {
    followingCheckpoint |= logWasReset;
    remainingAttemptCount = 0;
    fetchingByChoice = false;
    settleIncomingCheckpoint(index);
  }

  /** Decides once for each absence. A member that only lags behind its stream never fetches. */
  private void considerCheckpoint(long entryCount) {
    if (choiceMade
        || isReplacingState()
        || entryCount <= context.settings().maxPendingEntries() / PENDING_LIMIT_DIVISOR) {
      return;
    }
    choiceMade = true;
    // The sender's state is larger, but only by what these entries would have to produce here.
    if (context.checkpointStore().getStateBytes() / STATE_BYTES_PER_ENTRY < entryCount) {
      optionalIndex = delivery.getDeliveredIndex() + entryCount / 2;
      remainingAttemptCount = OPTIONAL_ATTEMPT_COUNT;
    }
  }

  private void startFetch(@Nullable String leader, long minimumIndex) {
    if (!checkpoints.isFetching() && !delivery.isInstalling()) {
      fetchingByChoice = false;
      checkpoints.startFetch(
          leader,
          log.getLatestMembership().getVotersList(),
          Math.max(minimumIndex, log.getBaseIndex()));
    }
  }

  private void settleIncomingCheckpoint(long index) {
    if (delivery.getDeliveredIndex() < index) {
      delivery.installCheckpoint(
          index,
          () -> {
            if (!closed) {
              settleIncomingCheckpoint(index);
              onInstalled.run();
            }
          });
      return;
    }
    if (metadata.getContent().getInstallPending()) {
      metadata.update(content -> content.setInstallPending(false));
    }
    checkpoints.deleteIncomingCheckpoint();
  }
}
