package io.oxbow.engine.expression;

import io.oxbow.engine.value.Encoding;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Follows one record's counter through an execution, to find how far it could differ without
 * changing any decision. Reused for the next execution, and owned by the thread of its frame.
 *
 * <p>A value is <em>dependent</em> if it is the counter plus a constant, or a map whose counter
 * field is. Only the operators named in {@link Use} may take such a value. Any other use, and any
 * error, makes the trace <em>invalid</em>, so a new operator is safe by default.
 */
public final class CounterTrace {
  /** Keeps every sum far from overflow, whatever the shift. */
  private static final long MAX_MAGNITUDE = 1L << 54;

  private static final int MAX_DEPENDENT_VALUES = 16;
  private static final int MAX_PENDING_OPERANDS = 64;
  private static final int NONE = -1;

  /** What an operator does with its operands. */
  enum Use {
    /** Returns one of them. */
    SELECT,
    GET_FIELD,
    SET_FIELD,
    ADD,
    SUBTRACT,
    COMPARE,
    OTHER;

    static Use fromOperator(String operator) {
      return switch (operator) {
        case "?" -> SELECT;
        case "get_field", "index" -> GET_FIELD;
        case "set_field" -> SET_FIELD;
        case "+" -> ADD;
        case "-" -> SUBTRACT;
        case "==", "!=", "<", "<=", ">", ">=" -> COMPARE;
        default -> OTHER;
      };
    }
  }

  private final int[] dependentValues = new int[MAX_DEPENDENT_VALUES];

  /** The values of the operands of all operators that are being evaluated. */
  private final int[] operands = new int[MAX_PENDING_OPERANDS];

  /** Follows another field through the same execution. */
  private final @Nullable CounterTrace next;

  private byte[] fieldName = {};
  private int dependentCount;
  private int operandCount;
  private boolean isValid;
  private boolean hasUsedField;
  private long maxDecrease;
  private long maxIncrease;

  CounterTrace(@Nullable CounterTrace next) {
    this.next = next;
  }

  /** Starts a trace of the field with the encoded name {@code counterName}. */
  public void reset(byte[] counterName) {
    fieldName = counterName;
    dependentCount = 0;
    operandCount = 0;
    isValid = true;
    hasUsedField = false;
    maxDecrease = MAX_MAGNITUDE;
    maxIncrease = MAX_MAGNITUDE;
  }

  public boolean isValid() {
    return isValid;
  }

  /** Returns whether the trace is valid, and no comparison limits the shifts. */
  public boolean isUnlimited() {
    return isValid && maxDecrease == MAX_MAGNITUDE && maxIncrease == MAX_MAGNITUDE;
  }

  /** Returns whether the execution has read or set the field of a dependent map. */
  public boolean hasUsedField() {
    return hasUsedField;
  }

  public void invalidate() {
    isValid = false;
  }

  public long getMaxDecrease() {
    return maxDecrease;
  }

  public long getMaxIncrease() {
    return maxIncrease;
  }

  /** Marks the record that has just been read, or a value that is derived from it. */
  public void addDependent(int value) {
    if (dependentCount == MAX_DEPENDENT_VALUES) {
      invalidate();
    } else if (!isDependent(value)) {
      dependentValues[dependentCount++] = value;
    }
  }

  public boolean isDependent(int value) {
    for (int index = 0; index < dependentCount; index++) {
      if (dependentValues[index] == value) {
        return true;
      }
    }
    return false;
  }

  /** Evaluates {@code expression}, whose operands are traced too. */
  int evaluate(Frame frame, Expression expression, Use use) {
    int base = operandCount;
    int result;
    try {
      result = next == null ? expression.evaluate(frame) : next.evaluate(frame, expression, use);
    } catch (EvaluationException e) {
      // An enclosing && or || may absorb it.
      invalidate();
      throw e;
    }
    int dependentIndex = findDependentOperand(base);
    if (isValid && dependentIndex != NONE) {
      isValid = recordUse(frame, use, base, dependentIndex, result);
    }
    operandCount = base;
    if (operandCount == MAX_PENDING_OPERANDS) {
      invalidate();
    } else {
      operands[operandCount++] = result;
    }
    return result;
  }

  /** Ends the evaluation of a statement's operand, which it may only store if {@code isStored}. */
  void finishOperand(int value, boolean isStored) {
    operandCount = 0;
    isValid &= isStored || !isDependent(value);
    if (next != null) {
      next.finishOperand(value, isStored);
    }
  }

  private int findDependentOperand(int start) {
    for (int index = start; index < operandCount; index++) {
      if (isDependent(operands[index])) {
        return index;
      }
    }
    return NONE;
  }

  /** Returns whether the trace stays valid. {@code first} is the first dependent operand. */
  private boolean recordUse(Frame frame, Use use, int base, int first, int result) {
    boolean isOnlyDependent = findDependentOperand(first + 1) == NONE;
    return switch (use) {
      case SELECT -> true;
      case GET_FIELD -> first == base && isOnlyDependent && recordGetField(frame, base, result);
      case SET_FIELD -> first == base && recordSetField(frame, base, result);
      case ADD -> isOnlyDependent && recordSum(frame, base, result);
      case SUBTRACT -> first == base && isOnlyDependent && recordSum(frame, base, result);
      case COMPARE ->
          isOnlyDependent
              && recordComparison(
                  frame, operands[first], operands[first == base ? base + 1 : base]);
      case OTHER -> false;
    };
  }

  private boolean recordGetField(Frame frame, int base, int result) {
    if (!isCounterName(frame, operands[base + 1])) {
      return true;
    }
    hasUsedField = true;
    addDependent(result);
    return isValid && isSmallInt(frame, result);
  }

  private boolean recordSetField(Frame frame, int base, int result) {
    int value = operands[base + 2];
    hasUsedField |= isCounterName(frame, operands[base + 1]);
    addDependent(result);
    return isValid
        && (isCounterName(frame, operands[base + 1])
            ? isDependent(value) && isSmallInt(frame, value)
            : !isDependent(value));
  }

  private boolean recordSum(Frame frame, int base, int result) {
    for (int index = base; index < operandCount; index++) {
      if (!isSmallInt(frame, operands[index])) {
        return false;
      }
    }
    addDependent(result);
    return isValid && isSmallInt(frame, result);
  }

  /** Limits the shifts to those that keep the sign of the operands' difference. */
  private boolean recordComparison(Frame frame, int dependent, int other) {
    if (frame.getTag(other) == Encoding.NULL) {
      return true;
    }
    if (!isSmallInt(frame, dependent) || !isSmallInt(frame, other)) {
      return false;
    }
    long difference = frame.getInt(dependent) - frame.getInt(other);
    if (difference >= 0) {
      maxDecrease = Math.min(maxDecrease, Math.max(0, difference - 1));
    }
    if (difference <= 0) {
      maxIncrease = Math.min(maxIncrease, Math.max(0, -difference - 1));
    }
    return true;
  }

  private boolean isCounterName(Frame frame, int name) {
    return Arrays.equals(
        frame.getBytes(), name, frame.getEnd(name), fieldName, 0, fieldName.length);
  }

  private static boolean isSmallInt(Frame frame, int value) {
    if (!Encoding.isInt(frame.getTag(value))) {
      return false;
    }
    long number = frame.getInt(value);
    return -MAX_MAGNITUDE <= number && number <= MAX_MAGNITUDE;
  }
}
