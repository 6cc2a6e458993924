package io.oxbow.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.oxbow.api.RecordReply;
import io.oxbow.engine.builtin.PutRecords;
import io.oxbow.engine.value.Encoding;
import io.oxbow.engine.value.MapValues;
import io.oxbow.engine.value.Values;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the stored bookings that an import moves or deletes. The freight rules accept that only in
 * one write with the days that change, but an import's chunks cannot depend on the stored records,
 * since they name it. So these rows are sent once more beforehand, and the chunks then leave them
 * as they are.
 */
final class BookingMoves {
  private record RowKey(String partition, String key) {}

  /** One record of a chunk, with its expected digest. */
  private record Row(
      RowKey key,
      byte[] value,
      byte @Nullable [] digest,
      boolean keepsOtherFields,
      long lineNumber) {}

  /**
   * The days of a partition as hashes, which keep a large one small. A collision of two bookings
   * only sends a new one twice.
   */
  private record StoredDays(Map<String, String> digestsByKey, Set<Integer> bookingKeyHashes) {}

  private final BiFunction<String, String, Stream<RecordReply>> scanner;
  private final boolean allowsUnknownPartition;
  private final Map<String, StoredDays> daysByPartition = new HashMap<>();
  private final Map<RowKey, Row> rowsByKey = new LinkedHashMap<>();

  /** The bookings whose entries change in a day, and the reverse. */
  private final Map<RowKey, List<RowKey>> linksByKey = new HashMap<>();

  /**
   * The rules delete a day that a move of this run or an earlier one empties. Its row's version
   * would then stop the import, so the row is stored after the moves.
   */
  private final List<Row> deletedDays = new ArrayList<>();

  /** {@code scanner} returns the stored records of a partition whose keys have a prefix. */
  BookingMoves(
      BiFunction<String, String, Stream<RecordReply>> scanner, boolean allowsUnknownPartition) {
    this.allowsUnknownPartition = allowsUnknownPartition;
    this.scanner = scanner;
  }

  /** Emits one chunk for each group of moved bookings that share days. Call it once. */
  void createChunks(ChunkSpool spool, Consumer<Chunk> sink) throws IOException {
    readRows(spool, /* isDependent= */ true, this::addBooking);
    if (daysByPartition.values().stream().allMatch(days -> days.bookingKeyHashes().isEmpty())) {
      return;
    }
    readRows(spool, /* isDependent= */ false, this::addChangedDay);
    List<RowKey> bookings = new ArrayList<>();
    readRows(
        spool,
        /* isDependent= */ true,
        row -> {
          if (linksByKey.containsKey(row.key())) {
            rowsByKey.put(row.key(), row);
            bookings.add(row.key());
          }
        });
    for (RowKey booking : bookings) {
      List<Row> rows = removeLinkedRows(booking);
      if (rows.isEmpty()) {
        continue;
      }
      sink.accept(createChunk(rows, /* isDependent= */ false));
      rows.stream().filter(BookingMoves::isEmptiedDay).forEach(deletedDays::add);
    }
    for (Row row : deletedDays) {
      Row unversioned =
          new Row(row.key(), row.value(), null, row.keepsOtherFields(), row.lineNumber());
      sink.accept(createChunk(List.of(unversioned), /* isDependent= */ true));
    }
  }

  /** A versioned booking counts as stored, so that its move is rejected if it was cancelled. */
  private void addBooking(Row row) {
    StoredDays days = daysByPartition.computeIfAbsent(row.key().partition(), this::readDays);
    if (row.digest() != null) {
      days.bookingKeyHashes().add(row.key().key().hashCode());
    }
  }

  private StoredDays readDays(String partition) {
    StoredDays days = new StoredDays(new HashMap<>(), new HashSet<>());
    scanner
        .apply(partition, Chunker.DAY_KEY_PREFIX)
        .forEach(
            record -> {
              Set<Map<?, ?>> entries = readEntries(record);
              days.digestsByKey().put(record.key(), computeDigest(entries));
              entries.forEach(
                  entry -> days.bookingKeyHashes().add(formatBookingKey(entry).hashCode()));
            });
    return days;
  }

  private void addChangedDay(Row row) {
    RowKey day = row.key();
    String partition = day.partition();
    StoredDays days = daysByPartition.get(partition);
    if (days == null || !isDay(row)) {
      return;
    }
    Set<Map<?, ?>> entries = readEntries(row.value());
    String storedDigest = days.digestsByKey().get(day.key());
    if (storedDigest == null && isEmptiedDay(row)) {
      deletedDays.add(row);
    }
    if (computeDigest(entries).equals(storedDigest)) {
      return;
    }
    Set<Map<?, ?>> stored =
        storedDigest == null
            ? Set.of()
            : scanner
                .apply(partition, day.key())
                .filter(record -> record.key().equals(day.key()))
                .findFirst()
                .map(BookingMoves::readEntries)
                .orElse(Set.of());
    Stream.concat(stored.stream(), entries.stream())
        .filter(entry -> stored.contains(entry) != entries.contains(entry))
        .map(BookingMoves::formatBookingKey)
        .filter(key -> days.bookingKeyHashes().contains(key.hashCode()))
        .forEach(
            key -> {
              RowKey booking = new RowKey(partition, key);
              rowsByKey.put(day, row);
              linksByKey.computeIfAbsent(day, _ -> new ArrayList<>()).add(booking);
              linksByKey.computeIfAbsent(booking, _ -> new ArrayList<>()).add(day);
            });
  }

