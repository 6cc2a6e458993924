package io.oxbow.commit.execution;

import io.oxbow.commit.execution.records.Slot;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.exception.ExceptionResolution;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.WriteFeature;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Groups a speculated block's writes into the connected components of "access the same key", and
 * finds each key's net change. A component is dissolved unless its writes ran one after another on
 * consistent values, and need nothing but their effects and verdicts. Members then validate each of
 * its writes by itself.
 */
final class ConflictComponents {
  static final int NONE = -1;

  /**
   * Shared keys change until the block's turn, and one wrong component costs a member a final pass
   * over the whole block. Validating each of their writes is cheaper while they are at most this
   * rare.
   */
  private static final int MIN_WRITES_PER_EXCLUDED_SHARED_WRITE = 4;

  /** One key's first and last values in the block. */
  static final class KeyHistory {
    final Slot slot;
    final int firstWriteIndex;

    /** Whether the first access read the key, which then had {@code firstValue}. */
    final boolean isRead;

    final byte @Nullable [] firstValue;
    byte @Nullable [] lastValue;
    int lastWriterIndex = NONE;
    boolean isShared;

    private KeyHistory(Slot slot, int writeIndex, boolean isRead, byte @Nullable [] value) {
      this.slot = slot;
      this.firstWriteIndex = writeIndex;
      this.isRead = isRead;
      this.firstValue = value;
      this.lastValue = value;
    }
  }

  /** A value that a write read, and that no earlier execution of the block left in its key. */
  @SuppressWarnings("ArrayRecordComponent")
  record RuleValue(int writeIndex, RecordKey key, byte @Nullable [] value) {}

  final BitSet executedWrites = new BitSet();
  final List<RuleValue> ruleValues = new ArrayList<>();

  /** Each slot's {@code hintIndex} is its index here. */
  final List<KeyHistory> keys;

  /** A union-find forest over the writes' indexes. A root is its component's first write. */
  private final int[] parents;

  private final boolean[] isExcluded;
  private final int[] components;
  private final Predicate<RecordKey> isShared;
  private int componentCount;

  ConflictComponents(
      CommandWriteRunner runner,
      List<PendingWrite> writes,
      Catalog catalog,
      Predicate<RecordKey> isShared) {
    this.isShared = isShared;
    keys = new ArrayList<>(2 * writes.size());
    parents = new int[writes.size()];
    isExcluded = new boolean[writes.size()];
    // A range read would make every member discard all components in its turn.
    boolean hasRangeRead =
        writes.stream()
            .anyMatch(
                pending -> pending.hasRangeRead && runner.findCurrentExecution(pending) != null);
    for (int index = 0; index < parents.length; index++) {
      runner.prefetchExecutions(writes, index);
      parents[index] = index;
      PendingWrite pending = writes.get(index);
      Execution execution = runner.findCurrentExecution(pending);
      isExcluded[index] =
          hasRangeRead
              || !hasReusableExecution(runner, pending, catalog)
              || !isSelfContained(pending);
      if (execution != null) {
        executedWrites.set(index);
        addAccesses(runner, pending, execution, index);
      }
    }
    excludeRareSharedKeys();
    components = new int[parents.length];
    for (int index = 0; index < parents.length; index++) {
      int root = findRoot(index);
      components[index] =
          isExcluded[root] ? NONE : root == index ? componentCount++ : components[root];
    }
  }

  int getComponentCount() {
    return componentCount;
  }

  /** Returns the component of a write, or {@link #NONE} if that was dissolved. */
  int getComponent(int writeIndex) {
    return components[writeIndex];
  }

  private void excludeRareSharedKeys() {
    boolean[] hasSharedKey = new boolean[parents.length];
    for (KeyHistory key : keys) {
      hasSharedKey[findRoot(key.firstWriteIndex)] |= key.isShared;
    }
    int sharedWriteCount = 0;
    for (int index = 0; index < parents.length; index++) {
      sharedWriteCount += hasSharedKey[findRoot(index)] ? 1 : 0;
    }
    if (sharedWriteCount * MIN_WRITES_PER_EXCLUDED_SHARED_WRITE <= parents.length) {
      for (int index = 0; index < parents.length; index++) {
        isExcluded[index] |= hasSharedKey[index];
      }
    }
  }

  /** Returns whether the write's reads, effects and verdict describe its execution fully. */
  static boolean hasReusableExecution(
      CommandWriteRunner runner, PendingWrite pending, Catalog catalog) {
    Execution execution = runner.findCurrentExecution(pending);
    return execution != null
        && catalog.getIdentity().equals(pending.catalogIdentity)
        && pending.hasRepeatableExecution()
        && pending.excessSteps == 0
        && execution.getCauses().isEmpty()
        && !pending.changesCatalog;
  }

  /** Returns whether the rules of the order need nothing of the write but its summary in a hint. */
  private static boolean isSelfContained(PendingWrite pending) {
    return WriteFeature.OPEN_SEQUENCES.isEnabledIn(pending.formatVersion)
        && (pending.link == null || pending.link.skipped().isEmpty())
        && pending.requiredIds.isEmpty()
        && pending.partitions != null
        && !pending.partitions.isEmpty();
  }

  private void addAccesses(
      CommandWriteRunner runner, PendingWrite pending, Execution execution, int writeIndex) {
    int effectIndex = pending.accessIndex + pending.readCount;
    int endIndex = effectIndex + execution.getEffectCount();
    for (int index = pending.accessIndex; index < endIndex; index++) {
      Slot slot = runner.getAccessedSlot(index);
      byte[] value = runner.getAccessedValue(index);
      boolean isRead = index < effectIndex;
      if (slot.hintIndex == Slot.NOT_IN_HINT) {
        slot.hintIndex = keys.size();
        addKey(new KeyHistory(slot, writeIndex, isRead, value));
      }
      KeyHistory key = keys.get(slot.hintIndex);
      int root = joinComponents(key.firstWriteIndex, writeIndex);
      // Only the final pass writes exceptions, so speculation misses those of the block itself.
      isExcluded[root] |=
          slot.key.isInternal() && ExceptionResolution.isExceptionOrResolutionKey(slot.key);
      if (isRead && !Arrays.equals(value, key.lastValue)) {
        // The pass may have assumed a key absent, or a rule of the order may have written it.
        isExcluded[root] = true;
        ruleValues.add(new RuleValue(writeIndex, slot.key, value));
      } else if (!isRead) {
        key.lastValue = value;
        key.lastWriterIndex = writeIndex;
      }
    }
  }

  private void addKey(KeyHistory key) {
    KeyHistory previous = keys.isEmpty() ? null : keys.getLast();
    key.isShared =
        (previous != null && key.slot.key.hasSamePartition(previous.slot.key))
            ? previous.isShared
            : isShared.test(key.slot.key);
    keys.add(key);
  }

  private int joinComponents(int leftIndex, int rightIndex) {
    int leftRoot = findRoot(leftIndex);
    int rightRoot = findRoot(rightIndex);
    int root = Math.min(leftRoot, rightRoot);
    parents[Math.max(leftRoot, rightRoot)] = root;
    isExcluded[root] = isExcluded[leftRoot] || isExcluded[rightRoot];
    return root;
  }

  private int findRoot(int writeIndex) {
    int index = writeIndex;
    while (parents[index] != index) {
      parents[index] = parents[parents[index]];
      index = parents[index];
    }
    return index;
  }
}
