package io.oxbow.engine.expression;

/**
 * What one node of a program does with the values of its operands. Those that it does not have are
 * 0. Generated code holds it as a constant, so the JIT compiler inlines it, with what it captures.
 */
@FunctionalInterface
public interface Operation {
  int apply(Frame frame, int first, int second, int third);
}
