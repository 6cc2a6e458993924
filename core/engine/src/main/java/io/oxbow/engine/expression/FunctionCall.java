package io.oxbow.engine.expression;

import io.oxbow.engine.record.ByteHashing;
import io.oxbow.engine.value.Encoding;
import io.oxbow.engine.value.Names;
import io.oxbow.engine.value.RecordHead;
import io.oxbow.engine.value.Timestamps;
import io.oxbow.engine.value.ValueType;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.regex.Pattern;

/** A call of a function of at most four arguments, which are evaluated first. */
final class FunctionCall extends Expression {
  private static final Pattern INTEGER = Pattern.compile("[+-]?[0-9]{1,100}");
  static final int STEPS_PER_CONVERSION = 8;

  /** Few enough to be exact in JavaScript. Digests are only compared in pairs. */
  private static final int DIGEST_BITS = 48;

  /** In a program, a function's name is its constant in lower case. */
  enum Function {
    ACCEPT_TIME(0),
    PRINCIPAL(0),
    SITE(0),
    FIRST_SITE(0),
    ROLE(0),
    WRITE_ID(0),
    IS_OBSERVED(0),
    IS_RETRY(0),
    IS_EARLIER_WRITE(1),
    NOT(1),
    DIGEST(1),
    IS_NAME(1),
    IS_PARTITION(1),
    WAS_DELETED(2),
    FIND_RESTRICTION(2),
    SIZE(1),
    STRING(1),
    PLACEHOLDER(1),
    INT(1),
    EPOCH_NANOS(1),
    READ(2),
    HAS(2),
    IN(2),
    STARTS_WITH(2),
    ENDS_WITH(2),
    CONTAINS(2),
    UTC_DAYS(2),
    REMOVE_FIELDS(2),
    OVERLAPPING(3),
    SCAN(3),
    LOOKUP(4),
    LOOKUP_RANGE(6),
    FIRST_GAP(4);

    final int arity;

    Function(int arity) {
      this.arity = arity;
    }
  }

  private final Function function;
  private final Expression[] operands;

  FunctionCall(Function function, Expression[] operands) {
    this.function = function;
    this.operands = operands;
  }

  @Override
  int compute(Frame frame) {
    int first = operands.length > 0 ? operands[0].evaluate(frame) : Frame.NULL;
    int second = operands.length > 1 ? operands[1].evaluate(frame) : Frame.NULL;
    return switch (function) {
      case ACCEPT_TIME -> formatAcceptTime(frame);
      case PRINCIPAL -> frame.getWrite().appendPrincipal(frame);
      case SITE -> frame.getWrite().appendSite(frame);
      case FIRST_SITE -> frame.getWrite().appendFirstSite(frame);
      case ROLE -> frame.getWrite().appendRole(frame);
      case WRITE_ID -> frame.appendInt(frame.getWrite().computeId());
      case IS_OBSERVED -> toReference(frame.getWrite().isObserved());
      case IS_RETRY -> toReference(frame.getWrite().isRetry());
      case IS_EARLIER_WRITE ->
          toReference(
              Encoding.isInt(frame.getTag(first))
                  && frame.getWrite().isEarlierWrite(frame, frame.getInt(first)));
      case REMOVE_FIELDS -> removeFields(frame, first, second);
      case OVERLAPPING ->
          TimeFunctions.listOverlapping(frame, first, second, operands[2].evaluate(frame));
      case NOT -> toReference(!frame.getBoolean(first));
      case DIGEST -> frame.appendInt(computeDigest(frame, first));
      case IS_NAME -> toReference(Names.isName(frame.getBytes(), first));
      case IS_PARTITION -> toReference(frame.getRecords().isPartition(first));
      case WAS_DELETED -> toReference(frame.getRecords().wasDeleted(first, second));
      case FIND_RESTRICTION -> frame.getRecords().findRestriction(first, second);
      case SIZE -> frame.appendInt(computeSize(frame, first));
      case STRING -> convertToString(frame, first);
      case PLACEHOLDER -> formatPlaceholder(frame, first);
      case INT -> convertToInt(frame, first);
      case EPOCH_NANOS -> frame.appendInt(TimeFunctions.parseTimestamp(frame, first));
      case READ -> frame.getRecords().read(first, second);
      case SCAN -> frame.getRecords().scan(first, second, operands[2].evaluate(frame));
      case LOOKUP ->
          frame
              .getRecords()
              .lookUp(
                  first,
                  second,
                  operands[2].evaluate(frame),
                  Frame.NULL,
                  Frame.NULL,
                  operands[3].evaluate(frame));
      case LOOKUP_RANGE ->
          frame
              .getRecords()
              .lookUp(
                  first,
                  second,
                  operands[2].evaluate(frame),
                  operands[3].evaluate(frame),
                  operands[4].evaluate(frame),
                  operands[5].evaluate(frame));
      case FIRST_GAP ->
          TimeFunctions.findFirstGap(
              frame, first, second, operands[2].evaluate(frame), operands[3].evaluate(frame));
      case HAS -> toReference(hasField(frame, first, second));
      case IN -> toReference(containsElement(frame, second, first));
      case STARTS_WITH, ENDS_WITH, CONTAINS -> toReference(containsSubstring(frame, first, second));
      case UTC_DAYS -> TimeFunctions.listDays(frame, first, second);
    };
  }

  private static int formatAcceptTime(Frame frame) {
    frame.chargeSteps(STEPS_PER_CONVERSION);
    long nanos =
        ArithmeticExpressions.Operator.MULTIPLY.apply(
            frame.getWrite().getAcceptTimeMillis(), 1_000_000);
    return frame.appendString(Timestamps.format(nanos));
  }

