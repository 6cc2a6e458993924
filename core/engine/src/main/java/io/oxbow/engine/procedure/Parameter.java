package io.oxbow.engine.procedure;

import io.oxbow.engine.expression.Frame;
import io.oxbow.engine.value.Encoding;
import io.oxbow.engine.value.InvalidFieldException;
import io.oxbow.engine.value.Names;
import io.oxbow.engine.value.Timestamps;
import io.oxbow.engine.value.ValueNode;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The declared type of an argument, which checks and normalizes the values given for it. */
public final class Parameter {
  /** In a declaration, a type is its constant in lower case. */
  public enum Type {
    ANY,
    BOOL,
    INT,
    STRING,
    NAME,
    PARTITION,
    SITE,
    TIMESTAMP,
    LIST,
    OBJECT
  }

  /** The right that the accepting site needs on a partition argument. */
  private enum Access {
    WRITE,
    READ,
    NONE
  }

  private final Type type;
  private final boolean isOptional;

  /** The bounds of an int, of a string's length in bytes, or of a list's size. */
  private final long min;

  private final long max;
  private final boolean mustBeCanonical;
  private final boolean mustExist;
  private final Access access;
  private final @Nullable Parameter items;
  private final @Nullable ParameterList fields;

  /** Parses a type's name, or an object with {@code type} and its options. */
  Parameter(ValueNode declaration) {
    ValueNode options =
        declaration.value() instanceof String name
            ? declaration.withValue(Map.of("type", name))
            : declaration;
    type = parseConstant(Type.values(), options.getField("type"));
    switch (type) {
      case ANY, BOOL, SITE, TIMESTAMP -> options.checkFieldNames("type", "optional");
      case INT, STRING -> options.checkFieldNames("type", "optional", "min", "max");
      case NAME -> options.checkFieldNames("type", "optional", "min", "max", "canonical");
      case PARTITION -> options.checkFieldNames("type", "optional", "access", "exists");
      case LIST -> options.checkFieldNames("type", "optional", "min", "max", "items");
      case OBJECT -> options.checkFieldNames("type", "optional", "fields");
    }
    isOptional = options.getField("optional").withDefault(false).getBoolean();
    mustBeCanonical = options.getField("canonical").withDefault(false).getBoolean();
    mustExist = options.getField("exists").withDefault(false).getBoolean();
    long lowest = type == Type.INT ? Long.MIN_VALUE : type == Type.NAME ? 1 : 0;
    long defaultMax =
        type == Type.INT ? Long.MAX_VALUE : type == Type.NAME ? Names.MAX_BYTES : Integer.MAX_VALUE;
    min = options.getField("min").withDefault(lowest).getLong(lowest, Long.MAX_VALUE);
    max = options.getField("max").withDefault(defaultMax).getLong(min, Long.MAX_VALUE);
    access = parseConstant(Access.values(), options.getField("access").withDefault("write"));
    items = type == Type.LIST ? new Parameter(options.getField("items").withDefault("any")) : null;
    fields = options.hasField("fields") ? new ParameterList(options.getField("fields")) : null;
  }

  public Type getType() {
    return type;
  }

  public boolean isOptional() {
    return isOptional;
  }

  /** Returns the normalized value, or throws an {@link InvalidFieldException} relative to it. */
  int bind(Frame frame, int value) {
    byte tag = frame.getTag(value);
    if (tag == Encoding.NULL && isOptional) {
      return value;
    }
    return switch (type) {
      case ANY -> value;
      case BOOL -> checkValue(value, tag == Encoding.TRUE || tag == Encoding.FALSE);
      case INT -> checkValue(value, Encoding.isInt(tag) && isInRange(frame.getInt(value)));
      case STRING, NAME ->
          checkCanonical(
              frame, checkValue(value, Encoding.isString(tag) && isValidText(frame, value)));
      case SITE ->
          checkValue(
              value, Encoding.isString(tag) && frame.getWrite().hasSite(frame.getString(value)));
      case PARTITION -> bindPartition(frame, checkValue(value, Encoding.isString(tag)));
      case TIMESTAMP -> bindTimestamp(frame, checkValue(value, Encoding.isString(tag)));
      case LIST -> bindList(frame, checkValue(value, tag == Encoding.LIST));
      case OBJECT -> {
        checkValue(value, tag == Encoding.MAP);
        yield fields == null ? value : fields.bindObject(frame, value);
      }
    };
  }

