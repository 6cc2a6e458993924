package io.oxbow.commit.execution.records;

import io.oxbow.commit.cache.Prefetching;
import io.oxbow.engine.record.RecordKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a {@link WorkingSet}: its slots, and the keys of its hints. A hinted key that is in
 * two hints, or that anything else accesses, gets a slot too. It has the owner of its working set.
 */
public final class SlotTable {
  private final List<Slot> slots;
  private final List<HintedKeys> hintedKeySets = new ArrayList<>(0);
  private @Nullable Slot[] table;

  /** The table at the end of speculation, which later commands' workers read. */
  private @Nullable Slot[] speculatedTable = {};

  private int pass;
  private boolean hasRuleKeyInExecution;

  SlotTable(int expectedKeyCount) {
    slots = new ArrayList<>(expectedKeyCount);
    table = new Slot[Integer.highestOneBit(Math.max(8, expectedKeyCount)) * 4];
  }

  List<Slot> getSlots() {
    return slots;
  }

  List<HintedKeys> getHintedKeySets() {
    return hintedKeySets;
  }

  /** Returns the number of the current pass. What earlier ones wrote does not count. */
  int getPass() {
    return pass;
  }

  void startPass() {
    pass++;
  }

  public Slot getSlot(RecordKey key) {
    int index = findIndex(table, key);
    Slot found = table[index];
    if (found != null) {
      return found;
    }
    Slot added = new Slot(key);
    table[index] = added;
    slots.add(added);
    if (2 * slots.size() > table.length) {
      growTable();
    }
    for (int setIndex = 0; setIndex < hintedKeySets.size(); setIndex++) {
      hintedKeySets.get(setIndex).linkSlot(added, pass);
    }
    return added;
  }

  public Slot getSlot(HintedKeys keys, int index) {
    Slot slot = keys.findSlot(index);
    return slot != null ? slot : getSlot(keys.getSlice(index).copyKey());
  }

  /** Loads what a look-up and a read of {@code slot} need. See {@link Prefetching#keepLoads}. */
  public int loadSlot(Slot slot) {
    return (table[slot.key.hashCode() & (table.length - 1)] == null ? 0 : 1)
        + Prefetching.loadBytes(slot.key.getEncoded())
        + Prefetching.loadBytes(slot.baseValue);
  }

  /** Returns whether an execution has accessed a key of {@link #getRuleSlot}. */
  public boolean hasRuleKeyInExecution() {
    return hasRuleKeyInExecution;
  }

  /** Returns the slot of a key that a rule of the order accesses, as opposed to an execution. */
  public Slot getRuleSlot(RecordKey key) {
    Slot slot = getSlot(key);
    slot.isRuleKey = true;
    hasRuleKeyInExecution |= slot.isExecutionKey;
    return slot;
  }

  public void markExecutionKey(Slot slot) {
    slot.isExecutionKey = true;
    hasRuleKeyInExecution |= slot.isRuleKey;
  }

  void addHintedKeys(HintedKeys added) {
    List<HintedKeys> earlierSets = List.copyOf(hintedKeySets);
    hintedKeySets.add(added);
    slots.forEach(slot -> added.linkSlot(slot, pass));
    for (int index = 0; !earlierSets.isEmpty() && index < added.getCount(); index++) {
      RecordKey key = added.getSlice(index).copyKey();
      if (earlierSets.stream().anyMatch(earlier -> earlier.findKey(key) != HintedKeys.NOT_FOUND)) {
        markExecutionKey(getSlot(key));
      }
    }
  }

  public void createHintedSlots() {
    for (HintedKeys keys : hintedKeySets) {
      for (int index = 0; index < keys.getCount(); index++) {
        var _ = getSlot(keys, index);
      }
    }
  }

  /** Fixes what {@link #supplySpeculatedValue} sees. */
  void endSpeculation() {
    hintedKeySets.forEach(keys -> keys.endSpeculation(pass));
    speculatedTable = table.clone();
  }

  /** See {@link Predecessor#supplyBase}. Any thread may call this. */
  boolean supplySpeculatedValue(Slot slot) {
    Slot own = speculatedTable[findIndex(speculatedTable, slot.key)];
    if (own != null) {
      if (own.speculativelyWritten) {
        slot.baseValue = own.speculatedValue;
      }
      return own.speculativelyWritten;
    }
    for (int index = 0; index < hintedKeySets.size(); index++) {
      if (hintedKeySets.get(index).supplySpeculatedValue(slot)) {
        return true;
      }
    }
    return false;
  }

  private void growTable() {
    table = new Slot[table.length * 2];
    for (Slot slot : slots) {
      table[findIndex(table, slot.key)] = slot;
    }
  }

  /** Returns the index of the slot of {@code key}, or the free index at which it belongs. */
  private static int findIndex(@Nullable Slot[] table, RecordKey key) {
    int mask = table.length - 1;
    int index = key.hashCode() & mask;
    for (Slot slot; (slot = table[index]) != null && !slot.key.equals(key); ) {
      index = (index + 1) & mask;
    }
    return index;
  }
}
