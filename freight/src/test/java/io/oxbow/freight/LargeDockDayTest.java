package io.oxbow.freight;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Role;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Imports of a dock's day that is too large for one execution of a record rule. */
class LargeDockDayTest {
  private static final Instant MIDNIGHT = Instant.parse("2027-03-01T00:00:00Z");
  private static final String KEY = "dock/D/2027-03-01";
  private static final int DAY_SECONDS = 86_400;

  private final FreightStore store = new FreightStore().connectCaller("hq", Role.ADMIN);

  private record Entry(String id, Instant start, Instant end) {
    static Entry create(String id, long startSecond, long seconds) {
      return new Entry(
          id, MIDNIGHT.plusSeconds(startSecond), MIDNIGHT.plusSeconds(startSecond + seconds));
    }

    boolean overlaps(Entry other) {
      return start.isBefore(other.end) && other.start.isBefore(end);
    }

    Map<String, ?> toEntryValue() {
      return Map.of("booking_id", id, "start", start.toString(), "end", end.toString());
    }

    Map<String, ?> toBookingValue() {
      return Map.of("dock", "D", "start", start.toString(), "end", end.toString());
    }
  }

  /** The last case has the most entries, the longest ids and the costliest timestamps. */
  @ParameterizedTest
  @CsvSource({"1440,5,0", "1440,36,0", "200,128,1", "400,128,1", "1441,128,1"})
  void dayCanBeCreatedChangedReplacedAndDeleted(int entryCount, int idLength, int offsetNanos)
      throws Exception {
    List<Entry> entries = createDay("a", entryCount, idLength, offsetNanos);
    List<Entry> others = createDay("b", entryCount, idLength, offsetNanos);
    assertThat(importDay(store, entries)).isEqualTo("APPLIED");
    assertThat(importDay(store, others)).isEqualTo("APPLIED");
    assertThat(importDay(store, others.subList(1, entryCount))).isEqualTo("APPLIED");
    assertThat(importDay(store, others)).isEqualTo("APPLIED");
    assertThat(importDay(store, others.reversed())).isEqualTo("APPLIED");
    store.assertVerdict("put_records", "'records':{'" + KEY + "':null}", "APPLIED");

    entries.forEach(this::storeBooking);
    assertThat(importDay(store, entries)).isEqualTo("APPLIED");
  }

  /** {@code oxbow import} sends up to 1,000 records or 128 KiB in one write. */
  @ParameterizedTest
  @CsvSource({"5,1000", "36,1000", "128,620"})
  void bookingsOfAFullDayCanFollowIt(int idLength, int chunkSize) throws Exception {
    List<Entry> entries = createDay("a", 1440, idLength, 0);
    assertThat(importDay(store, entries)).isEqualTo("APPLIED");
    Map<String, Object> bookings = new HashMap<>();
    for (Entry entry : entries.subList(0, chunkSize)) {
      bookings.put("booking/" + entry.id(), entry.toBookingValue());
    }

    assertThat(FreightStore.formatVerdict(store.importRecords("site", bookings, false)))
        .isEqualTo("APPLIED");
  }

  @ParameterizedTest
  @CsvSource({"1000,36", "1440,36", "1000,128"})
  void bookingsOfAFullDayCanBeDeletedInOneWrite(int bookingCount, int idLength) throws Exception {
    assertThat(deleteBookingsOfADay(bookingCount, idLength)).isEqualTo("APPLIED");
    assertThat(store.getRecord("site", KEY)).isNull();
  }

  @Test
  void bookingsOfAFullDayWithTheLongestIdsCanBeDeletedInOneWrite() throws Exception {
    assertThat(deleteBookingsOfADay(1440, 128)).isEqualTo("APPLIED");
    assertThat(store.scanRecords("site", "")).isEmpty();
  }

