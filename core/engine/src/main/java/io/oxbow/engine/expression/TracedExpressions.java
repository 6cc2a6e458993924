package io.oxbow.engine.expression;

/** Wrappers that show a tree's values to the frame's {@link CounterTrace}, and change none. */
final class TracedExpressions {
  private TracedExpressions() {}

  /** Any node of a tree. */
  static final class Node extends Expression {
    private final Expression expression;
    private final CounterTrace.Use use;

    Node(Expression expression, CounterTrace.Use use) {
      this.expression = expression;
      this.use = use;
    }

    @Override
    int compute(Frame frame) {
      return frame.getCounterTrace().evaluate(frame, expression, use);
    }
  }

  /** A whole tree, whose value goes to a statement. */
  static final class Root extends Expression {
    private final Expression expression;
    private final boolean isStored;

    Root(Expression expression, boolean isStored) {
      this.expression = expression;
      this.isStored = isStored;
    }

    @Override
    int compute(Frame frame) {
      int value = expression.evaluate(frame);
      frame.getCounterTrace().finishOperand(value, isStored);
      return value;
    }
  }
}
