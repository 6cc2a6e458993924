package io.oxbow.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.io.ByteArrayOutputStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Groups records into the arguments of {@code put_records} writes. Equal inputs give equal chunks
 * in equal order, which lets a restarted import skip chunks by their number.
 */
final class Chunker {
  static final String PROCEDURE = "put_records";

  /** The freight rules refuse a booking whose {@code dock/} entry is not stored yet. */
  static final String DEPENDENT_KEY_PREFIX = "booking/";

  static final String DAY_KEY_PREFIX = "dock/";

  /** Small enough that a chunk does not delay the live writes behind it. */
  private static final int MAX_CHUNK_RECORDS = 1000;

  /** A row with some fields does not show the size of the record that its write must read. */
  private static final int MAX_CHUNK_PARTIAL_RECORDS = 32;

  private static final int MAX_CHUNK_BYTES = 128 << 10;
  private static final int MAX_BUFFERED_BYTES = 64 << 20;

  /** What all records of a chunk have in common. */
  private record Group(String partition, boolean keepsOtherFields, boolean isDependent) {}

  /** The entries of the two JSON objects, without their braces. */
  private static final class Buffer {
    private final ByteArrayOutputStream records = new ByteArrayOutputStream();
    private final ByteArrayOutputStream digests = new ByteArrayOutputStream();
    private final long lineNumber;
    private int recordCount;
    private boolean hasDay;

    Buffer(long lineNumber) {
      this.lineNumber = lineNumber;
    }

    int getByteCount() {
      return records.size() + digests.size();
    }
  }

  private final Consumer<Chunk> consumer;
  private final Map<Group, Buffer> buffers = new LinkedHashMap<>();
  private final boolean allowsUnknownPartition;
  private long bufferedBytes;
  private boolean hasEmittedChunk;

  Chunker(Consumer<Chunk> consumer, boolean allowsUnknownPartition) {
    this.allowsUnknownPartition = allowsUnknownPartition;
    this.consumer = consumer;
  }

  /** With {@code expectedVersion}, the write is rejected if the stored record has another. */
  void addRecord(ImportRecord record, @Nullable ExportedVersion expectedVersion) {
    Group group =
        new Group(
            record.partition(),
            expectedVersion != null && expectedVersion.isPartial(),
            record.key().startsWith(DEPENDENT_KEY_PREFIX));
    Buffer buffer = buffers.computeIfAbsent(group, _ -> new Buffer(record.lineNumber()));
    bufferedBytes -= buffer.getByteCount();
    appendEntry(buffer.records, record.key(), record.value());
    buffer.hasDay |= record.key().startsWith(DAY_KEY_PREFIX);
    if (expectedVersion != null) {
      String digest = '"' + expectedVersion.recordDigest() + '"';
      appendEntry(buffer.digests, record.key(), digest.getBytes(UTF_8));
    }
    bufferedBytes += buffer.getByteCount();
    int maxRecordCount = group.keepsOtherFields() ? MAX_CHUNK_PARTIAL_RECORDS : MAX_CHUNK_RECORDS;
    if (++buffer.recordCount == maxRecordCount || buffer.getByteCount() >= MAX_CHUNK_BYTES) {
      buffers.remove(group);
      emitChunk(group, buffer);
    } else if (bufferedBytes >= MAX_BUFFERED_BYTES) {
      flushChunks();
    }
  }

  void flushChunks() {
    if (!hasEmittedChunk) {
      List.copyOf(buffers.keySet()).forEach(this::joinEditedBookings);
    }
    buffers.forEach(this::emitChunk);
    buffers.clear();
  }

  /**
   * Release 0.5.0 sent the rows of a small edit in one write, in which a booking can move. This
   * keeps their ids; {@link BookingMoves} covers all other imports.
   */
  private void joinEditedBookings(Group group) {
    Buffer bookings = buffers.get(group);
    Buffer days = buffers.get(new Group(group.partition(), false, false));
    if (!group.isDependent()
        || group.keepsOtherFields()
        || bookings == null
        || bookings.digests.size() == 0
        || days == null
        || !days.hasDay
        || days.recordCount + bookings.recordCount > MAX_CHUNK_RECORDS) {
      return;
    }
    bufferedBytes -= days.getByteCount() + bookings.getByteCount();
    appendEntries(days.records, bookings.records);
    appendEntries(days.digests, bookings.digests);
    days.recordCount += bookings.recordCount;
    bufferedBytes += days.getByteCount();
    buffers.remove(group);
  }

  private static void appendEntries(ByteArrayOutputStream entries, ByteArrayOutputStream others) {
    if (entries.size() > 0) {
      entries.write(',');
    }
    entries.writeBytes(others.toByteArray());
  }

  static void appendEntry(ByteArrayOutputStream entries, String key, byte[] value) {
    if (entries.size() > 0) {
      entries.write(',');
    }
    entries.write('"');
    entries.writeBytes(JsonStringEncoder.getInstance().quoteAsUTF8(key));
    entries.write('"');
    entries.write(':');
    entries.writeBytes(value);
  }

  private void emitChunk(Group group, Buffer buffer) {
    hasEmittedChunk = true;
    bufferedBytes -= buffer.getByteCount();
    String arguments =
        "{\"partition\":\"%s\",\"records\":{%s},\"expected_digests\":{%s},\"keep_other_fields\":%b,\"allow_unknown_partition\":%b}"
            .formatted(
                group.partition(),
                buffer.records.toString(UTF_8),
                buffer.digests.toString(UTF_8),
                group.keepsOtherFields(),
                allowsUnknownPartition);
    consumer.accept(
        new Chunk(
            buffer.lineNumber, buffer.recordCount, arguments.getBytes(UTF_8), group.isDependent()));
  }
}
