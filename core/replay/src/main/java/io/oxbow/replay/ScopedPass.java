package io.oxbow.replay;

import static io.oxbow.replay.WriteTable.INSERTED;
import static io.oxbow.replay.WriteTable.REMOVAL_STAGED;
import static io.oxbow.replay.WriteTable.REMOVED;
import static io.oxbow.replay.WriteTable.UNEXECUTED;
import static io.oxbow.replay.memory.PagedHeap.NULL;

import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.write.Stamp;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One rebase of a {@link ScopedView}. Owned by that view's thread.
 *
 * <p>The pass first applies the rebase's filter, if any ({@link FilterScan}). It then removes the
 * committed writes ({@link CommitRemoval}), stages the rest of the rebase in the visit queue, and
 * then visits the queued writes in tentative order. It maintains one invariant for every access
 * that reads: either its input is still the value that it read, or that value is recorded as its
 * <em>observed input</em> and its write is queued, or an earlier access to the same key is queued.
 *
 * <p>So whatever changes a key's value at some position invalidates only the next access to the
 * key. The visit of that access compares its observed input with the input that it has by then, and
 * carries any difference on. {@link PhantomTracker} does the same for range reads.
 */
final class ScopedPass {
  /** How many changes are looked up together, so that their cache misses overlap. */
  private static final int LOOKUP_BATCH_SIZE = Long.SIZE;

  private enum Phase {
    FILTERING,
    REMOVING_COMMITS,
    STAGING,
    VISITING
  }

  private final AbstractView view;
  private final WriteTable writes;
  private final AccessTable accesses;
  private final KeyTable keys;
  private final Rebase rebase;
  private final TailEdits edits;
  private final CommitRemoval commitRemoval;
  private final PhantomTracker phantoms;
  private final CounterShifter shifter;
  private final TailTables tables;
  private final boolean isFullReplay;
  private final @Nullable FilterScan filterScan;
  private Phase phase = Phase.FILTERING;

  private final Rebase.Change[] batchChanges = new Rebase.Change[LOOKUP_BATCH_SIZE];
  private final int[] batchHashes = new int[LOOKUP_BATCH_SIZE];

  /** One bit for each change of the batch whose key may be in the tail. */
  private long candidateMask;

  /** Every write after this stamp runs again; null if only changed inputs cause a replay. */
  private @Nullable Stamp replayedSuffixStart;

  private @Nullable BaseComparison baseComparison;
  private int changeIndex;
  private int batchStartIndex;
  private int batchEndIndex;
  private long writeCountChange;

  /** The accesses of one visited write, whose inputs come from the writers before it. */
  private final class Visit extends AccessSet {
    final int writeNode;
    final Stamp stamp;
    boolean hasChangedInputs;

    Visit(int writeNode, Stamp stamp) {
      super(tables, rebase.base());
      this.writeNode = writeNode;
      this.stamp = stamp;
    }

    @Override
    byte @Nullable [] loadInput(KeyAccess access) {
      int writer =
          access.keyNode == NULL
              ? NULL
              : accesses.findPreviousWriter(access.keyNode, stamp, access.oldNode);
      return writer == NULL ? loadBaseValue(access, true) : accesses.loadOutput(writer);
    }

    @Override
    public boolean isTracing() {
      return true;
    }

    /** The input that has changed is the one most likely to change again. */
    @Override
    boolean isCounterCandidate(KeyAccess access) {
      return hasChangedInputs ? access.hasOldInput : access.keyNode != NULL;
    }

    @Override
    List<RecordKey> listInputKeys(RecordKey start, RecordKey end, int limit) {
      return tables.ranges().listKeysBefore(stamp, start, end, limit, this);
    }
  }

