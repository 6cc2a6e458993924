package io.oxbow.replay;

import static io.oxbow.replay.WriteTable.INSERTED;
import static io.oxbow.replay.WriteTable.REMOVED;
import static io.oxbow.replay.memory.PagedHeap.NULL;

import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.transaction.ExecutionFilter;
import io.oxbow.engine.write.Promotion;
import io.oxbow.engine.write.Stamp;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.engine.write.Write;
import io.oxbow.replay.memory.Archive;
import io.oxbow.replay.memory.OrderedIndex;
import io.oxbow.replay.memory.PageCache;
import io.oxbow.replay.memory.PagedHeap;
import io.oxbow.storage.Disk;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The tentative view with dependency-scoped replay: a write runs again exactly when a value that it
 * read differs, and a rebase does not visit the rest of the tail. {@link ScopedPass} has the
 * algorithm. Owned by one thread.
 *
 * <p>The tail lives outside the Java heap and spills to scratch files. A key may have at most
 * {@value OrderedIndex#MAX_KEY_BYTES} bytes.
 */
public final class ScopedView extends AbstractView {
  private static final double SAMPLED_WRITE_COUNT = 128;

  private final PredictionListener listener;
  private final PageCache pages;
  private final PagedHeap heap;
  private final TailTables tables;
  private final WriteTable writes;
  private final AccessTable accesses;
  private final KeyTable keys;
  private final TracingPolicy tracingPolicy = new TracingPolicy();
  private @Nullable ScopedPass pass;
  private @Nullable AccessSet predictedAccesses;
  private long writeCount;

  public ScopedView(
      WriteRunner runner,
      RecordReader base,
      PredictionListener listener,
      Disk disk,
      ReplaySettings settings) {
    this(runner, base, listener, new PageCache(disk, settings.getViewLimits()));
  }

  /**
   * The view reclaims and closes {@code pages}, which the caller may use for its own tables too.
   */
  public ScopedView(
      WriteRunner runner, RecordReader base, PredictionListener listener, PageCache pages) {
    super(runner, base);
    this.listener = listener;
    this.pages = pages;
    heap = new PagedHeap(pages);
    tables = TailTables.create(pages, heap);
    writes = tables.writes();
    accesses = tables.accesses();
    keys = tables.keys();
  }

  public void setKeyListener(RebaseKeyListener keyListener) {
    keys.setKeyListener(keyListener);
  }

  public SpaceUsage getSpaceUsage() {
    return new SpaceUsage(
        pages.getAllocatedBytes(),
        pages.getMemoryBytes(),
        pages.getScratchBytes(),
        pages.getLoadCount(),
        heap.getObjectCount());
  }

  /**
   * Saves or loads all that a checkpoint needs besides the pages. The view must not be rebasing,
   * and a loading view needs a base that equals that of the saved one.
   */
  @Override
  public void transferState(Archive archive) {
    super.transferState(archive);
    tables.transferState(archive);
    heap.transferState(archive);
    writeCount = archive.transferLong(writeCount);
  }

  @Override
  public @Nullable TentativeValue get(RecordKey key) {
    int keyNode = keys.findNode(key);
    return hasPublishedValue(keyNode)
        ? new TentativeValue(key, keys.loadPublishedValue(keyNode, pass != null))
        : null;
  }

  private boolean hasPublishedValue(int keyNode) {
    return keyNode != NULL && keys.hasPublishedValue(keyNode, pass != null);
  }

  @Override
  public Iterator<TentativeValue> scan(RecordKey from) {
    Iterator<Integer> keyNodes =
        keys.scanPublished(RangeGuards.isGuard(from) ? RangeGuards.GUARDS_END : from, pass != null);
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return keyNodes.hasNext();
      }

      @Override
      public TentativeValue next() {
        int keyNode = keyNodes.next();
        return new TentativeValue(
            RecordKey.wrap(keys.loadKey(keyNode)), keys.loadPublishedValue(keyNode, pass != null));
      }
    };
  }

  @Override
  public @Nullable Prediction getPrediction(Stamp stamp) {
    int writeNode = writes.findNode(stamp);
    if (writeNode == NULL || writes.hasFlag(writeNode, pass != null ? INSERTED : REMOVED)) {
      return null;
    }
    return pass != null
        ? writes.loadPredictionBeforePass(writeNode)
        : writes.loadPrediction(writeNode);
  }

  @Override
  public long getWriteCount() {
    return writeCount;
  }

  @Override
  public double estimateReplayRatio(ExecutionFilter filter) {
    List<Integer> sample = writes.sampleNodes(Math.min(1, SAMPLED_WRITE_COUNT / writeCount));
    FilterScan scan = new FilterScan(this, tables, filter, VersionVector.EMPTY);
    return (double) sample.stream().filter(scan::matchesWrite).count() / Math.max(1, sample.size());
  }

  @Override
  RecordReader openPublishedReader() {
    predictedAccesses =
        new AccessSet(tables, getPublishedBase()) {
          @Override
          byte @Nullable [] loadInput(KeyAccess access) {
            // While a pass runs, the cached base values are those of its new base.
            return hasPublishedValue(access.keyNode)
                ? keys.loadPublishedValue(access.keyNode, pass != null)
                : loadBaseValue(access, pass == null);
          }

          @Override
          public boolean isTracing() {
            return tracingPolicy.isTracing();
          }

          // A key that the tail uses once needs no run.
          @Override
          boolean isCounterCandidate(KeyAccess access) {
            return access.keyNode != NULL;
          }

          @Override
          List<RecordKey> listInputKeys(RecordKey start, RecordKey end, int limit) {
            return tables
                .ranges()
                .listPublishedKeys(start, end, limit, this, pass == null ? null : pass.getBase());
          }
        };
    return predictedAccesses;
  }

  @Override
  void appendWrite(Stamp stamp, Write write, Execution execution) {
    AccessSet accessSet = Objects.requireNonNull(predictedAccesses);
    accessSet.addEffects(execution);
    tracingPolicy.recordAppend(accessSet.getAccesses());
    int writeNode = writes.addNode(stamp, write, 0);
    writes.updatePrediction(writeNode, Prediction.of(execution));
    writes.setCatalogUses(writeNode, getLastCatalogUses());
    int previous = NULL;
    for (KeyAccess access : accessSet.getAccesses()) {
      int node = appendAccess(writeNode, access);
      accesses.linkInWrite(writeNode, previous, node);
      previous = node;
    }
    if (pass != null) {
      writes.enqueueVisit(writeNode);
    }
    writeCount++;
  }

  @Override
  void appendUnexecutedWrite(Stamp stamp, Write write) {
    int writeNode = writes.addNode(stamp, write, WriteTable.UNEXECUTED);
    writes.updatePrediction(writeNode, Prediction.of(Execution.DEFERRED));
    writes.enqueueVisit(writeNode);
    writeCount++;
  }

  @Override
  public boolean isUnexecuted(Stamp stamp) {
    int writeNode = isAppendedDuringRebase(stamp) ? writes.findNode(stamp) : NULL;
    return writeNode != NULL && writes.hasFlag(writeNode, WriteTable.UNEXECUTED);
  }

  @Override
  public boolean isFallback(Stamp stamp) {
    int writeNode = writes.findNode(stamp);
    return writeNode != NULL && writes.hasFlag(writeNode, WriteTable.FALLBACK);
  }

  @Override
  public Promotion getPromotion(Stamp stamp) {
    int writeNode = writes.findNode(stamp);
    return writeNode == NULL ? Promotion.NONE : writes.getPromotion(writeNode);
  }

  private int appendAccess(int writeNode, KeyAccess access) {
    if (access.keyNode == NULL) {
      access.keyNode = keys.addNode(Objects.requireNonNull(access.key));
    }
    if (access.isInputFromBase) {
      keys.setBaseValue(access.keyNode, access.input);
    }
    int node = accesses.appendNode(writeNode, access);
    if (access.isWritten) {
      keys.publishAppendedValue(access.keyNode, access.output);
    }
    if (access.output != null && !tables.ranges().isEmpty()) {
      tables.ranges().addKey(Objects.requireNonNull(access.key));
    }
    if (access.isRead && pass != null) {
      // The write read the published view, so the pass must compare its inputs with the next one.
      accesses.setObservedInput(node, access.input);
    }
    return node;
  }

  @Override
  void startPass(Rebase rebase, TailEdits edits) {
    pass = new ScopedPass(this, tables, rebase, edits);
  }

  @Override
  boolean stepPass() {
    return pass != null && pass.runStep();
  }

  @Override
  void publishPass() {
    long writeCountChange = Objects.requireNonNull(pass).getWriteCountChange();
    writeCount += writeCountChange;
    tracingPolicy.recordRebase(getCounters().replayCount(), writeCountChange < 0);
    pass = null;
    tables.ranges().finishPass();
    if (writeCount == 0) {
      tables.guards().clear();
    }
  }

  @Override
  boolean stepAfterPublication() {
    int writeNode = writes.pollModified();
    if (writeNode == NULL) {
      return keys.unfreezeNextNode();
    }
    if (writes.hasFlag(writeNode, REMOVED)) {
      writes.freeNode(writeNode);
      return true;
    }
    writes.clearFlag(writeNode, INSERTED);
    Prediction superseded = writes.takeSupersededPrediction(writeNode);
    if (superseded != null) {
      Prediction prediction = writes.loadPrediction(writeNode);
      if (!prediction.hasSameOutcomeAndResult(superseded)) {
        listener.onPredictionChanged(
            writes.getStamp(writeNode), writes.loadWrite(writeNode), prediction);
      }
    }
    return true;
  }

  @Override
  boolean reclaimSpace() {
    // Neither may starve the other while rebases follow one another.
    boolean hasMovedKeys = keys.reclaimSpace();
    return pages.reclaimSpace() || hasMovedKeys;
  }

  @Override
  public void close() {
    pages.close();
  }
}
