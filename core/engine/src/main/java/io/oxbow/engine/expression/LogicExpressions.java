package io.oxbow.engine.expression;

import io.oxbow.engine.value.Encoding;
import org.jspecify.annotations.Nullable;

/** Boolean operators, comparisons and the conditional. */
final class LogicExpressions {
  /** Throwing and catching an error costs about as much as this many operators. */
  private static final int STEPS_PER_ERROR = 200;

  private LogicExpressions() {}

  /** Resumes after an operand's error, and returns the error that stands unless absorbed. */
  static EvaluationException recoverFromError(
      Frame frame,
      int stackSize,
      @Nullable EvaluationException firstError,
      EvaluationException error) {
    frame.truncateStack(stackSize);
    frame.chargeSteps(STEPS_PER_ERROR);
    return firstError == null ? error : firstError;
  }

  /** {@code &&} or {@code ||}. As in CEL, a decisive operand absorbs the errors of the others. */
  static final class Junction extends Expression {
    private final boolean decisiveValue;
    private final Expression[] operands;

    Junction(boolean decisiveValue, Expression[] operands) {
      this.decisiveValue = decisiveValue;
      this.operands = operands;
    }

    @Override
    int compute(Frame frame) {
      int stackSize = frame.getStackSize();
      EvaluationException error = null;
      for (Expression operand : operands) {
        try {
          if (operand.evaluateBoolean(frame) == decisiveValue) {
            return toReference(decisiveValue);
          }
        } catch (EvaluationException e) {
          error = recoverFromError(frame, stackSize, error, e);
        }
      }
      if (error != null) {
        throw error;
      }
      return toReference(!decisiveValue);
    }
  }

  static final class Conditional extends Expression {
    private final Expression condition;
    private final Expression whenTrue;
    private final Expression whenFalse;

    Conditional(Expression[] operands) {
      condition = operands[0];
      whenTrue = operands[1];
      whenFalse = operands[2];
    }

    @Override
    int compute(Frame frame) {
      return (condition.evaluateBoolean(frame) ? whenTrue : whenFalse).evaluate(frame);
    }
  }

  /** {@code ==} or {@code !=}. Values of different types are unequal. */
  static final class Equality extends Expression {
    private final boolean resultIfEqual;
    private final Expression left;
    private final Expression right;

    Equality(boolean resultIfEqual, Expression[] operands) {
      this.resultIfEqual = resultIfEqual;
      left = operands[0];
      right = operands[1];
    }

    @Override
    int compute(Frame frame) {
      return toReference(
          frame.areEqual(left.evaluate(frame), right.evaluate(frame)) == resultIfEqual);
    }
  }

  /** An order comparison, which holds if the sign of {@code left - right} is within a range. */
  static final class Ordering extends Expression {
    private final int minSign;
    private final int maxSign;
    private final Expression left;
    private final Expression right;

    Ordering(int minSign, int maxSign, Expression[] operands) {
      this.minSign = minSign;
      this.maxSign = maxSign;
      left = operands[0];
      right = operands[1];
    }

    @Override
    int compute(Frame frame) {
      int sign = Integer.signum(compareValues(frame, left.evaluate(frame), right.evaluate(frame)));
      return toReference(sign >= minSign && sign <= maxSign);
    }

    private static int compareValues(Frame frame, int left, int right) {
      byte tag = frame.getTag(left);
      if (Encoding.isInt(tag)) {
        return Long.compare(frame.getInt(left), frame.getInt(right));
      }
      if (Encoding.isString(tag)) {
        frame.checkString(right);
        frame.chargeBytes(frame.getEnd(left) - left);
        return Encoding.compareStrings(frame.getBytes(), left, frame.getBytes(), right);
      }
      if (tag != Encoding.TRUE && tag != Encoding.FALSE) {
        throw frame.createTypeError("an int, a string or a bool", left);
      }
      return Boolean.compare(tag == Encoding.TRUE, frame.getBoolean(right));
    }
  }
}
