package io.oxbow.freight;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.Role;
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
}
