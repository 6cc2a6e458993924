package io.oxbow.commit.execution;

import io.oxbow.commit.cache.CacheWindow;
import io.oxbow.commit.cache.RecordCache;
import io.oxbow.commit.execution.records.HintedKeys;
import io.oxbow.commit.execution.records.Slot;
import io.oxbow.commit.execution.records.WorkingSet;
import io.oxbow.commit.hints.HintFormat;
import io.oxbow.engine.record.RecordKey;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Compares the bases that a hint's components expect with a command's. It has the owner of that
 * command.
 *
 * <p>A base that a second member has confirmed needs only to be unchanged since. Any other is
 * compared with this member's own record, by version and checksum.
 */
final class HintValidator {
  private final WorkingSet records;
  private final RecordCache cache;
  private final HintedKeys keys;

  private final LoadedHint hint;

  /** Each confirmed value in the hint was current at this CSN or a later one. */
  private final long baseCsn;

  /**
   * By key, whether the cache has shown the expected base since the command began. A later check
   * then needs only the key's hash bucket, which the key's put loads anyway.
   */
  private final boolean[] wasBaseCached;

  /** No change after {@code baseCsn} is below this cache address. */
  private long changeAddress;

  private int savedReadCount;

  HintValidator(WorkingSet records, HintedKeys keys, LoadedHint hint) {
    this.records = records;
    this.cache = records.getCache();
    this.keys = keys;
    this.hint = hint;
    baseCsn = hint.getConfirmedCsn();
    wasBaseCached = new boolean[keys.getCount()];
  }

  /** Returns how many reads of a record the hint has saved. */
  int getSavedReadCount() {
    return savedReadCount;
  }

  /** Adds the slots of the unconfirmed bases that the cache does not show, for a batched read. */
  void collectUnconfirmedSlots(List<Slot> slots) {
    for (int index = 0; index < keys.getCount(); index++) {
      if (isUnconfirmed(index) && !isBaseCached(index)) {
        slots.add(records.getTable().getSlot(keys, index));
      }
    }
  }

  /** Returns a key whose base contradicts this member's record, after the command's last pass. */
  @Nullable RecordKey findContradictedKey() {
    for (int index = 0; index < keys.getCount(); index++) {
      Slot slot = keys.findSlot(index);
      if (slot != null
          && isUnconfirmed(index)
          && records.isUnchangedSince(slot, keys.getBaseVersion(index), hint.baseCsn())
          && !hasMatchingBase(index, slot)) {
        return slot.key;
      }
    }
    return null;
  }

  /**
   * Discards the components whose keys have changed. Speculation does so too, so that workers
   * execute most of what the hint cannot supply.
   */
  void discardChangedComponents() {
    boolean isSpeculating = records.isSpeculating();
    changeAddress = cache.getCsnAddresses().findLowerBound(baseCsn);
    // While the link's earlier blocks are unapplied, nearly all of their values are yet to come.
    boolean checksAllKeys = !isSpeculating || !records.hasPredecessors();
    if (isSpeculating && checksAllKeys) {
      cache.prefetchChains(keys.getLocalityHashes(), changeAddress);
    }
    boolean needsStore = isSpeculating && !isCacheComplete();
    for (int index = 0; index < keys.getCount(); index++) {
      if (keys.isDiscarded(keys.getComponent(index))
          || !keys.hasFlag(index, HintFormat.KEY_IS_READ)) {
        continue;
      }
      if (needsStore) {
        // Only the store can tell, and the executor loop must not wait for it.
        var _ = records.read(records.getTable().getSlot(keys, index));
      } else if (isSpeculating && isUnconfirmed(index)) {
        loadUnconfirmedBase(index);
      } else if ((checksAllKeys || keys.hasFlag(index, HintFormat.KEY_IS_SHARED))
          && !hasExpectedBase(index)) {
        keys.discardComponent(keys.getComponent(index));
      }
    }
  }