  ScopedPass(AbstractView view, TailTables tables, Rebase rebase, TailEdits edits) {
    this.edits = edits;
    this.view = view;
    this.tables = tables;
    writes = tables.writes();
    accesses = tables.accesses();
    keys = tables.keys();
    phantoms = new PhantomTracker(tables, view.getPublishedBase(), rebase);
    commitRemoval = new CommitRemoval(tables, rebase.committedVector(), phantoms);
    shifter = new CounterShifter(view, tables);
    this.rebase = rebase;
    isFullReplay = rebase.isFullReplay();
    filterScan =
        rebase.filter() == null || isFullReplay
            ? null
            : new FilterScan(view, tables, rebase.filter(), rebase.committedVector());
    if (isFullReplay) {
      keys.invalidateBaseValues();
      replayedSuffixStart = new Stamp(0, 0, 0);
    }
  }

  RecordReader getBase() {
    return rebase.base();
  }

  /** Returns the number of writes inserted minus the number removed. */
  long getWriteCountChange() {
    return writeCountChange;
  }

  /** Does one step, or returns false if no write is left to visit. */
  boolean runStep() {
    if (phase == Phase.FILTERING) {
      if (filterScan != null && filterScan.testNextWrite()) {
        return true;
      }
      phase = Phase.REMOVING_COMMITS;
    }
    if (phase == Phase.REMOVING_COMMITS) {
      if (commitRemoval.removeNextWrite()) {
        writeCountChange--;
        return true;
      }
      phase = Phase.STAGING;
      if (rebase.changes() == null && !isFullReplay) {
        baseComparison =
            new BaseComparison(tables, rebase, view.getGreatestStamp(), this::stageBaseValue);
      }
    }
    if (phase == Phase.STAGING) {
      if (stageNextChange() || commitRemoval.checkNextObservedBase() || stageNextWrite()) {
        return true;
      }
      phase = Phase.VISITING;
      phantoms.startVisits();
      if (replayedSuffixStart != null) {
        writes.forEachFirstAfter(replayedSuffixStart, writes::enqueueVisit);
      }
    }
    int writeNode = writes.pollVisit();
    if (writeNode != NULL) {
      visitWrite(writeNode);
    }
    return writeNode != NULL;
  }

  private boolean stageNextChange() {
    if (baseComparison != null) {
      return baseComparison.compareNextWrite();
    }
    List<Rebase.Change> changes = rebase.changes();
    if (changes == null || changeIndex == changes.size()) {
      return false;
    }
    // The list may have grown since a short batch was loaded.
    if (changeIndex == batchEndIndex) {
      loadBatch(changes);
    }
    int indexInBatch = changeIndex++ - batchStartIndex;
    phantoms.onBaseChange(batchChanges[indexInBatch]);
    // A key that was added since the batch began has no cached base and no reader to invalidate.
    if ((candidateMask & (1L << indexInBatch)) != 0) {
      stageChange(batchChanges[indexInBatch]);
    }
    return true;
  }

  private void loadBatch(List<Rebase.Change> changes) {
    int count = Math.min(LOOKUP_BATCH_SIZE, changes.size() - changeIndex);
    batchStartIndex = changeIndex;
    batchEndIndex = changeIndex + count;
    for (int index = 0; index < count; index++) {
      batchChanges[index] = changes.get(changeIndex + index);
      batchHashes[index] = batchChanges[index].key().hashCode();
    }
    candidateMask = keys.findCandidates(batchHashes, count);
  }

  private void stageChange(Rebase.Change change) {
    int keyNode = keys.findNode(change.key());
    if (keyNode != NULL && accesses.hasAccesses(keyNode)) {
      stageBaseValue(keyNode, change.value());
    }
  }

  private void stageBaseValue(int keyNode, byte @Nullable [] value) {
    // An access that read the base either has it cached in the key, or has an observed input.
    if (!keys.hasObservedBase(keyNode)
        && keys.hasBaseValue(keyNode)
        && !keys.matchesBaseValue(keyNode, value)) {
      accesses.invalidateNode(accesses.getFirstOfKey(keyNode), keys.loadBaseValue(keyNode));
    }
    keys.setBaseValue(keyNode, value);
  }

