package io.oxbow.engine.compiler;

import dev.cel.common.types.SimpleType;
import io.oxbow.engine.compiler.ExpressionCompiler.Compiled;
import io.oxbow.engine.value.ValueNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;

/**
 * Refuses a {@code let} that was meant as an assignment. A variable ends with its list of steps, so
 * binding an outer name again inside a {@code for} or an {@code if} changes nothing outside.
 *
 * <p>Such a binding is refused if nothing uses it. In a loop, it is also refused if it is computed
 * from the outer variable, and either adds to that or others read that in the loop or after it.
 */
final class RebindingCheck {
  /** A binding that is refused unless the variable in {@code slot} has an acceptable use count. */
  private record Rebinding(ValueNode source, int slot, int useCount) {}

  /**
   * @param firstSlot the variables before it are defined outside the block
   * @param loopUseCounts the use count of each variable outside the innermost loop, at its start
   */
  private record Block(int firstSlot, List<Integer> loopUseCounts) {}

  private final Variables variables;
  private final Deque<Block> blocks = new ArrayDeque<>();

  /** Their new variables need a use. */
  private final List<Rebinding> hidingBindings = new ArrayList<>();

  /** Their outer variables must have no further use. */
  private final List<Rebinding> loopUpdates = new ArrayList<>();

  RebindingCheck(Variables variables) {
    this.variables = variables;
  }

  /** Compiles the steps of a {@code for}, whose variable is the latest, or of an {@code if}. */
  <T> T compileBlock(boolean isLoop, Supplier<T> compiler) {
    int firstSlot = variables.getSlotCount();
    List<Integer> outerCounts = blocks.isEmpty() ? List.of() : blocks.element().loopUseCounts();
    blocks.push(
        new Block(firstSlot, isLoop ? variables.copyUseCounts(firstSlot - 1) : outerCounts));
    T code = compiler.get();
    blocks.pop();
    return code;
  }

  /** Compiles the value that {@code source} binds to {@code name}. Its slot is allocated next. */
  Compiled compileBinding(String name, ValueNode source, Scope scope, Supplier<Compiled> compiler) {
    Scope.Variable outer = scope.variables().get(name);
    Block block = blocks.peek();
    if (outer == null || block == null || outer.slot() >= block.firstSlot()) {
      return compiler.get();
    }
    int previousUseCount = variables.getUseCount(outer.slot());
    Compiled value = compiler.get();
    int ownUseCount = variables.getUseCount(outer.slot()) - previousUseCount;
    if (ownUseCount > 0 && outer.slot() < block.loopUseCounts().size()) {
      int allowedCount =
          isSum(value, outer) ? 0 : block.loopUseCounts().get(outer.slot()) + ownUseCount;
      loopUpdates.add(new Rebinding(source, outer.slot(), allowedCount));
    }
    hidingBindings.add(new Rebinding(source, variables.getSlotCount(), 0));
    return value;
  }

  /** Throws for the first faulty binding, once the whole definition is compiled. */
  void checkBindings() {
    checkUseCounts(
        loopUpdates,
        /* mustExceed= */ false,
        "cannot update a variable from outside its loop: every iteration starts from the outer"
            + " value. Keep a running value in a record, or give this variable another name");
    checkUseCounts(
        hidingBindings,
        /* mustExceed= */ true,
        "has no effect: it hides an outer variable only until the end of its list of steps, which"
            + " does not use it. Compute the value with ?:, or keep it in a record");
  }

  private void checkUseCounts(List<Rebinding> rebindings, boolean mustExceed, String problem) {
    for (Rebinding rebinding : rebindings) {
      if ((variables.getUseCount(rebinding.slot()) > rebinding.useCount()) != mustExceed) {
        throw rebinding.source().createError(problem);
      }
    }
  }

  private static boolean isSum(Compiled value, Scope.Variable operand) {
    return !value.type().equals(SimpleType.STRING)
        && value.code() instanceof List<?> operation
        && List.of("+", "-").contains(operation.getFirst())
        && operation.contains(operand.slot());
  }
}
