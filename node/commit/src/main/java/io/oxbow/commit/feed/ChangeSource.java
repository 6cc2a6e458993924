package io.oxbow.commit.feed;

import io.oxbow.commit.settings.FeedSettings;
import io.oxbow.commit.state.AppliedState;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads changes from memory if they are recent, and else from the log. Owned by the feed loop. */
final class ChangeSource {
  /** Bounds the disk reads of one frame for partitions that rarely change. */
  private static final int MAX_FLUSH_UNITS_PER_READ = 256;

  /** Every subscriber that keeps up has read an epoch after this time. */
  private static final long UNSHARED_CHUNK_MILLIS = 200;

  private final Clock clock;
  private final EventLoop loop;
  private final Executor readers;

  /**
   * For subscribers that are behind. Returning sites queue seconds of work here, for which no
   * query, new upload or subscriber that keeps up may wait.
   */
  private final Executor catchUpReaders;

  private final FeedSettings settings;
  private final FeedLog log;
  private RecentChanges recent;

  ChangeSource(
      Clock clock,
      EventLoop loop,
      Executor readers,
      Executor catchUpReaders,
      FeedSettings settings,
      FeedLog log,
      AppliedState state) {
    this.clock = clock;
    this.loop = loop;
    this.readers = readers;
    this.catchUpReaders = catchUpReaders;
    this.settings = settings;
    this.log = log;
    this.recent = new RecentChanges(state);
  }

  /** Returns the latest state whose changes can be read. */
  AppliedState getState() {
    return recent.getState();
  }

  void addEpoch(Epoch epoch) {
    recent.addEpoch(epoch, clock.getMonotonicMillis());
  }

  void dropOldEpochs() {
    recent.releaseUnsharedChunks(clock.getMonotonicMillis() - UNSHARED_CHUNK_MILLIS);
    recent.dropEpochs(log.getEndCsn(), clock.getMonotonicMillis() - settings.recentMillis());
  }

  /** Starts again from {@code state}, which a checkpoint installed. */
  void reset(AppliedState state) {
    recent = new RecentChanges(state);
  }

  /**
   * Calls {@code onRead} on the feed loop, possibly before returning, with the changes after {@code
   * afterCsn}, or with null if they have been truncated.
   */
  void readChanges(
      List<String> partitions,
      long afterCsn,
      int maxBytes,
      Consumer<@Nullable ChangeRange> onRead) {
    ChangeRange recentRange = recent.read(partitions, afterCsn, maxBytes);
    if (recentRange != null) {
      onRead.accept(recentRange);
      return;
    }
    catchUpReaders.execute(
        () -> {
          ChangeRange range =
              log.read(partitions, afterCsn, Long.MAX_VALUE, maxBytes, MAX_FLUSH_UNITS_PER_READ);
          loop.execute(() -> onRead.accept(range));
        });
  }

  /**
   * The same, up to the first boundary past {@code maxCsn}, with the result of {@code transform},
   * which runs on a reader thread.
   */
  <T> void transformChanges(
      List<String> partitions,
      long afterCsn,
      long maxCsn,
      int maxBytes,
      Function<ChangeRange, T> transform,
      Consumer<@Nullable T> onRead) {
    ChangeRange recentRange = recent.read(partitions, afterCsn, maxBytes);
    boolean keepsUp = recentRange != null && recentRange.getToCsn() >= getState().csn();
    Executor executor = keepsUp ? readers : catchUpReaders;
    executor.execute(
        () -> {
          ChangeRange range =
              recentRange != null
                  ? recentRange.copyPrefix(maxCsn, maxBytes)
                  : log.read(partitions, afterCsn, maxCsn, maxBytes, MAX_FLUSH_UNITS_PER_READ);
          T result = range == null ? null : transform.apply(range);
          loop.execute(() -> onRead.accept(result));
        });
  }
}