  private boolean stageNextWrite() {
    Rebase.Insertion insertion = edits.pollInsertion();
    if (insertion != null) {
      writes.enqueueVisit(writes.addNode(insertion.stamp(), insertion.write(), INSERTED));
      writeCountChange++;
      if (insertion.replaysLaterWrites()) {
        replayWritesAfter(insertion.stamp());
      }
      Rebase.PromotedCopy promoted = insertion.promotedCopy();
      int promotedNode = promoted == null ? NULL : writes.findNode(promoted.stamp());
      if (promoted != null
          && promotedNode != NULL
          && writes.tryPromote(promotedNode, promoted.promotion())) {
        Stamp stamp = promoted.stamp();
        replayWritesAfter(new Stamp(stamp.timestamp(), stamp.originId(), stamp.index() - 1));
      }
      Stamp displaced = insertion.displacedStamp();
      int displacedNode = displaced == null ? NULL : writes.findNode(displaced);
      if (displacedNode != NULL) {
        writes.setFlag(displacedNode, WriteTable.FALLBACK);
      }
      return true;
    }
    Stamp removal = edits.pollRemoval();
    int writeNode = removal == null ? NULL : writes.findNode(removal);
    if (writeNode != NULL) {
      writes.setFlag(writeNode, REMOVAL_STAGED);
      writes.enqueueVisit(writeNode);
    }
    return removal != null || !edits.isComplete();
  }

  private void replayWritesAfter(Stamp stamp) {
    if (replayedSuffixStart == null || stamp.compareTo(replayedSuffixStart) < 0) {
      replayedSuffixStart = stamp;
    }
  }

  private void visitWrite(int writeNode) {
    boolean isInSuffix =
        replayedSuffixStart != null && writes.compareStamp(writeNode, replayedSuffixStart) > 0;
    // Each visit in the suffix queues its origin's next write, which keeps the queue short.
    if (isInSuffix && writes.getNextOfOrigin(writeNode) != NULL) {
      writes.enqueueVisit(writes.getNextOfOrigin(writeNode));
    }
    if (writes.hasFlag(writeNode, REMOVED)) {
      return;
    }
    Visit visit = new Visit(writeNode, writes.getStamp(writeNode));
    loadOldAccesses(visit);
    boolean isInserted = writes.hasFlag(writeNode, INSERTED);
    // The vector can still cover a write that was appended during the pass.
    if (writes.hasFlag(writeNode, REMOVAL_STAGED) || rebase.committedVector().covers(visit.stamp)) {
      writes.markRemoved(writeNode);
      writeCountChange--;
      recordAccesses(visit);
    } else if (isInserted
        || isInSuffix
        || (filterScan != null && (writes.isStale(writeNode) || !filterScan.coversWrite(writeNode)))
        || (writes.hasFlag(writeNode, UNEXECUTED) && view.isAppendedDuringRebase(visit.stamp))
        || requiresExecution(visit)) {
      Execution execution = view.runWrite(writes.loadWrite(writeNode), visit, !isInserted);
      writes.setCatalogUses(writeNode, view.getLastCatalogUses());
      if (writes.updatePrediction(writeNode, Prediction.of(execution))) {
        writes.addModified(writeNode);
      }
      visit.addEffects(execution);
      recordAccesses(visit);
      // Every pass tends to replay the same few writes. Packed together, they load fewer pages.
      if (!isInserted && !isInSuffix && writes.tryRelocateBlobs(writeNode)) {
        accesses.relocateOutputs(writeNode);
      }
    } else {
      visit.getAccesses().forEach(this::cacheBaseValue);
    }
    phantoms.finishVisit(visit, visit.stamp);
  }

  /** Returns false if the write's inputs are unchanged, or if a shift has made up for them. */
  private boolean requiresExecution(Visit visit) {
    visit.hasChangedInputs = hasChangedInput(visit);
    if (!visit.hasChangedInputs) {
      return phantoms.hasPhantom(visit);
    }
    KeyAccess counter = shifter.findChangedCounter(visit);
    return counter == null || phantoms.hasPhantom(visit) || !shifter.tryShift(counter);
  }

