package io.oxbow.replay.memory;

import io.oxbow.engine.write.Stamp;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Saves or loads the heap fields of paged structures for a checkpoint. A structure has one method
 * for both directions, which assigns {@code field = archive.transferInt(field)} for each field.
 * Loading needs a structure that is new.
 */
public final class Archive {
  private final @Nullable ByteWriter output;
  private final @Nullable ByteReader input;

  private Archive(@Nullable ByteWriter output, @Nullable ByteReader input) {
    this.output = output;
    this.input = input;
  }

  public static Archive createForSaving(ByteWriter output) {
    return new Archive(output, null);
  }

  public static Archive createForLoading(ByteReader input) {
    return new Archive(null, input);
  }

  public boolean isLoading() {
    return input != null;
  }

  /** Saves and returns {@code value}, or ignores it and returns the saved one. */
  public long transferLong(long value) {
    if (input != null) {
      return input.readSignedVarint();
    }
    Objects.requireNonNull(output).writeSignedVarint(value);
    return value;
  }

  public int transferInt(int value) {
    return (int) transferLong(value);
  }

  public Stamp transferStamp(Stamp stamp) {
    return new Stamp(
        transferLong(stamp.timestamp()),
        transferLong(stamp.originId()),
        transferInt(stamp.index()));
  }

  public long[] transferLongs(long[] values) {
    int length = transferInt(values.length);
    long[] result = length == values.length ? values : new long[length];
    for (int index = 0; index < length; index++) {
      result[index] = transferLong(result[index]);
    }
    return result;
  }

  public long[] transferNumbers(Collection<? extends Number> values) {
    return transferLongs(values.stream().mapToLong(Number::longValue).toArray());
  }

  /** Fills {@code values} itself if it has the saved length. */
  int[] transferInts(int[] values) {
    int length = transferInt(values.length);
    int[] result = length == values.length ? values : new int[length];
    for (int index = 0; index < length; index++) {
      result[index] = transferInt(result[index]);
    }
    return result;
  }

  short[] transferShorts(short[] values) {
    int length = transferInt(values.length);
    short[] result = length == values.length ? values : new short[length];
    for (int index = 0; index < length; index++) {
      result[index] = (short) transferInt(result[index]);
    }
    return result;
  }

  /** A loading archive needs an empty list. */
  public void transferByteArrays(List<byte[]> values) {
    int count = transferInt(values.size());
    for (int index = 0; index < count; index++) {
      if (input != null) {
        values.add(input.readBytes());
      } else {
        Objects.requireNonNull(output).writeBytes(values.get(index));
      }
    }
  }

  public void transferBits(BitSet bits) {
    bits.or(BitSet.valueOf(transferLongs(bits.toLongArray())));
  }
}
