package io.oxbow.commit.execution.records;

import io.oxbow.commit.cache.CacheWindow;
import io.oxbow.commit.cache.FlushUnit;
import io.oxbow.commit.cache.Prefetching;
import io.oxbow.commit.cache.RecordCache;
import io.oxbow.commit.execution.records.Slot.Source;
import io.oxbow.commit.state.CommitState;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.state.Effect;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The records that one command touches. The command runs over them in passes, each of which starts
 * again from the base values. One thread at a time owns it: a worker, then perhaps a thread of the
 * {@link StoreFetcher}, and last the executor loop.
 */
public final class WorkingSet implements Predecessor {
  /** Each key that a command reads is looked up in all of its predecessors. */
  public static final int MAX_PREDECESSOR_COUNT = 8;

  /** A key may depend on an earlier read. After this many batches, a miss is read at once. */
  private static final int MAX_BATCH_COUNT = 3;

  private final CommitState state;
  private final RecordCache cache;
  private final MemoryBudget budget;
  private final SlotTable table;

  /** Those of {@link #table}, in the order of their creation. */
  private final List<Slot> slots;

  private final List<Slot> assumedSlots = new ArrayList<>();

  /** A change that the base values may lack has at least this cache address. */
  private final long startAddress;

  private final List<Slot> inheritedSlots = new ArrayList<>();

  /** Earlier commands that were not applied when this one started, newest first. */
  private List<Predecessor> predecessors;

  /**
   * The replica sets with a block that speculation did not finish. Later commands' workers read it.
   */
  private final Set<String> interruptedSets = new HashSet<>();

  /** Those of the slots, densely, so that validation need not visit each slot. */
  private int[] localityHashes = {};

  /**
   * Whether a cache miss counts as absent until the pass ends. A batch probes the filters and reads
   * the disk at a fraction of the cost of single keys, but one that exists costs a second pass.
   */
  private boolean defersStoreReads = true;

  private boolean takesSuppliedValues = true;
  private int batchCount;

  private boolean speculating = true;

  /** Null until the final pass reads a range. */
  private @Nullable FinalPassRanges ranges;

  /** Whether the latest speculative pass took a key for absent that may have a value. */
  private boolean hasWrongAssumption;

  private boolean hasChangedBase;
  private boolean hasChangedRuleBase;
  private int storeReadCount;

  public WorkingSet(
      CommitState state,
      List<Predecessor> predecessors,
      MemoryBudget budget,
      int expectedKeyCount) {
    this.predecessors = predecessors;
    this.budget = budget;
    this.state = state;
    this.cache = state.getCache();
    this.startAddress = state.getApplied().endAddress();
    this.table = new SlotTable(expectedKeyCount);
    this.slots = table.getSlots();
  }

  /** Leaves the supplied values to the live commands, for which they were read. */
  public void ignoreSuppliedValues() {
    takesSuppliedValues = false;
  }

  public int getStoreReadCount() {
    return storeReadCount;
  }

  /** Returns whether {@link #endSpeculation} found a base that the last pass did not see. */
  public boolean hasChangedBase() {
    return hasChangedBase;
  }

  /** Like {@link #hasChangedBase}, for the keys of {@link SlotTable#getRuleSlot}. */
  public boolean hasChangedRuleBase() {
    return hasChangedRuleBase || hasWrongAssumption;
  }

  public SlotTable getTable() {
    return table;
  }

  public Slot getSlot(RecordKey key) {
    return table.getSlot(key);
  }

  public int getPass() {
    return table.getPass();
  }

  public RecordCache getCache() {
    return cache;
  }

  /** Adds the keys of a hint, before the first pass. */
  public void addHintedKeys(HintedKeys keys) {
    table.addHintedKeys(keys);
  }

  @Override
  public boolean supplyBase(Slot slot) {
    return table.supplySpeculatedValue(slot);
  }

  public MemoryBudget getBudget() {
    return budget;
  }

  /** Charges the first read of a key in this pass for the key and value. Later ones share them. */
  public void chargeRead(Slot slot, byte @Nullable [] value) {
    if (slot.chargedPass == getPass()) {
      budget.chargeAccess(null);
    } else {
      chargeWrite(slot, value);
    }
  }

  public void chargeWrite(Slot slot, byte @Nullable [] value) {
    if (slot.chargedPass != getPass()) {
      slot.chargedPass = getPass();
      budget.chargeAccess(slot.key.getEncoded());
    }
    budget.chargeAccess(value);
  }