  private static long computeDigest(Frame frame, int value) {
    frame.checkComplete(value);
    int end = frame.getEnd(value);
    frame.chargeBytes(end - value);
    return ByteHashing.computeHash(frame.getBytes(), value, end) >>> (Long.SIZE - DIGEST_BITS);
  }

  private static int computeSize(Frame frame, int value) {
    byte tag = frame.getTag(value);
    boolean isString = Encoding.isString(tag);
    if (!isString && tag != Encoding.LIST && tag != Encoding.MAP) {
      throw frame.createTypeError("a string, a list or a map", value);
    }
    int count = 0;
    int end = frame.getEnd(value);
    for (int position = frame.getContentStart(value); position < end; ) {
      boolean isContinuationByte = isString && (frame.getTag(position) & 0xc0) == 0x80;
      count += isContinuationByte ? 0 : 1;
      position = isString ? position + 1 : frame.getEnd(position);
    }
    frame.chargeSteps(count);
    return tag == Encoding.MAP ? count / 2 : count;
  }

  private static int convertToString(Frame frame, int value) {
    String text;
    switch (Encoding.getType(frame.getBytes(), value)) {
      case STRING -> {
        return value;
      }
      case INT -> text = Long.toString(frame.getInt(value));
      case BOOL -> text = Boolean.toString(frame.getBoolean(value));
      default -> throw frame.createTypeError("a string, an int or a bool", value);
    }
    frame.chargeSteps(STEPS_PER_CONVERSION);
    return frame.appendString(text.getBytes(StandardCharsets.US_ASCII));
  }

  /** Accepts every type, so that a message cannot turn a verdict into an evaluation error. */
  private static int formatPlaceholder(Frame frame, int value) {
    frame.checkComplete(value);
    ValueType type = Encoding.getType(frame.getBytes(), value);
    return switch (type) {
      case STRING, INT, BOOL -> convertToString(frame, value);
      case NULL, DECIMAL, LIST, MAP ->
          frame.appendString(("<" + type + ">").getBytes(StandardCharsets.US_ASCII));
    };
  }

  private static int convertToInt(Frame frame, int value) {
    if (Encoding.isInt(frame.getTag(value))) {
      return value;
    }
    frame.checkString(value);
    frame.chargeSteps(STEPS_PER_CONVERSION + frame.getEnd(value) - value);
    String text = Encoding.readString(frame.getBytes(), value);
    // Long.parseLong alone accepts every Unicode digit, and that set depends on the JDK release.
    if (!INTEGER.matcher(text).matches()) {
      throw new EvaluationException("'" + frame.abbreviateString(value) + "' is not an integer");
    }
    try {
      return frame.appendInt(Long.parseLong(text));
    } catch (NumberFormatException e) {
      throw new EvaluationException(text + " does not fit in 64 bits");
    }
  }

  private static int removeFields(Frame frame, int map, int names) {
    frame.checkMapOrHead(map);
    frame.checkComplete(names);
    if (!frame.isHead(map)) {
      return copyOtherFields(frame, frame.getContentStart(map), frame.getEnd(map), names);
    }
    if (frame.getTag(names) != Encoding.LIST) {
      throw new BodyRequiredException();
    }
    RecordHead head = new RecordHead(frame.getBytes(), map);
    frame.chargeColdFields(head, 1, 1);
    int namesEnd = frame.getEnd(names);
    for (int name = frame.getContentStart(names); name < namesEnd; name = frame.getEnd(name)) {
      // Throws if the field may be a cold one.
      var _ = ContainerExpressions.findField(frame, map, name);
      frame.chargeColdFields(head, Frame.getComparisonSteps(frame.getEnd(name) - name), 0);
    }
    return frame.appendHead(
        map, copyOtherFields(frame, head.getFieldsStart(), frame.getEnd(map), names));
  }

  private static int copyOtherFields(Frame frame, int start, int end, int names) {
    int base = frame.getStackSize();
    for (int key = start; key < end; ) {
      int value = frame.getEnd(key);
      frame.chargeSteps(1);
      if (!containsElement(frame, names, key)) {
        frame.push(key);
        frame.push(value);
      }
      key = frame.getEnd(value);
    }
    return frame.popContainer(Encoding.MAP, base);
  }

  private static boolean hasField(Frame frame, int map, int key) {
    return ContainerExpressions.findField(frame, map, key) != ContainerExpressions.NOT_FOUND;
  }

  private static boolean containsElement(Frame frame, int container, int value) {
    if (frame.getTag(container) != Encoding.LIST) {
      return hasField(frame, container, value);
    }
    int end = frame.getEnd(container);
    for (int element = frame.getContentStart(container);
        element < end;
        element = frame.getEnd(element)) {
      frame.chargeSteps(1);
      if (frame.areEqual(element, value)) {
        return true;
      }
    }
    return false;
  }

  private boolean containsSubstring(Frame frame, int text, int part) {
    frame.checkString(text);
    frame.checkString(part);
    byte[] bytes = frame.getBytes();
    int partStart = frame.getContentStart(part);
    int partLength = frame.getEnd(part) - partStart;
    int firstStart = frame.getContentStart(text);
    int lastStart = frame.getEnd(text) - partLength;
    if (lastStart < firstStart) {
      return false;
    }
    int to = function == Function.STARTS_WITH ? firstStart : lastStart;
    for (int start = function == Function.ENDS_WITH ? lastStart : firstStart;
        start <= to;
        start++) {
      frame.chargeSteps(1);
      frame.chargeBytes(partLength);
      if (Arrays.equals(
          bytes, start, start + partLength, bytes, partStart, partStart + partLength)) {
        return true;
      }
    }
    return false;
  }
}
