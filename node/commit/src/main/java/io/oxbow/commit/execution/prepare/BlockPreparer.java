package io.oxbow.commit.execution.prepare;

import com.google.protobuf.ByteString;
import io.oxbow.commit.execution.prepare.HintProducer.Preparation;
import io.oxbow.commit.execution.records.Predecessor;
import io.oxbow.commit.execution.records.PreparedChanges;
import io.oxbow.commit.execution.records.WorkingSet;
import io.oxbow.commit.log.Command;
import io.oxbow.commit.settings.PipelineSettings;
import io.oxbow.commit.state.StateDurations;
import io.oxbow.replication.Blocks;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.Metrics;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The stage that a link's blocks pass before they are ordered. It has a large block speculated on
 * top of the link's earlier ones, and releases the block once its hint is published. That work has
 * threads of its own and is outside the ordered pipeline, so no live write waits for it.
 *
 * <p>Links are served in the {@link BacklogOrder}, each as far ahead as it may be, so that the
 * records of few sites share the store's block cache. That order can take effect only here, so no
 * block is prepared while enough others are queued at their verifiers or the leader. A stale key
 * stays so for as long as each block is prepared on the previous one's speculation, so a link
 * yields to the others after such a chain. A block is released once a second member has confirmed
 * its hint. Owned by the main loop.
 */
public final class BlockPreparer {
  /** Beyond this many unapplied blocks, only a link that has none gets a block prepared. */
  private static final int MAX_UNAPPLIED_BLOCK_COUNT = 48;

  /** After a chain of this many blocks, a link goes last until they have been applied. */
  private static final int MAX_CHAIN_LENGTH = 8;

  /** Every member stores the hints of all five, which are smaller than their blocks' changes. */
  private static final int MEMBERS_PER_HINT_STORE = 5;

  /** Bounds the speculated records that are kept for later blocks. */
  private static final long MAX_RETAINED_BYTES = 64 << 20;

  /** A block that is not applied by then counts as lost, or as covered by a checkpoint. */
  private static final long APPLY_TIMEOUT_MILLIS = 5_000;

  /**
   * After this many checks without a finished preparation, as on a stalled disk, each further check
   * lets one block of each link pass without a hint. A pause of the process delays the checks too.
   */
  private static final int STALLED_CHECK_COUNT = 4;

  /** Backlog counts as present for this long after its latest block has arrived. */
  private static final long BACKLOG_TIMEOUT_MILLIS = 1_000;

  private static final long TIMEOUT_CHECK_MILLIS = 500;

  /**
   * The blocks that may be queued at the leader while all allowed preparations run. Fewer would
   * leave the leader without a block whenever a preparation is slow.
   */
  private static final int MAX_QUEUED_BLOCK_COUNT = 6;

  /**
   * Preparations delay the ordered commands in spite of their low priority. So the share of the
   * preparers that may run falls as the execution delay rises between these bounds. See
   * journal/storm-order.md.
   */
  private static final double MIN_THROTTLING_DELAY_MICROS = 10_000;

  private static final double MAX_THROTTLING_DELAY_MICROS = 35_000;
  private static final double MIN_RUNNING_SHARE = 0.375;

  /**
   * With more preparations, their sites' blocks overflow the store's cache. See
   * journal/storm-0.8.md.
   */
  private static final double MAX_RUNNING_SHARE = 0.625;

  /** A leader reports its queue at least ten times as often. Without one, nothing is queued. */
  private static final long QUEUED_COUNT_TIMEOUT_MILLIS = 1_000;

  private record WaitingBlock(Command.Section section, boolean isLive, Runnable onPrepared) {}

  /** A block that may be ordered after {@code confirmation} and the link's earlier blocks. */
  private record HeldBlock(
      CompletableFuture<Void> confirmation, boolean isPrepared, Runnable onPrepared) {}

  /** What keeps a further preparation from starting. */
  private enum Limit {
    UPLOADS,
    LOOKAHEAD,
    LEADER,
    THREADS
  }

  /** {@code changes} is null if no later block may be prepared on this one. */
  private record UnappliedBlock(
      ByteString digest, long deadlineMillis, @Nullable Predecessor changes, long retainedBytes) {}

  private final Clock clock;
  private final EventLoop loop;
  private final HintProducer producer;
  private final IntSupplier executionDelayMicros;

  /** Gets the payload of each block that is released without a hint. */
  private final Consumer<byte[]> supplyValues;

  private final Executor workers;
  private final int minBlockBytes;
  private final int maxRunningCount;

  /**
   * Beyond these retained bytes, only a link with no unapplied block gets one prepared. More would
   * * not fit the memory of a {@link io.oxbow.commit.hints.HintStore}.
   */
  private final long maxLookaheadBytes;

