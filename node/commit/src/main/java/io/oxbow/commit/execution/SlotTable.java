package io.oxbow.commit.execution;

import io.oxbow.engine.RecordKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a {@link WorkingSet}: its slots, and the keys of its hints. A hinted key that is in
 * two hints, or that anything else accesses, gets a slot too. It has the owner of its working set.
 */
final class SlotTable {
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

  Slot getSlot(RecordKey key) {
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
      linkHintedKey(hintedKeySets.get(setIndex), added);
    }
    return added;
  }

  Slot getSlot(HintedKey key) {
    return key.slot != null ? key.slot : getSlot(key.slice.copyKey());
  }

  /** Returns whether an execution has accessed a key of {@link #getRuleSlot}. */
  boolean hasRuleKeyInExecution() {
    return hasRuleKeyInExecution;
  }

  /** Returns the slot of a key that a rule of the order accesses, as opposed to an execution. */
  Slot getRuleSlot(RecordKey key) {
    Slot slot = getSlot(key);
    slot.isRuleKey = true;
    hasRuleKeyInExecution |= slot.isExecutionKey;
    return slot;
  }

  void markExecutionKey(Slot slot) {
    slot.isExecutionKey = true;
    hasRuleKeyInExecution |= slot.isRuleKey;
  }

  void addHintedKeys(HintedKeys added) {
    List<HintedKeys> earlierSets = List.copyOf(hintedKeySets);
    hintedKeySets.add(added);
    slots.forEach(slot -> linkHintedKey(added, slot));
    for (HintedKeys earlier : earlierSets) {
      for (HintedKey key : added.keys) {
        if (earlier.findKey(key.slice) != null) {
          markExecutionKey(getSlot(key));
        }
      }
    }
  }

  void createHintedSlots() {
    hintedKeySets.forEach(keys -> Arrays.stream(keys.keys).forEach(this::getSlot));
  }

  /** Fixes what {@link #supplySpeculatedValue} sees. */
  void endSpeculation() {
    for (HintedKeys keys : hintedKeySets) {
      for (HintedKey key : keys.keys) {
        key.isSpeculativelyWritten = key.writtenPass == pass;
      }
    }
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
      HintedKey key = hintedKeySets.get(index).findKey(slot.key.toSlice());
      if (key != null && key.isSpeculativelyWritten) {
        slot.baseValue = key.copyValue(key.lastValue);
        return true;
      }
    }
    return false;
  }

  private void linkHintedKey(HintedKeys keys, Slot slot) {
    HintedKey key = keys.findKey(slot.key.toSlice());
    if (key != null) {
      key.slot = slot;
      if (key.writtenPass == pass) {
        slot.writtenPass = pass;
        slot.writtenValue = key.copyValue(key.lastValue);
        slot.writtenVersion = key.writtenVersion;
      }
    }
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
