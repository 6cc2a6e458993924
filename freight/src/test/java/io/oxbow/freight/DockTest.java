package io.oxbow.freight;

import static io.oxbow.engine.record.Outcome.APPLIED;
import static io.oxbow.engine.record.Outcome.MERGED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.Role;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class DockTest {
  private static final Instant MIDNIGHT = Instant.parse("2027-03-01T00:00:00Z");

  private final FreightStore store = new FreightStore();

  @Test
  void overlapIsFoundAcrossMidnightAndOffsets() throws Exception {
    store.assertResult(
        "book_dock",
        "'booking_id':'a','dock':'D','start':'2027-03-02T01:00:00+02:00','end':'2027-03-01T20:00:00.000-05:00'",
        APPLIED,
        "{'dock':'D','start':'2027-03-01T23:00:00Z','end':'2027-03-02T01:00:00Z'}");
    String overlapping =
        "'booking_id':'b','dock':'D','start':'2027-03-02T00:59:59.999999999Z','end':'2027-03-02T02:00:00Z'";
    store.assertRejected(
        "book_dock",
        overlapping,
        "dock_unavailable",
        "{'partition':'site','key':'dock/D/2027-03-02','dock':'D','holder':'a','site':'site','start':'2027-03-01T23:00:00Z','end':'2027-03-02T01:00:00Z'}");
    String adjacent = "{'dock':'D','start':'2027-03-01T22:00:00Z','end':'2027-03-01T23:00:00Z'}";
    store.assertResult(
        "book_dock",
        overlapping
            + ",'alternatives':[{'dock':'D','start':'2027-03-01T22:00:00Z','end':'2027-03-01T23:01:00Z'},"
            + "{'dock':'D','start':'2027-03-01T23:00:00+01:00','end':'2027-03-01T23:00:00Z'}]",
        MERGED,
        adjacent);
    store.assertResult("cancel_booking", "'booking_id':'b'", APPLIED, adjacent);
    store.assertRecord(
        "site",
        "dock/D/2027-03-01",
        "{'bookings':[{'booking_id':'a','start':'2027-03-01T23:00:00Z','end':'2027-03-02T01:00:00Z'}]}");
    store.assertRejected(
        "cancel_booking",
        "'booking_id':'b'",
        "unknown_booking",
        "{'partition':'site','key':'booking/b'}");
  }

  @Test
  void listedDocksAreTheOnlyOnes() throws Exception {
    String booking = formatBooking("a", 0, 60, ZoneOffset.UTC);
    assertThatThrownBy(() -> store.execute("set_docks", "'docks':['D']"))
        .hasMessageContaining("supervisor");
    FreightStore supervisor = store.connectCaller("site", Role.SUPERVISOR);
    supervisor.assertApplied("set_docks", "'docks':['D']");
    store.assertRejected(
        "book_dock",
        booking.replace("'D'", "'d'"),
        "unknown_dock",
        "{'partition':'site','key':'config/docks','dock':'d'}");
    store.assertApplied("book_dock", booking);
    store.assertVerdict(
        "reschedule_booking",
        booking
            + ",'alternatives':[{'dock':'d','start':'2027-03-01T22:00:00Z','end':'2027-03-01T23:00:00Z'}]",
        "unknown_dock");
    supervisor.assertApplied("set_docks", "'docks':[]");
    store.assertApplied("reschedule_booking", booking.replace("'D'", "'d'"));
  }

  @Test
  void fullDayOfShortestBookingsStaysWithinTheLimits() throws Exception {
    String longPrefix = "x".repeat(120);
    for (int minute = 0; minute < 1440; minute++) {
      store.assertApplied(
          "book_dock", formatBooking(longPrefix + minute, minute, minute + 1, ZoneOffset.UTC));
    }
    String lastMinute = "{'dock':'D','start':'2027-03-01T23:59:00Z','end':'2027-03-02T00:00:00Z'},";
    String free = "{'dock':'D','start':'2027-03-02T00:00:00Z','end':'2027-03-02T00:01:00Z'}";
    store.assertResult(
        "reschedule_booking",
        formatBooking(longPrefix + 0, 1439, 1440, ZoneOffset.UTC)
            + ",'alternatives':["
            + lastMinute.repeat(15)
            + free
            + "]",
        MERGED,
        free);
  }

  @Test
  void fullDayCanBeImported() throws Exception {
    for (int minute = 0; minute < 1440; minute++) {
      store.assertApplied(
          "book_dock", formatBooking("b" + minute, minute, minute + 1, ZoneOffset.UTC));
    }
    String key = "dock/D/2027-03-01";

    String verdict =
        FreightStore.formatVerdict(
            store
                .connectCaller("hq", Role.ADMIN)
                .importRecords("region", Map.of(key, store.getRecord("site", key)), false));
    assertThat(verdict).isEqualTo("APPLIED");
  }

  @Test
  void randomBookingsSucceedExactlyWhenNoIntervalOverlaps() throws Exception {
    record Interval(int start, int end) {}
    Random random = new Random(1);
    Map<String, Interval> expected = new TreeMap<>();
    for (int step = 0; step < 3000; step++) {
      String id = "b" + random.nextInt(30);
      int start = 30 * random.nextInt(300);
      int end = start + 30 * (1 + random.nextInt(random.nextInt(8) == 0 ? 120 : 6));
      boolean isFree =
          expected.entrySet().stream()
              .noneMatch(
                  other ->
                      !other.getKey().equals(id)
                          && other.getValue().start() < end
                          && start < other.getValue().end());
      String fields =
          formatBooking(id, start, end, ZoneOffset.ofTotalSeconds(1800 * random.nextInt(-24, 25)));
      boolean isReschedule = random.nextBoolean();
      boolean isGranted = isFree && isReschedule == expected.containsKey(id);
      assertThat(
              store.execute(isReschedule ? "reschedule_booking" : "book_dock", fields).getOutcome())
          .as(fields)
          .isEqualTo(isGranted ? APPLIED : Outcome.CONFLICT);
      if (isGranted) {
        expected.put(id, new Interval(start, end));
      }
      if (random.nextInt(4) == 0 && expected.remove(id) != null) {
        store.assertApplied("cancel_booking", "'booking_id':'" + id + "'");
      }
    }
    for (String id : expected.keySet()) {
      store.assertApplied("cancel_booking", "'booking_id':'" + id + "'");
    }
    assertThat(store.records).isEmpty();
  }

  private static String formatBooking(
      String id, int startMinute, int endMinute, ZoneOffset offset) {
    DateTimeFormatter format = DateTimeFormatter.ISO_OFFSET_DATE_TIME.withZone(offset);
    return "'booking_id':'%s','dock':'D','start':'%s','end':'%s'"
        .formatted(
            id,
            format.format(MIDNIGHT.plusSeconds(60L * startMinute)),
            format.format(MIDNIGHT.plusSeconds(60L * endMinute)));
  }
}