  private final Metrics.Counter preparedBlocks;
  private final Metrics.Counter bypassedBlocks;
  private final Metrics.Histogram preparationLatency;
  private final StateDurations<Limit> limits;
  private final BacklogOrder order;
  private final PreparationPace pace = new PreparationPace();
  private final Set<UploadStream> streams = new LinkedHashSet<>();

  /** The streams whose first block awaits a worker, in the order in which they began to wait. */
  private final Set<UploadStream> startable = new LinkedHashSet<>();

  /** The stream of each unapplied block. The executor loop reads it. */
  private final Map<ByteString, UploadStream> streamsByDigest = new ConcurrentHashMap<>();

  private int runningCount;
  private int unappliedCount;

  /** The prepared blocks that await a confirmation, their own or an earlier block's. */
  private int heldCount;

  /** The leader's last count, and one for each block that has been released since. */
  private int queuedBlockCount;

  private long queuedCountExpiryMillis = Long.MIN_VALUE;

  private long retainedBytes;

  private int checkCountWithoutProgress;
  private long backlogEndMillis = Long.MIN_VALUE;

  public BlockPreparer(
      Environment environment,
      PipelineSettings settings,
      HintProducer producer,
      IntSupplier executionDelayMicros,
      Consumer<byte[]> supplyValues) {
    this.supplyValues = supplyValues;
    this.clock = environment.getClock();
    this.loop = environment.getMainLoop();
    this.producer = producer;
    this.executionDelayMicros = executionDelayMicros;
    order = new BacklogOrder(clock);
    maxRunningCount = settings.workerThreadCount();
    workers =
        producer.readsOnCallingThread()
            ? environment.createIdlePool("commit-prepare", maxRunningCount)
            : environment.createBackgroundPool("commit-prepare", maxRunningCount);
    minBlockBytes = settings.preparedBlockBytes();
    maxLookaheadBytes =
        Math.min(MAX_RETAINED_BYTES, settings.getHintStoreBytes() / MEMBERS_PER_HINT_STORE);
    Metrics metrics = environment.getMetrics();
    preparedBlocks =
        metrics.getCounter(
            "commit_prepared_blocks", "Blocks speculated here before they were ordered");
    bypassedBlocks =
        metrics.getCounter("commit_bypassed_blocks", "Large blocks released without preparation");
    preparationLatency =
        metrics.getHistogram("commit_preparation", "A block's time at its preparer");
    limits =
        new StateDurations<>(
            clock,
            metrics,
            "commit_preparer",
            "The time for which preparation was limited by",
            Limit.UPLOADS);
    metrics.registerGauge(
        "commit_unapplied_blocks",
        "Blocks prepared here and not yet executed",
        () -> unappliedCount);
    loop.schedule(TIMEOUT_CHECK_MILLIS, this::checkTimeouts);
  }

  /** The blocks of one upload link, in order. */
  public final class UploadStream {
    private final String replicaSet;
    private final BacklogOrder.Backlog backlog = order.createBacklog();
    private final Queue<WaitingBlock> waiting = new ArrayDeque<>();
    private final Queue<HeldBlock> held = new ArrayDeque<>();
    private final Deque<UnappliedBlock> unapplied = new ArrayDeque<>();

    /** The first waiting block, while it is being prepared. */
    private @Nullable WaitingBlock running;

    /** The blocks that have been prepared since one was prepared on the applied state alone. */
    private int chainLength;

    private UploadStream(String replicaSet) {
      this.replicaSet = replicaSet;
    }

    /**
     * Returns whether this link's backlog gets hints, and is among the earliest, which are being
     * served.
     */
    public boolean isServed() {
      return chainLength > 0
          && streams.stream().filter(other -> other.backlog.arrivedBefore(backlog)).count()
              < maxRunningCount;
    }

    public BacklogOrder.Backlog getBacklog() {
      return backlog;
    }

    /**
     * Calls {@code onPrepared}, perhaps at once, when the block and all earlier ones may be
     * ordered.
     */
    public void addBlock(byte[] payload, boolean isLive, Runnable onPrepared) {
      Command.Section section =
          new Command.Section(Command.Kind.UPLOAD, replicaSet, /* submitterId= */ 0, payload);
      if (!isLive) {
        backlogEndMillis = clock.getMonotonicMillis() + BACKLOG_TIMEOUT_MILLIS;
      }
      waiting.add(new WaitingBlock(section, isLive, onPrepared));
      releaseUnpreparedBlocks();
      if (waiting.size() == 1) {
        startPreparations();
      }
    }

