package io.oxbow.freight;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.row.SplitRecords;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.WriteRefusedException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The pack's procedures on pallets and stock that have a kilobyte of the company's own fields. */
final class LargeRecordsTest {
  private final FreightStore store = new FreightStore();

  @ParameterizedTest
  @ValueSource(ints = {1, 40})
  void proceduresWithinAPartitionNeitherReadNorWriteABody(int fieldCount)
      throws WriteRefusedException {
    String details =
        IntStream.range(0, fieldCount)
            .mapToObj(index -> "'detail_%d':'%s'".formatted(index, "x".repeat(1000 / fieldCount)))
            .collect(Collectors.joining(","));
    store
        .connectCaller("hq", Role.ADMIN)
        .assertApplied(
            "put_records",
            "'records':{'pallet/P':{'location':'A',%s},'stock/A':{'available':50,%s}}"
                .formatted(details, details));
    // A write that needs a missing body throws.
    assertThat(store.records.keySet()).filteredOn(SplitRecords::isBodyKey).hasSize(2);
    store.records.keySet().removeIf(SplitRecords::isBodyKey);

    store.assertApplied("claim_pallet", "'pallet_id':'P','holder':'x'");
    store.assertVerdict(
        "move_pallet", "'pallet_id':'P','from':'C','to':'B','holder':'x'", "wrong_location");
    store.assertApplied("move_pallet", "'pallet_id':'P','from':'A','to':'B','holder':'x'");
    store.assertApplied("release_pallet", "'pallet_id':'P','holder':'x'");
    store.assertApplied("receive_stock", "'sku':'A','quantity':5");
    store.assertApplied("reserve_stock", "'sku':'A','reservation_id':'r','quantity':3");
    store.assertApplied("pick_stock", "'reservation_id':'r','quantity':1");
    store.assertApplied("release_stock", "'reservation_id':'r'");
    store.assertApplied("reserve_order", "'reservation_id':'o','lines':[{'sku':'A','quantity':2}]");
    store.assertApplied("transfer_stock", "'sku':'A','quantity':1,'to_partition':'region'");
    store
        .connectCaller("site", Role.SUPERVISOR)
        .assertApplied("count_stock", "'sku':'A','counted':40");

    assertThat(store.records.keySet()).noneMatch(SplitRecords::isBodyKey);
  }
}
