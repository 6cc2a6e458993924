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

  private static int checkInt(Frame frame, int value) {
    var _ = frame.getInt(value);
    return value;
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

    @Override
    public void emitCode(CodeGenerator generator) {
      generator.emitOperation(
          (frame, first, second, _) ->
              frame.appendInt(operator.apply(frame.getInt(first), frame.getInt(second))),
          _ -> generator.emitOperation((frame, first, _, _) -> checkInt(frame, first), left),
          right);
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
      if (!isConcatenated(frame, first)) {
        long sum = frame.getInt(first);
        for (int index = 1; index < operands.length; index++) {
          sum = Operator.ADD.apply(sum, frame.getInt(operands[index].evaluate(frame)));
        }
        return frame.appendInt(sum);
      }
      int base = frame.getStackSize();
      frame.push(first);
      for (int index = 1; index < operands.length; index++) {
        pushPart(frame, first, operands[index].evaluate(frame));
      }
      return popConcatenation(frame, base);
    }

    /** Longer chains are mostly messages, and stay trees. */
    @Override
    public void emitCode(CodeGenerator generator) {
      if (operands.length > 2) {
        super.emitCode(generator);
        return;
      }
      generator.emitOperation(
          (frame, first, second, _) -> addPair(frame, first, second),
          _ ->
              generator.emitOperation(
                  (frame, first, _, _) ->
                      isConcatenated(frame, first) ? first : checkInt(frame, first),
                  operands[0]),
          operands[1]);
    }

    private static int addPair(Frame frame, int first, int second) {
      if (!isConcatenated(frame, first)) {
        return frame.appendInt(Operator.ADD.apply(frame.getInt(first), frame.getInt(second)));
      }
      int base = frame.getStackSize();
      frame.push(first);
      pushPart(frame, first, second);
      return popConcatenation(frame, base);
    }

    private static boolean isConcatenated(Frame frame, int first) {
      return Encoding.isString(frame.getTag(first)) || frame.getTag(first) == Encoding.LIST;
    }

    private static void pushPart(Frame frame, int first, int part) {
      if (frame.getTag(first) != Encoding.LIST) {
        frame.checkString(part);
      } else if (frame.getTag(part) != Encoding.LIST) {
        throw frame.createTypeError("a list", part);
      }
      frame.push(part);
    }

    private static int popConcatenation(Frame frame, int base) {
      long contentLength = 0;
      for (int index = base; index < frame.getStackSize(); index++) {
        int part = frame.getStackEntry(index);
        contentLength += frame.getEnd(part) - frame.getContentStart(part);
      }
      boolean isList = frame.getTag(frame.getStackEntry(base)) == Encoding.LIST;
      int result = frame.appendHeader(isList ? Encoding.LIST : Encoding.STRING, contentLength);
      for (int index = base; index < frame.getStackSize(); index++) {
        int part = frame.getStackEntry(index);
        frame.appendRange(frame.getContentStart(part), frame.getEnd(part));
      }
      frame.truncateStack(base);
      return result;
    }
  }
}
