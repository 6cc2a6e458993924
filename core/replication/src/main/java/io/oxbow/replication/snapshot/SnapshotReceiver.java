package io.oxbow.replication.snapshot;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.wire.Position;
import io.oxbow.replication.wire.SnapshotChunk;
import io.oxbow.replication.wire.SnapshotRequest;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches and installs a node's snapshots. Owned by the owner loop; decoding and disk work run on
 * the store loop. Except during a prefetch, nothing else may apply effects to the store while it is
 * active. Views that are open, or opened meanwhile, keep showing the old state.
 *
 * <p>States: idle, transferring (from {@link #startTransfer}), installing (once all is staged). A
 * transfer can be stopped and restarted with another link or target, and keeps its staged chunks.
 */
public final class SnapshotReceiver {
  /** The directory of the node's disk in which chunks are staged. */
  public static final String STAGING_DIRECTORY = StagingLog.DIRECTORY;

  /** Learns, on the owner loop, that the receiver is idle again. */
  public interface Listener {
    /**
     * The store is durably at {@code position}: the target, at the CSN of the sender's view. After
     * a resumed transfer, that CSN may be below the last target's.
     *
     * @param changedKeys every key whose record changed; null if not known
     */
    void onInstalled(Position position, @Nullable ChangedKeys changedKeys);

    /**
     * The sender cannot serve the target or sent invalid data, or the disk lacks space. The store
     * is unchanged.
     */
    void onRefused(String reason);

    /** Precedes {@link #onRefused} if the disk lacks space. */
    default void onSpaceShortage(long neededFreeBytes) {}
  }

  private final EventLoop ownerLoop;
  private final EventLoop storeLoop;
  private final Listener listener;
  private final SnapshotDownload download;
  private @Nullable Transfer transfer;
  private boolean installing;

  /** Creates an idle receiver. {@code storeLoop} blocks for the whole of an installation. */
  public SnapshotReceiver(
      Environment environment,
      Disk disk,
      CommittedStore store,
      EventLoop ownerLoop,
      EventLoop storeLoop,
      SnapshotSettings settings,
      Listener listener) {
    this.ownerLoop = ownerLoop;
    this.storeLoop = storeLoop;
    this.listener = listener;
    download = new SnapshotDownload(environment, disk, store, storeLoop, settings);
    storeLoop.execute(download::scheduleAdoption);
  }

  /**
   * Redoes an installation that a crash interrupted, if any. Call it before using {@code store}.
   *
   * @throws DamagedDataException if the staged chunks are damaged; the store is unusable then
   */
  public static void recoverInstallation(Disk disk, CommittedStore store) {
    SnapshotInstaller.recoverInstallation(disk, store);
  }

  /**
   * Starts bringing the store to {@code target}, in place of any transfer in progress. During an
   * installation it does nothing.
   *
   * @param send sends a request to the sender; it is called on the owner loop
   * @throws MalformedDataException if {@code target} is invalid
   */
  public void startTransfer(Position target, Consumer<SnapshotRequest> send) {
    startAttempt(new Transfer(target, send, null));
  }

  /** Returns whether {@code target} is a later subscription that only adds partitions. */
  public static boolean canPrefetch(Position current, Position target) {
    return current.getHistoryId() == target.getHistoryId()
        && current.getSubscriptionVersion() < target.getSubscriptionVersion()
        && current.getPartitionsCount() < target.getPartitionsCount()
        && target.getPartitionsList().containsAll(current.getPartitionsList());
  }

  /**
   * Like {@link #startTransfer}, but only stages the partitions that the store lacks, while frames
   * go on being applied. A later transfer then fetches just what has changed since.
   *
   * @param onPrefetched called on the owner loop, in place of the listener's {@code onInstalled}
   */
  public void startPrefetch(
      Position target, Consumer<SnapshotRequest> send, Runnable onPrefetched) {
    startAttempt(new Transfer(target, send, onPrefetched));
  }

  private void startAttempt(Transfer started) {
    Position target = started.target;
    if (target.getHistoryId() == 0 || target.getCsn() < 0 || target.getPartitionsCount() == 0) {
      throw new MalformedDataException("snapshot target lacks a history, a CSN or partitions");
    }
    target.getPartitionsList().forEach(WireRanges::checkPartitionName);
    if (!installing) {
      transfer = started;
      storeLoop.execute(() -> download.startAttempt(started));
    }
  }

  /** Takes a chunk from the link of the current transfer. */
  public void onChunk(SnapshotChunk chunk) {
    if (transfer != null) {
      storeLoop.execute(() -> download.handleChunk(chunk));
    }
  }

  /**
   * Stops the transfer, if any, without a call to the listener.
   *
   * @return false if the installation has begun, in which case {@code onInstalled} follows
   */
  @CanIgnoreReturnValue
  public boolean stopTransfer() {
    if (transfer != null) {
      transfer = null;
      storeLoop.execute(download::stopAttempt);
    }
    return !installing;
  }

  public boolean isActive() {
    return transfer != null || installing;
  }

  public SnapshotProgress getProgress() {
    return download.getProgress();
  }

  private void startInstallation(Position position) {
    transfer = null;
    installing = true;
    storeLoop.execute(
        () -> {
          ChangedKeys changedKeys = download.installSnapshot(position);
          ownerLoop.execute(
              () -> {
                installing = false;
                listener.onInstalled(position, changedKeys);
              });
        });
  }

  /** Carries the store loop's results to the owner loop, unless the transfer has been replaced. */
  private final class Transfer implements SnapshotDownload.Attempt {
    private final Position target;
    private final Consumer<SnapshotRequest> send;

    /** Null unless this is a prefetch. */
    private final @Nullable Runnable onPrefetched;

    Transfer(Position target, Consumer<SnapshotRequest> send, @Nullable Runnable onPrefetched) {
      this.onPrefetched = onPrefetched;
      this.target = target;
      this.send = send;
    }

    @Override
    public Position getTarget() {
      return target;
    }

    @Override
    public boolean isPrefetch() {
      return onPrefetched != null;
    }

    @Override
    public void onPrefetched() {
      runIfCurrent(Objects.requireNonNull(onPrefetched));
    }

    @Override
    public void sendRequest(SnapshotRequest request) {
      runIfCurrent(() -> send.accept(request));
    }

    @Override
    public void onStaged(Position position) {
      runIfCurrent(() -> startInstallation(position));
    }

    @Override
    public void onSpaceShortage(long neededFreeBytes) {
      runIfCurrent(() -> listener.onSpaceShortage(neededFreeBytes));
    }

    @Override
    public void onRefused(String reason) {
      runIfCurrent(
          () -> {
            transfer = null;
            listener.onRefused(reason);
          });
    }

    private void runIfCurrent(Runnable task) {
      ownerLoop.execute(
          () -> {
            if (equals(transfer)) {
              task.run();
            }
          });
    }
  }
}
