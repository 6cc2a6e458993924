package io.oxbow.commit.requests;

import io.oxbow.api.ErrorCode;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.service.Refusal;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Lets a read wait until executed commands have reached the write log or the store. A stalled
 * member refuses it, so that it frees its lease or its slot, and its client tries another member.
 * Owned by the main loop.
 */
final class FlushWaits {
  /** Four times the default of {@code pipeline.generation_millis}. */
  private static final long TIMEOUT_MILLIS = 20_000;

  private final Clock clock;
  private final EventLoop loop;
  private final BooleanSupplier acceptsRequests;
  private final long pollMillis;

  FlushWaits(Environment environment, BooleanSupplier acceptsRequests, long pollMillis) {
    this.clock = environment.getClock();
    this.loop = environment.getMainLoop();
    this.acceptsRequests = acceptsRequests;
    this.pollMillis = pollMillis;
  }

  /** Calls either {@code onFlushed}, at once if {@code isFlushed}, or {@code onRefused}. */
  void awaitFlush(BooleanSupplier isFlushed, Runnable onFlushed, Consumer<Refusal> onRefused) {
    pollFlush(clock.getMonotonicMillis() + TIMEOUT_MILLIS, isFlushed, onFlushed, onRefused);
  }

  private void pollFlush(
      long deadlineMillis,
      BooleanSupplier isFlushed,
      Runnable onFlushed,
      Consumer<Refusal> onRefused) {
    if (isFlushed.getAsBoolean()) {
      onFlushed.run();
    } else if (!acceptsRequests.getAsBoolean()) {
      onRefused.accept(ViewReads.createNotReady());
    } else if (clock.getMonotonicMillis() >= deadlineMillis) {
      onRefused.accept(
          new Refusal(
              ErrorCode.NOT_READY,
              "this member has not flushed the requested commits within "
                  + TIMEOUT_MILLIS
                  + " ms"));
    } else {
      loop.schedule(pollMillis, () -> pollFlush(deadlineMillis, isFlushed, onFlushed, onRefused));
    }
  }
}