  /** Only a speculative pass may call this. */
  public void markInterrupted(String replicaSet) {
    interruptedSets.add(replicaSet);
  }

  public boolean followsInterruption(String replicaSet) {
    return predecessors.stream().anyMatch(earlier -> earlier.isInterrupted(replicaSet));
  }

  @Override
  public boolean isInterrupted(String replicaSet) {
    return interruptedSets.contains(replicaSet);
  }

  public boolean hasPredecessors() {
    return !predecessors.isEmpty();
  }

  /**
   * Returns false if no key of this {@link RecordKey#getLocalityHash} has changed since the command
   * began. Executor loop only.
   */
  public boolean mayHaveChanged(int localityHash) {
    return cache.mayHaveChanged(localityHash, startAddress);
  }

  List<Slot> listSpeculatedSlots() {
    return slots.stream().filter(slot -> slot.speculativelyWritten).toList();
  }

  /** Forgets the previous pass's writes. */
  public void startPass() {
    table.startPass();
    if (ranges != null) {
      ranges.abandonPass();
      ranges = null;
    }
  }

  public byte @Nullable [] read(Slot slot) {
    if (slot.writtenPass == getPass()) {
      return slot.writtenValue;
    }
    if (slot.source == Source.UNREAD) {
      loadBase(slot, defersStoreReads);
    }
    return slot.baseValue;
  }

  /** Reads a key whose absence would make the rest of a speculative pass useless. */
  public byte @Nullable [] readNow(Slot slot) {
    if (slot.source == Source.UNREAD) {
      loadBase(slot, false);
    }
    return read(slot);
  }

  /**
   * Like {@link #readNow}, for a large record that the caller then replaces. A value that this call
   * loads does not stay on the heap, so every pass loads it again.
   */
  public byte @Nullable [] readTransiently(Slot slot) {
    boolean wasUnread = slot.source == Source.UNREAD;
    byte[] value = readNow(slot);
    if (wasUnread) {
      slot.source = Source.UNREAD;
      slot.baseValue = null;
    }
    return value;
  }

  /** Overlaps the memory misses of later look-ups of {@code batch} in the cache. */
  public void prefetchBases(List<Slot> batch) {
    cache.prefetchChains(listLocalityHashes(batch), 0);
  }

  /**
   * Loads the bases of {@code batch} before the first pass, within half of the budget. Those that
   * need the store are left to {@link #loadAssumedSlots}.
   */
  public void requestBases(List<Slot> batch) {
    int[] hashes = listLocalityHashes(batch);
    cache.prefetchChains(hashes, 0);
    if (takesSuppliedValues) {
      state.getSuppliedValues().prefetchKeys(hashes);
    }
    long remainingBytes = budget.getRemainingBytes() / 2;
    for (Slot slot : batch) {
      if (slot.source == Source.UNREAD && remainingBytes > 0) {
        loadBase(slot, /* mayAssumeAbsent= */ true);
        remainingBytes -= MemoryBudget.getAccessBytes(slot.baseValue);
      }
    }
  }

  /** Returns what the latest pass has written. */
  public Map<RecordKey, Effect> copyEffects() {
    table.createHintedSlots();
    Map<RecordKey, Effect> effects = new HashMap<>();
    for (Slot slot : slots) {
      if (slot.writtenPass == getPass()) {
        effects.put(slot.key, new Effect(slot.key, slot.writtenVersion, slot.writtenValue));
      }
    }
    return effects;
  }

  /**
   * Returns whether this member's own state proves that the base of {@code slot} is the record that
   * another member has read with {@code version}, at {@code csn} or later. Executor loop only.
   */
  public boolean isUnchangedSince(Slot slot, long version, long csn) {
    return slot.hasLocalBase()
        && (slot.baseVersion == 0
            ? cache.holdsAllChangesAfter(csn)
            : slot.baseVersion <= csn || slot.baseVersion == version);
  }

  public void write(Slot slot, long version, byte @Nullable [] value) {
    slot.writtenPass = getPass();
    slot.writtenValue = value;
    slot.writtenVersion = version;
    if (ranges != null) {
      ranges.addWrittenSlot(slot);
    }
  }

  /** Undoes this pass's writes of {@code slot}, and its charges. */
  public void revertSlot(Slot slot) {
    slot.writtenPass = 0;
    slot.chargedPass = 0;
  }

  public boolean isSpeculating() {
    return speculating;
  }

