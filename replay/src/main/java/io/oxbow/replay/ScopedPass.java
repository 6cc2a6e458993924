package io.oxbow.replay;

import static io.oxbow.replay.WriteTable.INSERTED;
import static io.oxbow.replay.WriteTable.REMOVED;
import static io.oxbow.replay.memory.PagedHeap.NULL;

import io.oxbow.engine.Execution;
import io.oxbow.engine.Stamp;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One rebase of a {@link ScopedView}. Owned by that view's thread.
 *
 * <p>The pass first stages the rebase in the visit queue, then visits the queued writes in
 * tentative order. It maintains one invariant for every access that reads: either its input is
 * still the value that it read, or that value is recorded as its <em>observed input</em> and its
 * write is queued, or an earlier access to the same key is queued.
 *
 * <p>So whatever changes a key's value at some position invalidates only the next access to the
 * key. The visit of that access compares its observed input with the input that it has by then, and
 * carries any difference on. A write that commits as predicted moves its output into the base: its
 * successor finds the same input, and the propagation ends without a replay.
 */
final class ScopedPass {
  private final AbstractView view;
  private final WriteTable writes;
  private final AccessTable accesses;
  private final KeyTable keys;
  private final Rebase rebase;
  private final boolean isFullReplay;
  private int changeIndex;
  private int insertionIndex;
  private int removalIndex;
  private boolean isStaged;
  private long writeCountChange;

  /** The accesses of one visited write, whose inputs come from the writers before it. */
  private final class Visit extends AccessSet {
    final int writeNode;
    final Stamp stamp;

    Visit(int writeNode, Stamp stamp) {
      super(keys, rebase.base());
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
  }

  ScopedPass(
      AbstractView view, WriteTable writes, AccessTable accesses, KeyTable keys, Rebase rebase) {
    this.view = view;
    this.writes = writes;
    this.accesses = accesses;
    this.keys = keys;
    this.rebase = rebase;
    isFullReplay = rebase.changes() == null;
    if (isFullReplay) {
      keys.invalidateBaseValues();
    }
  }

  /** Returns the number of writes inserted minus the number removed. */
  long getWriteCountChange() {
    return writeCountChange;
  }

  /** Does one step, or returns false if no write is left to visit. */
  boolean runStep() {
    if (!isStaged) {
      if (stageNextItem()) {
        return true;
      }
      writes.forEachFirstOfOrigin(this::enqueueIfCoveredOrFullReplay);
      isStaged = true;
    }
    int writeNode = writes.pollVisit();
    if (writeNode != NULL) {
      visitWrite(writeNode);
    }
    return writeNode != NULL;
  }

  private boolean stageNextItem() {
    if (rebase.changes() != null && changeIndex < rebase.changes().size()) {
      stageChange(rebase.changes().get(changeIndex++));
    } else if (insertionIndex < rebase.insertions().size()) {
      Rebase.Insertion insertion = rebase.insertions().get(insertionIndex++);
      writes.enqueueVisit(writes.addNode(insertion.stamp(), insertion.write(), INSERTED));
      writeCountChange++;
    } else if (removalIndex < rebase.removals().size()) {
      int writeNode = writes.findNode(rebase.removals().get(removalIndex++));
      if (writeNode != NULL) {
        writes.setFlag(writeNode, REMOVED);
        writes.enqueueVisit(writeNode);
      }
    } else {
      return false;
    }
    return true;
  }

  private void stageChange(Rebase.Change change) {
    int keyNode = keys.findNode(change.key());
    if (keyNode == NULL) {
      return;
    }
    // An access that read the base either has it cached in the key, or has an observed input.
    if (keys.hasBaseValue(keyNode)) {
      byte[] oldValue = keys.loadBaseValue(keyNode);
      if (!Arrays.equals(oldValue, change.value())) {
        invalidateAccess(accesses.getFirstOfKey(keyNode), oldValue);
      }
    }
    keys.setBaseValue(keyNode, change.value());
  }

