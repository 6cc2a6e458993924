package io.oxbow.commit.state;

import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Distinct names in the order of their addition, as {@link ByteWriter#writeString} encodes them. A
 * command decodes and encodes a session's record for nearly every live write, and seldom adds a
 * name, so they stay in the record's bytes. Immutable.
 */
final class EncodedNames {
  static final EncodedNames EMPTY = new EncodedNames(new byte[0], 0, 0, 0);

  private final byte[] buffer;
  private final int offset;
  private final int length;
  private final int count;

  private EncodedNames(byte[] buffer, int offset, int length, int count) {
    this.buffer = buffer;
    this.offset = offset;
    this.length = length;
    this.count = count;
  }

  /** Reads a count, and then that many names. */
  static EncodedNames readCountedNames(ByteReader input) {
    int count = input.readLength();
    int offset = input.getPosition();
    for (int index = 0; index < count; index++) {
      input.skip(input.readLength());
    }
    return new EncodedNames(input.getBuffer(), offset, input.getPosition() - offset, count);
  }

  static EncodedNames readRemainingNames(ByteReader input) {
    int offset = input.getPosition();
    int count = 0;
    for (; input.hasRemaining(); count++) {
      input.skip(input.readLength());
    }
    return new EncodedNames(input.getBuffer(), offset, input.getPosition() - offset, count);
  }

  int getCount() {
    return count;
  }

  int getByteCount() {
    return length;
  }

  /** Returns this instance if it has {@code name}. */
  EncodedNames withName(String name) {
    byte[] added = name.getBytes(StandardCharsets.UTF_8);
    ByteReader input = new ByteReader(buffer, offset, length);
    while (input.hasRemaining()) {
      int start = input.skip(input.readLength());
      if (Arrays.equals(buffer, start, input.getPosition(), added, 0, added.length)) {
        return this;
      }
    }
    ByteWriter output = new ByteWriter(length + ByteWriter.computeBytesLength(added.length));
    writeTo(output);
    output.writeBytes(added);
    return new EncodedNames(output.getBuffer(), 0, output.getLength(), count + 1);
  }

  List<String> listNames() {
    List<String> names = new ArrayList<>(count);
    ByteReader input = new ByteReader(buffer, offset, length);
    while (input.hasRemaining()) {
      names.add(input.readString());
    }
    return names;
  }

  /** Writes the names without their count. */
  void writeTo(ByteWriter output) {
    output.writeRaw(buffer, offset, length);
  }
}
