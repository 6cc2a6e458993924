package io.oxbow.engine.value;

import io.oxbow.runtime.MalformedDataException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Encodes one value into one buffer, from its parts in document order, and enforces the limits of
 * {@link Values}. A map's content is its keys and values alternately, in any order of the keys.
 */
final class ValueBuilder {
  /** The header of a container of up to 127 bytes. A longer one moves the content. */
  private static final int RESERVED_HEADER_BYTES = 2;

  private final byte[] header = new byte[Encoding.MAX_HEADER_BYTES];
  private byte[] buffer = new byte[128];
  private int length;
  private int depth;

  byte[] build() {
    return Arrays.copyOf(buffer, length);
  }

  void addNull() {
    reserveCapacity(1);
    buffer[length++] = Encoding.NULL;
  }

  void addBoolean(boolean value) {
    reserveCapacity(1);
    buffer[length++] = value ? Encoding.TRUE : Encoding.FALSE;
  }

  void addInt(long value) {
    reserveCapacity(Encoding.MAX_HEADER_BYTES);
    length = Encoding.writeInt(buffer, length, value);
  }

  void addDecimal(String text) {
    ValueValidator.validateDecimal(text);
    addText(Encoding.DECIMAL, text);
  }

  void addString(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))
          && Character.isBmpCodePoint(text.codePointAt(index++))) {
        throw new MalformedDataException(
            "string has an unpaired surrogate at index " + (index - 1));
      }
    }
    addText(Encoding.STRING, text);
  }

  void addEncoded(byte[] bytes) {
    reserveCapacity(bytes.length);
    System.arraycopy(bytes, 0, buffer, length, bytes.length);
    length += bytes.length;
  }

  /** Returns the offset of the content, for {@link #endList} or {@link #endMap}. */
  int beginContainer() {
    if (depth >= Values.MAX_DEPTH) {
      throw new MalformedDataException("value is nested deeper than " + Values.MAX_DEPTH);
    }
    reserveCapacity(RESERVED_HEADER_BYTES);
    length += RESERVED_HEADER_BYTES;
    depth++;
    return length;
  }

  void endList(int contentStart) {
    endContainer(Encoding.LIST, contentStart);
  }

  void endMap(int contentStart) {
    if (findUnorderedKey(contentStart) >= 0) {
      sortEntries(contentStart);
      int duplicateKey = findUnorderedKey(contentStart);
      if (duplicateKey >= 0) {
        throw new MalformedDataException(
            "object has the duplicate key '%.100s'"
                .formatted(Encoding.readString(buffer, duplicateKey)));
      }
    }
    endContainer(Encoding.MAP, contentStart);
  }

  private void endContainer(byte tag, int contentStart) {
    int contentLength = length - contentStart;
    checkLength(contentLength);
    depth--;
    int headerLength = Encoding.writeHeader(header, 0, tag, contentLength);
    int addedBytes = headerLength - RESERVED_HEADER_BYTES;
    if (addedBytes > 0) {
      reserveCapacity(addedBytes);
      System.arraycopy(buffer, contentStart, buffer, contentStart + addedBytes, contentLength);
      length += addedBytes;
    }
    System.arraycopy(header, 0, buffer, contentStart - RESERVED_HEADER_BYTES, headerLength);
  }

  /** Returns the offset of the first key that is not above the previous one, or -1. */
  private int findUnorderedKey(int contentStart) {
    for (int key = contentStart, previous = -1; key < length; key = getEntryEnd(buffer, key)) {
      if (previous >= 0 && Encoding.compareStrings(buffer, previous, buffer, key) >= 0) {
        return key;
      }
      previous = key;
    }
    return -1;
  }

  private void sortEntries(int contentStart) {
    byte[] entries = Arrays.copyOfRange(buffer, contentStart, length);
    List<Integer> keys = new ArrayList<>();
    for (int key = 0; key < entries.length; key = getEntryEnd(entries, key)) {
      keys.add(key);
    }
    keys.sort((left, right) -> Encoding.compareStrings(entries, left, entries, right));
    int position = contentStart;
    for (int key : keys) {
      int entryLength = getEntryEnd(entries, key) - key;
      System.arraycopy(entries, key, buffer, position, entryLength);
      position += entryLength;
    }
  }

  private void addText(byte tag, String text) {
    byte[] content = text.getBytes(StandardCharsets.UTF_8);
    checkLength(content.length);
    reserveCapacity(Encoding.MAX_HEADER_BYTES);
    length = Encoding.writeHeader(buffer, length, tag, content.length);
    addEncoded(content);
  }

  private void reserveCapacity(int byteCount) {
    if (byteCount > buffer.length - length) {
      if (depth > 0) {
        // The outermost container is refused before it ends, which bounds the buffer.
        checkLength(length - RESERVED_HEADER_BYTES);
      }
      buffer = Arrays.copyOf(buffer, Math.max(length + byteCount, 2 * buffer.length));
    }
  }

  private static int getEntryEnd(byte[] entries, int key) {
    return Encoding.getEnd(entries, Encoding.getEnd(entries, key));
  }

  private static void checkLength(int byteCount) {
    if (byteCount > Values.MAX_BYTES) {
      throw new MalformedDataException("value exceeds " + Values.MAX_BYTES + " bytes");
    }
  }
}
