package io.oxbow.engine.value;

import io.oxbow.runtime.MalformedDataException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/** Checks that untrusted bytes follow the canonical {@link Encoding}. */
public final class ValueValidator {
  static final int MAX_DECIMAL_LENGTH = 100;

  private static final Pattern DECIMAL =
      Pattern.compile("-?(0|[1-9][0-9]*)(\\.[0-9]+([eE][+-]?[0-9]{1,9})?|[eE][+-]?[0-9]{1,9})");

  private ValueValidator() {}

  /**
   * Throws {@link MalformedDataException} unless {@code buffer[offset, end)} is exactly one value
   * with at most {@code maxDepth} nested lists and maps.
   */
  public static void validate(byte[] buffer, int offset, int end, int maxDepth) {
    if (validateValue(buffer, offset, end, maxDepth) != end) {
      throw new MalformedDataException("value is followed by trailing bytes");
    }
  }

  static boolean isDecimal(String text) {
    return text.length() <= MAX_DECIMAL_LENGTH && DECIMAL.matcher(text).matches();
  }

  static void validateDecimal(String text) {
    if (!isDecimal(text)) {
      throw new MalformedDataException(
          "decimal must be a JSON number of at most "
              + MAX_DECIMAL_LENGTH
              + " characters and 9 exponent digits");
    }
  }

  private static int validateValue(byte[] buffer, int offset, int limit, int remainingDepth) {
    if (offset >= limit) {
      throw new MalformedDataException("value is truncated");
    }
    byte tag = buffer[offset];
    if (tag >= 0) {
      return tag >= Encoding.SMALL_INT || tag < Encoding.INT
          ? offset + 1
          : validatePayload(buffer, offset, limit, remainingDepth);
    }
    int end = offset + 1 + (tag & Encoding.MAX_SHORT_STRING_BYTES);
    if (end > limit) {
      throw new MalformedDataException("string is truncated");
    }
    validateUtf8(buffer, offset + 1, end);
    return end;
  }

  private static int validatePayload(byte[] buffer, int offset, int limit, int remainingDepth) {
    byte tag = buffer[offset];
    int start = validateVarint(buffer, offset + 1, limit, tag == Encoding.INT ? 10 : 4);
    if (tag == Encoding.INT) {
      long value = Encoding.readInt(buffer, offset);
      if (value >= 0 && value <= Encoding.MAX_SMALL_INT) {
        throw new MalformedDataException("int " + value + " is not in its shortest form");
      }
      return start;
    }
    int end = Encoding.getEnd(buffer, offset);
    if (end > limit || end < start) {
      throw new MalformedDataException("value with tag " + tag + " is truncated");
    }
    switch (tag) {
      case Encoding.DECIMAL -> validateDecimal(Encoding.readString(buffer, offset));
      case Encoding.STRING -> {
        if (end - start <= Encoding.MAX_SHORT_STRING_BYTES) {
          throw new MalformedDataException("string is not in its shortest form");
        }
        validateUtf8(buffer, start, end);
      }
      case Encoding.LIST, Encoding.MAP ->
          validateElements(buffer, start, end, tag == Encoding.MAP, remainingDepth - 1);
      default -> throw new MalformedDataException("value has unknown tag " + tag);
    }
    return end;
  }

  private static void validateElements(
      byte[] buffer, int start, int end, boolean isMap, int remainingDepth) {
    if (remainingDepth < 0) {
      throw new MalformedDataException("value is nested too deeply");
    }
    int previousKey = -1;
    int position = start;
    while (position < end) {
      if (isMap) {
        int key = position;
        if (!Encoding.isString(buffer[key])) {
          throw new MalformedDataException("map key is not a string");
        }
        position = validateValue(buffer, key, end, 0);
        if (previousKey >= 0 && Encoding.compareStrings(buffer, previousKey, buffer, key) >= 0) {
          throw new MalformedDataException("map keys are not in ascending order");
        }
        previousKey = key;
      }
      position = validateValue(buffer, position, end, remainingDepth);
    }
  }

  private static int validateVarint(byte[] buffer, int start, int limit, int maxLength) {
    for (int index = 0; index < maxLength && start + index < limit; index++) {
      byte next = buffer[start + index];
      if (next >= 0) {
        if ((next == 0 && index > 0) || (index == 9 && next > 1)) {
          break;
        }
        return start + index + 1;
      }
    }
    throw new MalformedDataException("varint is truncated, too long or not in its shortest form");
  }

  /** Throws {@link MalformedDataException} unless {@code buffer[start, end)} is valid UTF-8. */
  public static void validateUtf8(byte[] buffer, int start, int end) {
    for (int position = start; position < end; position++) {
      if (buffer[position] < 0) {
        decodeUtf8(ByteBuffer.wrap(buffer, position, end - position));
        return;
      }
    }
  }

  private static void decodeUtf8(ByteBuffer bytes) {
    try {
      StandardCharsets.UTF_8.newDecoder().decode(bytes);
    } catch (CharacterCodingException e) {
      throw new MalformedDataException("string is not valid UTF-8", e);
    }
  }
}
