package io.oxbow.consensus;

import io.oxbow.consensus.wire.AppendRequest;
import io.oxbow.consensus.wire.AppendResponse;
import io.oxbow.consensus.wire.DownloadProgress;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a member fetches a checkpoint, and installs it. It must if the leader no longer
 * retains the entries that it lacks, or if its state ends before its log starts. It also does if
 * that is faster than executing the entries, and falls back on them if the fetches fail. Owned by
 * the Raft loop.
 */
final class CheckpointCatchUp {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointCatchUp.class);

  /** Up to the pending limit divided by this, entries are always executed. */
  private static final int PENDING_LIMIT_DIVISOR = 4;

  /** From the pending limit times this, installing the changes is faster whatever the state. */
  private static final int INCREMENTAL_PENDING_FACTOR = 4;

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
  private boolean choiceAllowsFull;
  private boolean choiceMade;
  private boolean fetchingByChoice;

  /** The log starts at a checkpoint, and has not reached the leader's commit index since. */
  private boolean followingCheckpoint;

  private boolean discarding;
  private boolean closed;

  CheckpointCatchUp(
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
    DownloadProgress progress = IncomingCheckpoint.readProgress(context.disk());
    if (progress != null && progress.getAppliedIndex() > delivery.getDeliveredIndex()) {
      checkpoints.resumeFetch(progress);
      fetchingByChoice = true;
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

  /** Returns whether the state reaches the log, or will once an installation ends. */
  boolean hasState() {
    return !discarding && (!delivery.lacksState() || delivery.isInstalling());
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
      startFetch(leader, log.getBaseIndex(), true);
    } else if (remainingAttemptCount > 0) {
      remainingAttemptCount--;
      startFetch(leader, optionalIndex, choiceAllowsFull);
      fetchingByChoice = true;
    } else {
      fetchingByChoice = false;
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
      startFetch(leader, request.getPreviousIndex(), true);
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

  /**
   * Makes room for a full copy by discarding the state, as a repair does. The log, the term and the
   * vote stay, so the restart rule sees neither an old disk nor an empty one.
   *
   * @param isStateSuperseded whether a majority of the voters has reached the copy's index
   * @param onDiscarded is called before anything is delivered to the empty state
   */
  void handleSpaceShortage(
      @Nullable String leader,
      long index,
      long missingBytes,
      boolean isStateSuperseded,
      Runnable onDiscarded) {
    if (fetchingByChoice) {
      remainingAttemptCount = 0;
      checkpoints.cancelFetch();
      return;
    }
    if (!isStateSuperseded || context.checkpointStore().getDiscardableBytes() < missingBytes) {
      LOG.error("{} lacks {} bytes of free space for a checkpoint", context.name(), missingBytes);
      return;
    }
    LOG.warn("{} discards its state to make room for a checkpoint", context.name());
    context.incrementCounter(
        "consensus_discarded_states", "States that were discarded to make room for a full copy");
    checkpoints.cancelFetch();
    checkpoints.discardOutgoingCheckpoint();
    discarding = true;
    delivery.discardState(
        () -> {
          discarding = false;
          if (!closed) {
            onDiscarded.run();
            startFetch(leader, index, true);
          }
        });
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
    chooseCheckpoint(
        entryCount, context.checkpointStore().getStateBytes() / STATE_BYTES_PER_ENTRY < entryCount);
  }

  private void chooseCheckpoint(long entryCount, boolean allowsFull) {
    if (allowsFull
        || (entryCount > (long) INCREMENTAL_PENDING_FACTOR * context.settings().maxPendingEntries()
            && context.checkpointStore().getDurablePosition() > 0)) {
      optionalIndex = delivery.getDeliveredIndex() + entryCount / 2;
      remainingAttemptCount = OPTIONAL_ATTEMPT_COUNT;
      choiceAllowsFull = allowsFull;
    }
  }

  private void startFetch(@Nullable String leader, long minimumIndex, boolean allowsFull) {
    if (!checkpoints.isFetching() && !delivery.isInstalling()) {
      fetchingByChoice = false;
      checkpoints.startFetch(
          leader,
          log.getLatestMembership(),
          Math.max(minimumIndex, log.getBaseIndex()),
          allowsFull);
    }
  }

  private void settleIncomingCheckpoint(long index) {
    long startIndex = delivery.getDeliveredIndex();
    if (startIndex >= index) {
      releaseIncomingCheckpoint();
      return;
    }
    delivery.installCheckpoint(
        index,
        () -> {
          if (closed) {
            return;
          }
          releaseIncomingCheckpoint();
          // Entries have arrived meanwhile. Each round halves them, so the rounds end.
          long entryCount = log.getLastIndex() - index;
          if (delivery.getDeliveredIndex() == index && entryCount < (index - startIndex) / 2) {
            chooseCheckpoint(entryCount, false);
          }
          onInstalled.run();
        });
  }

  private void releaseIncomingCheckpoint() {
    if (metadata.getContent().getInstallPending()) {
      metadata.update(content -> content.setInstallPending(false));
    }
    checkpoints.deleteIncomingCheckpoint();
  }
}
