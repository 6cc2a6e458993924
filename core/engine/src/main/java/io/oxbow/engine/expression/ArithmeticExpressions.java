package io.oxbow.engine.expression;

import io.oxbow.engine.value.Encoding;

/** Integer arithmetic, in which overflow is an error, and concatenation. */
final class ArithmeticExpressions {
  private ArithmeticExpressions() {}

  enum Operator {
    ADD,
    SUBTRACT,
    MULTIPLY,
    DIVIDE,
    REMAINDER,
    MIN,
    MAX;

    long apply(long left, long right) {
      if (right == 0 && (this == DIVIDE || this == REMAINDER)) {
        throw new EvaluationException("division of " + left + " by zero");
      }
      try {
        return switch (this) {
          case ADD -> Math.addExact(left, right);
          case SUBTRACT -> Math.subtractExact(left, right);
          case MULTIPLY -> Math.multiplyExact(left, right);
          case DIVIDE -> Math.divideExact(left, right);
          case REMAINDER -> left % right;
          case MIN -> Math.min(left, right);
          case MAX -> Math.max(left, right);
        };
      } catch (ArithmeticException e) {
        throw new EvaluationException(
            "64-bit overflow in " + this + " of " + left + " and " + right);
      }
    }
  }

  static final class Binary extends Expression {
    private final Operator operator;
    private final Expression left;
    private final Expression right;

    Binary(Operator operator, Expression[] operands) {
      this.operator = operator;
      left = operands[0];
      right = operands[1];
    }

    @Override
    int compute(Frame frame) {
      long leftNumber = frame.getInt(left.evaluate(frame));
      return frame.appendInt(operator.apply(leftNumber, frame.getInt(right.evaluate(frame))));
    }
  }

  /** A chain of {@code +} over ints, strings or lists, with no intermediate values. */
  static final class Sum extends Expression {
    private final Expression[] operands;

    Sum(Expression[] operands) {
      this.operands = operands;
    }

    @Override
    int compute(Frame frame) {
      int first = operands[0].evaluate(frame);
      byte tag = frame.getTag(first);
      if (Encoding.isString(tag)) {
        return concatenateOperands(frame, Encoding.STRING, first);
      }
      if (tag == Encoding.LIST) {
        return concatenateOperands(frame, Encoding.LIST, first);
      }
      long sum = frame.getInt(first);
      for (int index = 1; index < operands.length; index++) {
        sum = Operator.ADD.apply(sum, frame.getInt(operands[index].evaluate(frame)));
      }
      return frame.appendInt(sum);
    }

    private int concatenateOperands(Frame frame, byte tag, int first) {
      int base = frame.getStackSize();
      long contentLength = 0;
      for (int index = 0; index < operands.length; index++) {
        int part = index == 0 ? first : operands[index].evaluate(frame);
        if (tag == Encoding.STRING) {
          frame.checkString(part);
        } else if (frame.getTag(part) != Encoding.LIST) {
          throw frame.createTypeError("a list", part);
        }
        contentLength += frame.getEnd(part) - frame.getContentStart(part);
        frame.push(part);
      }
      int result = frame.appendHeader(tag, contentLength);
      for (int index = 0; index < operands.length; index++) {
        int part = frame.getStackEntry(base + index);
        frame.appendRange(frame.getContentStart(part), frame.getEnd(part));
      }
      frame.truncateStack(base);
      return result;
    }
  }
}
