package io.oxbow.consensus;

import io.oxbow.runtime.TransferControl;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * The state machine's part in bringing up a member that is behind the retained log. Calls arrive on
 * the loop of the {@link LogListener}, in order with its calls. Any thread may complete the
 * futures; a failed one stops the node. Directories are paths of the member's disk.
 */
public interface CheckpointStore {
  /**
   * Writes a consistent copy of the state, as plain files, into {@code directory}, which is absent.
   *
   * @return the applied index of the copy, which is at least the last durable index reported
   */
  CompletableFuture<Long> createCheckpoint(String directory);

  /**
   * Like {@link #createCheckpoint}, but with only the changes after another member's {@link
   * #getDurablePosition}.
   *
   * @return nothing if those changes are not retained
   */
  CompletableFuture<OptionalLong> createIncrementalCheckpoint(String directory, long afterPosition);

  /**
   * Durably brings the state to the checkpoint in {@code directory}, whose files are synced.
   * Entries that were delivered and not yet applied are obsolete. A crash must leave the state at
   * some index; if that precedes the log, this is the first call after the next start.
   *
   * @return the index after which delivery resumes. It is {@code appliedIndex}, unless the
   *     checkpoint is incremental and the state has since fallen behind its start
   */
  CompletableFuture<Long> installCheckpoint(String directory, long appliedIndex);

  /**
   * Replaces the state by an empty one, to make room for a full copy. A majority of the voters has
   * a newer state. Entries that were delivered and not yet applied are obsolete.
   */
  CompletableFuture<Void> discardState();

  /**
   * Returns a position in the state machine's own terms that no crash takes it behind, or 0 if it
   * needs a full copy. It arrives on any thread, and must not block.
   */
  long getDurablePosition();

  /**
   * Opens the checkpoint in {@code directory} without changing it, and returns its applied index.
   * Unlike the other calls, it arrives on any thread and may block.
   */
  long readAppliedIndex(String directory);

  /** Returns the size of the state. It arrives on any thread, but never during an installation. */
  long getStateBytes();

  /** Like {@link #getStateBytes}, for the space that {@link #discardState} would free. */
  long getDiscardableBytes();

  /** Returns what paces outgoing checkpoints, and shows downloads. It arrives on any thread. */
  default TransferControl getTransferControl() {
    return TransferControl.NONE;
  }
}
