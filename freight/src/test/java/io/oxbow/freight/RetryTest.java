package io.oxbow.freight;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.record.Execution;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.WriteRequest;
import java.util.List;
import java.util.Map;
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

  /** Each letter observes that field, which was 1 for a and 2 for b, and is now 9. */
  @ParameterizedTest
  @CsvSource({
    "ab, ba,  false, 21",
    "ab, b,   false, 2",
    "b,  ab,  true,  02",
    "ab, cb,  true,  02",
    "b,  ab,  false,",
    "ab, cb,  false,",
    "aab, ba, false,"
  })
  void retryTakesItsOriginalsObservationsByName(
      String calledNames, String latestNames, boolean observesWhenDeferred, String expected)
      throws Exception {
    FreightStore admin = new FreightStore().connectCaller("hq", Role.ADMIN);
    admin.putRecord("site", "fields", "{'a':1,'b':2,'c':3}");
    registerObserver(admin, calledNames, false);
    FreightStore cut = admin.cutSite("site");
    cut.assertApplied("observer", "");
    admin.putRecord("site", "fields", "{'a':9,'b':9,'c':9}");
    registerObserver(admin, latestNames, observesWhenDeferred);

    Execution retry = admin.connectCaller("site", Role.SUPERVISOR).retryLastWrite(cut);

    if (expected == null) {
      assertThat(retry).isNull();
    } else {
      assertThat(Values.toJavaMap(retry.getResult()))
          .containsEntry("values", expected.chars().mapToObj(digit -> (long) digit - '0').toList());
    }
  }

  private static void registerObserver(
      FreightStore admin, String letters, boolean observesWhenDeferred) throws Exception {
    List<String> names = List.of(letters.split(""));
    List<Map<String, String>> bindings =
        names.stream()
            .map(name -> Map.of(name, "get_field(read(partition, 'fields'), '" + name + "', 0)"))
            .toList();
    Map<String, ?> definition =
        Map.of(
            "name",
            "observer",
            "parameters",
            Map.of("partition", "partition"),
            "observe",
            bindings,
            "observe_when_deferred",
            observesWhenDeferred,
            "update",
            List.of(Map.of("result", Map.of("values", names))));
    admin.executeRequest(
        WriteRequest.createCall(
            letters, 1, "register_procedure", Map.of("definition", definition)));
  }
}
