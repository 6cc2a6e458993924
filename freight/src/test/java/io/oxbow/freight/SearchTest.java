package io.oxbow.freight;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.WriteRefusedException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The procedures that find what they grant, and the attributes of records. */
final class SearchTest {
  private static final String RESERVE = "'sku': 'A', 'holder': 'ana'";
  private static final String WINDOW =
      "'earliest_start': '2027-03-01T22:00:00Z', 'latest_end': '2027-03-02T01:00:00Z', ";

  private final FreightStore store = new FreightStore();

  @Test
  void oldestFreePalletOfTheSkuIsReserved() throws WriteRefusedException {
    store.assertVerdict("reserve_oldest_pallet", RESERVE, "unknown_index");
    store.registerPalletIndex();
    createPallet("P1", "A", "2027-01-02T00:00:00.5Z");
    createPallet("P2", "A", "2027-01-02T00:00:00Z");
    createPallet("P3", "AB", "2027-01-01T00:00:00Z");
    store.assertApplied("create_pallet", "'pallet_id': 'P0', 'location': 'yard'");

    store.assertResult("reserve_oldest_pallet", RESERVE, Outcome.APPLIED, "{'pallet_id': 'P2'}");
    store.assertResult("reserve_oldest_pallet", RESERVE, Outcome.APPLIED, "{'pallet_id': 'P1'}");
    store.assertRejected(
        "reserve_oldest_pallet",
        RESERVE,
        "no_free_pallet",
        "{'partition': 'site', 'key': 'pallet/', 'sku': 'A'}");
    store.assertApplied("release_pallet", "'pallet_id': 'P2', 'holder': 'ana'");
    store.assertResult("reserve_oldest_pallet", RESERVE, Outcome.APPLIED, "{'pallet_id': 'P2'}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          claim_pallet | 'pallet_id': 'P1', 'holder': 'quality'                             | pallet_held
          move_pallet  | 'pallet_id': 'P1', 'from': 'yard', 'to': 'x', 'to_partition': 'region' | unknown_pallet
          put_records  | 'records': {'pallet/P1': {'location': 'yard', 'holder': null}}      | choice_unavailable
          create_pallet | 'pallet_id': 'P0', 'location': 'yard', 'sku': 'A'                  | APPLIED
          """)
  void foreignChangeAffectsOnlyTheReservationOfItsPallet(
      String procedure, String fields, String firstVerdict) throws WriteRefusedException {
    store.registerPalletIndex();
    for (int index = 1; index <= 4; index++) {
      createPallet("P" + index, "A", "2027-01-01T00:00:00Z");
    }
    FreightStore cut = store.cutSite("second");
    for (int index = 1; index <= 3; index++) {
      cut.assertApplied("reserve_oldest_pallet", "'sku': 'A', 'holder': 'order-" + index + "'");
    }
    store.connectCaller("site", Role.ADMIN).assertApplied(procedure, fields);

    assertThat(store.commitWrites(cut)).containsExactly(firstVerdict, "APPLIED", "APPLIED");
    assertThat(store.getRecord("site", "pallet/P2")).containsEntry("holder", "order-2");
    assertThat(store.getRecord("site", "pallet/P3")).containsEntry("holder", "order-3");
    assertThat(store.getRecord("site", "pallet/P4")).containsEntry("holder", null);
  }

  @Test
  void callWithoutAPredictedPalletChoosesAtItsCommit() throws WriteRefusedException {
    store.registerPalletIndex();
    FreightStore cut = store.cutSite("second");
    cut.assertVerdict("reserve_oldest_pallet", RESERVE, "no_free_pallet");
    cut.deferCall("reserve_oldest_pallet", RESERVE);
    createPallet("P1", "A", "2027-01-01T00:00:00Z");
    createPallet("P2", "A", "2027-01-01T00:00:00Z");

    assertThat(store.commitWrites(cut)).containsExactly("APPLIED", "APPLIED");
  }

  @Test
  void retryOfALostPalletChoosesAgain() throws WriteRefusedException {
    store.registerPalletIndex();
    createPallet("P1", "A", "2027-01-01T00:00:00Z");
    createPallet("P2", "A", "2027-01-01T00:00:00Z");
    FreightStore cut = store.cutSite("second");
    cut.assertApplied("reserve_oldest_pallet", RESERVE);
    store.assertApplied("reserve_oldest_pallet", RESERVE);
    assertThat(store.commitWrites(cut)).containsExactly("pallet_held");

    store.connectCaller("second", Role.SUPERVISOR).retryLastWrite(cut);
    assertThat(store.getRecord("site", "pallet/P2")).containsEntry("holder_site", "second");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          book_next_slot | 'booking_id': 'x', 'minutes': 5, 'earliest_start': '2027-03-01T22:00:00Z', 'latest_end': '2027-03-02T01:00:00Z' | dock_unavailable | APPLIED
          cancel_booking | 'booking_id': 'b0' | APPLIED      | APPLIED
          set_docks      | 'docks': ['D2']    | unknown_dock | unknown_dock
          """)
  void bookingKeepsItsPredictedSlotOrIsRejected(
      String procedure, String fields, String firstVerdict, String secondVerdict)
      throws WriteRefusedException {
    FreightStore supervisor = store.connectCaller("site", Role.SUPERVISOR);
    supervisor.assertApplied("set_docks", "'docks': ['D1']");
    assertSlot("b0", 30, "D1", "01T22:00", "01T22:30");
    FreightStore cut = store.cutSite("second");
    cut.assertApplied("book_next_slot", WINDOW + "'booking_id': 'b1', 'minutes': 30");
    cut.assertApplied("book_next_slot", WINDOW + "'booking_id': 'b2', 'minutes': 30");
    supervisor.assertApplied(procedure, fields);

    assertThat(store.commitWrites(cut)).containsExactly(firstVerdict, secondVerdict);
    assertThat(store.getRecord("site", "booking/b2"))
        .isEqualTo(secondVerdict.equals("APPLIED") ? cut.getRecord("site", "booking/b2") : null);
  }

  @Test
  void contestedRecordsAreThoseOfThePrediction() throws WriteRefusedException {
    store.registerPalletIndex();
    createPallet("P1", "A", "2027-01-01T00:00:00Z");
    store.assertApplied("reserve_oldest_pallet", RESERVE);
    assertThat(store.listContestedKeys()).containsExactly("pallet/P1");
    store.assertApplied(
        "book_next_slot", WINDOW + "'booking_id': 'b', 'minutes': 150, 'docks': ['D1']");
    assertThat(store.listContestedKeys())
        .containsExactly("dock/D1/2027-03-01", "dock/D1/2027-03-02");
    store.assertVerdict("reserve_oldest_pallet", RESERVE, "no_free_pallet");
    assertThat(store.listContestedKeys()).isEmpty();
  }

  @Test
  void nextSlotIsTheEarliestOnAnyDock() throws WriteRefusedException {
    store.assertVerdict(
        "book_next_slot", WINDOW + "'booking_id': 'b', 'minutes': 1", "no_free_slot");
    store
        .connectCaller("site", Role.SUPERVISOR)
        .assertApplied("set_docks", "'docks': ['D1', 'D2']");

    assertSlot("b1", 90, "D1", "01T22:00", "01T23:30");
    assertSlot("b2", 60, "D2", "01T22:00", "01T23:00");
    assertSlot("b3", 90, "D2", "01T23:00", "02T00:30");
    assertSlot("b4", 90, "D1", "01T23:30", "02T01:00");
    store.assertVerdict(
        "book_next_slot", WINDOW + "'booking_id': 'b', 'minutes': 31", "no_free_slot");
    assertSlot("b5", 30, "D2", "02T00:30", "02T01:00");
    store.assertApplied("cancel_booking", "'booking_id': 'b3'");
    assertSlot("b6", 45, "D2", "01T23:00", "01T23:45");
    store.assertVerdict(
        "book_next_slot", WINDOW + "'booking_id': 'b6', 'minutes': 1", "already_exists");
    store.assertVerdict(
        "book_next_slot",
        WINDOW + "'booking_id': 'b', 'minutes': 1, 'docks': ['D3']",
        "unknown_dock");
  }

  @Test
  void nextSlotSearchesTheMostDocksWithinTheLimits() throws WriteRefusedException {
    List<String> docks = IntStream.range(0, 500).mapToObj(index -> "'D" + index + "'").toList();
    store.assertApplied(
        "book_next_slot", WINDOW + "'booking_id': 'b', 'minutes': 1, 'docks': " + docks);
  }

  @Test
  void attributesOutlastOtherChanges() throws WriteRefusedException {
    String attributes = ", 'attributes': {'carrier': 'DHL'}";
    store.assertApplied("create_pallet", "'pallet_id': 'P', 'location': 'yard'" + attributes);
    store.assertApplied("claim_pallet", "'pallet_id': 'P', 'holder': 'ana'");
    store.assertApplied("release_pallet", "'pallet_id': 'P', 'holder': 'ana'");
    store.assertApplied("move_pallet", "'pallet_id': 'P', 'from': 'yard', 'to': 'bin'");
    store.assertApplied("receive_stock", "'sku': 'A', 'quantity': 9");
    store.assertApplied("set_attributes", "'key': 'stock/A'" + attributes);
    store.assertApplied(
        "reserve_stock", "'sku': 'A', 'reservation_id': 'r', 'quantity': 2" + attributes);
    store.assertApplied("pick_stock", "'reservation_id': 'r', 'quantity': 1");
    store.assertApplied(
        "reserve_order",
        "'reservation_id': 'o', 'lines': [{'sku': 'A', 'quantity': 1}]" + attributes);
    store.assertApplied("count_stock", "'sku': 'A', 'counted': 3");
    store.assertApplied(
        "book_next_slot", WINDOW + "'booking_id': 'b', 'minutes': 5, 'docks': ['D1']" + attributes);
    store.assertApplied(
        "reschedule_booking",
        "'booking_id': 'b', 'dock': 'D2', 'start': '2027-03-01T08:00:00Z', 'end': '2027-03-01T09:00:00Z'");

    for (String key :
        List.of("pallet/P", "stock/A", "reservation/r", "reservation/o", "booking/b")) {
      assertThat(store.getRecord("site", key))
          .as(key)
          .containsEntry("attributes", Map.of("carrier", "DHL"));
    }
    store
        .connectCaller("second", Role.SCANNER)
        .assertVerdict("set_attributes", "'key': 'booking/b'" + attributes, "not_holder");
    store.assertVerdict("set_attributes", "'key': 'booking/absent'" + attributes, "unknown_record");
  }

  /** Docks from {@code firstFreeIndex} on are free. Each other is free a second before the last. */
  @ParameterizedTest
  @CsvSource({"4,0", "128,0", "128,500", "128,991", "128,999"})
  void everyDockListCanBeSearchedAcrossMidnight(int nameLength, int firstFreeIndex)
      throws Exception {
    FreightStore supervisor = store.connectCaller("site", Role.SUPERVISOR);
    List<String> names =
        IntStream.range(0, 1000).mapToObj(("D%0" + (nameLength - 1) + "d")::formatted).toList();
    String docks = names.stream().collect(Collectors.joining("','", "'", "'"));
    assertThatThrownBy(() -> supervisor.execute("set_docks", "'docks':['extra'," + docks + "]"))
        .hasMessageContaining("args.docks");
    supervisor.assertApplied("set_docks", "'docks':[" + docks + "]");
    for (int index = 0; index < firstFreeIndex; index++) {
      store.assertApplied(
          "book_dock",
          "'booking_id':'b%d','dock':'%s','start':'2027-03-01T23:00:00Z','end':'%s'"
              .formatted(
                  index,
                  names.get(index),
                  Instant.parse("2027-03-02T01:00:00Z").minusSeconds(index)));
    }

    store.assertResult(
        "book_next_slot",
        "'booking_id':'b','minutes':30,'earliest_start':'2027-03-01T23:45:00Z','latest_end':'2027-03-02T06:00:00Z'",
        Outcome.APPLIED,
        "{'dock':'%s','start':'2027-03-01T23:45:00Z','end':'2027-03-02T00:15:00Z'}"
            .formatted(names.get(firstFreeIndex)));
  }

  private void createPallet(String id, String sku, String receivedAt) throws WriteRefusedException {
    store.assertApplied(
        "create_pallet",
        "'pallet_id': '%s', 'location': 'yard', 'sku': '%s', 'received_at': '%s'"
            .formatted(id, sku, receivedAt));
  }

  private void assertSlot(String id, int minutes, String dock, String start, String end)
      throws WriteRefusedException {
    store.assertResult(
        "book_next_slot",
        WINDOW + "'booking_id': '%s', 'minutes': %d".formatted(id, minutes),
        Outcome.APPLIED,
        "{'dock': '%s', 'start': '2027-03-%s:00Z', 'end': '2027-03-%s:00Z'}"
            .formatted(dock, start, end));
  }
}