  private void loadOldAccesses(Visit visit) {
    int node = writes.getFirstAccess(visit.writeNode);
    for (; node != NULL; node = accesses.getNextOfWrite(node)) {
      int keyNode = accesses.getKeyNode(node);
      KeyAccess access = new KeyAccess(keys.getHash(keyNode), keyNode, node);
      if (accesses.hasObservedInput(node)) {
        access.hasOldInput = true;
        access.oldInput = accesses.takeObservedInput(node);
      }
      visit.addAccess(access);
    }
  }

  private static boolean hasChangedInput(Visit visit) {
    for (KeyAccess access : visit.getAccesses()) {
      if (access.hasOldInput && !Arrays.equals(access.oldInput, visit.getInput(access))) {
        return true;
      }
    }
    return false;
  }

  /** Replaces the accesses of the write's previous execution by those that it has now. */
  private void recordAccesses(Visit visit) {
    phantoms.onChangedEffects(visit, visit.stamp);
    int previous = NULL;
    boolean isListChanged = false;
    for (KeyAccess access : visit.getAccesses()) {
      int node = access.oldNode;
      if (node != NULL && access.isWritten && accesses.isWriter(node)) {
        updateWriter(visit, access);
      } else if (node != NULL && access.isRead && !access.isWritten && !accesses.isWriter(node)) {
        accesses.setReadState(node, access);
        propagateChange(visit, access);
      } else {
        node = replaceAccess(visit, access);
        isListChanged = true;
      }
      cacheBaseValue(access);
      if (node != NULL) {
        if (isListChanged) {
          accesses.linkInWrite(visit.writeNode, previous, node);
        }
        previous = node;
      }
    }
    if (isListChanged) {
      accesses.linkInWrite(visit.writeNode, previous, NULL);
    }
  }

  /** Records an access that writes its key, as it did in the previous execution. */
  private void updateWriter(Visit visit, KeyAccess access) {
    int node = access.oldNode;
    if (!accesses.matchesOutput(node, access.output)) {
      byte[] oldOutput = isFullReplay ? null : accesses.loadOutput(node);
      if (accesses.getLastWriter(access.keyNode) == node) {
        keys.freezeNode(access.keyNode);
      }
      accesses.setOutput(node, access.output);
      if (!isFullReplay) {
        accesses.invalidateNode(
            accesses.findNextOfKey(access.keyNode, visit.stamp, node), oldOutput);
      }
    }
    accesses.setReadState(node, access);
  }

  /** Moves {@code access} into, out of or between chains, and returns its node or NULL. */
  private int replaceAccess(Visit visit, KeyAccess access) {
    if (access.keyNode == NULL) {
      access.keyNode = keys.addNode(Objects.requireNonNull(access.key));
    } else {
      propagateChange(visit, access);
    }
    keys.freezeNode(access.keyNode);
    if (access.oldNode != NULL) {
      accesses.freeNode(access.oldNode);
    }
    boolean isUsed = access.isRead || access.isWritten;
    int node = isUsed ? accesses.insertNode(visit.writeNode, visit.stamp, access) : NULL;
    keys.refreshFlags(access.keyNode);
    return node;
  }

  /** Invalidates the key's next access if the key's value just after the write has changed. */
  private void propagateChange(Visit visit, KeyAccess access) {
    boolean wasWritten = access.oldNode != NULL && accesses.isWriter(access.oldNode);
    if (isFullReplay || (!wasWritten && !access.isWritten && !access.hasOldInput)) {
      return;
    }
    int next = accesses.findNextOfKey(access.keyNode, visit.stamp, access.oldNode);
    if (next == NULL) {
      return;
    }
    byte[] oldValue;
    if (wasWritten) {
      oldValue = accesses.loadOutput(access.oldNode);
    } else {
      oldValue = access.hasOldInput ? access.oldInput : visit.getInput(access);
    }
    if (!Arrays.equals(oldValue, access.isWritten ? access.output : visit.getInput(access))) {
      accesses.invalidateNode(next, oldValue);
    }
  }

  private void cacheBaseValue(KeyAccess access) {
    if (access.isInputFromBase) {
      keys.setBaseValue(access.keyNode, access.input);
    }
  }
}
