package io.oxbow.freight;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import io.oxbow.engine.builtin.RevertMarks;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.schedule.ScheduledCalls;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.WriteRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rights with which an order in the partition site returns units to the partition region. */
class ExpiryRightsTest {
  private static final String ORDER =
      "'lines':[{'partition':'region','sku':'A','quantity':3}],'expires_at':'2030-01-01T00:00:00Z'";

  private FreightStore store = new FreightStore();

  @BeforeEach
  void receiveStock() throws Exception {
    store.assertApplied("receive_stock", "'partition':'region','sku':'A','quantity':10");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orderReturnsItsUnitsToAPartitionThatItsSiteHasLostSince(boolean isRetired) throws Exception {
    store.assertApplied("reserve_order", "'reservation_id':'r'," + ORDER);
    removeRegionRight();
    if (isRetired) {
      changeCatalog("remove_site", Map.of("site", "site"));
    }

    assertThat(store.runScheduledCalls()).containsExactly("APPLIED", "APPLIED");
    store.assertRecord("region", "stock/A", "{'available':10}");
    assertThat(store.getRecord("site", "reservation/r")).isNull();
  }

  @Test
  void importedOrderAddsNoUnitsToAPartitionThatItsSiteHadLostBefore() throws Exception {
    removeRegionRight();
    store
        .connectCaller("site", Role.ADMIN)
        .assertApplied(
            "put_records", "'records':{'reservation/r':{'holder_site':'site'," + ORDER + "}}");

    assertThat(store.runScheduledCalls())
        .containsExactly("APPLIED", "APPLIED scheduled_call_rejected@site");
    store.assertRecord("region", "stock/A", "{'available':10}");
  }

  @Test
  void importedOrderOfARetiredSiteAddsNoUnitsToAPartitionThatItCouldNeverWrite() throws Exception {
    String order = ORDER.replace("region", "other");
    store
        .connectCaller("site", Role.ADMIN)
        .assertApplied(
            "put_records",
            "'allow_unknown_partition':true,'records':{'reservation/r':{'holder_site':'site',"
                + order
                + "}}");
    changeCatalog("remove_site", Map.of("site", "site"));

    assertThat(store.runScheduledCalls())
        .containsExactly("APPLIED", "APPLIED scheduled_call_rejected@hq");
    assertThat(store.getRecord("other", "stock/A")).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiryWritesAPartitionThatAnotherSiteNowOwnsOnlyAfterItsSeal(boolean isRetired)
      throws Exception {
    store.assertApplied("reserve_order", "'reservation_id':'r'," + ORDER);
    if (isRetired) {
      changeCatalog("remove_site", Map.of("site", "site"));
    } else {
      removeRegionRight();
    }
    List<String> region = List.of("region");
    changeCatalog(
        "put_site",
        Map.of(
            "site", "second",
            "replica_set", "second-set",
            "subscriptions", region,
            "writable_partitions", region,
            "owned_partitions", region));

    assertThat(store.runScheduledCalls(2)).containsExactly("APPLIED", "APPLIED");
    store.assertRecord("region", "stock/A", "{'available':7}");
    assertThat(store.scanRecords(ScheduledCalls.PARTITION, "").keySet())
        .singleElement(STRING)
        .startsWith("second-set/");
    assertThat(isStockMarked()).isTrue();

    assertThat(store.runScheduledCalls()).containsExactly("APPLIED");
    store.assertRecord("region", "stock/A", "{'available':10}");
    assertThat(store.getRecord("site", "reservation/r")).isNull();
    assertThat(isStockMarked()).isFalse();
  }

  private boolean isStockMarked() {
    return RevertMarks.isAnyAwaited(
        store.records::get, "second-set", List.of(RecordKey.of("region", "stock/A")));
  }

  private void removeRegionRight() throws Exception {
    List<String> partitions = List.of("site");
    changeCatalog(
        "put_site",
        Map.of("site", "site", "subscriptions", partitions, "writable_partitions", partitions));
  }

  private void changeCatalog(String procedure, Map<String, ?> arguments) throws Exception {
    store = store.connectCaller("hq", Role.ADMIN);
    WriteRequest request = WriteRequest.createCall("catalog", 1, procedure, arguments);
    assertThat(FreightStore.formatVerdict(store.executeRequest(request))).isEqualTo("APPLIED");
  }
}
