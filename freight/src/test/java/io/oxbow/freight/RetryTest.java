package io.oxbow.freight;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.Role;
import io.oxbow.engine.value.Values;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetryTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          'holding_id':1                 ; APPLIED
          'holding_id':2                 ; holding_changed
          'holding_id':1,'expiring':true ; reservation_expired
          """)
  void retriedPickNeedsItsOriginalsReservationBeforeItsExpiry(String fields, String expected)
      throws Exception {
    FreightStore store = new FreightStore().connectCaller("site", Role.SUPERVISOR);
    store.putRecord("site", "reservation/r", "{'sku':'A','quantity':5,'holding_id':1}");
    FreightStore cut = store.cutSite("site");
    cut.assertApplied("pick_stock", "'reservation_id':'r'");
    store.putRecord("site", "reservation/r", "{'sku':'A','quantity':5," + fields + "}");

    assertThat(FreightStore.formatVerdict(store.retryLastWrite(cut))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"1, APPLIED", "2, holding_changed"})
  void deferredPickIsRetriedOnTheReservationThatItsNodeSaw(int holdingId, String expected)
      throws Exception {
    FreightStore store = new FreightStore().connectCaller("site", Role.SUPERVISOR);
    String reservation = "{'sku':'A','quantity':5,'holder_principal':'ana','holding_id':%d}";
    store.putRecord("site", "reservation/r", reservation.formatted(1));
    FreightStore cut = store.cutSite("site");
    cut.deferObservedCall("pick_stock", "'reservation_id':'r'");
    store.putRecord("site", "reservation/r", reservation.formatted(holdingId));

    assertThat(FreightStore.formatVerdict(store.retryLastWrite(cut))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          pick_stock     ; 'reservation_id':'r'
          release_stock  ; 'reservation_id':'r'
          release_pallet ; 'pallet_id':'P','holder':'x'
          """)
  void deferredRetrySparesALaterHoldingOfItsSupervisor(String procedure, String fields)
      throws Exception {
    FreightStore store = new FreightStore().connectCaller("site", Role.SUPERVISOR);
    String reservation = "'sku':'A','quantity':1,'reservation_id':'r'";
    String claim = "'pallet_id':'P','holder':'x'";
    store.assertApplied("receive_stock", "'sku':'A','quantity':5");
    store.assertApplied("create_pallet", "'pallet_id':'P','location':'A'");
    store.assertApplied("reserve_stock", reservation);
    store.assertApplied("claim_pallet", claim);
    FreightStore cut = store.cutSite("site");
    cut.assertApplied(procedure, fields);
    store.assertApplied("release_stock", "'reservation_id':'r'");
    store.assertApplied("release_pallet", claim);
    store.assertApplied("reserve_stock", reservation);
    store.assertApplied("claim_pallet", claim);

    assertThat(FreightStore.formatVerdict(store.commitDeferredRetry(cut)))
        .isEqualTo("holding_changed");
  }

  @Test
  void deferredChangeOfAStockRecordsAttributesIsRetried() throws Exception {
    FreightStore store = new FreightStore().connectCaller("site", Role.SUPERVISOR);
    FreightStore cut = store.cutSite("site");
    cut.deferCall("set_attributes", "'key':'stock/A','attributes':{'aisle':3}");
    store.assertApplied("receive_stock", "'sku':'A','quantity':5");

    assertThat(FreightStore.formatVerdict(store.commitDeferredRetry(cut))).isEqualTo("APPLIED");
  }

  @Test
  void deferredPickThatSawNoReservationHasNoRetry() throws Exception {
    FreightStore store = new FreightStore().connectCaller("site", Role.SUPERVISOR);
    FreightStore cut = store.cutSite("site");
    cut.deferObservedCall("pick_stock", "'reservation_id':'r'");
    assertThat(store.retryLastWrite(cut)).isNull();

    cut.deferCall("pick_stock", "'reservation_id':'r'");
    assertThat(store.retryLastWrite(cut)).isNull();
  }

  @Test
  void stockChangeWithoutObservationsIsListedIfItsRetryFollowsACount() throws Exception {
    FreightStore store = new FreightStore().connectCaller("site", Role.SUPERVISOR);
    FreightStore cut = store.cutSite("site");
    cut.deferCall("reserve_stock", "'sku':'A','reservation_id':'r','quantity':1");
    store.putRecord("site", "stock/A", "{'available':5,'count_id':7}");

    assertThat(store.retryLastWrite(cut).getCauses())
        .extracting(cause -> Values.toJavaMap(cause.reason()).get("code"))
        .containsExactly("concurrent_count");
  }
}
