package io.oxbow.freight;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.analysis.ArgumentKeys;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class ArgumentKeysTest {
  private static final Catalog CATALOG = FreightPack.createCatalog(List.of());

  @Test
  void theReadsBeforeTheFirstBranchArePredicted() {
    assertThat(
            predictReads(
                "reserve_stock",
                Map.of("partition", "p", "sku", "é", "reservation_id", "r", "quantity", 1L)))
        .containsExactly(RecordKey.of("p", "reservation/r"), RecordKey.of("p", "stock/é"));
    assertThat(
            predictReads(
                "move_pallet",
                Map.of(
                    "partition",
                    "p",
                    "pallet_id",
                    "1",
                    "from",
                    "a",
                    "to",
                    "b",
                    "to_partition",
                    "q")))
        .containsExactly(RecordKey.of("p", "pallet/1"));
  }

  @Test
  void argumentsThatNameNoOrdinaryRecordPredictNothing() {
    for (Object partition : List.of("", "_sessions", "p\0q", "p".repeat(513), 7L, List.of("p"))) {
      assertThat(predictReads("receive_stock", Map.of("partition", partition, "sku", "a")))
          .isEmpty();
    }
    assertThat(predictReads("receive_stock", Map.of("partition", "p"))).isEmpty();
    assertThat(predictReads("unknown", Map.of("partition", "p", "sku", "a"))).isEmpty();
  }

  private static List<RecordKey> predictReads(String procedure, Map<String, ?> args) {
    WriteRequest request = WriteRequest.createCall("ann", 1, procedure, args).withVersion(1);
    Caller caller = new Caller("ann", "key", Role.SCANNER, Caller.ANY_SITE);
    List<RecordKey> keys = new ArrayList<>();
    ArgumentKeys.predictReads(CATALOG, Write.create(request, caller, "site", 0), keys::add);
    return keys;
  }
}
