package io.oxbow.engine.value;

import io.oxbow.runtime.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Assembles one list or map from encoded parts, and enforces the limits of {@link Values}. */
final class ValueBuilder {
  /** The elements of a list, or the entries (a key followed by its value) of a map. */
  private final List<byte[]> parts = new ArrayList<>();

  private int contentLength;

  ValueBuilder(int depth) {
    if (depth >= Values.MAX_DEPTH) {
      throw new MalformedDataException("value is nested deeper than " + Values.MAX_DEPTH);
    }
  }

  static byte[] encodeInt(long value) {
    byte[] buffer = new byte[Encoding.MAX_HEADER_BYTES];
    return Arrays.copyOf(buffer, Encoding.writeInt(buffer, 0, value));
  }

  static byte[] encodeDecimal(String text) {
    ValueValidator.validateDecimal(text);
    return encodeText(Encoding.DECIMAL, text);
  }

  static byte[] encodeString(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))
          && Character.isBmpCodePoint(text.codePointAt(index++))) {
        throw new MalformedDataException(
            "string has an unpaired surrogate at index " + (index - 1));
      }
    }
    return encodeText(Encoding.STRING, text);
  }

  void addElement(byte[] element) {
    contentLength += element.length;
    checkLength(contentLength);
    parts.add(element);
  }

  void addEntry(String key, byte[] value) {
    byte[] encodedKey = encodeString(key);
    byte[] entry = Arrays.copyOf(encodedKey, encodedKey.length + value.length);
    System.arraycopy(value, 0, entry, encodedKey.length, value.length);
    addElement(entry);
  }

  byte[] buildList() {
    return concatenateParts(Encoding.LIST);
  }

  byte[] buildMap() {
    parts.sort((left, right) -> Encoding.compareStrings(left, 0, right, 0));
    for (int index = 1; index < parts.size(); index++) {
      if (Encoding.compareStrings(parts.get(index - 1), 0, parts.get(index), 0) == 0) {
        throw new MalformedDataException(
            "object has the duplicate key '%.100s'"
                .formatted(Encoding.readString(parts.get(index), 0)));
      }
    }
    return concatenateParts(Encoding.MAP);
  }

  private byte[] concatenateParts(byte tag) {
    byte[] value = allocateValue(tag, contentLength);
    int position = value.length - contentLength;
    for (byte[] part : parts) {
      System.arraycopy(part, 0, value, position, part.length);
      position += part.length;
    }
    return value;
  }

  private static byte[] encodeText(byte tag, String text) {
    byte[] content = text.getBytes(StandardCharsets.UTF_8);
    checkLength(content.length);
    byte[] value = allocateValue(tag, content.length);
    System.arraycopy(content, 0, value, value.length - content.length, content.length);
    return value;
  }

  private static byte[] allocateValue(byte tag, int contentLength) {
    byte[] header = new byte[Encoding.MAX_HEADER_BYTES];
    int length = Encoding.writeHeader(header, 0, tag, contentLength) + contentLength;
    return Arrays.copyOf(header, length);
  }

  private static void checkLength(int length) {
    if (length > Values.MAX_BYTES) {
      throw new MalformedDataException("value exceeds " + Values.MAX_BYTES + " bytes");
    }
  }
}