  /**
   * Returns the version of {@code slot}, which must have a row. A base with the right value can
   * have an older version, so this reads the applied state. Only the final pass may call this.
   */
  public long readVersion(Slot slot) {
    return slot.writtenPass == getPass()
        ? slot.writtenVersion
        : state.readUnresolvedView(view -> Objects.requireNonNull(view.get(slot.key)).version());
  }

  /** Lists the keys that have a row now. Only the final pass may call this. */
  public List<RecordKey> listKeys(RecordKey start, RecordKey end, int limit) {
    if (ranges == null) {
      table.createHintedSlots();
      ranges = new FinalPassRanges(state, this);
      slots.stream().filter(slot -> slot.writtenPass == getPass()).forEach(ranges::addWrittenSlot);
    }
    return ranges.listKeys(start, end, limit);
  }

  /**
   * Reads the keys that were assumed absent in one batch. Keys beyond the budget become unread
   * again. The thread that calls {@code onLoaded} takes over this object, and is told whether
   * another speculative pass is useful.
   */
  public void loadAssumedSlots(StoreFetcher fetcher, Consumer<Boolean> onLoaded) {
    hasWrongAssumption = false;
    if (assumedSlots.isEmpty()) {
      onLoaded.accept(false);
      return;
    }
    defersStoreReads = ++batchCount < MAX_BATCH_COUNT;
    assumedSlots.sort((left, right) -> left.key.compareTo(right.key));
    List<RecordKey> keys = new ArrayList<>(assumedSlots.size());
    assumedSlots.forEach(slot -> keys.add(slot.key));
    fetcher.fetchRecords(
        keys,
        budget.getRemainingBytes(),
        (record, index) -> setStoredBase(assumedSlots.get(index), record),
        () -> onLoaded.accept(finishLoading()));
  }

  private boolean finishLoading() {
    boolean anyPresent = false;
    for (Slot slot : assumedSlots) {
      if (slot.source == Source.ASSUMED_ABSENT) {
        slot.source = Source.UNREAD;
        hasWrongAssumption = true;
        continue;
      }
      if (slot.baseValue != null) {
        storeReadCount++;
        anyPresent = true;
        budget.chargeAccess(slot.baseValue);
      }
    }
    assumedSlots.clear();
    hasWrongAssumption |= anyPresent;
    return anyPresent && !budget.isExhausted();
  }

  /** Does on the worker what {@link #endSpeculation} and {@link #install} can be spared. */
  public void prepareCommit() {
    localityHashes = listLocalityHashes(slots);
    for (Slot slot : slots) {
      if (slot.writtenPass == getPass()) {
        slot.speculativelyWritten = true;
        slot.speculatedValue = slot.writtenValue;
      }
    }
    table.endSpeculation();
    predecessors = List.of();
  }

  /** Brings the base values up to date, once every earlier command has been applied. */
  public void endSpeculation() {
    speculating = false;
    defersStoreReads = false;
    budget.endSpeculation();
    prefetchSlots();
    table.getHintedKeySets().forEach(keys -> keys.prefetchPuts(cache));
    CacheWindow window = cache.getWindow();
    if (window.getStartAddress() > startAddress) {
      // Changes made during the speculation have been evicted already.
      slots.forEach(slot -> slot.source = Source.UNREAD);
      hasChangedRuleBase = true;
      return;
    }
    cache.prefetchPuts(localityHashes);
    for (int index = 0; index < localityHashes.length; index++) {
      if (mayHaveChanged(localityHashes[index]) && slots.get(index).source != Source.UNREAD) {
        Slot slot = slots.get(index);
        long address = cache.find(window, slot.key, startAddress);
        if (address != RecordCache.NOT_FOUND) {
          byte[] seenValue = slot.baseValue;
          setCachedBase(slot, window, address);
          compareBase(slot, seenValue);
        }
      }
    }
    for (Slot slot : inheritedSlots) {
      if (slot.source == Source.PREDECESSOR) {
        byte[] seenValue = slot.baseValue;
        loadBase(slot, /* mayAssumeAbsent= */ false);
        compareBase(slot, seenValue);
      }
    }
  }

  private void compareBase(Slot slot, byte @Nullable [] seenValue) {
    if (!Arrays.equals(seenValue, slot.baseValue)) {
      hasChangedBase = true;
      slot.isStale = true;
      hasChangedRuleBase |= slot.isRuleKey;
    }
  }

