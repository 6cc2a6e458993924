package io.oxbow.commit.execution;

import io.oxbow.commit.cache.CacheWindow;
import io.oxbow.commit.cache.RecordCache;
import io.oxbow.commit.execution.Slot.Source;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Compares the bases that a hint expects with a command's. It has the owner of that command. */
final class HintValidator {
  private final WorkingSet records;
  private final RecordCache cache;

  /** Each committed value in the hint was current at this CSN or a later one. */
  private final long baseCsn;

  private final @Nullable HintAudit audit;

  /** No change after {@code baseCsn} is below this cache address. */
  private long changeAddress;

  private int savedReadCount;

  HintValidator(WorkingSet records, long baseCsn, @Nullable HintAudit audit) {
    this.records = records;
    this.cache = records.getCache();
    this.baseCsn = baseCsn;
    this.audit = audit;
  }

  /** Returns how many reads of a record the executor loop was spared. */
  int getSavedReadCount() {
    return savedReadCount;
  }

  /** Call it before checking the keys of a pass. */
  void startChecks(HintedKeys keys) {
    if (!records.isSpeculating()) {
      changeAddress = cache.getCsnAddresses().findLowerBound(baseCsn);
    } else if (!records.hasPredecessors()) {
      keys.prefetchChains(cache);
    }
  }

  /** Returns whether every key that has changed since the hint was made is in the cache. */
  boolean isCacheComplete() {
    return cache.holdsAllChangesAfter(baseCsn);
  }

  /** While the link's earlier blocks are unapplied, nearly all of their values are yet to come. */
  boolean isCheckedInSpeculation(HintedKey key) {
    return key.hasFlag(HintFormat.KEY_IS_SHARED) || !records.hasPredecessors();
  }

  boolean hasExpectedBase(HintedKey key) {
    if (key.slot == null && isBaseCached(key)) {
      return true;
    }
    Slot slot = records.getTable().getSlot(key);
    if (key.hasFlag(HintFormat.KEY_IS_SPECULATED)) {
      return Arrays.equals(records.read(slot), key.copyValue(key.baseValue));
    }
    boolean isExpected = hasVersion(slot, key.baseVersion);
    if (!isExpected && audit != null) {
      audit.checkChangedKey(records, slot, baseCsn);
    }
    return isExpected;
  }

  /**
   * Returns true if the cache alone shows that {@code key} had the base that its hint expects
   * before this command. See {@link #hasVersion}.
   */
  boolean isBaseCached(HintedKey key) {
    boolean isSpeculated = key.hasFlag(HintFormat.KEY_IS_SPECULATED);
    CacheWindow window = cache.getWindow();
    long address = cache.find(window, key.slice, isSpeculated ? 0 : changeAddress);
    if (address == RecordCache.STALE_WINDOW) {
      return false;
    }
    if (isSpeculated) {
      return address != RecordCache.NOT_FOUND
          && window.hasValue(
              address, key.slice.buffer(), key.baseValue.offset(), key.baseValue.length());
    }
    if (address != RecordCache.NOT_FOUND) {
      return window.isDeletion(address)
          ? key.baseVersion == 0
          : key.baseVersion != 0 && key.baseVersion == window.getVersion(address);
    }
    boolean isUnchanged = isCacheComplete();
    savedReadCount += isUnchanged && !records.isSpeculating() && key.baseVersion != 0 ? 1 : 0;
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
    if (slot.source == Source.UNREAD) {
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
