package io.oxbow.engine.value;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.Stream;

/** An immutable set of field names, which finds the prefix that tells another name from them. */
public final class FieldNames {
  /** Follows each name, so that no name is a prefix of another. It never occurs in UTF-8. */
  static final byte TERMINATOR = (byte) 0xff;

  /** The length of a prefix is stored in one byte. */
  private static final int MAX_PREFIX_BYTES = Byte.MAX_VALUE;

  /** Terminated and sorted. */
  private final byte[][] names;

  public FieldNames(Stream<String> names) {
    this.names =
        names
            .distinct()
            .map(name -> appendTerminator(name.getBytes(StandardCharsets.UTF_8)))
            .sorted(Arrays::compareUnsigned)
            .toArray(byte[][]::new);
  }

  public boolean contains(byte[] name) {
    return Arrays.binarySearch(names, appendTerminator(name), Arrays::compareUnsigned) >= 0;
  }

  /**
   * Returns the shortest prefix of the terminated {@code name} that no other member starts with.
   */
  byte[] findDistinctPrefix(byte[] name) {
    byte[] terminated = appendTerminator(name);
    int index = Arrays.binarySearch(names, terminated, Arrays::compareUnsigned);
    int length =
        index >= 0
            ? terminated.length
            : 1
                + Math.max(
                    countCommonBytes(-index - 2, terminated),
                    countCommonBytes(-index - 1, terminated));
    return Arrays.copyOf(terminated, Math.min(length, MAX_PREFIX_BYTES));
  }

  private int countCommonBytes(int index, byte[] terminated) {
    return index < 0 || index == names.length ? 0 : Arrays.mismatch(names[index], terminated);
  }

  private static byte[] appendTerminator(byte[] name) {
    byte[] terminated = Arrays.copyOf(name, name.length + 1);
    terminated[name.length] = TERMINATOR;
    return terminated;
  }
}
