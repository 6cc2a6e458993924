package io.oxbow.freight;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.Role;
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
