package io.oxbow.engine.builtin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.engine.TestStore;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRefusedException;
import java.util.Arrays;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class ImportLedgerTest {
  private static final String NO_CONFLICT = "{`committed`:[],`unfinished`:[]}";

  private final TestStore store = new TestStore();
  private long timeMillis = TestStore.ACCEPT_TIME_MILLIS;

  @Test
  void onlyTheClaimingImportMayMakeACall() {
    assertThat(runAction("ana", "claim", "first", "a", "b")).isEqualTo(NO_CONFLICT);
    assertThat(runAction("ana", "claim", "first", "a", "b")).isEqualTo(NO_CONFLICT);
    assertThat(runAction("bob", "claim", "first", "a", "c")).contains("`principal`:`ana`");
    assertThat(runAction("eve", "check", "other", "c")).isEqualTo(NO_CONFLICT);

    runAction("bob", "release", "first", "a");
    runAction("ana", "finish", "first", "b");

    assertThat(runAction("ana", "check", "second", "a", "b"))
        .isEqualTo("{`committed`:[`a`],`unfinished`:[]}");
  }

  @Test
  void laterClaimsDeleteExpiredOnes() {
    runAction("ana", "claim", "first", "a", "b");
    assertThat(runAction("bob", "check", "second", "a")).isNotEqualTo(NO_CONFLICT);
    store.records.put(
        ImportLedger.LIVE_INDEX_KEY,
        ImportLedger.advanceLiveIndex(null, store.records::containsKey, 10));

    assertThat(runAction("bob", "claim", "second", "a")).isEqualTo(NO_CONFLICT);

    assertThat(store.records.keySet().stream().map(RecordKey::getKey))
        .contains("call/a", "claim/1")
        .doesNotContain("call/b", "claim/0")
        .filteredOn(key -> key.startsWith("batch/"))
        .hasSize(1);
  }

  @Test
  void wrongAcceptTimesExpireNoClaim() {
    timeMillis -= 2 * ImportLedger.RETENTION.toMillis();
    runAction("ana", "claim", "first", "a");
    timeMillis += 4 * ImportLedger.RETENTION.toMillis();
    runAction("bob", "claim", "second", "b");
    timeMillis = TestStore.ACCEPT_TIME_MILLIS;

    assertThat(runAction("eve", "check", "third", "a")).contains("`principal`:`ana`");
  }

  @Test
  void isRefusedUntilTheUpgradeIsFinalized() {
    store.catalog = Catalog.EMPTY;

    assertThatThrownBy(() -> store.commitCall(ImportLedger.NAME, formatArguments("check", "first")))
        .isInstanceOf(WriteRefusedException.class)
        .hasMessageContaining("finalize");
  }

  /** Returns the result, or an empty text. */
  private String runAction(String principal, String action, String importId, String... hashes) {
    var execution =
        store.commit(
            Write.create(
                TestStore.createCall(ImportLedger.NAME, formatArguments(action, importId, hashes)),
                new Caller(principal, principal, Role.ADMIN, Caller.ANY_SITE),
                Catalog.HEADQUARTERS,
                timeMillis,
                store.catalog.getWriteFormatVersion()));
    assertThat(execution.isSuccess()).as("%s", execution).isTrue();
    return execution.getResult() == null ? "" : TestStore.formatJson(execution.getResult());
  }

  private static String formatArguments(String action, String importId, String... hashes) {
    return "{`action`:`%s`,`import_id`:`%s`,`first_sequence`:1,`calls`:[%s]}"
        .formatted(
            action,
            importId,
            Arrays.stream(hashes)
                .map(hash -> "{`hash`:`" + hash + "`,`sequence`:1}")
                .collect(Collectors.joining(",")));
  }
}
