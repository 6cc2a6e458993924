package io.oxbow.consensus;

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
   * Replaces the state by the synced files in {@code directory}, durably and atomically across a
   * crash, as {@link io.oxbow.storage.Disk#installCheckpoint} does. Entries that were delivered and
   * not yet applied are obsolete. Delivery resumes after {@code appliedIndex} once the future
   * completes. If a crash leaves the old state, this is the first call after the next start.
   */
  CompletableFuture<Void> installCheckpoint(String directory, long appliedIndex);

  /**
   * Opens the checkpoint in {@code directory} with {@link io.oxbow.storage.Disk#openCheckpoint},
   * and returns its applied index. Unlike the other calls, it arrives on any thread and may block.
   */
  long readAppliedIndex(String directory);

  /** Returns the size of the state. It arrives on any thread, but never during an installation. */
  long getStateBytes();
}
