package io.oxbow.commit.execution;

import io.oxbow.commit.cache.Prefetching;
import io.oxbow.engine.Catalog;
import io.oxbow.engine.RecordKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A block's hint. Writes that share a key form a <em>component</em>. A component whose keys have
 * the expected values before the block is <em>installed</em>: its writes get their hinted verdicts
 * in order, and its net effects are written when the block ends. Any other component is
 * <em>discarded</em>, and its writes are executed in their positions.
 *
 * <p>That equals serial execution as long as no executed write touches a key of an installed
 * component. One that does discards the component, and restarts the pass if the component has
 * begun. It has the owner of its command.
 */
final class HintedBlock {
  final Catalog catalog;
  final byte[] payload;
  final List<HintedWrite> writes = new ArrayList<>();
  final @Nullable HintAudit audit;

  private final WorkingSet records;
  private final HintValidator validator;
  private final long maxChargeBytes;
  private final HintedKeys keySet;
  private final HintedKey[] keys;
  private final int[] effectKeyIndexes;

  /** For the history index, whose thread then visits no key. An internal key has 0. */
  private final long[] keyHashes;

  private final boolean[] isDiscarded;
  private final boolean[] hasBegun;
  private boolean isFinalPass;
  private int installedWriteCount;

  HintedBlock(
      LoadedHint hint,
      WorkingSet records,
      byte[] payload,
      long maxChargeBytes,
      int componentCount,
      HintedKey[] keys,
      int[] effectKeyIndexes) {
    this.catalog = hint.catalog();
    this.validator = new HintValidator(records, hint.baseCsn(), hint.audit());
    this.audit = hint.audit();
    this.records = records;
    this.payload = payload;
    this.maxChargeBytes = maxChargeBytes;
    this.keys = keys;
    this.effectKeyIndexes = effectKeyIndexes;
    keyHashes = new long[keys.length];
    Arrays.setAll(
        keyHashes,
        index -> keys[index].slice.isInternal() ? 0 : keys[index].slice.computeStableHash());
    keySet = new HintedKeys(keys);
    records.addHintedKeys(keySet);

    isDiscarded = new boolean[componentCount];
    hasBegun = new boolean[componentCount];
    if (audit != null) {
      records.getTable().createHintedSlots();
    }
  }

  RecordKey getEffectKey(int effectIndex) {
    return keys[effectKeyIndexes[effectIndex]].slice.copyKey();
  }

  /** Returns the key's stable hash, or 0 if it must be taken from {@link #getEffectKey}. */
  long getEffectKeyHash(int effectIndex) {
    return keyHashes[effectKeyIndexes[effectIndex]];
  }

  int getSavedReadCount() {
    return validator.getSavedReadCount();
  }

  /** Returns how many writes the latest pass has installed. */
  int getInstalledWriteCount() {
    return installedWriteCount;
  }

  /** Loads what another processor decoded into this one's cache, overlapping the misses. */
  void prefetchResults() {
    long sum = 0;
    for (HintedWrite write : writes) {
      sum += write.sequence + write.csn + Prefetching.loadBytes(write.detail);
    }
    Prefetching.keepLoads(sum);
  }

  /** Forgets the previous pass, which may not have reached this block. */
  void startPass(boolean isFinal) {
    isFinalPass = isFinal;
    installedWriteCount = 0;
    Arrays.fill(hasBegun, false);
  }

  /**
   * Discards the components whose keys have changed. Speculation does so too, so that workers
   * execute most of what the hint cannot supply.
   */
  void startBlock() {
    if (!isFinalPass && audit != null) {
      return;
    }
    validator.startChecks(keySet);
    boolean isCacheComplete = validator.isCacheComplete();
    for (HintedKey key : keys) {
      if (isDiscarded[key.component] || !key.hasFlag(HintFormat.KEY_IS_READ)) {
        continue;
      }
      if (!isFinalPass && !isCacheComplete) {
        // Only the store can tell, and the executor loop must not wait for it.
        var _ = records.read(records.getTable().getSlot(key));
      } else if (isFinalPass || validator.isCheckedInSpeculation(key)) {
        isDiscarded[key.component] = !validator.hasExpectedBase(key);
      }
    }
  }

  /**
   * Returns whether a final pass would install what a provisional pass has: the keys of those
   * components have their expected bases, and nothing else in the command has accessed them.
   */
  boolean confirmInstallation() {
    validator.startChecks(keySet);
    for (HintedKey key : keys) {
      if (isDiscarded[key.component]) {
        continue;
      }
      if ((key.slot != null && (key.slot.isExecutionKey || key.slot.isRuleKey))
          || (key.hasFlag(HintFormat.KEY_IS_READ) && !validator.isBaseCached(key))) {
        return false;
      }
    }
    records.getBudget().chargeBytes(maxChargeBytes);
    return true;
  }

  /** An audit executes every write in speculation, so that its second final pass need not. */
  boolean isInstallable(HintedWrite write) {
    return !isDiscarded[write.component] && (isFinalPass || audit == null);
  }

  void recordInstallation(HintedWrite write, long csn) {
    hasBegun[write.component] = true;
    installedWriteCount++;
    write.csn = csn;
  }

  /** Takes note that an executed write of this block has read or written {@code slot}. */
  void recordAccess(Slot slot) {
    HintedKey key = keySet.findKey(slot.key.toSlice());
    if (key != null) {
      var _ = tryDiscardComponent(key.component);
    }
  }

  /**
   * Discards {@code component}. If a write of it has been installed, the final pass throws {@link
   * PassRestart}, and a speculative one returns false and leaves it to the final pass.
   */
  boolean tryDiscardComponent(int component) {
    if (!isFinalPass && (hasBegun[component] || audit != null)) {
      return false;
    }
    isDiscarded[component] = true;
    if (hasBegun[component]) {
      throw new PassRestart();
    }
    return true;
  }

  /** Throws {@link PassRestart} if the final pass has installed any write. */
  void discardAllComponents() {
    Arrays.fill(isDiscarded, true);
    if (isFinalPass && installedWriteCount > 0) {
      throw new PassRestart();
    }
  }

  /** Leaves all writes to the next pass to execute. */
  void disable() {
    installedWriteCount = 0;
    discardAllComponents();
  }

  /**
   * Writes the net effects of the installed components, and charges at least what their execution
   * would have.
   *
   * @param isComplete whether every write of the block has had its turn
   */
  void finishBlock(boolean isComplete) {
    if (installedWriteCount == 0) {
      return;
    }
    if (isFinalPass) {
      if (!isComplete) {
        discardAllComponents();
      }
      records.getBudget().chargeBytes(maxChargeBytes);
    }
    for (HintedKey key : keys) {
      if (key.lastWriterIndex >= 0 && !isDiscarded[key.component]) {
        records.writeHintedValue(key, writes.get(key.lastWriterIndex).csn);
      }
    }
  }
}