    /** Drops the waiting blocks, whose callbacks then never run. */
    public void close() {
      backlog.setUnsentWriteCount(0);
      waiting.clear();
      heldCount -= (int) held.stream().filter(HeldBlock::isPrepared).count();
      held.clear();
      running = null;
      while (!unapplied.isEmpty()) {
        removeOldestBlock();
      }
      startable.remove(this);
      streams.remove(this);
    }

    /** Releases the first blocks as long as they get no hint, and queues for a worker otherwise. */
    private void releaseUnpreparedBlocks() {
      while (running == null && !waiting.isEmpty()) {
        WaitingBlock block = waiting.element();
        // A live block must not wait for backlog, at the low priority of these workers.
        boolean mayWait =
            !block.isLive() || (clock.getMonotonicMillis() >= backlogEndMillis && !isStalled());
        if (mayWait && block.section().isLargeBlock(minBlockBytes)) {
          startable.add(this);
          return;
        }
        releaseFirstBlock();
      }
    }

    private void releaseFirstBlock() {
      WaitingBlock block = waiting.remove();
      running = null;
      startable.remove(this);
      bypassedBlocks.add(block.section().isLargeBlock(minBlockBytes) ? 1 : 0);
      supplyValues.accept(block.section().payload());
      holdBlock(
          new HeldBlock(CompletableFuture.allOf(), /* isPrepared= */ false, block.onPrepared()));
    }

    private void holdBlock(HeldBlock block) {
      held.add(block);
      heldCount += block.isPrepared() ? 1 : 0;
      if (block.confirmation().isDone()) {
        releaseHeldBlocks();
      } else {
        var _ =
            block
                .confirmation()
                .thenRunAsync(
                    () -> {
                      releaseHeldBlocks();
                      startPreparations();
                    },
                    loop);
      }
    }

    private void releaseHeldBlocks() {
      while (!held.isEmpty() && held.element().confirmation().isDone()) {
        HeldBlock block = held.remove();
        heldCount -= block.isPrepared() ? 1 : 0;
        queuedBlockCount += block.isPrepared() ? 1 : 0;
        block.onPrepared().run();
      }
    }

    private boolean mayStartPreparation() {
      return unapplied.isEmpty()
          || (unapplied.size() <= WorkingSet.MAX_PREDECESSOR_COUNT
              && unapplied.getLast().changes() != null
              && needsLookahead());
    }

    private boolean needsLookahead() {
      return unappliedCount < MAX_UNAPPLIED_BLOCK_COUNT && retainedBytes < maxLookaheadBytes;
    }

    private boolean hasLongChain() {
      return !unapplied.isEmpty() && chainLength >= MAX_CHAIN_LENGTH;
    }

    private void startPreparation() {
      WaitingBlock block = waiting.element();
      boolean keepsChanges = needsLookahead();
      backlog.recordPreparation();
      chainLength = unapplied.isEmpty() ? 1 : chainLength + 1;
      runningCount++;
      running = block;
      List<Predecessor> predecessors =
          unapplied.reversed().stream()
              .map(UnappliedBlock::changes)
              .filter(Objects::nonNull)
              .toList();
      long startNanos = clock.getMonotonicNanos();
      workers.execute(
          () ->
              producer.prepareBlock(
                  block.section(),
                  predecessors,
                  keepsChanges,
                  preparation ->
                      loop.execute(() -> finishPreparation(this, block, preparation, startNanos))));
    }

    private void releasePreparedBlock(Preparation preparation) {
      PreparedChanges changes = preparation.changes();
      if (changes != null && retainedBytes + changes.getSizeBytes() > MAX_RETAINED_BYTES) {
        changes = null;
      }
      UnappliedBlock block =
          new UnappliedBlock(
              preparation.blockDigest(),
              clock.getMonotonicMillis() + APPLY_TIMEOUT_MILLIS,
              changes,
              changes == null ? 0 : changes.getSizeBytes());
      unapplied.add(block);
      streamsByDigest.put(block.digest(), this);
      unappliedCount++;
      retainedBytes += block.retainedBytes();
      running = null;
      holdBlock(
          new HeldBlock(
              preparation.confirmation(), /* isPrepared= */ true, waiting.remove().onPrepared()));
      releaseUnpreparedBlocks();
    }

    private void removeBlocksThrough(ByteString digest) {
      while (unapplied.stream().anyMatch(block -> block.digest().equals(digest))) {
        removeOldestBlock();
      }
    }

    private void removeOldestBlock() {
      UnappliedBlock block = unapplied.remove();
      streamsByDigest.remove(block.digest(), this);
      retainedBytes -= block.retainedBytes();
      unappliedCount--;
    }
  }

