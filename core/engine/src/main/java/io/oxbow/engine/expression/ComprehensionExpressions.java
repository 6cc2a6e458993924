package io.oxbow.engine.expression;

import io.oxbow.engine.value.Encoding;

/** The CEL macros that iterate. Each is linear, unlike their generic expansion into a fold. */
final class ComprehensionExpressions {
  private ComprehensionExpressions() {}

  /** {@code all} or {@code exists}. A decisive element absorbs the errors of the others. */
  static final class Quantifier extends Expression {
    private final boolean decisiveValue;
    private final Iteration iteration;
    private final Expression predicate;

    Quantifier(boolean decisiveValue, Iteration iteration, Expression predicate) {
      this.decisiveValue = decisiveValue;
      this.iteration = iteration;
      this.predicate = predicate;
    }

    @Override
    int compute(Frame frame) {
      int container = iteration.evaluateRange(frame);
      int end = frame.getEnd(container);
      int stackSize = frame.getStackSize();
      EvaluationException error = null;
      for (int next = frame.getContentStart(container); next < end; ) {
        next = iteration.bindElement(frame, container, next);
        try {
          if (predicate.evaluateBoolean(frame) == decisiveValue) {
            return toReference(decisiveValue);
          }
        } catch (EvaluationException e) {
          error = LogicExpressions.recoverFromError(frame, stackSize, error, e);
        }
      }
      if (error != null) {
        throw error;
      }
      return toReference(!decisiveValue);
    }
  }

  /** {@code map} and {@code filter}: the transform of each element that passes the predicate. */
  static final class Collect extends Expression {
    private final Iteration iteration;
    private final Expression predicate;
    private final Expression transform;

    Collect(Iteration iteration, Expression predicate, Expression transform) {
      this.iteration = iteration;
      this.predicate = predicate;
      this.transform = transform;
    }

    @Override
    int compute(Frame frame) {
      int container = iteration.evaluateRange(frame);
      int end = frame.getEnd(container);
      int base = frame.getStackSize();
      for (int next = frame.getContentStart(container); next < end; ) {
        next = iteration.bindElement(frame, container, next);
        if (predicate.evaluateBoolean(frame)) {
          frame.push(transform.evaluate(frame));
        }
      }
      return frame.popContainer(Encoding.LIST, base);
    }
  }
}
