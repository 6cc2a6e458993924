package io.oxbow.commit.requests;

import io.oxbow.commit.state.CommitState;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.service.Refusal;
import java.util.function.Consumer;

/**
 * Waits until the store has a CSN, and closes the open flush unit early to that end. Small flush
 * units cost a drain more, so such flushes take at most a tenth of the time. Main loop.
 */
final class FlushRequests {
  private static final int PAUSE_PER_FLUSH_TIME = 9;
  private static final long POLL_MILLIS = 5;

  private final Clock clock;
  private final EventLoop loop;
  private final CommitState state;
  private final Consumer<Runnable> runAfterFlush;
  private final FlushWaits waits;
  private long nextFlushMillis = Long.MIN_VALUE;

  FlushRequests(
      Environment environment,
      CommitState state,
      ViewReads reads,
      Consumer<Runnable> runAfterFlush) {
    waits = new FlushWaits(environment, reads::acceptsRequests, POLL_MILLIS);
    this.clock = environment.getClock();
    this.loop = environment.getMainLoop();
    this.state = state;
    this.runAfterFlush = runAfterFlush;
  }

  /** Runs {@code action} once the store has {@code csn}, which this member has executed. */
  void awaitStoredCsn(long csn, Runnable action, Consumer<Refusal> onRefused) {
    waits.awaitFlush(() -> requestFlushThrough(csn), action, onRefused);
  }

  /** Returns true if the store has {@code csn} already. */
  private boolean requestFlushThrough(long csn) {
    if (state.getStore().getPosition().getCsn() >= csn) {
      return true;
    }
    long startMillis = clock.getMonotonicMillis();
    if (startMillis >= nextFlushMillis) {
      nextFlushMillis = Long.MAX_VALUE;
      runAfterFlush.accept(() -> loop.execute(() -> startPause(startMillis)));
    }
    return false;
  }

  private void startPause(long flushStartMillis) {
    long nowMillis = clock.getMonotonicMillis();
    nextFlushMillis = nowMillis + PAUSE_PER_FLUSH_TIME * Math.max(1, nowMillis - flushStartMillis);
  }
}