  private boolean isValidText(Frame frame, int value) {
    int start = frame.getContentStart(value);
    int end = frame.getEnd(value);
    return isInRange(end - start)
        && (type == Type.STRING || !Names.hasControlCharacter(frame.getBytes(), start, end));
  }

  private int checkCanonical(Frame frame, int value) {
    if (mustBeCanonical && frame.getWrite().isValidation()) {
      String problem = CanonicalNames.findProblem(frame.getString(value));
      if (problem != null) {
        throw new InvalidFieldException("", problem);
      }
    }
    return value;
  }

  private int bindPartition(Frame frame, int value) {
    checkValue(
        value,
        PartitionNames.isValid(
            frame.getBytes(), frame.getContentStart(value), frame.getEnd(value)));
    if ((access == Access.WRITE && !frame.getRecords().canWrite(value))
        || (access == Access.READ && !frame.getRecords().canRead(value))) {
      throw InvalidFieldException.createForbidden(
          "",
          "is '"
              + frame.abbreviateString(value)
              + "', which the accepting site may not "
              + toLowerCase(access));
    }
    if (mustExist && !frame.getWrite().hasPartition(frame.getString(value))) {
      throw PartitionNames.createUnknownError("", frame.getString(value));
    }
    return value;
  }

  private int bindTimestamp(Frame frame, int value) {
    int start = frame.getContentStart(value);
    long nanos = Timestamps.parseNanos(frame.getBytes(), start, frame.getEnd(value));
    checkValue(value, nanos != Timestamps.INVALID);
    return Timestamps.isNormalized(frame.getBytes(), start)
        ? value
        : frame.appendString(Timestamps.format(nanos));
  }

  private int bindList(Frame frame, int list) {
    int base = frame.getStackSize();
    int end = frame.getEnd(list);
    int count = 0;
    for (int element = frame.getContentStart(list);
        element < end;
        element = frame.getEnd(element)) {
      frame.chargeSteps(1);
      try {
        frame.push(Objects.requireNonNull(items).bind(frame, element));
      } catch (InvalidFieldException e) {
        throw e.withParent("[" + count + "]");
      }
      count++;
    }
    checkValue(list, isInRange(count));
    return frame.popContainer(Encoding.LIST, base);
  }

  private boolean isInRange(long number) {
    return number >= min && number <= max;
  }

  private int checkValue(int value, boolean isValid) {
    if (!isValid) {
      throw new InvalidFieldException("", "must be " + describeType());
    }
    return value;
  }

  private String describeType() {
    String range = min + " to " + max;
    return switch (type) {
      case ANY -> "a value";
      case BOOL -> "true or false";
      case INT -> "an integer from " + range;
      case STRING -> "a string of " + range + " bytes";
      case NAME -> "a string of " + range + " bytes without control characters";
      case PARTITION -> PartitionNames.DESCRIPTION;
      case SITE -> "the name of a registered site";
      case TIMESTAMP -> Timestamps.DESCRIPTION;
      case LIST -> "a list of " + range + " elements";
      case OBJECT -> "an object";
    };
  }

  private static <E extends Enum<E>> E parseConstant(E[] constants, ValueNode node) {
    for (E constant : constants) {
      if (toLowerCase(constant).equals(node.value())) {
        return constant;
      }
    }
    throw node.createError(
        "must be one of " + Arrays.stream(constants).map(Parameter::toLowerCase).toList());
  }

  private static String toLowerCase(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
