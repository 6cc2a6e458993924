package io.oxbow.engine.transaction;

import static io.oxbow.engine.TestStore.SCANNER;
import static io.oxbow.engine.TestStore.assertRejected;
import static io.oxbow.engine.TestStore.createCall;
import static io.oxbow.engine.TestStore.encodeJson;
import static io.oxbow.engine.TestStore.formatJson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.engine.TestStore;
import io.oxbow.engine.acceptance.FirstAcceptance;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.expression.ExecutionLimits;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.ExceptionRetry;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WriteContextTest {
  private final TestStore store = new TestStore();

  @BeforeEach
  void registerSite() throws Exception {
    store.commitCall(
        "put_site",
        "{`site`:`a`,`subscriptions`:[`held`],`writable_partitions`:[`held`,`remote`]}");
    store.register(
        """
        {`name`:`look`,`observe`:[{`near`:`read('held', 'k')`},{`far`:`read('remote', 'k')`}],
         `update`:[{`result`:[`near`,`far`,`is_observed()`]}]}
        """);
  }

  @Test
  void observationsAreEvaluatedOnceUnlessTheSiteLacksTheirPartition() throws Exception {
    putRecords(1);
    Write request = store.accept(createCall("look", "{}"), SCANNER, "a");
    Write write = Write.wrap(request.withPrediction(store.predict(request)).getEncoded());
    putRecords(2);
    assertThat(write.getContentHash()).isEqualTo(request.getContentHash());
    assertThat(formatJson(store.commit(write).getResult())).isEqualTo("[{`n`:1},{`n`:2},false]");
    assertThat(formatJson(store.commitCall("look", "{}").getResult()))
        .isEqualTo("[{`n`:2},{`n`:2},true]");
  }

  @Test
  void malformedObservationsAreRejected() throws Exception {
    Write write = store.accept(createCall("look", "{}"), SCANNER, "a");
    assertRejected(store.commit(write.withObserved(new byte[] {6, 9})), "malformed_write");
    assertRejected(store.commit(write.withObserved(encodeJson("7"))), "malformed_write");
  }

  @Test
  void procedureReadsItsCallerAndRequiresARole() throws Exception {
    store.register(
        "{`name`:`who`,`role`:`supervisor`,`update`:[{`result`:[`principal()`,`site()`,`role()`]}]}");
    assertThat(formatJson(store.commitCall("who", "{}").getResult()))
        .isEqualTo("[`root`,`hq`,`admin`]");
    WriteRequest call = createCall("who", "{}").withVersion(1);
    assertThatThrownBy(() -> store.accept(call, SCANNER, "a")).hasMessageContaining("supervisor");
    assertRejected(store.commit(Write.create(call, SCANNER, "a", 0)), "forbidden");
  }

  @Test
  void causesAreBoundedAndDiscardedByARejection() throws Exception {
    String loop =
        "{`for`:`day`,`in`:`utc_days('2027-01-01T00:00:00Z', '2028-01-01T00:00:00Z')`,`do`:[{`exception`:{`code`:`late`,`site`:`'a'`}}]}";
    assertThat(store.commitInline("{`update`:[" + loop + "]}").getCauses())
        .hasSize(ExecutionLimits.MAX_CAUSES)
        .allMatch(cause -> "a".equals(cause.replicaSet()));
    assertThat(store.commitInline("{`update`:[" + loop + ",{`reject`:{`code`:`no`}}]}").getCauses())
        .isEmpty();
  }

  @Test
  void exceptionSiteThatIsNoStringIsUnknownFromWriteVersion4On() throws Exception {
    WriteRequest request =
        TestStore.createInline("{`update`:[{`exception`:{`code`:`late`,`site`:`dyn([17])`}}]}");
    byte[] encoded = store.accept(request, TestStore.ADMIN, Catalog.HEADQUARTERS).getEncoded();

    assertThat(store.commit(Write.wrap(encoded.clone())).getCauses())
        .singleElement()
        .matches(cause -> cause.replicaSet() == null);
    encoded[0] = 3;
    assertRejected(store.commit(Write.wrap(encoded)), "evaluation_error");
  }

  @Test
  void onlyARetryKeepsAFirstSiteAtWhichItsCallerIsNotValid() throws Exception {
    store.createPartition("first");
    FirstAcceptance original = new FirstAcceptance("first", 0, /* wasDeferred= */ false, null);
    WriteRequest call = createCall("noop", "{}");
    Write resend = Write.create(call, SCANNER, "a", 0);
    Write retry =
        Write.create(call.withRetry(new ExceptionRetry(1, "id", "", 1L)), SCANNER, "a", 0);

    assertThat(original.applyTo(resend, store.catalog, SCANNER).getFirstSite()).isEqualTo("a");
    assertThat(original.applyTo(retry, store.catalog, SCANNER).getFirstSite()).isEqualTo("first");
  }

  private void putRecords(int number) {
    store.records.put(RecordKey.of("held", "k"), encodeJson("{`n`:" + number + "}"));
    store.records.put(RecordKey.of("remote", "k"), encodeJson("{`n`:" + number + "}"));
  }
}
