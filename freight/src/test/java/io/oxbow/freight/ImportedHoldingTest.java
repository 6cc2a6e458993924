package io.oxbow.freight;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.Role;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cut site imports a holding that changes elsewhere before the import commits. */
class ImportedHoldingTest {
  private static final String RESERVATION =
      "'records':{'reservation/r':{'sku':'A','quantity':10,'note':'x'}}";
  private static final String SLOT = "'start':'2027-03-01T08:00:00Z','end':'2027-03-01T09:00:00Z'";

  private final FreightStore store = new FreightStore();
  private final FreightStore headquarters = store.connectCaller("hq", Role.ADMIN);
  private FreightStore cut;

  @BeforeEach
  void createRecords() throws Exception {
    headquarters.assertApplied("receive_stock", "'sku':'A','quantity':10");
    headquarters.assertApplied("reserve_stock", "'sku':'A','reservation_id':'r','quantity':10");
    headquarters.assertApplied("create_pallet", "'pallet_id':'P','location':'bay'");
    headquarters.assertApplied("book_dock", "'booking_id':'b','dock':'D'," + SLOT);
    cut = store.cutSite("site").connectCaller("site", Role.ADMIN);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 10})
  void pickedUnitsDoNotReturn(int quantity) throws Exception {
    cut.assertApplied("put_records", RESERVATION);
    headquarters.assertApplied("pick_stock", "'reservation_id':'r','quantity':" + quantity);

    assertThat(store.commitWrites(cut)).containsExactly("holding_changed");
  }

  @Test
  void unseenClaimIsNotReplaced() throws Exception {
    cut.assertApplied(
        "put_records", "'records':{'pallet/P':{'weight':5}},'keep_other_fields':true");
    cut.assertApplied("put_records", "'records':{'pallet/P':{'location':'bay','holder':'mine'}}");
    headquarters.assertApplied("claim_pallet", "'pallet_id':'P','holder':'other'");

    assertThat(store.commitWrites(cut)).containsExactly("holding_changed", "holding_changed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void claimThatWasMovedOrMadeAgainIsNotChanged(boolean isMoved) throws Exception {
    String claim = "'pallet_id':'P','holder':'h'";
    headquarters.assertApplied("claim_pallet", claim);
    cut = store.cutSite("site").connectCaller("site", Role.ADMIN);
    cut.assertApplied("put_records", "'records':{'pallet/P':{'location':'truck','holder':'h'}}");
    if (isMoved) {
      headquarters.assertApplied("move_pallet", claim + ",'from':'bay','to':'yard'");
    } else {
      headquarters.assertApplied("release_pallet", claim);
      headquarters.assertApplied("claim_pallet", claim);
    }

    assertThat(store.commitWrites(cut)).containsExactly("holding_changed");
  }

  @Test
  void entryOfACancelledBookingDoesNotReturn() throws Exception {
    cut.assertApplied(
        "put_records",
        "'records':{'dock/D/2027-03-01':{'note':'x','bookings':[{'booking_id':'b',%s}]}}"
            .formatted(SLOT));
    headquarters.assertApplied("cancel_booking", "'booking_id':'b'");

    assertThat(store.commitWrites(cut)).containsExactly("holding_changed");
  }

  @Test
  void cancelledEntryDoesNotReturnInPlaceOfOneThatWasBookedMeanwhile() throws Exception {
    String laterSlot = SLOT.replace("T0", "T1");
    cut.assertApplied(
        "put_records",
        "'records':{'dock/D/2027-03-01':{'bookings':[{'booking_id':'b',%s},{'booking_id':'n',%s}]}}"
            .formatted(SLOT, laterSlot));
    headquarters.assertApplied("cancel_booking", "'booking_id':'b'");
    headquarters.assertApplied("book_dock", "'booking_id':'n','dock':'D'," + laterSlot);

    assertThat(store.commitWrites(cut)).containsExactly("holding_changed");
  }

  @Test
  void deferredImportThatAddsAnEntryIsListed() throws Exception {
    cut.deferCall(
        "put_records",
        "'records':{'dock/D/2027-03-01':{'bookings':[{'booking_id':'b',%s}]}}".formatted(SLOT));
    headquarters.assertApplied("cancel_booking", "'booking_id':'b'");

    assertThat(store.commitWrites(cut)).containsExactly("APPLIED holding_unobserved@site");
  }

  @Test
  void importThatEndsAnEndedClaimDoesNotRevertItsMove() throws Exception {
    String claim = "'pallet_id':'P','holder':'h'";
    headquarters.assertApplied("claim_pallet", claim);
    cut = store.cutSite("site").connectCaller("site", Role.ADMIN);
    cut.assertApplied("put_records", "'records':{'pallet/P':{'location':'bay','holder':null}}");
    headquarters.assertApplied("move_pallet", claim + ",'from':'bay','to':'yard'");
    headquarters.assertApplied("release_pallet", claim);

    assertThat(store.commitWrites(cut)).containsExactly("holding_changed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void releaseTellsApartTheClaimsOfOneImport(boolean isReleasedMeanwhile) throws Exception {
    String claim = "'location':'bay','holder':'h','holder_principal':'ana'";
    String release = "'pallet_id':'Q','holder':'h','alternatives':['R']";
    headquarters.assertApplied(
        "put_records",
        "'records':{'pallet/Q':{%1$s},'pallet/R':{%1$s,'claim_candidates':['Q','R']}}"
            .formatted(claim));
    cut = store.cutSite("site");
    cut.assertResult("release_pallet", release, Outcome.MERGED, "{'pallet_id':'R'}");
    if (isReleasedMeanwhile) {
      headquarters.assertApplied("release_pallet", "'pallet_id':'R','holder':'h'");
    }

    assertThat(store.commitWrites(cut))
        .containsExactly(isReleasedMeanwhile ? "ambiguous_release" : "MERGED");
    assertThat(store.getRecord("site", "pallet/Q")).containsEntry("holder", "h");
  }

  @Test
  void releaseFreesTheImportedClaimThatItsSiteSawAndNotALaterOne() throws Exception {
    String claim = "'pallet_id':'Q','holder':'h','alternatives':['P']";
    headquarters.assertApplied("put_records", "'records':{'pallet/Q':{'holder':'h'}}");
    cut = store.cutSite("site");
    cut.assertApplied("release_pallet", claim);
    headquarters.assertResult("claim_pallet", claim, Outcome.MERGED, "{'pallet_id':'P'}");

    assertThat(store.commitWrites(cut)).containsExactly("APPLIED");
    assertThat(store.getRecord("site", "pallet/P")).containsEntry("holder", "h");
  }

  @ParameterizedTest
  @ValueSource(strings = {"reservation/r", "pallet/P", "booking/b"})
  void numericHolderSiteIsRejectedAndAStoredOneCanBeDeleted(String key) throws Exception {
    String fields = "'holder':'h','holder_site':17";
    headquarters.assertVerdict(
        "put_records",
        "'records':{'%s':{%s}},'keep_other_fields':true".formatted(key, fields),
        "evaluation_error");

    store.putRecord("site", key, "{" + fields + "}");
    headquarters.assertApplied("put_records", "'records':{'%s':null}".formatted(key));
  }

  @ParameterizedTest
  @ValueSource(strings = {"17.5", "[17]", "{'id':17}"})
  void storedHoldingWhoseHolderSiteIsNoTextCanBeChanged(String holderSite) throws Exception {
    String field = ",'holder_site':" + holderSite + "}";
    store.putRecord("site", "reservation/r", "{'sku':'A','quantity':1" + field);
    store.putRecord("site", "pallet/P", "{'holder':'h'" + field);
    store.putRecord("site", "booking/b", "{'dock':'D'," + SLOT + field);

    store.assertVerdict("pick_stock", "'reservation_id':'r'", "not_holder");
    store.assertVerdict("release_pallet", "'pallet_id':'P','holder':'h'", "not_holder");
    store.assertVerdict("cancel_booking", "'booking_id':'b'", "not_holder");
    store.assertVerdict("claim_pallet", "'pallet_id':'P','holder':'i'", "pallet_held");
    store.assertVerdict(
        "reserve_stock", "'sku':'A','reservation_id':'r','quantity':1", "already_exists");
    store.assertVerdict("book_dock", "'booking_id':'c','dock':'D'," + SLOT, "dock_unavailable");
    headquarters.assertApplied("put_records", "'records':{'reservation/r':null}");
    headquarters.assertApplied(
        "put_records", "'records':{'pallet/P':{'holder':'h','holder_site':'site'}}");
    headquarters.assertApplied("cancel_booking", "'booking_id':'b'");
  }

  @Test
  void cancelledBookingDoesNotReturn() throws Exception {
    cut.assertApplied(
        "put_records",
        "'records':{'booking/b':{'dock':'D',%s},'dock/D/2027-03-01':{'bookings':[{'booking_id':'b',%s}]}}"
            .formatted(SLOT, SLOT));
    headquarters.assertApplied("cancel_booking", "'booking_id':'b'");

    assertThat(store.commitWrites(cut)).containsExactly("holding_changed");
  }

  @Test
  void importIsInOrderWithItsSitesWrites() throws Exception {
    cut.assertApplied("pick_stock", "'reservation_id':'r','quantity':4");
    cut.assertApplied("put_records", RESERVATION);
    cut.assertApplied("put_records", "'records':{'reservation/r':null}");

    assertThat(store.commitWrites(cut)).containsExactly("APPLIED", "APPLIED", "APPLIED");
  }

  @Test
  void deferredImportIsListed() throws Exception {
    cut.deferCall("put_records", RESERVATION);
    headquarters.assertApplied("pick_stock", "'reservation_id':'r'");

    assertThat(store.commitWrites(cut)).containsExactly("APPLIED holding_unobserved@site");
  }
}