  /** Each visit calls this for its origin's next write, which keeps the queue short. */
  private void enqueueIfCoveredOrFullReplay(int writeNode) {
    if (writeNode != NULL
        && (isFullReplay || rebase.committedVector().covers(writes.getStamp(writeNode)))) {
      writes.enqueueVisit(writeNode);
    }
  }

  /** Notes that the input of {@code node}, if there is one, is no longer {@code oldInput}. */
  private void invalidateAccess(int node, byte @Nullable [] oldInput) {
    if (node != NULL && accesses.isRead(node) && !accesses.hasObservedInput(node)) {
      accesses.setObservedInput(node, oldInput);
      writes.enqueueVisit(accesses.getWriteNode(node));
    }
  }

  private void visitWrite(int writeNode) {
    Visit visit = new Visit(writeNode, writes.getStamp(writeNode));
    loadOldAccesses(visit);
    boolean isCovered = rebase.committedVector().covers(visit.stamp);
    if (isCovered || isFullReplay) {
      enqueueIfCoveredOrFullReplay(writes.getNextOfOrigin(writeNode));
    }
    boolean isInserted = writes.hasFlag(writeNode, INSERTED);
    if (isCovered || writes.hasFlag(writeNode, REMOVED)) {
      writes.setFlag(writeNode, REMOVED);
      writes.addModified(writeNode);
      writeCountChange--;
      recordAccesses(visit);
    } else if (isInserted || isFullReplay || hasChangedInput(visit)) {
      Execution execution = view.runWrite(writes.loadWrite(writeNode), visit, !isInserted);
      if (writes.updatePrediction(writeNode, Prediction.of(execution))) {
        writes.addModified(writeNode);
      }
      visit.addEffects(execution);
      recordAccesses(visit);
    } else {
      visit.getAccesses().forEach(this::cacheBaseValue);
    }
  }

  private void loadOldAccesses(Visit visit) {
    int node = writes.getFirstAccess(visit.writeNode);
    for (; node != NULL; node = accesses.getNextOfWrite(node)) {
      int keyNode = accesses.getKeyNode(node);
      KeyAccess access = new KeyAccess(keys.loadKey(keyNode), keyNode, node);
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
    int previous = NULL;
    for (KeyAccess access : visit.getAccesses()) {
      if (access.keyNode == NULL) {
        access.keyNode = keys.addNode(access.key, access.isWritten, false);
      } else if (!isFullReplay) {
        propagateChange(visit, access);
      }
      cacheBaseValue(access);
      int node = recordAccess(visit, access);
      if (node != NULL) {
        accesses.linkInWrite(visit.writeNode, previous, node);
        previous = node;
      }
    }
    accesses.linkInWrite(visit.writeNode, previous, NULL);
  }

  /** Invalidates the key's next access if the key's value just after the write has changed. */
  private void propagateChange(Visit visit, KeyAccess access) {
    boolean wasWritten = access.oldNode != NULL && accesses.isWriter(access.oldNode);
    if (!wasWritten && !access.isWritten && !access.hasOldInput) {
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
      invalidateAccess(next, oldValue);
    }
  }

  private void cacheBaseValue(KeyAccess access) {
    if (access.isInputFromBase) {
      keys.setBaseValue(access.keyNode, access.input);
    }
  }

  /** Returns the node that now holds {@code access}, or NULL if the write no longer has one. */
  private int recordAccess(Visit visit, KeyAccess access) {
    boolean isUsed = access.isRead || access.isWritten;
    int oldNode = access.oldNode;
    if (oldNode != NULL && isUsed && accesses.isWriter(oldNode) == access.isWritten) {
      if (access.isWritten && !Arrays.equals(accesses.loadOutput(oldNode), access.output)) {
        keys.freezeNode(access.keyNode);
      }
      accesses.updateNode(oldNode, access);
      return oldNode;
    }
    keys.freezeNode(access.keyNode);
    if (oldNode != NULL) {
      accesses.freeNode(oldNode);
    }
    int node = isUsed ? accesses.insertNode(visit.writeNode, visit.stamp, access) : NULL;
    keys.refreshFlags(access.keyNode);
    return node;
  }
}
