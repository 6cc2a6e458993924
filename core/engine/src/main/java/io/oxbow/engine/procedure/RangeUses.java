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
 * Decides from a linked program which repetitions of a call can keep its choice. Hiding records
 * falsifies a stored count. Pinning a variable mixes two records if another expression also selects
 * one. Immutable once constructed.
 */
final class RangeUses {
  private final int outputSlot;

  /** The variables that hold the list of a range read, or one that is built from it. */
  private final Set<Object> listSlots = new HashSet<>();

  /** The variables that are computed from the size of such a list. */
  private final Set<Object> countSlots = new HashSet<>();

  /** See {@link #findDominators}. A variable dominates itself. */
  private final Map<Object, BitSet> dominatorsBySlot = new HashMap<>();

  /** The dominators that all effects, conditions and results have in common. */
  private @Nullable BitSet commonDominators;

  private boolean storesCount;

  RangeUses(@Nullable Object body, int outputSlot) {
    this.outputSlot = outputSlot;
    visitBlock(body);
  }

  /** Returns whether an effect or the result may contain the size of a range read's list. */
  boolean storesCount() {
    return storesCount;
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
          if (containsCount(statement.get(2))) {
            countSlots.add(statement.get(1));
          }
          visitBlock(statement.get(3));
        }
        case "put", "delete", "exception", "schedule_at", "schedule_after_seal" ->
            addOutputs(statement.subList(1, statement.size()));
        default -> {}
      }
    }
  }

  private void visitAssignment(Number slot, Object expression) {
    if (slot.intValue() == outputSlot) {
      addOutputs(List.of(expression));
      return;
    }
    if (isRangeList(expression)) {
      listSlots.add(slot);
    }
    if (containsCount(expression)) {
      countSlots.add(slot);
    }
    BitSet dominators = findDominators(expression);
    if (dominators != null) {
      BitSet extended = (BitSet) dominators.clone();
      extended.set(slot.intValue());
      dominatorsBySlot.put(slot, extended);
    }
  }

  private void addOutputs(List<?> expressions) {
    addUses(expressions);
    storesCount |= expressions.stream().anyMatch(this::containsCount);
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

  /** A count that is only a list index, a condition or a filter is not part of the value. */
  private boolean containsCount(@Nullable Object expression) {
    if (!(expression instanceof List<?> operation)) {
      return countSlots.contains(expression);
    }
    return switch ((String) operation.getFirst()) {
      case "size" -> isRangeList(operation.get(1));
      case "index" -> containsCount(operation.get(1));
      case "?" -> containsCount(operation.get(2)) || containsCount(operation.get(3));
      case "collect" -> containsCount(operation.get(2)) || containsCount(operation.get(4));
      default -> listOperands(operation).stream().anyMatch(this::containsCount);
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

  private static Collection<?> listOperands(List<?> operation) {
    return switch ((String) operation.getFirst()) {
      case "const" -> List.of();
      case "record" -> ((Map<?, ?>) operation.get(1)).values();
      default -> operation.subList(1, operation.size());
    };
  }
}
