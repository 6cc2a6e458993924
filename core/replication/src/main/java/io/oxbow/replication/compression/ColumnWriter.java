package io.oxbow.replication.compression;

import static io.oxbow.replication.compression.ColumnReader.COPY;
import static io.oxbow.replication.compression.ColumnReader.DEFINITIONS;
import static io.oxbow.replication.compression.ColumnReader.FIRST_COUNTER_COLUMN;
import static io.oxbow.replication.compression.ColumnReader.FIRST_VALUE_COLUMN;
import static io.oxbow.replication.compression.ColumnReader.LITERAL;
import static io.oxbow.replication.compression.ColumnReader.MAX_COLUMN_COUNT;
import static io.oxbow.replication.compression.ColumnReader.SHAPES;

import com.github.luben.zstd.Zstd;
import io.oxbow.engine.record.ByteHashing;
import io.oxbow.engine.record.ValueFields;
import io.oxbow.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Compresses rows of bytes that differ only in a few values, for a {@link ColumnReader}. The rest
 * of a row is stored once, as its <em>shape</em>. The values of one name form a column, which gets
 * entropy tables of its own. See journal/column-compression.md. One thread uses an instance.
 */
public final class ColumnWriter implements ValueFields.Visitor {
  static final ZstdCodec CODEC = new ZstdCodec(/* level= */ 1);

  /** A shorter column shares its zstd frame with the next, since a frame costs about 40 bytes. */
  private static final int MIN_FRAME_BYTES = 256;

  /** Shorter values are equal by chance, which would add shapes. */
  private static final int MIN_COPY_BYTES = 4;

  /** Bounds the search for an equal value in one row. */
  private static final int MAX_COPY_SOURCE_COUNT = 16;

  /** A range of an array, as the key of a map. */
  private static final class Slice {
    byte[] buffer = {};
    int start;
    int end;
    int hash;

    Slice setRange(byte[] newBuffer, int newStart, int newEnd) {
      buffer = newBuffer;
      start = newStart;
      end = newEnd;
      hash = (int) ByteHashing.computeHash(buffer, start, end);
      return this;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Slice slice
          && Arrays.equals(buffer, start, end, slice.buffer, slice.start, slice.end);
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  /** The definitions that {@link #addIndex} has written for one table. */
  public static final class Table {
    private final Map<Slice, Integer> indexes = new HashMap<>();
  }

  private final List<ByteWriter> columns = new ArrayList<>();
  private final int[] nameHashes = new int[MAX_COLUMN_COUNT];
  private final Table shapes = new Table();
  private final Slice probe = new Slice();

  // The state of the current row.
  private final ByteWriter shape = new ByteWriter(256);
  private final int[] valueStarts = new int[MAX_COPY_SOURCE_COUNT];
  private final int[] valueLengths = new int[MAX_COPY_SOURCE_COUNT];
  private byte[] buffer = {};
  private int position;
  private int valueCount;

  public ColumnWriter() {
    while (columns.size() < FIRST_VALUE_COLUMN) {
      columns.add(new ByteWriter(1024));
    }
  }

  public ByteWriter getOwnColumn(int index) {
    return columns.get(index);
  }

  /** Starts the next row at {@code start}. Its fields are ascending ranges of {@code rowBuffer}. */
  public void beginRow(byte[] rowBuffer, int start) {
    buffer = rowBuffer;
    position = start;
  }

  /** Ends a row of at least one byte. The next one starts there, unless {@link #beginRow} does. */
  public void endRow(int end) {
    addLiteral(end);
    var _ = addIndex(SHAPES, shapes, shape.getBuffer(), 0, shape.getLength());
    shape.truncate(0);
    valueCount = 0;
  }

  /** Adds a varint as its difference to {@code values[counterIndex]}, which it then replaces. */
  public void addCounter(int counterIndex, long[] values, long value, int start, int end) {
    // A varint with padding stays literal.
    if (ByteWriter.computeVarintLength(value) == end - start) {
      int column = FIRST_COUNTER_COLUMN + counterIndex;
      columns.get(column).writeSignedVarint(value - values[counterIndex]);
      values[counterIndex] = value;
      addOperation(column, start, end);
    }
  }

  @Override
  public void visitValue(int nameHash, int start, int end) {
    int length = end - start;
    if (length == 0) {
      return;
    }
    for (int index = 0; index < valueCount; index++) {
      int source = valueStarts[index];
      if (valueLengths[index] == length
          && Arrays.equals(buffer, source, source + length, buffer, start, end)) {
        addOperation(COPY, start, end);
        shape.writeVarint(start - source);
        return;
      }
    }
    if (length >= MIN_COPY_BYTES && valueCount < MAX_COPY_SOURCE_COUNT) {
      valueStarts[valueCount] = start;
      valueLengths[valueCount++] = length;
    }
    int column = findColumn(nameHash);
    columns.get(column).writeRaw(buffer, start, length);
    addOperation(column, start, end);
  }

  /** Adds to {@code column} the index of a range of {@code source}, and defines it if it is new. */
  public int addIndex(int column, Table table, byte[] source, int start, int end) {
    Integer index = table.indexes.get(probe.setRange(source, start, end));
    if (index == null) {
      index = table.indexes.size();
      byte[] definition = Arrays.copyOfRange(source, start, end);
      table.indexes.put(new Slice().setRange(definition, 0, definition.length), index);
      columns.get(DEFINITIONS).writeBytes(definition);
    }
    columns.get(column).writeVarint(index);
    return index;
  }

  /** Returns the payload, or null if the columns exceed the {@code rawBytes} that they restore. */
  public byte @Nullable [] compressColumns(int rawBytes) {
    int totalBytes = columns.stream().mapToInt(ByteWriter::getLength).sum();
    if (totalBytes > rawBytes) {
      return null;
    }
    ByteWriter payload = new ByteWriter(totalBytes / 2);
    payload.writeVarint(columns.size());
    columns.forEach(column -> payload.writeVarint(column.getLength()));
    ByteWriter frame = new ByteWriter(totalBytes / 4);
    byte[] compressed = new byte[(int) Zstd.compressBound(totalBytes)];
    for (int index = 0; index < columns.size(); index++) {
      frame.writeRaw(columns.get(index).getBuffer(), 0, columns.get(index).getLength());
      if (frame.getLength() >= MIN_FRAME_BYTES || index == columns.size() - 1) {
        int length =
            CODEC.compressBytes(
                frame.getBuffer(), frame.getLength(), compressed, 0, compressed.length);
        payload.writeRaw(compressed, 0, length);
        frame.truncate(0);
      }
    }
    return payload.toByteArray();
  }

  /** The last column takes all further names. */
  private int findColumn(int nameHash) {
    for (int index = FIRST_VALUE_COLUMN; index < columns.size(); index++) {
      if (nameHashes[index] == nameHash) {
        return index;
      }
    }
    if (columns.size() < MAX_COLUMN_COUNT) {
      nameHashes[columns.size()] = nameHash;
      columns.add(new ByteWriter(1024));
    }
    return columns.size() - 1;
  }

  private void addOperation(int code, int start, int end) {
    addLiteral(start);
    shape.writeVarint(code);
    shape.writeVarint(end - start);
    position = end;
  }

  private void addLiteral(int end) {
    if (position < end) {
      shape.writeVarint(LITERAL);
      shape.writeVarint(end - position);
      shape.writeRaw(buffer, position, end - position);
      position = end;
    }
  }
}