  @Test
  void bookingsOfAFullDayWithFractionsOfASecondCanFollowIt() throws Exception {
    List<Entry> entries = createDay("a", 1440, 5, 1);
    assertThat(importDay(store, entries)).isEqualTo("APPLIED");
    Map<String, Object> bookings = new HashMap<>();
    entries
        .subList(1, 1001)
        .forEach(entry -> bookings.put("booking/" + entry.id(), entry.toBookingValue()));

    String verdict = FreightStore.formatVerdict(store.importRecords("site", bookings, false));

    assertThat(verdict).isEqualTo("APPLIED");
  }

  @Test
  void deletionOfHalfADayKeepsTheOtherEntries() throws Exception {
    List<Entry> entries = createDay("a", 1440, 128, 0);
    entries.forEach(this::storeBooking);
    assertThat(importDay(store, entries)).isEqualTo("APPLIED");
    Map<String, Object> deletions = new HashMap<>();
    entries.subList(0, 720).forEach(entry -> deletions.put("booking/" + entry.id(), null));

    assertThat(FreightStore.formatVerdict(store.importRecords("site", deletions, false)))
        .isEqualTo("APPLIED");
    assertThat(store.scanRecords("site", "dock/").values())
        .singleElement()
        .satisfies(day -> assertThat((List<?>) day.get("bookings")).hasSize(720));
  }

  private String deleteBookingsOfADay(int bookingCount, int idLength) throws Exception {
    List<Entry> entries = createDay("a", bookingCount, idLength, 0);
    entries.forEach(this::storeBooking);
    assertThat(importDay(store, entries)).isEqualTo("APPLIED");
    Map<String, Object> deletions = new HashMap<>();
    entries.forEach(entry -> deletions.put("booking/" + entry.id(), null));
    return FreightStore.formatVerdict(store.importRecords("site", deletions, false));
  }

  @Test
  void verdictsEqualThoseOfComparingAllPairs() throws Exception {
    Map<String, Integer> verdictCounts = new HashMap<>();
    for (int seed = 0; seed < 400; seed++) {
      Random random = new Random(seed);
      store.records.clear();
      List<Entry> previous = createRandomDay(random);
      Map<String, Entry> bookings = new HashMap<>();
      previous.stream().filter(_ -> random.nextBoolean()).forEach(e -> bookings.put(e.id(), e));
      bookings.values().forEach(this::storeBooking);
      store.records.put(RecordKey.of("site", KEY), Values.fromJava(createDayValue(previous)));
      List<Entry> entries = new ArrayList<>(previous);
      Entry chosen = entries.get(random.nextInt(entries.size()));
      Entry added =
          Entry.create("new", random.nextInt(DAY_SECONDS), 60 + random.nextInt(seed % 2 * 600 + 1));
      switch (random.nextInt(5)) {
        case 0 -> entries.remove(chosen);
        case 1 -> entries.add(chosen);
        case 2 -> entries.add(new Entry(chosen.id(), added.start(), added.end()));
        default -> entries.add(added);
      }
      Collections.shuffle(entries, random);

      String expected = computeVerdict(previous, entries, bookings);
      assertThat(importDay(store, entries)).as("seed %d", seed).isEqualTo(expected);
      verdictCounts.merge(expected, 1, Integer::sum);
    }
    assertThat(verdictCounts.values()).hasSize(3).allMatch(count -> count > 20);
  }

  /** Each case is a stored entry and an added one, as a start and a duration in seconds. */
  @ParameterizedTest
  @CsvSource({
    "14000,1200,14500,60",
    "14500,60,14000,1200",
    "-600,1200,100,60",
    "100,60,-86000,86200",
    "3540,61,3600,60"
  })
  void overlapIsFoundBetweenHours(int storedStart, int storedSeconds, int start, int seconds)
      throws Exception {
    List<Entry> entries = new ArrayList<>(createDay("a", 1440, 5, 0).subList(720, 1440));
    entries.add(Entry.create("stored", storedStart, storedSeconds));
    assertThat(importDay(store, entries)).isEqualTo("APPLIED");
    entries.add(Entry.create("added", start, seconds));

    assertThat(importDay(store, entries)).isEqualTo("dock_entry_without_booking");
  }