  public UploadStream openStream(String replicaSet) {
    UploadStream stream = new UploadStream(replicaSet);
    streams.add(stream);
    return stream;
  }

  /** Sets the number of this member's backlog blocks that are queued at the leader. */
  public void setQueuedBlockCount(int count) {
    boolean hasFallen = count < queuedBlockCount;
    queuedBlockCount = count;
    queuedCountExpiryMillis = clock.getMonotonicMillis() + QUEUED_COUNT_TIMEOUT_MILLIS;
    if (hasFallen) {
      startPreparations();
    }
  }

  /** Returns the time that recent preparations took for each MiB of blocks, or 0 without any. */
  public int getMicrosPerMebibyte() {
    return isStalled() ? Integer.MAX_VALUE : pace.getMicrosPerMebibyte(clock.getMonotonicMillis());
  }

  private boolean isStalled() {
    return checkCountWithoutProgress >= STALLED_CHECK_COUNT;
  }

  /** Reports that the blocks with these digests have had their turn. Any thread may call this. */
  public void reportApplied(List<ByteString> blockDigests) {
    for (ByteString digest : blockDigests) {
      UploadStream stream = streamsByDigest.get(digest);
      if (stream != null) {
        loop.execute(
            () -> {
              stream.removeBlocksThrough(digest);
              startPreparations();
            });
      }
    }
  }

  /** Uploads of small blocks are queued too, and must not stop the preparation. */
  private int countQueuedBlocks() {
    return clock.getMonotonicMillis() < queuedCountExpiryMillis
        ? Math.min(queuedBlockCount, unappliedCount)
        : 0;
  }

  private int computeRunningLimit() {
    double throttledShare =
        (executionDelayMicros.getAsInt() - MIN_THROTTLING_DELAY_MICROS)
            / (MAX_THROTTLING_DELAY_MICROS - MIN_THROTTLING_DELAY_MICROS);
    double share =
        Math.clamp(
            1 - (1 - MIN_RUNNING_SHARE) * throttledShare, MIN_RUNNING_SHARE, MAX_RUNNING_SHARE);
    return (int) Math.ceil(share * maxRunningCount);
  }

  private void startPreparations() {
    int runningLimit = computeRunningLimit();
    while (runningCount < runningLimit && !isStalled()) {
      // The verifiers work on as many blocks at once as the preparers. Further ones are queued.
      int queuedCount = countQueuedBlocks() + Math.max(0, heldCount - runningLimit);
      if (runningCount + queuedCount >= runningLimit + MAX_QUEUED_BLOCK_COUNT) {
        limits.enterState(Limit.LEADER);
        return;
      }
      Optional<UploadStream> next =
          startable.stream()
              .filter(UploadStream::mayStartPreparation)
              .min(
                  Comparator.comparing(UploadStream::hasLongChain)
                      .thenComparing(UploadStream::getBacklog, order.createComparator()));
      if (next.isEmpty()) {
        limits.enterState(startable.isEmpty() ? Limit.UPLOADS : Limit.LOOKAHEAD);
        return;
      }
      startable.remove(next.get());
      next.get().startPreparation();
    }
    limits.enterState(Limit.THREADS);
  }

  private void finishPreparation(
      UploadStream stream, WaitingBlock block, Preparation preparation, long startNanos) {
    runningCount--;
    checkCountWithoutProgress = 0;
    long nanos = clock.getMonotonicNanos() - startNanos;
    preparationLatency.recordNanos(nanos);
    // A throttled member has less capacity than the time of one preparation suggests.
    long scaledNanos = nanos * maxRunningCount / computeRunningLimit();
    pace.addSample(
        Blocks.peekRawBytes(block.section().payload()), scaledNanos, clock.getMonotonicMillis());
    preparedBlocks.increment();
    if (block.equals(stream.running)) {
      stream.releasePreparedBlock(preparation);
    }
    startPreparations();
  }

  private void checkTimeouts() {
    long nowMillis = clock.getMonotonicMillis();
    checkCountWithoutProgress = runningCount == 0 ? 0 : checkCountWithoutProgress + 1;
    for (UploadStream stream : List.copyOf(streams)) {
      while (!stream.unapplied.isEmpty()
          && stream.unapplied.element().deadlineMillis() <= nowMillis) {
        stream.removeOldestBlock();
      }
      if (isStalled() && !stream.waiting.isEmpty()) {
        stream.releaseFirstBlock();
        stream.releaseUnpreparedBlocks();
      }
    }
    startPreparations();
    loop.schedule(TIMEOUT_CHECK_MILLIS, this::checkTimeouts);
  }
}
