package io.oxbow.site.replica;

import io.oxbow.engine.builtin.DeviceBlocks;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.exception.ExceptionResolution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.row.SessionMarks;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.replay.Rebase;
import io.oxbow.replication.SetReader;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.VerdictRun;
import io.oxbow.replication.snapshot.ChangedKeys;
import io.oxbow.replication.state.CommittedStore;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.StateView;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.Metrics;
import io.oxbow.site.log.CommitLog;
import io.oxbow.site.log.CommitOrderLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Applies durable frames to the committed store, one batch at a time on another thread, and queues
 * the resulting prefixes until a rebase takes them. Frames wait in the log, not in memory, while
 * the queue is full. Owned by the main loop.
 */
public final class FrameApplier {
  private static final int MAX_BATCH_BYTES = 256 << 10;

  /** Applying this much takes milliseconds, for which no acknowledgement should wait. */
  private static final int MIN_BACKGROUND_BATCH_BYTES = 32 << 10;

  /** About the size of one entry of a batch's {@code verdictSequences}. */
  private static final long HEAP_BYTES_PER_SESSION = 160;

  /** The verdicts that a prefix keeps decoded, for the streams that wait for them. */
  private static final int MAX_RECENT_VERDICTS = 256;

  /** Bounds the store's open snapshots while a rebase runs for long. */
  private static final int MAX_QUEUED_BATCHES = 256;

  /** Makes a part as large as {@link #MAX_BATCH_BYTES} at the default {@code site.rebase_bytes}. */
  private static final int PARTS_PER_QUEUE = 64;

  /**
   * A committed prefix, and what changed since the previous one.
   *
   * @param changes the keys that tentative writes may have read; null if they are not known
   * @param changedKeys used if {@code changes} is null; null if any key may have changed
   * @param verdictSequences each session's last new verdict; null after a snapshot
   */
  record Batch(
      CommittedPrefix prefix,
      @Nullable ChangeList changes,
      @Nullable ChangedKeys changedKeys,
      @Nullable Map<SessionKey, Long> verdictSequences) {
    /** Internal keys are few, and a virtual record changes without an effect on its own key. */
    boolean mayChangeKey(RecordKey key) {
      return changedKeys == null || key.isInternal() || changedKeys.mayContainKey(key);
    }

    long getHeapBytes() {
      return (changes == null ? 0 : changes.getHeapBytes())
          + (verdictSequences == null ? 0 : verdictSequences.size() * HEAP_BYTES_PER_SESSION);
    }
  }

  /** Where batches are applied: small ones on {@code storeLoop}, large ones at low priority. */
  public record Executors(Executor storeLoop, Executor background) {}

  private final CommittedStore store;
  private final CommitLog commitLog;
  private final CommitOrderLog commitOrder;
  private final Executors executors;
  private final EventLoop mainLoop;
  private final long maxQueuedBytes;
  private final long partBytes;
  private final Runnable onApplied;
  private final Metrics.Counter headCounter;
  private final Metrics.Counter bodyCounter;
  private final Metrics.Counter partCounter;
  private final ArrayDeque<Batch> batches = new ArrayDeque<>();
  private final ChangeList.SegmentPool segmentPool = new ChangeList.SegmentPool();

  /** Volatile, because any thread may ask for its catalog. */
  private volatile CommittedPrefix latest;

  private long queuedBytes;
  private boolean applying;

  /** Applies the frames that the store lost in a crash, before it returns. */
  public FrameApplier(
      CommittedStore store,
      CommitLog commitLog,
      CommitOrderLog commitOrder,
      Executors executors,
      EventLoop mainLoop,
      long maxQueuedBytes,
      Metrics metrics,
      Runnable onApplied) {
    this.store = store;
    this.commitLog = commitLog;
    this.commitOrder = commitOrder;
    this.executors = executors;
    this.mainLoop = mainLoop;
    this.maxQueuedBytes = maxQueuedBytes;
    this.onApplied = onApplied;
    headCounter = metrics.getCounter("site_applied_heads", "Heads of split records from frames");
    bodyCounter = metrics.getCounter("site_applied_bodies", "Bodies of split records from frames");
    partCounter = metrics.getCounter("site_frame_parts", "Parts of large frames, but their last");
    partBytes = Math.max(1, maxQueuedBytes / PARTS_PER_QUEUE);
    FrameParts.recoverParts(store, commitLog, partBytes);
    latest = CommittedPrefix.load(store.openView());
    commitOrder.skipTo(latest.getCsn());
    while (latest.getCsn() < commitLog.getDurableCsn()) {
      BatchBuilder builder = readFrames();
      Batch batch;
      do {
        batch = builder.applyNextPart();
      } while (batch == null);
      latest.close();
      latest = batch.prefix();
    }
  }

