package io.oxbow.engine.compiler;

import java.util.ArrayList;
import java.util.List;

/** Numbers the variables of one definition in the order of their binding, and counts their uses. */
final class Variables {
  private final List<Integer> useCounts = new ArrayList<>();

  int allocateSlot() {
    useCounts.add(0);
    return useCounts.size() - 1;
  }

  int getSlotCount() {
    return useCounts.size();
  }

  void addUse(int slot) {
    useCounts.set(slot, getUseCount(slot) + 1);
  }

  List<Integer> copyUseCounts(int slotCount) {
    return List.copyOf(useCounts.subList(0, slotCount));
  }

  int getUseCount(int slot) {
    return useCounts.get(slot);
  }
}
