package io.oxbow.freight;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.schedule.ScheduledCalls;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.WriteRefusedException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Mixes random calls with imports of outdated, edited and deleted records, and checks the pack's
 * invariants after each write.
 */
class ImportInvariantTest {
  private static final int RUN_COUNT = 60;
  private static final int WRITE_COUNT = 150;
  private static final List<String> PARTITIONS = List.of("site", "region");
  private static final List<String> HOLDER_SITES = List.of("site", "second");
  private static final Instant FIRST_START = Instant.parse("2027-03-01T21:00:00Z");
  private static final List<String> FIELD_EDITS =
      List.of(
          "{'available':-1}",
          "{'available':'7'}",
          "{'quantity':-2}",
          "{'quantity':1}",
          "{'lines':[{'sku':'A','quantity':-1}]}",
          "{'expires_at':'2031-01-01T00:00:00Z'}",
          "{'location':'edited'}",
          "{'holder':'edited'}",
          "{'holder':null}",
          "{'dock':'E'}",
          "{'end':'2027-03-02T02:00:00Z'}",
          "{'bookings':[]}",
          "{'receipts':[]}",
          "{'shipments':[]}",
          "{'partitions':[]}");

  /** A record as an export had it. */
  private record ExportedRecord(String key, Map<String, Object> value) {}

  private final Set<String> verdicts = new TreeSet<>();

  /** By partition and entry: those that a day's import stored while their bookings were absent. */
  private final Set<List<String>> entriesAheadOfBookings = new HashSet<>();

  private Random random;
  private FreightStore store;
  private Map<String, List<List<ExportedRecord>>> exportsByPartition;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void invariantsHoldUnderRandomImports(boolean isInline) throws Exception {
    for (int seed = 0; seed < RUN_COUNT; seed++) {
      random = new Random(seed);
      entriesAheadOfBookings.clear();
      store = new FreightStore().connectCaller("hq", Role.ADMIN);
      exportsByPartition = Map.of("site", new ArrayList<>(), "region", new ArrayList<>());
      store.assertApplied("create_pallet", "'pallet_id':'P','location':'A'");
      for (int index = 0; index < WRITE_COUNT; index++) {
        String partition = chooseElement(PARTITIONS);
        exportsByPartition.get(partition).add(exportPartition(partition));
        String write =
            random.nextInt(3) == 0 ? importRecords(partition, isInline) : callProcedure(partition);
        try {
          PARTITIONS.forEach(this::checkStock);
          PARTITIONS.forEach(this::checkDocks);
          checkPallet();
        } catch (AssertionError e) {
          throw new AssertionError("seed " + seed + ", write " + index + ": " + write, e);
        }
      }
    }
    assertThat(verdicts)
        .contains(
            "APPLIED",
            "APPLIED holding_overridden@site",
            "already_exists",
            "booking_without_dock_entry",
            "dock_entry_missing",
            "dock_entry_without_booking",
            "evaluation_error",
            "handover_changed",
            "invalid_record",
            "pallet_provisional");
  }

  private List<ExportedRecord> exportPartition(String partition) {
    return store.scanRecords(partition, "").entrySet().stream()
        .map(record -> new ExportedRecord(record.getKey(), record.getValue()))
        .toList();
  }

  private String importRecords(String partition, boolean isInline) throws WriteRefusedException {
    List<List<ExportedRecord>> exports = exportsByPartition.get(partition);
    List<ExportedRecord> export = random.nextBoolean() ? exports.getLast() : chooseElement(exports);
    int inverseShare = 1 << random.nextInt(4);
    Map<String, Object> values = new TreeMap<>();
    for (ExportedRecord record : export) {
      if (random.nextInt(inverseShare) == 0) {
        values.put(record.key(), random.nextInt(3) == 0 ? editRecord(record) : record.value());
      }
    }
    Map<String, Map<String, Object>> before = store.scanRecords(partition, "");
    String verdict = FreightStore.formatVerdict(store.importRecords(partition, values, isInline));
    verdicts.add(verdict);
    for (String key : values.keySet()) {
      if (verdict.startsWith("APPLIED") && key.startsWith("dock/") && values.get(key) != null) {
        for (Map<String, Object> entry : listMaps(castMap(values.get(key)).get("bookings"))) {
          String bookingKey = "booking/" + entry.get("booking_id");
          if (store.getRecord(partition, bookingKey) == null) {
            entriesAheadOfBookings.add(List.of(partition, formatEntry(key, bookingKey, entry)));
          }
        }
      }
    }
    before.forEach(
        (key, value) -> {
          if (value.get("holder_site") instanceof String site
              && !value.equals(store.getRecord(partition, key))) {
            assertThat(verdict).as("%s of %s", key, values).contains("holding_overridden@" + site);
          }
        });
    return "import of " + values + " in " + partition;
  }

