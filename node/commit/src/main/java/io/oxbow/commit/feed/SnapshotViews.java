package io.oxbow.commit.feed;

import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateCursor;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.Position;
import io.oxbow.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Opens the views that snapshots are sent from. They are views of the store alone, because a
 * transfer may pin one for minutes and must not hold the cache. Owned by the feed loop.
 */
final class SnapshotViews {
  private static final long POLL_MILLIS = 50;

  private final EventLoop loop;
  private final CommitState state;
  private final Consumer<Runnable> runAfterFlush;
  private final long timeoutMillis;
  private int openCount;

  SnapshotViews(
      EventLoop loop, CommitState state, Consumer<Runnable> runAfterFlush, long timeoutMillis) {
    this.loop = loop;
    this.state = state;
    this.runAfterFlush = runAfterFlush;
    this.timeoutMillis = timeoutMillis;
  }

  /** The future never completes if this member does not reach {@code csn} within the timeout. */
  CompletableFuture<StateView> openViewAtLeast(long csn) {
    CompletableFuture<StateView> result = new CompletableFuture<>();
    openCount++;
    tryOpenView(csn, timeoutMillis, result);
    return result;
  }

  /** Runs {@code action} once every view is closed and none is being opened. */
  void runWhenUnused(Runnable action) {
    if (openCount == 0) {
      action.run();
    } else {
      loop.schedule(POLL_MILLIS, () -> runWhenUnused(action));
    }
  }

  private void tryOpenView(long csn, long remainingMillis, CompletableFuture<StateView> result) {
    if (state.getStore().getPosition().getCsn() >= csn) {
      result.complete(new CountedView(state.openStoredView()));
    } else if (remainingMillis <= 0) {
      openCount--;
    } else {
      Runnable retry = () -> tryOpenView(csn, remainingMillis - POLL_MILLIS, result);
      if (state.getApplied().csn() >= csn) {
        runAfterFlush.accept(() -> loop.execute(retry));
      } else {
        loop.schedule(POLL_MILLIS, retry);
      }
    }
  }

  private final class CountedView implements StateView {
    private final StateView view;
    private boolean closed;

    CountedView(StateView view) {
      this.view = view;
    }

    @Override
    public Position getPosition() {
      return view.getPosition();
    }

    @Override
    public long getTombstoneHorizon() {
      return view.getTombstoneHorizon();
    }

    @Override
    public @Nullable Effect get(RecordKey key) {
      return view.get(key);
    }

    @Override
    public StateCursor openCursor(KeyRange range, StateCursor.Direction direction) {
      return view.openCursor(range, direction);
    }

    @Override
    public void close() {
      if (!closed) {
        closed = true;
        openCount--;
        view.close();
      }
    }
  }
}