  /** Returns the prefix that the store holds. It may be closed unless it is the first. */
  public CommittedPrefix getLatestPrefix() {
    return latest;
  }

  public boolean isIdle() {
    return !applying && latest.getCsn() == commitLog.getCsn();
  }

  public boolean hasFullBatch() {
    return commitLog.countBytesAfter(latest.getCsn()) >= MAX_BATCH_BYTES;
  }

  public boolean isApplying() {
    return applying;
  }

  public boolean hasQueuedBatch() {
    return !batches.isEmpty();
  }

  /** Returns whether there are durable frames to apply, and room for the result. */
  public boolean canApplyFrames() {
    return !applying && !isQueueFull() && latest.getCsn() < commitLog.getDurableCsn();
  }

  /** Starts to apply the next durable frames. {@link #canApplyFrames} must be true. */
  public void applyNextFrames() {
    applying = true;
    BatchBuilder builder = readFrames();
    boolean isLarge = builder.parts.getRemainingBytes() >= MIN_BACKGROUND_BATCH_BYTES;
    scheduleNextPart(builder, isLarge ? executors.background() : executors.storeLoop());
  }

  private void scheduleNextPart(BatchBuilder builder, Executor executor) {
    executor.execute(
        () -> {
          Batch batch = builder.applyNextPart();
          if (batch == null) {
            scheduleNextPart(builder, executor);
            return;
          }
          mainLoop.execute(
              () -> {
                applying = false;
                addBatch(batch);
              });
        });
  }

  /**
   * Empties a full queue by keeping only the hashes of the changed keys, at the price of a scan of
   * the tail. The queue may be waiting for a peer's disk while that peer waits for a snapshot of a
   * later prefix.
   */
  public void collapseFullQueue() {
    if (isQueueFull()) {
      ChangedKeys changedKeys = collectChangedKeys(batches);
      while (batches.size() > 1) {
        batches.removeFirst().prefix().close();
      }
      queuedBytes = 0;
      addSnapshot(batches.removeFirst().prefix(), null, changedKeys);
    }
  }

  /** Returns null if one of {@code merged} may change any key. */
  private static @Nullable ChangedKeys collectChangedKeys(Iterable<Batch> merged) {
    ChangedKeys changedKeys = new ChangedKeys();
    for (Batch batch : merged) {
      if (batch.changes() != null) {
        batch.changes().forEachKey(changedKeys::addKey);
      } else if (batch.changedKeys() != null) {
        changedKeys.addKeys(batch.changedKeys());
      } else {
        return null;
      }
    }
    return changedKeys;
  }

  /** Queues the prefix of a snapshot that was installed while this was idle. */
  public void addSnapshot(
      CommittedPrefix prefix, @Nullable ChangeList changes, @Nullable ChangedKeys changedKeys) {
    commitOrder.skipTo(prefix.getCsn());
    addBatch(new Batch(prefix, changes, changedKeys, null));
  }

  /** Reads the changes of a snapshot from its {@code prefix}. It blocks on the store. */
  public static ChangeList readChanges(CommittedPrefix prefix, List<RecordKey> changedKeys) {
    ChangeList changes = new ChangeList(new ChangeList.SegmentPool());
    for (RecordKey key : changedKeys) {
      byte[] value = prefix.read(key);
      if (isReadByWrites(key)) {
        changes.addChange(new Rebase.Change(key, value));
      } else if (value != null && key.startsWith(prefix.getSetRecords().getVerdictPrefix())) {
        addRejections(
            changes,
            SetRecords.getKeySession(key),
            VerdictRun.decode(SetRecords.getKeyNumber(key), value));
      }
    }
    return changes;
  }

  private static boolean isReadByWrites(RecordKey key) {
    return key.isInternal()
        ? Catalog.isSystemKey(key)
            || DeviceBlocks.isBlocksKey(key)
            || ExceptionResolution.isExceptionOrResolutionKey(key)
            || ExceptionResolution.isRetryLockKey(key)
        : !SessionMarks.isMark(key);
  }

  private static void addRejections(ChangeList changes, SessionKey session, VerdictRun run) {
    for (Verdict verdict : run.verdicts()) {
      if (verdict.outcome() == Outcome.CONFLICT) {
        changes.addChange(VirtualRecords.createRejectionChange(session, verdict.sequence()));
      }
    }
  }

  /** Returns whether {@link #takeBatches} would return a batch. */
  boolean hasStableBatch(LongPredicate isCsnStable) {
    return !batches.isEmpty() && isCsnStable.test(batches.getFirst().prefix().getCsn());
  }

