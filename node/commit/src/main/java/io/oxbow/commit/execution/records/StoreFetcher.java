package io.oxbow.commit.execution.records;

import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.state.Effect;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one command's cache misses as a batch. A store that overlaps its reads gets them all on the
 * caller's thread. Otherwise each read blocks a thread, so they are split over many. Any thread may
 * use it.
 */
public final class StoreFetcher {
  /** Handing a slice to another thread costs about as much as one read from the block cache. */
  private static final int MIN_SLICE_KEY_COUNT = 4;

  private final CommitState state;
  private final Executor threads;
  private final int threadCount;

  public StoreFetcher(CommitState state, Executor threads, int threadCount) {
    this.state = state;
    this.threads = threads;
    this.threadCount = threadCount;
  }

  /**
   * Reads the distinct, ascending {@code keys}, of which there must be at least one. It leaves keys
   * out once the records reach {@code maxBytes}.
   *
   * @param onRecord gets each read key's live record, or null, and its index; from several threads
   * @param onFinished runs on the thread that ends last, and sees all that {@code onRecord} did
   */
  public void fetchRecords(
      List<RecordKey> keys,
      long maxBytes,
      ObjIntConsumer<@Nullable Effect> onRecord,
      Runnable onFinished) {
    int sliceCount =
        state.useStore(store -> store.getKeyValueStore().overlapsReads())
            ? 1
            : Math.clamp(keys.size() / MIN_SLICE_KEY_COUNT, 1, threadCount);
    AtomicLong remainingBytes = new AtomicLong(maxBytes);
    AtomicInteger pendingSliceCount = new AtomicInteger(sliceCount);
    Executor executor = sliceCount == 1 ? Runnable::run : threads;
    for (long slice = 0; slice < sliceCount; slice++) {
      int start = (int) (keys.size() * slice / sliceCount);
      int end = (int) (keys.size() * (slice + 1) / sliceCount);
      executor.execute(
          () -> {
            List<@Nullable Effect> records = readSlice(keys.subList(start, end), remainingBytes);
            for (int index = 0; index < records.size(); index++) {
              onRecord.accept(records.get(index), start + index);
            }
            if (pendingSliceCount.decrementAndGet() == 0) {
              onFinished.run();
            }
          });
    }
  }

  /** Slices may see different flushes; the final pass finds all such changes in the cache. */
  private List<@Nullable Effect> readSlice(List<RecordKey> keys, AtomicLong remainingBytes) {
    List<@Nullable Effect> records =
        state.useStore(store -> store.getLeadingRecords(keys, remainingBytes.get()));
    for (Effect record : records) {
      remainingBytes.addAndGet(record == null ? 0 : -record.getSizeBytes());
    }
    return records;
  }
}
