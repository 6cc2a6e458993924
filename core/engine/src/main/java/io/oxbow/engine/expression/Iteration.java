package io.oxbow.engine.expression;

import io.oxbow.engine.value.Encoding;

/**
 * Binds a variable to each element of a list, or each key of a map in order, and meters the loop.
 *
 * @param stepsPerElement the size of the loop's body; operators outside loops are not counted,
 *     because the size of a program bounds them
 */
public record Iteration(int slot, Expression range, int stepsPerElement) {
  /** Returns a reference to the list or map. */
  public int evaluateRange(Frame frame) {
    int container = range.evaluate(frame);
    if (frame.getTag(container) != Encoding.LIST && frame.getTag(container) != Encoding.MAP) {
      throw frame.createTypeError("a list or a map", container);
    }
    return container;
  }

  /** Binds {@code element}, and returns the offset of the next one. */
  public int bindElement(Frame frame, int container, int element) {
    frame.chargeSteps(stepsPerElement);
    frame.setSlot(slot, element);
    int next = frame.getEnd(element);
    return frame.getTag(container) == Encoding.MAP ? frame.getEnd(next) : next;
  }
}
