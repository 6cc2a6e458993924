package io.oxbow.freight;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.engine.schedule.ScheduledCalls;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Role;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ImportRuleTest {
  private static final String INTERVAL =
      "'start':'2027-03-01T09:00:00Z','end':'2027-03-01T10:00:00Z'";
  private static final String LATER_INTERVAL =
      "'start':'2027-03-01T11:00:00Z','end':'2027-03-01T12:00:00Z'";
  private static final String BOOKING = "'booking/b':{'dock':'D'," + INTERVAL + "}";
  private static final String DAY =
      "'dock/D/2027-03-01':{'bookings':[{'booking_id':'b'," + INTERVAL + "}]}";

  private final FreightStore store = new FreightStore();
  private final FreightStore headquarters = store.connectCaller("hq", Role.ADMIN);

  @Test
  void importedBookingBlocksItsSlotOrIsRejected() throws Exception {
    assertImport(BOOKING, "booking_without_dock_entry");
    assertImport("'booking/b':{'dock':'D'}", "booking_without_dock_entry");
    assertImport(BOOKING + "," + DAY, "APPLIED");
    store.assertVerdict("book_dock", "'booking_id':'c','dock':'D'," + INTERVAL, "dock_unavailable");
    assertImport("'dock/D/2027-03-01':null", "dock_entry_missing");
    assertImport("'dock/D/2027-03-01':null,'booking/b':null", "APPLIED");
  }

  @Test
  void importOverAHoldingIsAnOverrideAndANewHolding() throws Exception {
    store.assertApplied("receive_stock", "'sku':'A','quantity':5");
    store.assertApplied("reserve_stock", "'sku':'A','reservation_id':'r','quantity':5");
    FreightStore cut = store.cutSite("site");
    cut.assertApplied("pick_stock", "'reservation_id':'r'");
    String exported =
        "'reservation/r':"
            + Values.toJson(Values.fromJava(store.getRecord("site", "reservation/r")));
    assertImport(exported, "APPLIED");
    assertImport(exported.replace("A", "B"), "APPLIED holding_overridden@site");
    assertThat(store.commitWrites(cut)).containsExactly("holding_changed");
  }

  @Test
  void oldExportDoesNotDuplicateAMovedPallet() throws Exception {
    assertImport("'pallet/P':{'location':'A'}", "APPLIED");
    store.assertApplied(
        "move_pallet", "'pallet_id':'P','from':'A','to':'B','to_partition':'region'");
    assertImport("'pallet/P':{'location':'A'}", "already_exists");
    assertImport(
        "'pallet/P':{'location':'A'},'moved_pallet/P':null",
        "APPLIED duplicate_pallet@hq duplicate_pallet@site");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void earlierDayRecordDoesNotFreeARescheduledSlot(boolean isInline) throws Exception {
    store.assertApplied("book_dock", "'booking_id':'b','dock':'D'," + INTERVAL);
    Map<String, ?> export = store.scanRecords("site", "dock/");
    store.assertApplied("reschedule_booking", "'booking_id':'b','dock':'D'," + LATER_INTERVAL);
    assertThat(FreightStore.formatVerdict(headquarters.importRecords("site", export, isInline)))
        .isEqualTo("dock_entry_missing");
    store.assertVerdict(
        "book_dock", "'booking_id':'c','dock':'D'," + LATER_INTERVAL, "dock_unavailable");
  }

  @Test
  void deletedBookingFreesItsSlot() throws Exception {
    store.assertApplied("book_dock", "'booking_id':'b','dock':'D'," + INTERVAL);
    assertImport("'booking/b':null", "APPLIED holding_overridden@site");
    store.assertApplied("book_dock", "'booking_id':'c','dock':'D'," + INTERVAL);
  }

  /** This is the order in which {@code oxbow import} sends the records of an export. */
  @Test
  void dayMayPrecedeItsBookingAndBlocksTheSlotMeanwhile() throws Exception {
    assertImport(DAY, "APPLIED");
    store.assertVerdict("book_dock", "'booking_id':'c','dock':'D'," + INTERVAL, "dock_unavailable");
    assertImport(BOOKING, "APPLIED");
  }

  @Test
  void entryMustMatchAnExistingBooking() throws Exception {
    store.assertApplied("book_dock", "'booking_id':'b','dock':'E'," + INTERVAL);
    assertImport(DAY, "dock_entry_without_booking");
  }

  @Test
  void importedBookingNeedsAListedDock() throws Exception {
    assertImport("'config/docks':{'docks':[]}", "invalid_record");
    assertImport("'config/docks':{'docks':['E']}", "APPLIED");
    assertImport(BOOKING + "," + DAY, "invalid_record");
  }

  @Test
  void exportedBookingMayBeAtADockThatIsNoLongerListed() throws Exception {
    assertImport("'config/docks':{'docks':['E']}," + DAY, "APPLIED");
    assertImport("'booking/b':{'dock':'D','holding_id':1," + INTERVAL + "}", "APPLIED");
  }

  @Test
  void dayRecordKeepsItsOtherFields() throws Exception {
    assertImport("'dock/D/2027-03-01':{'note':'cold'}", "APPLIED");
    store.assertApplied("book_dock", "'booking_id':'b','dock':'D'," + INTERVAL);
    store.assertApplied("cancel_booking", "'booking_id':'b'");
    store.assertRecord("site", "dock/D/2027-03-01", "{'note':'cold','bookings':[]}");
  }

  @Test
  void stockRecordWithoutAvailableIsRejectedUnlessTheStoredOneHasNone() throws Exception {
    store.putRecord("site", "stock/A", "{'available':9}");
    store.putRecord("site", "stock/B", "{'qty':1}");

    assertImport("'stock/A':{'qty':5}", "invalid_record");
    assertImport("'stock/new':{'qty':5}", "invalid_record");
    assertImport("'stock/B':{'qty':5}", "APPLIED");
  }

  @Test
  void importedQuantitiesAreIntegersThatKeepStockFromBecomingNegative() throws Exception {
    String details = "{'partition':'site','key':'stock/A'}";
    headquarters.assertRejected(
        "put_records", "'records':{'stock/A':{'available':-5}}", "invalid_record", details);
    headquarters.assertRejected(
        "put_records", "'records':{'stock/A':{'available':'5'}}", "evaluation_error", details);
    assertImport("'reservation/r':{'sku':'A','quantity':-5}", "invalid_record");
  }

  @Test
  void importedOrderLineNeedsAKnownPartition() throws Exception {
    String order = "'reservation/r':{'lines':[{'partition':'%s','sku':'A','quantity':2}]}";
    assertImport(order.formatted("regoin"), "invalid_record");
    assertImport(order.formatted("region"), "APPLIED");
  }

  @Test
  void headquartersUsesOnlyPartitionsThatExist() throws Exception {
    FreightStore headquarters = store.connectCaller("hq", Role.ADMIN);
    store.putRecord(
        "site", "reservation/r", "{'lines':[{'partition':'own','sku':'A','quantity':2}]}");
    String receipt = "'partition':'own','sku':'A','quantity':1";
    headquarters.assertRejected("receive_stock", receipt, "invalid", "{'field':'partition'}");
    headquarters.assertRejected(
        "release_stock", "'reservation_id':'r'", "invalid", "{'field':'partition'}");
    assertThat(
            FreightStore.formatVerdict(
                headquarters.importRecords("own", Map.of("k", Map.of()), true)))
        .isEqualTo("invalid");

    headquarters.assertApplied(
        "put_records",
        "'partition':'own','records':{'stock/B':{'available':1}},'allow_unknown_partition':true");
    headquarters.assertApplied("receive_stock", receipt);
    headquarters.assertApplied("release_stock", "'reservation_id':'r'");
  }

  @Test
  void importedNamesAreOnesThatAProcedureAccepts() throws Exception {
    for (String name : List.of("''", "'Ann\\t'", "'" + "x".repeat(129) + "'")) {
      assertImport("'pallet/P':{'location':'A','holder':" + name + "}", "invalid_record");
      assertImport("'pallet/P':{'location':" + name + "}", "invalid_record");
      assertImport("'reservation/r':{'quantity':1,'sku':" + name + "}", "invalid_record");
    }
  }

  @Test
  void importOnlyMovesOrDeletesAProvisionalPallet() throws Exception {
    store.assertApplied(
        "receive_pallet",
        "'pallet_id':'P','shipment_id':'T','location':'A','transit_partition':'region'");
    assertImport("'pallet/P':{'location':'B','sku':'K'}", "pallet_provisional");
    assertImport("'pallet/P':{'location':'B'}", "APPLIED");
    assertThat(store.getRecord("site", "pallet/P")).containsEntry("location", "B");
    store.assertVerdict("claim_pallet", "'pallet_id':'P','holder':'x'", "pallet_provisional");
    assertImport("'pallet/P':null", "APPLIED");
    assertThat(store.scanRecords("region", "")).isEmpty();
  }

  @Test
  void editedClaimStaysWithItsSite() throws Exception {
    store.assertApplied("create_pallet", "'pallet_id':'P','location':'A'");
    store.assertApplied("claim_pallet", "'pallet_id':'P','holder':'x'");
    assertImport("'pallet/P':{'location':'A','holder':'x'}", "APPLIED");
    Map<String, Object> pallet = store.getRecord("site", "pallet/P");
    pallet.put("holder", "y");
    headquarters.importRecords("site", Map.of("pallet/P", pallet), /* isInline= */ false);
    store
        .connectCaller("second", Role.SCANNER)
        .assertVerdict("release_pallet", "'pallet_id':'P','holder':'y'", "not_holder");
  }

  @Test
  void importSchedulesTheExpiryOfEachReservation() throws Exception {
    String value = "{'sku':'A','quantity':1,'expires_at':'2030-01-01T00:00:00Z'%s}";
    assertImport("'reservation/r':" + value.formatted(""), "invalid_record");
    assertImport(
        IntStream.range(0, 1000)
            .mapToObj(
                index -> "'reservation/r" + index + "':" + value.formatted(",'holder_site':'site'"))
            .collect(Collectors.joining(",")),
        "APPLIED");
    assertThat(store.scanRecords(ScheduledCalls.PARTITION, "")).hasSize(1000);
  }

  @Test
  void eachImportedHoldingHasItsOwnId() throws Exception {
    String holdings =
        BOOKING
            + ","
            + DAY
            + ",'reservation/r':{'sku':'A','quantity':5},'pallet/P':{'location':'A','holder':'x'}";
    assertImport(holdings, "APPLIED");
    FreightStore cut = store.cutSite("site");
    cut.assertApplied("pick_stock", "'reservation_id':'r'");
    cut.assertApplied("cancel_booking", "'booking_id':'b'");
    cut.assertApplied("release_pallet", "'pallet_id':'P','holder':'x','alternatives':['Q']");
    assertImport("'booking/b':null,'reservation/r':null,'pallet/P':{'location':'A'}", "APPLIED");
    assertImport(holdings, "APPLIED");
    assertThat(store.commitWrites(cut)).hasSize(3).containsOnly("holding_changed");
  }

  @Test
  void ruleCannotBeCalled() {
    assertThatThrownBy(() -> store.execute("stock_rule", "'key':'stock/A'"))
        .hasMessageContaining("record rule");
  }

  private void assertImport(String records, String expected) throws Exception {
    headquarters.assertVerdict("put_records", "'records':{" + records + "}", expected);
  }
}