  /**
   * Returns whether the keys of the remaining components have their expected bases, and nothing
   * else in the command has accessed them.
   */
  boolean confirmComponents() {
    changeAddress = cache.getCsnAddresses().findLowerBound(baseCsn);
    for (int index = 0; index < keys.getCount(); index++) {
      Slot slot = keys.findSlot(index);
      if (!keys.isDiscarded(keys.getComponent(index))
          && ((slot != null && (slot.isExecutionKey || slot.isRuleKey))
              || (keys.hasFlag(index, HintFormat.KEY_IS_READ)
                  && !isBaseCached(index)
                  && !(slot != null && isUnconfirmed(index) && hasMatchingBase(index, slot))))) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether every key that has changed since the hint was made is in the cache. */
  private boolean isCacheComplete() {
    return cache.holdsAllChangesAfter(baseCsn);
  }

  private boolean isUnconfirmed(int index) {
    return !hint.isConfirmed(index) && keys.hasCommittedBase(index);
  }

  private boolean hasMatchingBase(int index, Slot slot) {
    return slot.hasLocalBase() && keys.matchesBase(index, slot.baseVersion, slot.baseValue);
  }

  /** An older record is no reason to discard yet, since this member may be behind the preparer. */
  private void loadUnconfirmedBase(int index) {
    if (keys.findSlot(index) != null || !isBaseCached(index)) {
      Slot slot = records.getTable().getSlot(keys, index);
      var _ = records.read(slot);
      if (slot.hasLocalBase()
          && slot.baseVersion > Math.max(hint.baseCsn(), keys.getBaseVersion(index))
          && !hasMatchingBase(index, slot)) {
        keys.discardComponent(keys.getComponent(index));
      }
    }
  }

  private boolean hasExpectedBase(int index) {
    if (keys.findSlot(index) == null && isBaseCached(index)) {
      return true;
    }
    Slot slot = records.getTable().getSlot(keys, index);
    if (keys.hasFlag(index, HintFormat.KEY_IS_SPECULATED)) {
      // A discarded component stays so, and an assumed absence is no evidence of a change.
      return Arrays.equals(records.read(slot), keys.copyBaseValue(index))
          || (records.isSpeculating() && slot.source == Slot.Source.ASSUMED_ABSENT);
    }
    if (isUnconfirmed(index) && slot.writtenPass != records.getPass()) {
      var _ = records.readNow(slot);
      return hasMatchingBase(index, slot);
    }
    return hasVersion(slot, keys.getBaseVersion(index));
  }

  /**
   * Returns true if the cache alone shows that a key had the base that its hint expects before this
   * command. See {@link #hasVersion}.
   */
  private boolean isBaseCached(int index) {
    if (!wasBaseCached[index]
        || (!records.isSpeculating() && records.mayHaveChanged(keys.getLocalityHashes()[index]))) {
      wasBaseCached[index] = findExpectedBase(index);
    }
    return wasBaseCached[index];
  }

  private boolean findExpectedBase(int index) {
    boolean isSpeculated = keys.hasFlag(index, HintFormat.KEY_IS_SPECULATED);
    CacheWindow window = cache.getWindow();
    long address =
        cache.find(
            window, keys.getSlice(index), isSpeculated || isUnconfirmed(index) ? 0 : changeAddress);
    if (address == RecordCache.STALE_WINDOW) {
      return false;
    }
    if (isSpeculated) {
      return address != RecordCache.NOT_FOUND && keys.hasBaseValue(index, window, address);
    }
    if (isUnconfirmed(index)) {
      return address != RecordCache.NOT_FOUND
          && keys.matchesBase(index, window.getVersion(address), window.copyValue(address));
    }
    long version = keys.getBaseVersion(index);
    if (address != RecordCache.NOT_FOUND) {
      return window.isDeletion(address)
          ? version == 0
          : version != 0 && version == window.getVersion(address);
    }
    boolean isUnchanged = isCacheComplete();
    savedReadCount += isUnchanged && !wasBaseCached[index] && version != 0 ? 1 : 0;
    return isUnchanged;
  }

  /**
   * Returns whether a key still has the {@code version}, or 0 for no value, that another member
   * found committed at {@code baseCsn} or later. A key that a complete cache lacks from {@code
   * changeAddress} on has not changed, which its hash bucket alone usually shows.
   */
  private boolean hasVersion(Slot slot, long version) {
    boolean speculating = records.isSpeculating();
    if (slot.writtenPass == records.getPass()) {
      return version == 0 && slot.writtenValue == null;
    }
    if (slot.source == Slot.Source.UNREAD) {
      boolean isUnchanged =
          speculating
              ? !records.loadCachedBase(slot)
              : cache.find(cache.getWindow(), slot.key, changeAddress) == RecordCache.NOT_FOUND;
      if (isUnchanged && isCacheComplete()) {
        savedReadCount += speculating || version == 0 ? 0 : 1;
        return true;
      }
      var _ = records.readNow(slot);
    }
    return slot.baseValue == null
        ? version == 0
        : slot.hasLocalBase() && slot.baseVersion == version;
  }
}
