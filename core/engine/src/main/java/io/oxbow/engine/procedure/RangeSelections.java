package io.oxbow.engine.procedure;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides from a linked program whether a run that sees only the selected records is a correct one.
 * It is if every effect, condition and result uses each range read only through one subscript, such
 * as {@code rows[size(rows) - 1]}, or to test whether the range is empty. Immutable once
 * constructed.
 */
final class RangeSelections {
  private static final Set<String> RANGE_READS = Set.of("scan", "lookup", "lookup_range");
  private static final Set<String> COMPARISONS = Set.of("==", "!=", ">");

  /**
   * @param subscript null if the value depends on the whole list that {@code read} returns
   * @param isCount whether it depends only on the size of that list
   */
  private record Use(List<?> read, @Nullable List<?> subscript, boolean isCount) {}

  private final int outputSlot;
  private final Map<Object, Set<Use>> usesBySlot = new HashMap<>();

  /** The variables that hold the list of a range read itself. */
  private final Set<Object> readSlots = new HashSet<>();

  /** The variables for which {@link #isRecordList} holds. */
  private final Set<Object> listSlots = new HashSet<>();

  private final Set<Use> outputUses = new HashSet<>();

  RangeSelections(@Nullable Object body, int outputSlot) {
    this.outputSlot = outputSlot;
    visitBlock(body);
  }

  boolean usesOnlySelectedRecords() {
    return outputUses.stream().allMatch(use -> use.subscript() != null)
        && outputUses.stream().map(Use::read).distinct().count() == outputUses.size();
  }

  boolean usesRecordsOfSeveralReads() {
    return outputUses.stream().filter(use -> !use.isCount()).map(Use::read).distinct().count() > 1;
  }

  private void visitBlock(@Nullable Object block) {
    for (Object element : block instanceof List<?> statements ? statements : List.of()) {
      List<?> statement = (List<?>) element;
      switch ((String) statement.getFirst()) {
        case "set" -> visitAssignment((Number) statement.get(1), statement.get(2));
        case "if" -> {
          outputUses.addAll(findUses(statement.get(1)));
          visitBlock(statement.get(2));
          visitBlock(statement.get(3));
        }
        case "for" -> {
          outputUses.addAll(findUses(statement.get(2)));
          visitBlock(statement.get(3));
        }
        case "put", "delete", "exception", "schedule_at", "schedule_after_seal" ->
            statement.stream().skip(1).forEach(operand -> outputUses.addAll(findUses(operand)));
        default -> {}
      }
    }
  }

  private void visitAssignment(Number slot, Object expression) {
    Set<Use> uses = findUses(expression);
    if (slot.intValue() == outputSlot) {
      outputUses.addAll(uses);
      return;
    }
    if (isRangeRead(expression)) {
      readSlots.add(slot);
    }
    if (isRecordList(expression)) {
      listSlots.add(slot);
    }
    usesBySlot.computeIfAbsent(slot, _ -> new HashSet<>()).addAll(uses);
  }

  private Set<Use> findUses(@Nullable Object expression) {
    if (!(expression instanceof List<?> operation)) {
      return usesBySlot.getOrDefault(expression, Set.of());
    }
    Set<Use> uses = new HashSet<>();
    if (isEmptinessTest(operation)) {
      return uses;
    }
    boolean isSelection = operation.getFirst().equals("index") && isRecordList(operation.get(1));
    boolean isCount = operation.getFirst().equals("size") && isRangeRead(operation.get(1));
    for (Object operand : RangeUses.listOperands(operation)) {
      for (Use use : findUses(operand)) {
        uses.add(
            use.subscript() == null && (isSelection || isCount)
                ? new Use(use.read(), isSelection ? operation : null, isCount)
                : use);
      }
    }
    if (isRangeRead(operation)) {
      uses.add(new Use(operation, null, /* isCount= */ false));
    }
    return uses;
  }

  /** Returns whether each element is computed from one record of a range, and from no other. */
  private boolean isRecordList(@Nullable Object expression) {
    if (!(expression instanceof List<?> operation)) {
      return listSlots.contains(expression);
    }
    return operation.getFirst().equals("collect")
        ? isRecordList(operation.get(2)) && findUses(operation.get(4)).isEmpty()
        : isRangeRead(operation);
  }

  private boolean isRangeRead(@Nullable Object expression) {
    return expression instanceof List<?> operation
        ? RANGE_READS.contains(operation.getFirst())
        : readSlots.contains(expression);
  }

  private boolean isEmptinessTest(List<?> operation) {
    if (!COMPARISONS.contains(operation.getFirst())) {
      return false;
    }
    if (operation.get(1) instanceof List<?> size && size.getFirst().equals("size")) {
      return isRangeRead(size.get(1)) && List.of("const", 0L).equals(operation.get(2));
    }
    return isRangeRead(operation.get(1)) && List.of("list").equals(operation.get(2));
  }
}