  private List<Row> removeLinkedRows(RowKey start) {
    List<Row> rows = new ArrayList<>();
    Deque<RowKey> queue = new ArrayDeque<>(List.of(start));
    while (!queue.isEmpty()) {
      RowKey key = queue.remove();
      Row row = rowsByKey.remove(key);
      if (row != null) {
        rows.add(row);
        queue.addAll(Objects.requireNonNull(linksByKey.get(key)));
      }
    }
    return rows;
  }

  /** A row with some fields leaves the entries alone unless it has them. */
  private static boolean isDay(Row row) {
    return row.key().key().startsWith(Chunker.DAY_KEY_PREFIX)
        && (!row.keepsOtherFields() || MapValues.splitMap(row.value()).containsKey("bookings"));
  }

  /** Returns whether {@code row} has a version, no entries and no other field that is set. */
  private static boolean isEmptiedDay(Row row) {
    return row.digest() != null
        && isDay(row)
        && readEntries(row.value()).isEmpty()
        && Values.toJavaMap(row.value()).entrySet().stream()
            .allMatch(field -> field.getValue() == null || field.getKey().equals("bookings"));
  }

  private static Set<Map<?, ?>> readEntries(RecordReply day) {
    return readEntries(Values.fromJson(day.value().toString()));
  }

  private static Set<Map<?, ?>> readEntries(byte[] day) {
    return Values.toJava(day) instanceof Map<?, ?> fields
            && fields.get("bookings") instanceof List<?> entries
        ? entries.stream()
            .filter(Map.class::isInstance)
            .<Map<?, ?>>map(entry -> (Map<?, ?>) entry)
            .collect(Collectors.toSet())
        : Set.of();
  }

  private static String computeDigest(Set<Map<?, ?>> entries) {
    return PutRecords.computeDigest(
        Values.fromJava(entries.stream().map(Object::toString).sorted().toList()));
  }

  private static String formatBookingKey(Map<?, ?> entry) {
    return Chunker.DEPENDENT_KEY_PREFIX + entry.get("booking_id");
  }

  private static void readRows(ChunkSpool spool, boolean isDependent, Consumer<Row> consumer)
      throws IOException {
    spool.readChunks(
        chunk -> {
          if (chunk.isDependent() != isDependent) {
            return;
          }
          byte[] encoded = Values.fromJson(new String(chunk.argumentsJson(), UTF_8));
          Function<String, byte[]> arguments = MapValues.splitMap(encoded)::get;
          String partition = Encoding.readString(arguments.apply("partition"), 0);
          boolean keepsOtherFields =
              Boolean.TRUE.equals(Values.toJava(arguments.apply("keep_other_fields")));
          Map<String, byte[]> digests = MapValues.splitMap(arguments.apply("expected_digests"));
          MapValues.splitMap(arguments.apply("records"))
              .forEach(
                  (key, value) ->
                      consumer.accept(
                          new Row(
                              new RowKey(partition, key),
                              value,
                              digests.get(key),
                              keepsOtherFields,
                              chunk.lineNumber())));
        });
  }

  /** If only some rows keep other fields, the import's chunks remove those of the rest. */
  private Chunk createChunk(List<Row> rows, boolean isDependent) {
    Map<String, byte[]> records = new TreeMap<>();
    Map<String, byte[]> digests = new TreeMap<>();
    for (Row row : rows) {
      records.put(row.key().key(), row.value());
      digests.compute(row.key().key(), (_, _) -> row.digest());
    }
    byte[] arguments =
        MapValues.joinMap(
            Map.of(
                "partition", Values.fromJava(rows.getFirst().key().partition()),
                "records", MapValues.joinMap(records),
                "expected_digests", MapValues.joinMap(digests),
                "keep_other_fields", Values.fromJava(rows.stream().anyMatch(Row::keepsOtherFields)),
                "allow_unknown_partition", Values.fromJava(allowsUnknownPartition)));
    // The import's own chunks count the rows.
    return new Chunk(
        rows.getFirst().lineNumber(),
        /* rowCount= */ 0,
        Values.toJson(arguments).getBytes(UTF_8),
        isDependent);
  }
}
