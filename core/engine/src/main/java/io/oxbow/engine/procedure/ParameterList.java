package io.oxbow.engine.procedure;

import io.oxbow.engine.expression.Frame;
import io.oxbow.engine.value.Encoding;
import io.oxbow.engine.value.InvalidFieldException;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** The parameters of a procedure, or the fields of an object parameter, in key order. */
public final class ParameterList {
  private static final int MAX_COUNT = 64;

  private final List<String> names;
  private final byte[][] encodedNames;
  private final Parameter[] parameters;

  public ParameterList(ValueNode declarations) {
    Map<String, ValueNode> fields = declarations.getFields();
    if (fields.size() > MAX_COUNT) {
      throw declarations.createError("must have at most " + MAX_COUNT + " fields");
    }
    names = List.copyOf(fields.keySet());
    encodedNames = names.stream().map(Values::fromJava).toArray(byte[][]::new);
    parameters = fields.values().stream().map(Parameter::new).toArray(Parameter[]::new);
  }

  /** Returns the names. A procedure's parameter has its index here as its slot. */
  public List<String> getNames() {
    return names;
  }

  public Parameter getParameter(int index) {
    return parameters[index];
  }

  /** Checks the map {@code arguments}, and sets each parameter's slot. */
  void bindSlots(Frame frame, int arguments) {
    int base = frame.getStackSize();
    pushFields(frame, arguments, false);
    for (int index = 0; index < parameters.length; index++) {
      frame.setSlot(index, frame.getStackEntry(base + index));
    }
    frame.truncateStack(base);
  }

  /** Checks {@code map}, and returns a normalized copy in which absent fields are null. */
  int bindObject(Frame frame, int map) {
    int base = frame.getStackSize();
    frame.chargeSteps(parameters.length);
    pushFields(frame, map, true);
    return frame.popContainer(Encoding.MAP, base);
  }

  /** Both sides are in key order, so one pass matches them and stops at an unknown key. */
  private void pushFields(Frame frame, int map, boolean includesKeys) {
    int key = frame.getContentStart(map);
    int end = frame.getEnd(map);
    int firstMissing = -1;
    for (int index = 0; index < parameters.length; index++) {
      byte[] name = encodedNames[index];
      if (includesKeys) {
        frame.push(frame.appendEncoded(name, 0, name.length));
      }
      int value = key + name.length;
      if (value < end && Arrays.equals(frame.getBytes(), key, value, name, 0, name.length)) {
        frame.push(bindField(frame, index, value));
        key = frame.getEnd(value);
      } else {
        frame.push(Frame.NULL);
        firstMissing = firstMissing < 0 && !parameters[index].isOptional() ? index : firstMissing;
      }
    }
    if (key < end) {
      throw new InvalidFieldException(frame.abbreviateString(key), "is not one of " + names);
    }
    if (firstMissing >= 0) {
      throw new InvalidFieldException(names.get(firstMissing), "is required");
    }
  }

  private int bindField(Frame frame, int index, int value) {
    try {
      return parameters[index].bind(frame, value);
    } catch (InvalidFieldException e) {
      throw e.withParent(names.get(index));
    }
  }
}