  /** Returns null for a deletion. Deleting a marker is how an admin allows a second pallet. */
  private Map<String, Object> editRecord(ExportedRecord record) {
    if (random.nextInt(3) == 0 && !record.key().startsWith("moved_pallet/")) {
      return null;
    }
    Map<String, Object> value = new HashMap<>(record.value());
    if (random.nextBoolean() && !value.isEmpty()) {
      value.remove(chooseElement(List.copyOf(new TreeSet<>(value.keySet()))));
      return value;
    }
    for (String edit : FIELD_EDITS) {
      Map<String, Object> fields = castMap(FreightStore.parseJson(edit));
      if (value.keySet().containsAll(fields.keySet()) && random.nextBoolean()) {
        value.putAll(fields);
      }
    }
    return value;
  }

  private String callProcedure(String partition) throws WriteRefusedException {
    String id = "'" + chooseElement(List.of("a", "b", "c")) + "'";
    String other = "'" + chooseElement(PARTITIONS) + "'";
    Instant start = FIRST_START.plus(Duration.ofHours(random.nextInt(5)));
    String slot =
        "'booking_id':%s,'dock':'%s','start':'%s','end':'%s'"
            .formatted(
                id,
                chooseElement(List.of("D", "E")),
                start,
                start.plus(Duration.ofHours(1 + random.nextInt(2))));
    String handover = "'pallet_id':'P','shipment_id':" + id + ",'transit_partition':" + other;
    String reservation = "'reservation_id':" + id;
    String[] call =
        chooseElement(
                List.of(
                    "receive_stock 'sku':'A','quantity':3",
                    "reserve_stock 'sku':'A','quantity':2,'expires_at':'2030-01-01T00:00:00Z',"
                        + reservation,
                    "reserve_order 'lines':[{'sku':'A','quantity':1}]," + reservation,
                    "release_stock " + reservation,
                    "pick_stock " + reservation,
                    "book_dock " + slot,
                    "book_dock " + slot,
                    "reschedule_booking " + slot,
                    "cancel_booking 'booking_id':" + id,
                    "claim_pallet 'pallet_id':'P','holder':'x'",
                    "release_pallet 'pallet_id':'P','holder':'x'",
                    "move_pallet 'pallet_id':'P','from':'A','to':'A','holder':'x','to_partition':"
                        + other,
                    "ship_pallet "
                        + handover
                        + ",'to_partition':'"
                        + chooseElement(PARTITIONS)
                        + "'",
                    "receive_pallet " + handover + ",'location':'A'",
                    "receive_pallet " + handover + ",'location':'A'"))
            .split(" ");
    Execution execution =
        store
            .connectCaller(chooseElement(HOLDER_SITES), Role.SCANNER)
            .execute(call[0], "'partition':'" + partition + "'," + call[1]);
    if (execution.getOutcome() == Outcome.CONFLICT) {
      assertThat(FreightStore.formatVerdict(execution))
          .as("%s of %s", execution, List.of(call))
          .isNotEqualTo("evaluation_error");
    }
    return List.of(call) + " in " + partition;
  }

  private void checkStock(String partition) {
    for (Map<String, Object> stock : store.scanRecords(partition, "stock/").values()) {
      assertThat(stock.getOrDefault("available", 0L))
          .isInstanceOfSatisfying(Long.class, units -> assertThat(units).isNotNegative());
    }
    for (Map<String, Object> reservation : store.scanRecords(partition, "reservation/").values()) {
      for (Map<String, Object> line :
          listMaps(reservation.getOrDefault("lines", List.of(reservation)))) {
        assertThat(line).containsKeys("sku", "quantity");
        assertThat((Long) line.get("quantity")).isPositive();
      }
      if (reservation.containsKey("expires_at")) {
        assertThat(reservation).containsKeys("holder_site", "holding_id");
        assertThat(store.scanRecords(ScheduledCalls.PARTITION, "").values())
            .extracting(call -> castMap(call.get("args")).get("holding_id"))
            .contains(reservation.get("holding_id"));
      }
    }
  }

