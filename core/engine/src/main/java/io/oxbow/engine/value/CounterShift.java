package io.oxbow.engine.value;

import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The addition of a number to an int field of a record, and perhaps to a second. Immutable. */
public final class CounterShift {
  public static final int NO_FIELD = -1;

  /** The field's name as an encoded string. */
  private final byte[] name;

  private final long delta;

  private final @Nullable CounterShift next;

  public CounterShift(byte[] name, long delta) {
    this(name, delta, null);
  }

  private CounterShift(byte[] name, long delta, @Nullable CounterShift next) {
    this.name = name;
    this.delta = delta;
    this.next = next;
  }

  /** Returns the shift that turns one row into the other, or null if there is none. */
  public static @Nullable CounterShift findShift(byte @Nullable [] from, byte @Nullable [] to) {
    if (from == null || to == null || from[0] != Encoding.MAP || to[0] != Encoding.MAP) {
      return null;
    }
    CounterShift shift = findFirstShift(from, to);
    if (shift == null) {
      return null;
    }
    byte[] shifted = shift.applyTo(from);
    if (Arrays.equals(shifted, to)) {
      return shift;
    }
    CounterShift second = findFirstShift(shifted, to);
    return second != null && Arrays.equals(second.applyTo(shifted), to)
        ? new CounterShift(shift.name, shift.delta, second)
        : null;
  }

  /**
   * Returns {@code record}, a map, with the int 0 in the field with the encoded {@code name}, which
   * it lacks.
   */
  public static byte[] addZeroField(byte[] record, byte[] name) {
    Map<String, byte[]> fields = MapValues.splitMap(record);
    fields.put((String) Objects.requireNonNull(Values.toJava(name)), Values.fromJava(0L));
    return MapValues.joinMap(fields);
  }

  /** Returns the shift of the first field in which two maps differ, or null if there is none. */
  private static @Nullable CounterShift findFirstShift(byte[] from, byte[] to) {
    int offset = Encoding.getContentStart(to, 0) - Encoding.getContentStart(from, 0);
    for (int key = Encoding.getContentStart(from, 0); key < from.length; ) {
      int value = Encoding.getEnd(from, key);
      int end = Encoding.getEnd(from, value);
      if (!containsRange(to, key + offset, from, key, end)) {
        if (!containsRange(to, key + offset, from, key, value)
            || !Encoding.isInt(from[value])
            || !Encoding.isInt(to[value + offset])) {
          return null;
        }
        long delta = Encoding.readInt(to, value + offset) - Encoding.readInt(from, value);
        return new CounterShift(Arrays.copyOfRange(from, key, value), delta);
      }
      key = end;
    }
    return null;
  }

  /**
   * Returns the index of the field with the encoded {@code name} in a map, or {@link #NO_FIELD}.
   */
  public static int findFieldIndex(byte[] record, byte[] name) {
    int index = 0;
    for (int key = Encoding.getContentStart(record, 0); key < record.length; index++) {
      if (containsRange(record, key, name, 0, name.length)) {
        return index;
      }
      key = Encoding.getEnd(record, Encoding.getEnd(record, key));
    }
    return NO_FIELD;
  }

  /** Returns the encoded name of the field at {@code index} in a map. */
  public static byte[] getFieldName(byte[] record, int index) {
    int key = Encoding.getContentStart(record, 0);
    for (int count = 0; count < index; count++) {
      key = Encoding.getEnd(record, Encoding.getEnd(record, key));
    }
    return Arrays.copyOfRange(record, key, Encoding.getEnd(record, key));
  }

  public long getDelta() {
    return delta;
  }

  /** Returns the change of the field with the encoded {@code fieldName}, or 0. */
  public long getDelta(byte[] fieldName) {
    if (Arrays.equals(name, fieldName)) {
      return delta;
    }
    return next == null ? 0 : next.getDelta(fieldName);
  }

  public int getFieldCount() {
    return next == null ? 1 : 2;
  }

  /** Returns a shifted copy of {@code record}, a map in which each shifted field is an int. */
  public byte[] applyTo(byte[] record) {
    int contentStart = Encoding.getContentStart(record, 0);
    int key = contentStart;
    while (!containsRange(record, key, name, 0, name.length)) {
      key = Encoding.getEnd(record, Encoding.getEnd(record, key));
    }
    int value = key + name.length;
    int valueEnd = Encoding.getEnd(record, value);
    byte[] number = new byte[Encoding.MAX_HEADER_BYTES];
    int numberLength = Encoding.writeInt(number, 0, Encoding.readInt(record, value) + delta);
    int suffixLength = record.length - valueEnd;
    int contentLength = value - contentStart + numberLength + suffixLength;
    byte[] header = new byte[Encoding.MAX_HEADER_BYTES];
    int headerLength = Encoding.writeHeader(header, 0, Encoding.MAP, contentLength);
    byte[] shifted = Arrays.copyOf(header, headerLength + contentLength);
    int numberStart = headerLength + value - contentStart;
    System.arraycopy(record, contentStart, shifted, headerLength, value - contentStart);
    System.arraycopy(number, 0, shifted, numberStart, numberLength);
    System.arraycopy(record, valueEnd, shifted, numberStart + numberLength, suffixLength);
    return next == null ? shifted : next.applyTo(shifted);
  }

  private static boolean containsRange(byte[] buffer, int offset, byte[] part, int start, int end) {
    int bufferEnd = offset + end - start;
    return bufferEnd <= buffer.length && Arrays.equals(buffer, offset, bufferEnd, part, start, end);
  }
}
