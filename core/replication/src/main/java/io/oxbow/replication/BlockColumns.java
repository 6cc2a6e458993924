package io.oxbow.replication;

import io.oxbow.engine.write.Stamp;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteFields;
import io.oxbow.engine.write.WriteFields.Counter;
import io.oxbow.replication.compression.ColumnReader;
import io.oxbow.replication.compression.ColumnWriter;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Converts a block's payload to and from columns. Each write is a <em>sender</em>, the first bytes
 * that its session's writes share, and then a row.
 *
 * <pre>
 * ENTRIES: for each entry its origin's index, its timestamp's distance and its write count
 * SENDERS: for each write its sender's index
 * </pre>
 */
final class BlockColumns {
  private static final int ENTRIES = 0;
  private static final int SENDERS = 1;

  /** The counters below this index are kept for each sender, and the others for the block. */
  private static final int SENDER_COUNTER_COUNT = 2;

  private static final class Sender implements ColumnReader.Counters {
    final byte[] bytes;
    private final long[] ownValues = new long[SENDER_COUNTER_COUNT];
    private final long[] blockValues;

    Sender(byte[] bytes, long[] blockValues) {
      this.bytes = bytes;
      this.blockValues = blockValues;
    }

    @Override
    public long[] selectValues(int counterIndex) {
      return counterIndex < SENDER_COUNTER_COUNT ? ownValues : blockValues;
    }
  }

  private BlockColumns() {}

  /** Returns the columns of well-formed {@code entries}, or null if they would not be smaller. */
  static byte @Nullable [] encodePayload(List<Entry> entries, int rawBytes) {
    Encoder encoder = new Encoder();
    long timestamp = 0;
    for (Entry entry : entries) {
      encoder.addEntry(entry, entry.timestamp() - timestamp);
      timestamp = entry.timestamp();
    }
    return encoder.writer.compressColumns(rawBytes);
  }

  /** Returns the {@code rawBytes} of the plain payload. */
  static byte[] decodePayload(byte[] payload, int rawBytes) {
    ColumnReader reader = new ColumnReader(payload, 0, payload.length, rawBytes);
    ByteReader entries = reader.getOwnColumn(ENTRIES);
    ByteWriter output = reader.getOutput();
    long[] blockValues = new long[ColumnReader.COUNTER_COUNT];
    Function<byte[], Sender> createSender = bytes -> new Sender(bytes, blockValues);
    List<Long> originIds = new ArrayList<>();
    List<Sender> senders = new ArrayList<>();
    Sender[] entrySenders = new Sender[Stamp.MAX_ENTRY_WRITES];
    ColumnReader.Shape[] shapes = new ColumnReader.Shape[Stamp.MAX_ENTRY_WRITES];
    output.writeByte(Blocks.FORMAT_VERSION);
    while (entries.hasRemaining()) {
      output.writeLong(
          reader.readIndexed(ENTRIES, originIds, bytes -> new ByteReader(bytes).readLong()));
      output.writeVarint(entries.readVarint());
      int writeCount = ColumnReader.readNumber(entries, 1, Stamp.MAX_ENTRY_WRITES, "write count");
      long entryBytes = 0;
      for (int index = 0; index < writeCount; index++) {
        entrySenders[index] = reader.readIndexed(SENDERS, senders, createSender);
        shapes[index] = reader.readShape();
        entryBytes +=
            ByteWriter.computeBytesLength(
                entrySenders[index].bytes.length + shapes[index].getLength());
      }
      reader.checkRoom(entryBytes);
      output.writeVarint(writeCount);
      output.writeVarint(entryBytes);
      for (int index = 0; index < writeCount; index++) {
        output.writeVarint(entrySenders[index].bytes.length + (long) shapes[index].getLength());
        output.writeRaw(entrySenders[index].bytes);
        reader.restoreRow(shapes[index], entrySenders[index]);
      }
    }
    return reader.finishOutput();
  }

  private static final class Encoder implements WriteFields.Visitor {
    private final ColumnWriter writer = new ColumnWriter();
    private final ColumnWriter.Table originTable = new ColumnWriter.Table();
    private final ColumnWriter.Table senderTable = new ColumnWriter.Table();
    private final List<Sender> senders = new ArrayList<>();
    private final long[] blockValues = new long[ColumnReader.COUNTER_COUNT];
    private final ByteWriter originId = new ByteWriter(Long.BYTES);
    private int senderIndex;

    void addEntry(Entry entry, long timestampDistance) {
      originId.truncate(0);
      originId.writeLong(entry.originId());
      var _ = writer.addIndex(ENTRIES, originTable, originId.getBuffer(), 0, Long.BYTES);
      writer.getOwnColumn(ENTRIES).writeVarint(timestampDistance);
      writer.getOwnColumn(ENTRIES).writeVarint(entry.writeCount());
      // The decoder reads the definitions of an entry's senders and shapes in this order too.
      for (Write write : entry.decodeWrites()) {
        int senderEnd = WriteFields.getSenderEnd(write);
        senderIndex =
            writer.addIndex(SENDERS, senderTable, write.getBuffer(), write.getOffset(), senderEnd);
        if (senderIndex == senders.size()) {
          senders.add(new Sender(new byte[0], blockValues));
        }
        writer.beginRow(write.getBuffer(), senderEnd);
        WriteFields.visitFields(write, this);
        writer.endRow(write.getOffset() + write.getLength());
      }
    }

    @Override
    public void visitCounter(Counter counter, long value, int start, int end) {
      int index =
          switch (counter) {
            case ACKNOWLEDGED_SEQUENCE -> 0;
            case SEQUENCE -> 1;
            case ACCEPT_TIME -> 2;
            case ACCEPTED_CSN -> 3;
          };
      writer.addCounter(index, senders.get(senderIndex).selectValues(index), value, start, end);
    }

    @Override
    public void visitValue(int nameHash, int start, int end) {
      writer.visitValue(nameHash, start, end);
    }
  }
}
