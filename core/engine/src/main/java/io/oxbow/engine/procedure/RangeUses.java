package io.oxbow.engine.procedure;

import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides from a linked program which variables a repetition of a call can pin to keep its choice.
 * Pinning one mixes two records if another expression also selects one. Immutable once constructed.
 */
final class RangeUses {
  private final int outputSlot;

  /** The variables that hold the list of a range read, or one that is built from it. */
  private final Set<Object> listSlots = new HashSet<>();

  /** See {@link #findDominators}. A variable dominates itself. */
  private final Map<Object, BitSet> dominatorsBySlot = new HashMap<>();

  /** The dominators that all effects, conditions and results have in common. */
  private @Nullable BitSet commonDominators;

  RangeUses(@Nullable Object body, int outputSlot) {
    this.outputSlot = outputSlot;
    visitBlock(body);
  }

  /** Returns whether the program uses its ranges only through {@code slot}, and to count them. */
  boolean isOnlySelector(int slot) {
    return commonDominators != null && commonDominators.get(slot);
  }

  private void visitBlock(@Nullable Object block) {
    for (Object element : block instanceof List<?> statements ? statements : List.of()) {
      List<?> statement = (List<?>) element;
      switch ((String) statement.getFirst()) {
        case "set" -> visitAssignment((Number) statement.get(1), statement.get(2));
        case "if" -> {
          addUses(statement.subList(1, 2));
          visitBlock(statement.get(2));
          visitBlock(statement.get(3));
        }
        case "for" -> {
          addUses(statement.subList(2, 3));
          visitBlock(statement.get(3));
        }
        case "put", "delete", "exception", "schedule_at", "schedule_after_seal" ->
            addUses(statement.subList(1, statement.size()));
        default -> {}
      }
    }
  }

  private void visitAssignment(Number slot, Object expression) {
    if (slot.intValue() == outputSlot) {
      addUses(List.of(expression));
      return;
    }
    if (isRangeList(expression)) {
      listSlots.add(slot);
    }
    BitSet dominators = findDominators(expression);
    if (dominators != null) {
      BitSet extended = (BitSet) dominators.clone();
      extended.set(slot.intValue());
      dominatorsBySlot.put(slot, extended);
    }
  }

  private void addUses(List<?> expressions) {
    commonDominators = intersectDominators(commonDominators, expressions);
  }

  private boolean isRangeList(@Nullable Object expression) {
    if (!(expression instanceof List<?> operation)) {
      return listSlots.contains(expression);
    }
    return switch ((String) operation.getFirst()) {
      case "scan", "lookup", "lookup_range" -> true;
      case "collect" -> isRangeList(operation.get(2));
      case "?" -> isRangeList(operation.get(2)) || isRangeList(operation.get(3));
      case "+" -> listOperands(operation).stream().anyMatch(this::isRangeList);
      default -> false;
    };
  }

  /**
   * Returns the variables that lie on every path of data from a range read to {@code expression},
   * or null if there is no path. The size of a range's list, and a test for emptiness, end a path.
   */
  private @Nullable BitSet findDominators(@Nullable Object expression) {
    if (!(expression instanceof List<?> operation)) {
      return dominatorsBySlot.get(expression);
    }
    return switch ((String) operation.getFirst()) {
      case "scan", "lookup", "lookup_range" -> new BitSet();
      case String operator when operator.equals("size") && isRangeList(operation.get(1)) -> null;
      case String operator
          when (operator.equals("==") || operator.equals("!="))
              && isRangeList(operation.get(1))
              && List.of("list").equals(operation.get(2)) ->
          null;
      default -> intersectDominators(null, listOperands(operation));
    };
  }

  private @Nullable BitSet intersectDominators(@Nullable BitSet first, Collection<?> expressions) {
    BitSet common = first;
    for (Object expression : expressions) {
      BitSet dominators = findDominators(expression);
      if (dominators != null) {
        common = (BitSet) (common == null ? dominators : common).clone();
        common.and(dominators);
      }
    }
    return common;
  }

  static Collection<?> listOperands(List<?> operation) {
    return switch ((String) operation.getFirst()) {
      case "const" -> List.of();
      case "record" -> ((Map<?, ?>) operation.get(1)).values();
      default -> operation.subList(1, operation.size());
    };
  }
}
