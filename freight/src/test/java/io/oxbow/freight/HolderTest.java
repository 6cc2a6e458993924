package io.oxbow.freight;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.WriteLink;
import io.oxbow.engine.write.WriteRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The rules for holdings, in every procedure that changes one. */
class HolderTest {
  private static final String SLOT =
      ",'dock':'D','start':'2027-03-01T09:00:00Z','end':'2027-03-01T10:00:00Z'";

  enum Holding {
    RESERVATION(
        "'reservation_id':'r'", "reserve_stock", ",'sku':'A','quantity':5", "release_stock"),
    ORDER(
        "'reservation_id':'r'",
        "reserve_order",
        ",'lines':[{'sku':'A','quantity':5}]",
        "release_stock"),
    CLAIM("'pallet_id':'P','holder':'x'", "claim_pallet", "", "release_pallet"),
    BOOKING("'booking_id':'b'", "book_dock", SLOT, "cancel_booking");

    final String id;
    final String creation;
    final String creationFields;
    final String release;

    Holding(String id, String creation, String fields, String release) {
      this.id = id;
      this.creation = creation;
      this.creationFields = id + fields;
      this.release = release;
    }
  }

  enum Change {
    PICK(Holding.RESERVATION, "pick_stock", ""),
    PICK_PART(Holding.RESERVATION, "pick_stock", ",'quantity':1"),
    RELEASE(Holding.RESERVATION, "release_stock", ""),
    RELEASE_ORDER(Holding.ORDER, "release_stock", ""),
    MOVE(Holding.CLAIM, "move_pallet", ",'from':'A','to':'B','to_partition':'region'"),
    RELEASE_PALLET(Holding.CLAIM, "release_pallet", ""),
    CANCEL(Holding.BOOKING, "cancel_booking", ""),
    RESCHEDULE(Holding.BOOKING, "reschedule_booking", SLOT);

    final Holding holding;
    final String procedure;
    final String fields;

    Change(Holding holding, String procedure, String fields) {
      this.holding = holding;
      this.procedure = procedure;
      this.fields = holding.id + fields;
    }

    void createHolding(FreightStore caller, String otherFields) throws Exception {
      caller.assertApplied(holding.creation, holding.creationFields + otherFields);
    }

    void assertVerdict(FreightStore caller, String expected) throws Exception {
      caller.assertVerdict(procedure, fields, expected);
    }
  }

  private final FreightStore store = new FreightStore();
  private final FreightStore headquarters = store.connectCaller("hq", Role.SUPERVISOR);

  @BeforeEach
  void createGoods() throws Exception {
    store.assertApplied("receive_stock", "'sku':'A','quantity':10");
    store.assertApplied("create_pallet", "'pallet_id':'P','location':'A'");
  }

  @ParameterizedTest
  @EnumSource
  void lateWriteLeavesANewHoldingWithTheSameId(Change change) throws Exception {
    change.createHolding(headquarters, "");
    FreightStore cut = store.cutSite("site");
    change.assertVerdict(cut, "APPLIED");
    headquarters.assertApplied(change.holding.release, change.holding.id);
    change.createHolding(headquarters, "");
    assertThat(store.commitWrites(cut)).containsExactly("holding_changed");
  }

  @ParameterizedTest
  @EnumSource
  void rejectedHoldingDoesNotGiveUpTheWinners(Change change) throws Exception {
    FreightStore cut = store.cutSite("second");
    change.createHolding(cut, "");
    change.assertVerdict(cut, "APPLIED");
    change.createHolding(store, "");
    assertThat(store.commitWrites(cut)).last().isEqualTo("not_holder");
    change.assertVerdict(store, "APPLIED");
  }

  @ParameterizedTest
  @EnumSource
  void onlyASupervisorAtHeadquartersOverridesAndTheHolderIsTold(Change change) throws Exception {
    change.createHolding(store.connectCaller("second", Role.SCANNER), "");
    byte[] reason =
        store
            .connectCaller("site", Role.ADMIN)
            .execute(change.procedure, change.fields)
            .getReason();
    assertThat(Values.toJson(reason)).contains("not_holder", "\"site\":\"second\"");
    change.assertVerdict(store.connectCaller("hq", Role.SCANNER), "not_holder");
    change.assertVerdict(headquarters, "APPLIED holding_overridden@second-set");
  }

  @ParameterizedTest
  @EnumSource
  void holdingForASiteNeedsOnlyThatSiteIfItSawNone(Change change) throws Exception {
    FreightStore cut = store.cutSite("second");
    cut.execute(change.procedure, change.fields);
    change.createHolding(headquarters, ",'for_site':'second'");
    change.assertVerdict(store, "not_holder");
    assertThat(store.commitWrites(cut)).containsExactly("APPLIED");
  }

  @ParameterizedTest
  @CsvSource({
    "session, 40, false, APPLIED",
    "session, 60, false, holding_changed",
    "other, 40, true, APPLIED",
    "other, 40, false, holding_changed",
    "other, 45, true, holding_changed"
  })
  void deferredPickTakesOnlyAHoldingOfAWriteThatPrecedesIt(
      String session, long sequence, boolean isLinked, String expected) throws Exception {
    FreightStore fleet = new FreightStore();
    fleet.assertApplied("receive_stock", "'sku':'red','quantity':5");
    fleet.assertApplied("reserve_stock", "'sku':'red','reservation_id':'r','quantity':5");
    FreightStore lagging = fleet.cutSite("site");
    fleet.assertApplied("release_stock", "'reservation_id':'r'");
    fleet.executeRequest(
        WriteRequest.createCall(
            session,
            sequence,
            "reserve_stock",
            Map.of("partition", "site", "sku", "red", "reservation_id", "r", "quantity", 5)));
    WriteRequest pick =
        WriteRequest.createCall(
            "session", 50, "pick_stock", Map.of("partition", "site", "reservation_id", "r"));
    lagging.deferObservedRequest(
        isLinked ? pick.withLink(WriteLink.createAfter(session, 42)) : pick);

    assertThat(fleet.commitWrites(lagging)).containsExactly(expected);
  }

  @Test
  void deferredPickDoesNotTakeALaterReservationOfItsPrincipal() throws Exception {
    FreightStore fleet = new FreightStore();
    fleet.assertApplied("receive_stock", "'sku':'red','quantity':5");
    fleet.assertApplied("receive_stock", "'sku':'blue','quantity':5");
    fleet.assertApplied("reserve_stock", "'sku':'red','reservation_id':'r','quantity':5");
    FreightStore lagging = fleet.cutSite("site");
    lagging.deferObservedCall("pick_stock", "'reservation_id':'r'");
    fleet.assertApplied("release_stock", "'reservation_id':'r'");
    fleet.assertApplied("reserve_stock", "'sku':'blue','reservation_id':'r','quantity':5");

    List<String> verdicts = fleet.commitWrites(lagging);

    assertThat(verdicts).containsExactly("holding_changed");
  }

  @Test
  void releaseRunsWhenItsReservationCommitsWithFewerUnits() throws Exception {
    FreightStore cut = store.cutSite("second");
    cut.assertApplied(
        "reserve_stock", "'sku':'A','reservation_id':'r','quantity':5,'min_quantity':1");
    cut.assertApplied("release_stock", "'reservation_id':'r'");
    store.assertApplied("reserve_stock", "'sku':'A','reservation_id':'other','quantity':7");
    assertThat(store.commitWrites(cut)).containsExactly("MERGED", "APPLIED");
    store.assertRecord("site", "stock/A", "{'available':3}");
  }
}
