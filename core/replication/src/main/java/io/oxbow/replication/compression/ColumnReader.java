package io.oxbow.replication.compression;

import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * Restores the rows of a {@link ColumnWriter}. It knows nothing of their format, so a writer may
 * choose other fields. Each method throws {@link MalformedDataException} for invalid input.
 *
 * <pre>
 * payload: column count, each column's length, zstd frames with all columns
 * SHAPES:  for each row the index of its shape: the operations that produce its bytes
 * </pre>
 *
 * <p>An index that equals the size of its table adds the next bytes of {@link #DEFINITIONS} to it.
 */
public final class ColumnReader {
  /** How many columns the caller uses as it likes. */
  public static final int OWN_COLUMN_COUNT = 2;

  public static final int COUNTER_COUNT = 4;

  static final int DEFINITIONS = OWN_COLUMN_COUNT;
  static final int SHAPES = DEFINITIONS + 1;

  /** For each counter, the signed differences to its previous value. */
  static final int FIRST_COUNTER_COLUMN = SHAPES + 1;

  static final int FIRST_VALUE_COLUMN = FIRST_COUNTER_COLUMN + COUNTER_COUNT;
  static final int MAX_COLUMN_COUNT = 48;

  /** An operation is a code and a byte count. This code's bytes follow it. */
  static final int LITERAL = 0;

  /** Repeats earlier bytes of the row, whose distance follows. Any higher code is a column. */
  static final int COPY = 1;

  private static final int OPERATION_INTS = 3;

  /** The operations of a row. */
  public static final class Shape {
    /** For each operation its code, its byte count, and a literal's offset or a copy's distance. */
    private int[] operations = new int[16 * OPERATION_INTS];

    private int intCount;
    private int length;

    public int getLength() {
      return length;
    }
  }

  /** Gives the array that holds the previous value of a counter, at the counter's index. */
  public interface Counters {
    long[] selectValues(int counterIndex);
  }

  private final byte[] data;
  private final ByteReader[] columns;
  private final ByteWriter output;
  private final int rawBytes;
  private final List<Shape> shapes = new ArrayList<>();

  /** Decompresses a range of {@code payload}, from which the caller restores {@code rawBytes}. */
  public ColumnReader(byte[] payload, int start, int end, int rawBytes) {
    this.rawBytes = rawBytes;
    ByteReader header = new ByteReader(payload, start, end - start);
    int[] offsets =
        new int[1 + readNumber(header, FIRST_VALUE_COLUMN, MAX_COLUMN_COUNT, "column count")];
    for (int index = 1; index < offsets.length; index++) {
      offsets[index] =
          offsets[index - 1] + readNumber(header, 0, rawBytes - offsets[index - 1], "length");
    }
    data =
        ColumnWriter.CODEC.decompressExactly(
            payload, header.getPosition(), end, offsets[offsets.length - 1]);
    columns = new ByteReader[offsets.length - 1];
    Arrays.setAll(
        columns,
        index -> new ByteReader(data, offsets[index], offsets[index + 1] - offsets[index]));
    output = new ByteWriter(rawBytes);
  }

  public ByteReader getOwnColumn(int index) {
    return columns[index];
  }

  public ByteWriter getOutput() {
    return output;
  }

  public boolean hasRows() {
    return columns[SHAPES].hasRemaining();
  }

  /** Reads what {@link ColumnWriter#addIndex} wrote, and adds a new definition to {@code table}. */
  public <T> T readIndexed(int column, List<T> table, Function<byte[], T> parseDefinition) {
    int index = readNumber(columns[column], 0, table.size(), "index");
    if (index == table.size()) {
      table.add(parseDefinition.apply(columns[DEFINITIONS].readBytes()));
    }
    return table.get(index);
  }

  public Shape readShape() {
    int index = readNumber(columns[SHAPES], 0, shapes.size(), "shape index");
    if (index == shapes.size()) {
      int length = columns[DEFINITIONS].readLength();
      shapes.add(parseShape(new ByteReader(data, columns[DEFINITIONS].skip(length), length)));
    }
    return shapes.get(index);
  }

  /** Checks that the output has room for {@code byteCount} more bytes. */
  public void checkRoom(long byteCount) {
    if (byteCount > rawBytes - output.getLength()) {
      throw new MalformedDataException("columns hold more than " + rawBytes + " bytes");
    }
  }

  /** Appends the next row, which has {@code shape}, to the output. */
  public void restoreRow(Shape shape, Counters counters) {
    checkRoom(shape.length);
    int[] operations = shape.operations;
    for (int index = 0; index < shape.intCount; index += OPERATION_INTS) {
      int code = operations[index];
      int byteCount = operations[index + 1];
      if (code == LITERAL) {
        output.writeRaw(data, operations[index + 2], byteCount);
      } else if (code >= FIRST_VALUE_COLUMN) {
        output.writeRaw(data, columns[code].skip(byteCount), byteCount);
      } else if (code == COPY) {
        output.writeRaw(output.getBuffer(), output.getLength() - operations[index + 2], byteCount);
      } else {
        int counterIndex = code - FIRST_COUNTER_COLUMN;
        long[] values = counters.selectValues(counterIndex);
        values[counterIndex] += columns[code].readSignedVarint();
        if (ByteWriter.computeVarintLength(values[counterIndex]) != byteCount) {
          throw new MalformedDataException("a counter does not have " + byteCount + " bytes");
        }
        output.writeVarint(values[counterIndex]);
      }
    }
  }

  /** Returns the output, which must be complete. */
  public byte[] finishOutput() {
    if (output.getLength() != rawBytes) {
      throw new MalformedDataException(
          "columns hold " + output.getLength() + " bytes but declare " + rawBytes);
    }
    return output.getBuffer();
  }

  private Shape parseShape(ByteReader input) {
    Shape shape = new Shape();
    do {
      int code = readNumber(input, LITERAL, columns.length - 1, "operation code");
      int byteCount = readNumber(input, 1, rawBytes - shape.length, "operation length");
      int argument = 0;
      if (code == LITERAL) {
        argument = input.skip(byteCount);
      } else if (code == COPY) {
        argument = readNumber(input, byteCount, shape.length, "copy distance");
      } else if (code < FIRST_COUNTER_COLUMN) {
        throw new MalformedDataException("columns have operation code " + code);
      }
      if (shape.intCount == shape.operations.length) {
        shape.operations = Arrays.copyOf(shape.operations, 2 * shape.intCount);
      }
      shape.operations[shape.intCount++] = code;
      shape.operations[shape.intCount++] = byteCount;
      shape.operations[shape.intCount++] = argument;
      shape.length += byteCount;
    } while (input.hasRemaining());
    return shape;
  }

  /** Reads a varint from {@code min} to {@code max}. */
  public static int readNumber(ByteReader input, int min, int max, String name) {
    long value = input.readVarint();
    if (value < min || value > max) {
      throw new MalformedDataException(
          "columns have " + name + " " + value + ", expected " + min + " to " + max);
    }
    return (int) value;
  }
}