  /** With 201 entries, the cancellation moves the import below the size of a large day. */
  @ParameterizedTest
  @CsvSource({"201", "1440"})
  void siteImportIsRejectedOnlyIfItRestoresACancelledEntry(int entryCount) throws Exception {
    List<Entry> entries = createDay("a", entryCount, 5, 0);
    List<Entry> stored = entries.subList(1, entryCount);
    stored.forEach(this::storeBooking);
    assertThat(importDay(store, stored)).isEqualTo("APPLIED");
    FreightStore restoring = store.cutSite("site").connectCaller("site", Role.ADMIN);
    FreightStore dropping = store.cutSite("site").connectCaller("site", Role.ADMIN);
    assertThat(importDay(restoring, entries)).isEqualTo("APPLIED");
    importDay(dropping, entries.subList(0, entryCount - 1));
    store.assertApplied("cancel_booking", "'booking_id':'" + entries.getLast().id() + "'");

    assertThat(store.commitWrites(restoring)).containsExactly("holding_changed");
    assertThat(store.commitWrites(dropping)).containsExactly("APPLIED");
  }

  @Test
  void importDropsAMalformedEntryThatAnEarlierReleaseStored() throws Exception {
    store.putRecord("site", KEY, "{'bookings':[{'booking_id':'x','start':9}]}");

    assertThat(importDay(store, List.of(Entry.create("a", 0, 60)))).isEqualTo("APPLIED");
  }

  private static String computeVerdict(
      List<Entry> previous, List<Entry> entries, Map<String, Entry> bookings) {
    if (!entries.containsAll(bookings.values())) {
      return "dock_entry_missing";
    }
    for (Entry entry : entries) {
      boolean isAdded = !previous.contains(entry) || Collections.frequency(entries, entry) > 1;
      if (isAdded
          && (!bookings.getOrDefault(entry.id(), entry).equals(entry)
              || entries.stream().filter(entry::overlaps).count() > 1)) {
        return "dock_entry_without_booking";
      }
    }
    return "APPLIED";
  }

  /** Returns about 150 to 450 entries, of which the first begins on the day before. */
  private static List<Entry> createRandomDay(Random random) {
    List<Entry> entries = new ArrayList<>();
    int maxGapSeconds = 200 + random.nextInt(800);
    for (int second = -30; second < DAY_SECONDS; ) {
      int seconds = 60 + random.nextInt(60);
      entries.add(Entry.create("b" + entries.size(), second, seconds));
      second += seconds + random.nextInt(maxGapSeconds);
    }
    return entries;
  }

  /** Returns adjacent entries of one minute, which begin {@code offsetNanos} before midnight. */
  private static List<Entry> createDay(
      String idPrefix, int entryCount, int idLength, int offsetNanos) {
    List<Entry> entries = new ArrayList<>();
    for (int minute = 0; minute < entryCount; minute++) {
      Instant start = MIDNIGHT.plusSeconds(60L * minute).minusNanos(offsetNanos);
      String id = idPrefix.repeat(idLength - 4) + "%04d".formatted(minute);
      entries.add(new Entry(id, start, start.plusSeconds(60)));
    }
    return entries;
  }

  private void storeBooking(Entry entry) {
    store.records.put(
        RecordKey.of("site", "booking/" + entry.id()), Values.fromJava(entry.toBookingValue()));
  }

  private static Map<String, ?> createDayValue(List<Entry> entries) {
    return Map.of("bookings", entries.stream().map(Entry::toEntryValue).toList());
  }

  private static String importDay(FreightStore admin, List<Entry> entries) throws Exception {
    return FreightStore.formatVerdict(
        admin.importRecords("site", Map.of(KEY, createDayValue(entries)), /* isInline= */ false));
  }
}