  /** Puts the last pass's writes in the cache, and the records that it only read as clean ones. */
  public void install(FlushUnit flushUnit) {
    int[] finalPassHashes = listLocalityHashes(slots.subList(localityHashes.length, slots.size()));
    cache.prefetchPuts(finalPassHashes);
    table.getHintedKeySets().forEach(keys -> keys.install(getPass(), cache, flushUnit));
    long agingAddress = cache.getAgingAddress();
    for (int index = 0; index < slots.size(); index++) {
      cache.prefetchBuckets(localityHashes, index);
      Slot slot = slots.get(index);
      boolean mayBeCached = slot.source != Source.STORE;
      if (slot.writtenPass == getPass()) {
        long address = cache.put(slot.key, slot.writtenVersion, slot.writtenValue, mayBeCached);
        flushUnit.addChange(
            slot.key, address, RecordCache.getEntryBytes(slot.key, slot.writtenValue));
      } else if (slot.baseValue != null
          && slot.baseVersion != 0
          && (!mayBeCached || (slot.source == Source.CACHE && slot.baseAddress < agingAddress))) {
        cache.put(slot.key, slot.baseVersion, slot.baseValue, mayBeCached);
        flushUnit.addCleanBytes(RecordCache.getEntryBytes(slot.key, slot.baseValue));
      }
    }
  }

  private void prefetchSlots() {
    long sum = 0;
    for (Slot slot : slots) {
      sum +=
          Prefetching.loadBytes(slot.key.getEncoded())
              + Prefetching.loadBytes(
                  slot.writtenValue != null ? slot.writtenValue : slot.baseValue);
    }
    Prefetching.keepLoads(sum);
  }

  private static int[] listLocalityHashes(List<Slot> batch) {
    int[] hashes = new int[batch.size()];
    for (int index = 0; index < hashes.length; index++) {
      hashes[index] = batch.get(index).key.getLocalityHash();
    }
    return hashes;
  }

  /** Returns false if neither an earlier command nor the cache has the key. */
  public boolean loadCachedBase(Slot slot) {
    if (inheritBase(slot)) {
      return true;
    }
    CacheWindow window;
    long address;
    do {
      window = cache.getWindow();
      address = cache.find(window, slot.key, 0);
    } while (address == RecordCache.STALE_WINDOW);
    if (address == RecordCache.NOT_FOUND) {
      return false;
    }
    setCachedBase(slot, window, address);
    return true;
  }

  private void loadBase(Slot slot, boolean mayAssumeAbsent) {
    if (loadCachedBase(slot) || loadHintedBase(slot) || loadSuppliedBase(slot)) {
      return;
    }
    if (mayAssumeAbsent) {
      slot.source = Source.ASSUMED_ABSENT;
      assumedSlots.add(slot);
      return;
    }
    setStoredBase(slot, state.<@Nullable Effect>useStore(store -> store.get(slot.key)));
    storeReadCount += slot.baseValue == null ? 0 : 1;
  }

  /**
   * Returns false unless a hint has the record of {@code slot}, a cache miss. If this member has
   * not reached the state in which it was read, {@link #endSpeculation} finds the change.
   */
  private boolean loadHintedBase(Slot slot) {
    Slot.HintedBase hinted = slot.hintedBase;
    if (hinted == null || !cache.holdsAllChangesAfter(hinted.currentCsn())) {
      return false;
    }
    slot.source = Source.STORE;
    slot.baseVersion = hinted.version();
    slot.baseValue = hinted.value();
    return true;
  }

  /** Returns false unless another member has read the key of {@code slot}, a cache miss. */
  private boolean loadSuppliedBase(Slot slot) {
    Effect record = takesSuppliedValues ? state.takeSuppliedRecord(slot.key, cache) : null;
    if (record != null) {
      setStoredBase(slot, record);
    }
    return record != null;
  }

  private boolean inheritBase(Slot slot) {
    for (int index = 0; index < predecessors.size(); index++) {
      if (predecessors.get(index).supplyBase(slot)) {
        slot.source = Source.PREDECESSOR;
        inheritedSlots.add(slot);
        return true;
      }
    }
    return false;
  }

  private static void setCachedBase(Slot slot, CacheWindow window, long address) {
    slot.source = Source.CACHE;
    slot.baseAddress = address;
    slot.baseVersion = window.getVersion(address);
    slot.baseValue = window.copyValue(address);
  }

  private static void setStoredBase(Slot slot, @Nullable Effect record) {
    slot.source = Source.STORE;
    slot.baseVersion = record == null ? 0 : record.version();
    slot.baseValue = record == null ? null : record.value();
  }
}
