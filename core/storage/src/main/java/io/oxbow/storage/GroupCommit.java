package io.oxbow.storage;

import io.oxbow.runtime.EventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;

/**
 * Syncs a {@link SegmentLog} off its owner's loop. Records that are appended during one sync share
 * the next, so the group size follows the load and no timer is needed.
 */
public final class GroupCommit {
  private final SegmentLog log;
  private final Executor syncLoop;
  private final EventLoop ownerLoop;
  private final LongConsumer onDurable;
  private final AtomicBoolean syncQueued = new AtomicBoolean();

  /**
   * Creates the group commit of {@code log}.
   *
   * @param syncLoop runs the syncs; an I/O error there stops the node
   * @param onDurable gets the durable position on {@code ownerLoop} after each sync
   */
  public GroupCommit(
      SegmentLog log, Executor syncLoop, EventLoop ownerLoop, LongConsumer onDurable) {
    this.log = log;
    this.syncLoop = syncLoop;
    this.ownerLoop = ownerLoop;
    this.onDurable = onDurable;
  }

  /** Asks that all records appended so far become durable. Any thread may call it. */
  public void requestSync() {
    if (syncQueued.compareAndSet(false, true)) {
      syncLoop.execute(this::syncLog);
    }
  }

  private void syncLog() {
    syncQueued.set(false);
    // The position is read on delivery, because the owner may truncate a suffix before then.
    log.sync(() -> ownerLoop.execute(() -> onDurable.accept(log.getDurablePosition())));
  }
}
