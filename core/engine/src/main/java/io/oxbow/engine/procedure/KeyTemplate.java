package io.oxbow.engine.procedure;

import io.oxbow.engine.value.Encoding;
import io.oxbow.engine.value.Values;
import io.oxbow.runtime.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Builds a record's key from a call's encoded arguments, without running the call. Immutable. */
public final class KeyTemplate {
  /** No valid partition or key is longer. */
  private static final int MAX_ARGUMENT_BYTES = 512;

  private static final int NOT_FOUND = -1;

  private final Operand partition;
  private final Operand key;

  /** Both operands of {@code target} must be exact. */
  KeyTemplate(Footprint.Target target) {
    partition = new Operand(target.partition());
    key = new Operand(target.key());
  }

  /**
   * Returns the partition, a zero byte and the key for the valid encoded map at {@code argsStart},
   * or null if an argument is absent, is no string, or cannot be part of a key.
   */
  public byte @Nullable [] buildKey(byte[] buffer, int argsStart) {
    ByteWriter output = new ByteWriter(64);
    if (!partition.appendTo(output, buffer, argsStart) || output.getLength() == 0) {
      return null;
    }
    for (int index = 0; index < output.getLength(); index++) {
      if (output.getBuffer()[index] == 0) {
        return null;
      }
    }
    output.writeByte(0);
    return key.appendTo(output, buffer, argsStart) ? output.toByteArray() : null;
  }

  private static final class Operand {
    private final byte[] prefix;
    private final byte @Nullable [] encodedParameter;

    Operand(Footprint.Text text) {
      prefix = text.prefix().getBytes(StandardCharsets.UTF_8);
      encodedParameter = text.parameter() == null ? null : Values.fromJava(text.parameter());
    }

    boolean appendTo(ByteWriter output, byte[] buffer, int argsStart) {
      output.writeRaw(prefix);
      if (encodedParameter == null) {
        return true;
      }
      int value = findField(buffer, argsStart, encodedParameter);
      if (value == NOT_FOUND || !Encoding.isString(buffer[value])) {
        return false;
      }
      int start = Encoding.getContentStart(buffer, value);
      int length = Encoding.getEnd(buffer, value) - start;
      if (length > MAX_ARGUMENT_BYTES) {
        return false;
      }
      output.writeRaw(buffer, start, length);
      return true;
    }
  }

  /**
   * Returns the argument {@code parameter} of the valid map {@code arguments}, if it is a string.
   */
  static @Nullable String findString(byte[] arguments, String parameter) {
    int value = findField(arguments, 0, Values.fromJava(parameter));
    return value == NOT_FOUND || !Encoding.isString(arguments[value])
        ? null
        : Encoding.readString(arguments, value);
  }

  private static int findField(byte[] buffer, int map, byte[] encodedName) {
    int end = Encoding.getEnd(buffer, map);
    for (int name = Encoding.getContentStart(buffer, map); name < end; ) {
      int value = Encoding.getEnd(buffer, name);
      if (Arrays.equals(buffer, name, value, encodedName, 0, encodedName.length)) {
        return value;
      }
      name = Encoding.getEnd(buffer, value);
    }
    return NOT_FOUND;
  }
}
