package io.oxbow.commit.execution.supply;

import com.google.protobuf.InvalidProtocolBufferException;
import io.oxbow.commit.cache.ValueBatch;
import io.oxbow.commit.execution.records.StoreFetcher;
import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.engine.write.Write;
import io.oxbow.replication.Blocks;
import io.oxbow.replication.wire.Block;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.runtime.Metrics;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Reads the cold keys of the blocks that get no hint, and gives the records to every member through
 * a {@link StoreVerifier}, so that two disks are read in place of five. A block does not wait for
 * this: it is ordered meanwhile, and a member that lacks a record in the block's turn reads its own
 * store. So no queue forms here that admission does not see. Owned by the main loop.
 */
public final class ValueSupplier {
  /** Far less than ordering takes under load. Longer batches share more of their fixed cost. */
  private static final long BATCH_INTERVAL_MILLIS = 3;

  /** Further batches would be too late, and are dropped. */
  private static final int MAX_RUNNING_COUNT = 4;

  private static final int MAX_BATCH_RAW_BYTES = 512 << 10;

  /** The reads that the other members must save to repay a message, and a write's extra runs. */
  private static final double MIN_READS_PER_BATCH = 1;

  private static final double MIN_READS_PER_WRITE = 0.1;

  /** While batches do not repay their cost, one in this many runs, to detect a change. */
  private static final int SAMPLING_INTERVAL = 32;

  /** The gain is an average over about this many batches. */
  private static final int GAIN_SAMPLE_COUNT = 8;

  private final Clock clock;
  private final EventLoop loop;
  private final Executor workers;
  private final CommitState state;
  private final StoreFetcher fetcher;
  private final Consumer<ValueBatch> publishValues;
  private final Metrics.Counter suppliedRecords;
  private final Metrics.Counter droppedBatches;
  private final Deque<WriteExecutor> idleExecutors = new ConcurrentLinkedDeque<>();
  private final AtomicInteger runningCount = new AtomicInteger();
  private final UnpredictedReads unpredictedReads = new UnpredictedReads();
  private List<byte[]> payloads = new ArrayList<>();
  private long lastBatchMillis;
  private long batchCount;

  /** The reads of recent batches beyond those that repay them. A lost update does no harm. */
  private volatile double averageGain;

  public ValueSupplier(
      Environment environment,
      CommitState state,
      StoreFetcher fetcher,
      Consumer<ValueBatch> publishValues) {
    clock = environment.getClock();
    loop = environment.getMainLoop();
    workers = environment.createWorkerPool("commit-supply", MAX_RUNNING_COUNT);
    this.state = state;
    this.fetcher = fetcher;
    this.publishValues = publishValues;
    Metrics metrics = environment.getMetrics();
    suppliedRecords =
        metrics.getCounter("commit_supplied_records", "Records read here for all members");
    droppedBatches =
        metrics.getCounter(
            "commit_dropped_value_batches", "Batches whose records were not read, for overload");
  }

  /** Adds an encoded {@link Block} that is on its way to the leader. */
  public void addBlock(byte[] payload) {
    if (payloads.isEmpty()) {
      long dueMillis = lastBatchMillis + BATCH_INTERVAL_MILLIS - clock.getMonotonicMillis();
      loop.schedule(Math.clamp(dueMillis, 0, BATCH_INTERVAL_MILLIS), this::startBatch);
    }
    payloads.add(payload);
  }

  private void startBatch() {
    List<byte[]> batch = payloads;
    payloads = new ArrayList<>();
    lastBatchMillis = clock.getMonotonicMillis();
    if (averageGain < 0 && ++batchCount % SAMPLING_INTERVAL != 0) {
      return;
    }
    if (runningCount.get() >= MAX_RUNNING_COUNT) {
      droppedBatches.increment();
      return;
    }
    runningCount.incrementAndGet();
    workers.execute(() -> supplyValues(decodeWrites(batch)));
  }

  private void supplyValues(List<Write> writes) {
    WriteExecutor executor =
        Objects.requireNonNullElseGet(idleExecutors.poll(), WriteExecutor::createForCommitGroup);
    new ColdKeySearch(state, fetcher, executor, unpredictedReads)
        .findValues(
            writes,
            batch -> {
              if (!batch.records().isEmpty()) {
                publishValues.accept(batch);
                suppliedRecords.add(batch.records().size());
              }
              // A filter in memory proves most absences.
              long readCount = batch.records().stream().filter(each -> !each.isDeletion()).count();
              double gain = readCount - MIN_READS_PER_BATCH - MIN_READS_PER_WRITE * writes.size();
              double average = averageGain;
              averageGain = average + (gain - average) / GAIN_SAMPLE_COUNT;
              idleExecutors.push(executor);
              runningCount.decrementAndGet();
            });
  }

  public static List<Write> decodeWrites(List<byte[]> batch) {
    List<Write> writes = new ArrayList<>();
    long rawBytes = 0;
    for (byte[] payload : batch) {
      try {
        Block block = Block.parseFrom(payload);
        if (rawBytes + block.getRawBytes() <= MAX_BATCH_RAW_BYTES) {
          rawBytes += block.getRawBytes();
          Blocks.decodeEntries(block)
              .forEach(entry -> writes.addAll(entry.decodeWellFormedWrites()));
        }
      } catch (InvalidProtocolBufferException | MalformedDataException _) {
        // The members skip the block in its turn.
      }
    }
    return writes;
  }
}
