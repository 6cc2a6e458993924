package io.oxbow.freight;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.engine.Role;
import io.oxbow.engine.value.Values;
import org.junit.jupiter.api.Test;

class ImportRuleTest {
  private static final String INTERVAL =
      "'start':'2027-03-01T09:00:00Z','end':'2027-03-01T10:00:00Z'";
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
    assertImport("'pallet/P':{'location':'A'},'moved_pallet/P':null", "APPLIED");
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
