package io.oxbow.commit.execution;

import io.oxbow.commit.state.BatchReads;
import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.RecordKey;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.StateView;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one command's cache misses on many threads. A read that waits for the disk blocks its
 * thread, so their number is the depth of the disk queue, however few commands are in the pipeline.
 * Any thread may use it.
 */
final class StoreFetcher {
  /** Handing a slice to another thread costs about as much as one read from the block cache. */
  private static final int MIN_SLICE_KEY_COUNT = 4;

  private final CommitState state;
  private final Executor threads;
  private final int threadCount;

  StoreFetcher(CommitState state, Executor threads, int threadCount) {
    this.state = state;
    this.threads = threads;
    this.threadCount = threadCount;
  }

  /**
   * Reads the distinct, ascending {@code keys}, of which there must be at least one. No read starts
   * once the records reach {@code maxBytes}.
   *
   * @param onRecord gets each read key's live record, or null, and its index; from several threads
   * @param onFinished runs on the thread that ends last, and sees all that {@code onRecord} did
   */
  void fetchRecords(
      List<RecordKey> keys,
      long maxBytes,
      ObjIntConsumer<@Nullable Effect> onRecord,
      Runnable onFinished) {
    int sliceKeyCount = Math.max(MIN_SLICE_KEY_COUNT, keys.size() / threadCount);
    List<List<RecordKey>> slices = BatchReads.splitKeys(keys, sliceKeyCount);
    AtomicLong remainingBytes = new AtomicLong(maxBytes);
    AtomicInteger pendingSliceCount = new AtomicInteger(slices.size());
    Executor executor = slices.size() == 1 ? Runnable::run : threads;
    int nextIndex = 0;
    for (List<RecordKey> slice : slices) {
      int startIndex = nextIndex;
      nextIndex += slice.size();
      executor.execute(
          () -> {
            @Nullable Effect[] records = readSlice(slice, remainingBytes);
            for (int index = 0; index < records.length; index++) {
              onRecord.accept(records[index], startIndex + index);
            }
            if (pendingSliceCount.decrementAndGet() == 0) {
              onFinished.run();
            }
          });
    }
  }

  /** Slices may see different flushes; the final pass finds all such changes in the cache. */
  private @Nullable Effect[] readSlice(List<RecordKey> keys, AtomicLong remainingBytes) {
    return state.useStore(
        store -> {
          try (StateView view = store.openView()) {
            return BatchReads.readRecords(view, keys, remainingBytes);
          }
        });
  }
}