  /** Removes the batches that may be published, and returns them as one; null if there are none. */
  @Nullable Batch takeBatches(LongPredicate isCsnStable) {
    CommittedPrefix prefix = null;
    ChangeList changes = new ChangeList(segmentPool);
    Map<SessionKey, Long> verdictSequences = new LinkedHashMap<>();
    List<Batch> taken = new ArrayList<>();
    boolean areChangesKnown = true;
    boolean areVerdictsKnown = true;
    while (hasStableBatch(isCsnStable)) {
      Batch batch = batches.removeFirst();
      queuedBytes -= batch.getHeapBytes();
      if (prefix != null) {
        prefix.close();
      }
      prefix = batch.prefix();
      taken.add(batch);
      if (batch.changes() == null) {
        areChangesKnown = false;
      } else {
        changes.addChanges(batch.changes());
      }
      if (batch.verdictSequences() == null) {
        areVerdictsKnown = false;
      } else {
        batch
            .verdictSequences()
            .forEach((key, last) -> verdictSequences.merge(key, last, Math::max));
      }
    }
    if (prefix == null) {
      return null;
    }
    return new Batch(
        prefix,
        areChangesKnown ? changes : null,
        areChangesKnown ? null : collectChangedKeys(taken),
        areVerdictsKnown ? verdictSequences : null);
  }

  public boolean isQueueFull() {
    return queuedBytes >= maxQueuedBytes || batches.size() >= MAX_QUEUED_BATCHES;
  }

  private void addBatch(Batch batch) {
    latest = batch.prefix();
    batches.add(batch);
    queuedBytes += batch.getHeapBytes();
    onApplied.run();
  }

  private BatchBuilder readFrames() {
    return new BatchBuilder(
        new FrameParts(store, commitLog, commitLog.getDurableCsn(), MAX_BATCH_BYTES, partBytes));
  }

  /** Applies frames, and collects what they change. One thread at a time uses it. */
  private final class BatchBuilder {
    private final FrameParts parts;
    private final SetRecords setRecords = latest.getSetRecords();
    private final RejectionIndex rejections = latest.getRejections();
    private final CommittedPrefix.Successor successor;
    private final ChangeList changes = new ChangeList(segmentPool);
    private final Map<SessionKey, Long> verdictSequences = new LinkedHashMap<>();
    private final Map<SessionKey, VerdictRun> recentRuns = new HashMap<>();
    private int verdictCount;
    private boolean hasSetDeletion;

    BatchBuilder(FrameParts parts) {
      this.parts = parts;
      successor = latest.startSuccessor(parts.getTargetCsn());
    }

    /** Returns the batch after its last part, and null after the others. */
    @Nullable Batch applyNextPart() {
      List<Effect> effects = parts.writeNextPart();
      successor.addEffects(effects);
      try (StateView state = store.openView()) {
        SetReader setReader = new SetReader(state, setRecords);
        effects.forEach(effect -> addEffect(effect, setReader));
      }
      if (!parts.isFinished()) {
        partCounter.increment();
        return null;
      }
      commitOrder.advanceTo(parts.getTargetCsn());
      boolean keepsRuns = verdictCount <= MAX_RECENT_VERDICTS && !hasSetDeletion;
      return new Batch(
          successor.build(store.openView(), keepsRuns ? recentRuns : Map.of()),
          changes,
          /* changedKeys= */ null,
          verdictSequences);
    }

    /** {@code setReader} has the state before the batch, or after it. */
    private void addEffect(Effect effect, SetReader setReader) {
      RecordKey key = effect.key();
      byte[] value = effect.value();
      if (isReadByWrites(key)) {
        changes.addChange(new Rebase.Change(key, value));
        countSplitRow(key, value);
      } else if (value != null && key.startsWith(setRecords.getVerdictPrefix())) {
        SessionKey session = SetRecords.getKeySession(key);
        VerdictRun run = VerdictRun.decode(SetRecords.getKeyNumber(key), value);
        long lastSequence = verdictSequences.merge(session, run.lastSequence(), Math::max);
        rejections.addRun(
            session, run, () -> Math.max(lastSequence, setReader.readLastSequence(session)));
        addRejections(changes, session, run);
        commitOrder.addRun(session, run, effect.version());
        verdictCount += run.verdicts().size();
        if (verdictCount <= MAX_RECENT_VERDICTS) {
          recentRuns.put(session, run);
        }
      } else if (value != null && SessionMarks.isMark(key)) {
        verdictSequences.merge(
            SessionMarks.getSession(key), SessionMarks.decodeSequence(value), Math::max);
      } else {
        hasSetDeletion |= value == null;
      }
    }
  }

  private void countSplitRow(RecordKey key, byte @Nullable [] row) {
    if (SplitRecords.isHead(key, row)) {
      headCounter.increment();
    } else if (row != null && SplitRecords.isBodyKey(key)) {
      bodyCounter.increment();
    }
  }
}
