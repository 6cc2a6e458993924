package io.oxbow.engine.expression;

import io.oxbow.engine.value.Encoding;
import io.oxbow.engine.value.RecordHead;

/** Construction of and access to lists and maps. */
final class ContainerExpressions {
  static final int NOT_FOUND = -1;

  private ContainerExpressions() {}

  /** Returns the value under the string {@code key}, or {@link #NOT_FOUND}. */
  static int findField(Frame frame, int map, int key) {
    if (!frame.isHead(map)) {
      frame.checkMap(map);
      return searchFields(frame, frame.getContentStart(map), frame.getEnd(map), key);
    }
    RecordHead head = new RecordHead(frame.getBytes(), map);
    frame.chargeColdFields(head, 1, 0);
    int value = searchFields(frame, head.getFieldsStart(), frame.getEnd(map), key);
    if (value == NOT_FOUND && Encoding.isString(frame.getTag(key)) && head.mayHaveColdField(key)) {
      throw new BodyRequiredException();
    }
    return value;
  }

  private static int searchFields(Frame frame, int start, int end, int key) {
    for (int entry = start; entry < end; ) {
      int value = frame.getEnd(entry);
      if (frame.areEqual(entry, key)) {
        return value;
      }
      frame.chargeSteps(1);
      entry = frame.getEnd(value);
    }
    return NOT_FOUND;
  }

  static int getField(Frame frame, int map, int key) {
    int value = findField(frame, map, key);
    if (value == NOT_FOUND) {
      throw new EvaluationException("map has no key '" + frame.abbreviateString(key) + "'", map);
    }
    return value;
  }

  private static int compareKeys(Frame frame, int left, int right) {
    frame.chargeSteps(1);
    frame.chargeBytes(frame.getEnd(left) - left);
    return Encoding.compareStrings(frame.getBytes(), left, frame.getBytes(), right);
  }

  /** A list, or a map whose operands are keys and values alternately. */
  static final class Literal extends Expression {
    private final byte tag;
    private final boolean needsSorting;
    private final Expression[] operands;

    Literal(byte tag, boolean needsSorting, Expression[] operands) {
      this.tag = tag;
      this.needsSorting = needsSorting;
      this.operands = operands;
    }

    @Override
    int compute(Frame frame) {
      int base = frame.getStackSize();
      for (Expression operand : operands) {
        frame.push(operand.evaluate(frame));
      }
      if (needsSorting) {
        sortEntries(frame, base);
      }
      return frame.popContainer(tag, base);
    }

    private static void sortEntries(Frame frame, int base) {
      for (int next = base; next < frame.getStackSize(); next += 2) {
        int key = frame.getStackEntry(next);
        int value = frame.getStackEntry(next + 1);
        frame.checkString(key);
        int index = next;
        for (; index > base; index -= 2) {
          int order = compareKeys(frame, frame.getStackEntry(index - 2), key);
          if (order == 0) {
            throw new EvaluationException(
                "duplicate map key '" + frame.abbreviateString(key) + "'");
          }
          if (order < 0) {
            break;
          }
          frame.setStackEntry(index, frame.getStackEntry(index - 2));
          frame.setStackEntry(index + 1, frame.getStackEntry(index - 1));
        }
        frame.setStackEntry(index, key);
        frame.setStackEntry(index + 1, value);
      }
    }
  }

  /** {@code container[index]} and {@code map.field}. */
  static final class Index extends Expression {
    private final Expression container;
    private final Expression index;

    Index(Expression[] operands) {
      container = operands[0];
      index = operands[1];
    }

    @Override
    int compute(Frame frame) {
      int target = container.evaluate(frame);
      int key = index.evaluate(frame);
      if (frame.getTag(target) == Encoding.LIST) {
        return getElement(frame, target, frame.getInt(key));
      }
      frame.checkString(key);
      return getField(frame, target, key);
    }

    private static int getElement(Frame frame, int list, long index) {
      int end = frame.getEnd(list);
      int count = 0;
      for (int element = frame.getContentStart(list);
          element < end;
          element = frame.getEnd(element)) {
        if (count++ == index) {
          return element;
        }
        frame.chargeSteps(1);
      }
      throw new EvaluationException("index " + index + " is outside a list of size " + count);
    }
  }

  /** {@code get_field(map, name, default)}, where a null map has no fields. */
  static final class GetField extends Expression {
    private final Expression map;
    private final Expression name;
    private final Expression defaultValue;

    GetField(Expression[] operands) {
      map = operands[0];
      name = operands[1];
      defaultValue = operands[2];
    }

    @Override
    int compute(Frame frame) {
      int target = map.evaluate(frame);
      int key = name.evaluate(frame);
      int fallback = defaultValue.evaluate(frame);
      frame.checkString(key);
      int value = frame.getTag(target) == Encoding.NULL ? NOT_FOUND : findField(frame, target, key);
      return value == NOT_FOUND ? fallback : value;
    }
  }

  /** {@code set_field(map, name, value)}: a copy with one field set. A null map has no fields. */
  static final class SetField extends Expression {
    private final Expression map;
    private final Expression name;
    private final Expression newValue;

    SetField(Expression[] operands) {
      map = operands[0];
      name = operands[1];
      newValue = operands[2];
    }

    @Override
    int compute(Frame frame) {
      int target = map.evaluate(frame);
      int key = name.evaluate(frame);
      int value = newValue.evaluate(frame);
      frame.checkString(key);
      frame.checkComplete(value);
      int start = 0;
      int end = 0;
      if (frame.getTag(target) != Encoding.NULL) {
        frame.checkMapOrHead(target);
        start = frame.getContentStart(target);
        end = frame.getEnd(target);
      }
      byte tag = Encoding.MAP;
      int fieldsStart = start;
      if (frame.isHead(target)) {
        RecordHead head = new RecordHead(frame.getBytes(), target);
        frame.chargeColdFields(head, 1, 1);
        tag = RecordHead.TAG;
        fieldsStart = head.getFieldsStart();
      }
      // The new entry replaces [replacedStart, replacedEnd), which is empty if the key is new.
      int replacedStart;
      int replacedEnd;
      int existing = start == end ? NOT_FOUND : findField(frame, target, key);
      int keyLength = frame.getEnd(key) - key;
      if (existing != NOT_FOUND) {
        replacedStart = existing - keyLength;
        replacedEnd = frame.getEnd(existing);
      } else {
        replacedStart = fieldsStart;
        while (replacedStart < end && compareKeys(frame, replacedStart, key) < 0) {
          replacedStart = frame.getEnd(frame.getEnd(replacedStart));
        }
        replacedEnd = replacedStart;
      }
      int valueEnd = frame.getEnd(value);
      int keptLength = (replacedStart - start) + (end - replacedEnd);
      int result = frame.appendHeader(tag, keptLength + keyLength + (valueEnd - value));
      frame.appendRange(start, replacedStart);
      frame.appendRange(key, key + keyLength);
      frame.appendRange(value, valueEnd);
      frame.appendRange(replacedEnd, end);
      return result;
    }
  }
}