  /** The day records list exactly the bookings, and no two of a dock overlap. */
  private void checkDocks(String partition) {
    List<String> expectedEntries = new ArrayList<>();
    Set<String> bookedHours = new TreeSet<>();
    store
        .scanRecords(partition, "booking/")
        .forEach(
            (key, booking) -> {
              Instant end = Instant.parse((String) booking.get("end"));
              Set<String> dayKeys = new TreeSet<>();
              for (Instant hour = Instant.parse((String) booking.get("start"));
                  hour.isBefore(end);
                  hour = hour.plus(Duration.ofHours(1))) {
                assertThat(bookedHours.add(booking.get("dock") + " " + hour))
                    .as("%s is the only booking of %s", key, hour)
                    .isTrue();
                dayKeys.add("dock/" + booking.get("dock") + "/" + hour.toString().substring(0, 10));
              }
              dayKeys.forEach(dayKey -> expectedEntries.add(formatEntry(dayKey, key, booking)));
            });
    List<String> entries = new ArrayList<>();
    store
        .scanRecords(partition, "dock/")
        .forEach(
            (key, day) ->
                listMaps(day.get("bookings"))
                    .forEach(
                        entry ->
                            entries.add(
                                formatEntry(key, "booking/" + entry.get("booking_id"), entry))));
    entries.removeIf(
        entry ->
            !expectedEntries.contains(entry)
                && entriesAheadOfBookings.contains(List.of(partition, entry)));
    assertThat(entries).containsExactlyInAnyOrderElementsOf(expectedEntries);
  }

  /** The one pallet has at most one title, and a provisional record can still get it. */
  private void checkPallet() {
    long titleCount = 0;
    for (String partition : PARTITIONS) {
      titleCount += store.scanRecords(partition, "title/").size();
      titleCount +=
          listHandoverEntries(partition, "shipments")
              .filter(each -> each.get("pallet") != null)
              .count();
      Map<String, Object> pallet = store.getRecord(partition, "pallet/P");
      if (pallet == null) {
        continue;
      }
      if (pallet.get("holder") == null) {
        assertThat(pallet).doesNotContainKeys("holder_site", "holding_id");
      }
      if (pallet.containsKey("provisional_receipt")) {
        checkProvisionalPallet(partition, pallet);
      } else {
        titleCount++;
      }
    }
    assertThat(titleCount).isLessThanOrEqualTo(1);
  }

  private void checkProvisionalPallet(String partition, Map<String, Object> pallet) {
    Map<String, Object> receipt = castMap(pallet.get("provisional_receipt"));
    String transit = (String) receipt.get("transit_partition");
    assertThat(pallet.get("holder")).isNull();
    assertThat(store.getRecord(partition, "config/transit_partitions"))
        .hasEntrySatisfying(
            "partitions", names -> assertThat(((List<?>) names).contains(transit)).isTrue());
    if (store.getRecord(transit, "title/" + partition + "/pallet/P") == null) {
      assertThat(listHandoverEntries(transit, "receipts"))
          .contains(Map.of("partition", partition, "shipment_id", receipt.get("shipment_id")));
    }
  }

  private Stream<Map<String, Object>> listHandoverEntries(String partition, String field) {
    return store.scanRecords(partition, "handover/").values().stream()
        .flatMap(handover -> listMaps(handover.get(field)).stream());
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static String formatEntry(String dayKey, String bookingKey, Map<String, Object> slot) {
    return dayKey + " " + bookingKey + " " + slot.get("start") + " " + slot.get("end");
  }

  private static List<Map<String, Object>> listMaps(Object list) {
    return list == null
        ? List.of()
        : ((List<?>) list).stream().map(ImportInvariantTest::castMap).toList();
  }

  private static Map<String, Object> castMap(Object map) {
    Map<String, Object> fields = new HashMap<>();
    ((Map<?, ?>) map).forEach((name, value) -> fields.put((String) name, value));
    return fields;
  }
}
