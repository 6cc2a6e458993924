package io.oxbow.freight;

import static io.oxbow.engine.record.Outcome.APPLIED;
import static io.oxbow.engine.record.Outcome.MERGED;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StockTest {
  private final FreightStore store = new FreightStore();

  @BeforeEach
  void receiveStock() throws Exception {
    store.assertResult("receive_stock", "'sku':'A','quantity':10", APPLIED, "{'quantity':10}");
    store.assertApplied("receive_stock", "'partition':'region','sku':'A','quantity':5");
  }

  @Test
  void partialReservationReleasesWhatWasGranted() throws Exception {
    store.assertResult(
        "reserve_stock", "'sku':'A','reservation_id':'r1','quantity':7", APPLIED, "{'quantity':7}");
    store.assertRejected(
        "reserve_stock",
        "'sku':'A','reservation_id':'r2','quantity':5,'min_quantity':4",
        "insufficient_stock",
        "{'partition':'site','key':'stock/A','sku':'A','available':3,'requested':5}");
    store.assertResult(
        "reserve_stock",
        "'sku':'A','reservation_id':'r2','quantity':5,'min_quantity':3",
        MERGED,
        "{'quantity':3}");
    store.assertRecord("site", "stock/A", "{'available':0}");
    store.assertRecord(
        "site",
        "reservation/r2",
        "{'sku':'A','quantity':3,'holder_site':'site','holder_principal':'ana'}");
    store.assertResult("release_stock", "'reservation_id':'r2'", APPLIED, "{'quantity':3}");
    store.assertResult("pick_stock", "'reservation_id':'r1'", APPLIED, "{'quantity':7}");
    store.assertRecord("site", "stock/A", "{'available':3}");
    store.assertRejected(
        "release_stock",
        "'reservation_id':'r1'",
        "unknown_reservation",
        "{'partition':'site','key':'reservation/r1'}");
  }

  @Test
  void partialPickLeavesTheRestOfTheSameHolding() throws Exception {
    store.assertApplied("reserve_stock", "'sku':'A','reservation_id':'r','quantity':7");
    FreightStore cut = store.cutSite("site");
    cut.assertApplied("pick_stock", "'reservation_id':'r','quantity':5");
    store.assertResult(
        "pick_stock", "'reservation_id':'r','quantity':2", APPLIED, "{'quantity':2}");
    store.assertRejected(
        "pick_stock",
        "'reservation_id':'r','quantity':6",
        "insufficient_reservation",
        "{'partition':'site','key':'reservation/r','reserved':5,'requested':6}");
    assertThat(store.commitWrites(cut)).containsExactly("APPLIED");
    assertThat(store.getRecord("site", "reservation/r")).isNull();
    store.assertRecord("site", "stock/A", "{'available':3}");

    store.assertApplied("reserve_order", "'reservation_id':'o','lines':[{'sku':'A','quantity':2}]");
    store.assertVerdict("pick_stock", "'reservation_id':'o','quantity':1", "partial_order_pick");
  }

  @Test
  void liveReservationIdIsRejectedUntilReleased() throws Exception {
    String details = "{'partition':'site','key':'reservation/r','site':'site'}";
    store.assertApplied("reserve_stock", "'sku':'A','reservation_id':'r','quantity':1");
    store.assertRejected(
        "reserve_stock",
        "'sku':'A','reservation_id':'r','quantity':99,'min_quantity':1",
        "already_exists",
        details);
    store.assertRejected(
        "reserve_order",
        "'reservation_id':'r','lines':[{'sku':'A','quantity':1}]",
        "already_exists",
        details);
    store.assertApplied("release_stock", "'reservation_id':'r'");
    store.assertApplied("reserve_stock", "'sku':'A','reservation_id':'r','quantity':1");
  }

  @Test
  void repeatedSkusOfAnOrderDrawOnTheSameStock() throws Exception {
    store.assertRejected(
        "reserve_order",
        "'reservation_id':'o','lines':[{'sku':'A','quantity':6},{'partition':'site','sku':'A','quantity':6}]",
        "insufficient_stock",
        "{'partition':'site','key':'stock/A','sku':'A','available':4,'requested':6}");
    store.assertRecord("site", "stock/A", "{'available':10}");
  }

  @Test
  void orderIsReleasedToThePartitionsThatGrantedIt() throws Exception {
    String lines =
        "{'lines':[{'partition':'site','sku':'A','quantity':6},{'partition':'region','sku':'A','quantity':5},"
            + "{'partition':'site','sku':'A','quantity':3}]}";
    store.assertResult(
        "reserve_order",
        "'reservation_id':'o','lines':[{'sku':'A','quantity':6},"
            + "{'partition':'region','sku':'A','quantity':5},{'sku':'A','quantity':3}]",
        APPLIED,
        lines);
    store.assertRecord("site", "stock/A", "{'available':1}");
    store.assertRecord("region", "stock/A", "{'available':0}");
    store.assertResult("release_stock", "'reservation_id':'o'", APPLIED, lines);
    store.assertRecord("site", "stock/A", "{'available':10}");
    store.assertRecord("region", "stock/A", "{'available':5}");
  }

  @Test
  void transferMovesAllOrNothing() throws Exception {
    store.assertRejected(
        "transfer_stock",
        "'partition':'region','sku':'A','quantity':6,'to_partition':'site'",
        "insufficient_stock",
        "{'partition':'region','key':'stock/A','sku':'A','available':5,'requested':6}");
    store.assertApplied(
        "transfer_stock", "'partition':'region','sku':'A','quantity':5,'to_partition':'site'");
    store.assertRecord("site", "stock/A", "{'available':15}");
    store.assertRecord("region", "stock/A", "{'available':0}");
  }

  @Test
  void importedFieldsArePreservedAndOverflowIsRejected() throws Exception {
    store.putRecord("site", "stock/B", "{'aisle':7,'available':9223372036854775806,'weight':1.50}");
    store.assertApplied("receive_stock", "'sku':'B','quantity':1");
    store.assertRejected("receive_stock", "'sku':'B','quantity':1", "evaluation_error", "{}");
    store.assertRecord(
        "site", "stock/B", "{'aisle':7,'available':9223372036854775807,'weight':1.50}");
  }
}
