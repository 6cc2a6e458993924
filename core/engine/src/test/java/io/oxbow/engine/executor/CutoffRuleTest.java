package io.oxbow.engine.executor;

import static io.oxbow.engine.TestStore.ACCEPT_TIME_MILLIS;
import static io.oxbow.engine.TestStore.ADMIN;
import static io.oxbow.engine.TestStore.SCANNER;
import static io.oxbow.engine.TestStore.assertRejected;
import static io.oxbow.engine.TestStore.createCall;
import static io.oxbow.engine.TestStore.createVersion1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.engine.TestStore;
import io.oxbow.engine.acceptance.WriteValidator;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.schedule.Seal;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRequest;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CutoffRuleTest {
  private static final String SITE =
      "{`site`:`a`,`nodes`:[%s],`subscriptions`:[%s],`writable_partitions`:[%s]}";
  private static final String NODES = "`a1`,`a2`";
  private static final String DEFINITION =
      """
      {`name`: `copy`, `check`: `read('source', 'k') == null`,
       `update`: [{`put`: {`partition`: `'target'`, `key`: `'k'`, `value`: {}}}, {`result`: %d}]}
      """;
  private static final WriteRequest COPY = createCall("copy", "{}").withVersion(1);

  enum Change {
    WRITE_RIGHT(
        "put_site", SITE.formatted(NODES, "`source`,`target`", ""), "right_removed", "forbidden"),
    SUBSCRIPTION(
        "put_site", SITE.formatted(NODES, "`target`", "`target`"), "right_removed", "forbidden"),
    VERSION(
        "register_procedure",
        "{`definition`:" + DEFINITION.formatted(2) + "}",
        "version_closed",
        "version_closed"),
    PRINCIPAL("revoke", "{`principal`:`scanner`}", "credential_revoked", "forbidden"),
    CREDENTIAL("revoke", "{`credential_id`:`scanner-1`}", "credential_revoked", "forbidden");

    final String procedure;
    final String arguments;
    final String causeCode;
    final String rejectionCode;

    Change(String procedure, String arguments, String causeCode, String rejectionCode) {
      this.procedure = procedure;
      this.arguments = arguments;
      this.causeCode = causeCode;
      this.rejectionCode = rejectionCode;
    }
  }

  private final TestStore store = new TestStore();
  private Write pending;

  @BeforeEach
  void acceptPendingWrite() throws Exception {
    putNodes(NODES);
    store.register(DEFINITION.formatted(1));
    pending = store.accept(COPY, SCANNER, "a");
  }

  @ParameterizedTest
  @EnumSource
  void earlierWriteRunsAndIsListedUntilTheSecondMarkerRoundEnds(Change change) throws Exception {
    assertThat(needsMarker("a1")).isFalse();
    store.commitCall(change.procedure, change.arguments);
    assertThat(store.predict(pending).getOutcome()).isNotEqualTo(Outcome.CONFLICT);
    for (String node : new String[] {"a1", "a2", "a2", "a1"}) {
      assertApplied(store.commit(pending), change.causeCode);
      assertThat(needsMarker(node)).isTrue();
      store.commit(createMarker(node));
    }
    assertRejected(store.commit(pending), change.rejectionCode);
    assertThat(needsMarker("a1")).isFalse();
  }

  @ParameterizedTest
  @EnumSource
  void writeOfANodeThatHadAppliedTheChangeIsRejected(Change change) throws Exception {
    store.commitCall(change.procedure, change.arguments);
    Write late = Write.create(COPY.withCsns(store.csn, 0), SCANNER, "a", 0);
    assertRejected(store.commit(late), change.rejectionCode);
  }

  @Test
  void writeThatUsesNoRemovedRightIsNotListed() throws Exception {
    store.commitCall("put_site", SITE.formatted(NODES, "`source`,`target`", "`source`,`target`"));
    putNodes(NODES);
    assertApplied(store.commit(pending));
  }

  @Test
  void markerLoggedBeforeTheEndOfARoundDoesNotCountInTheNext() throws Exception {
    store.commitCall("revoke", "{`principal`:`scanner`}");
    Write[] markers = {createMarker("a1"), createMarker("a2")};
    for (int index = 0; index < 4; index++) {
      store.commit(markers[index % 2]);
    }
    assertThat(readSeal().listBlockingNodes(store.catalog, "a")).containsExactly("a1", "a2");
    assertApplied(store.commit(pending), "credential_revoked");
  }

  @Test
  void markerLoggedBeforeARestoreDoesNotCountAfterIt() throws Exception {
    store.commitCall("revoke", "{`principal`:`scanner`}");
    Write lostMarker = createMarker("a1");
    RestoreRecord restore = new RestoreRecord(1, 7, store.csn, true);
    store.csn = restore.getStartCsn();
    store.catalog = store.catalog.withEffects(restore.createUpdate(), store.csn);

    store.commit(lostMarker);
    assertThat(readSeal().listBlockingNodes(store.catalog, "a")).containsExactly("a1", "a2");
    store.commit(createMarker("a1"));
    assertThat(readSeal().listBlockingNodes(store.catalog, "a")).containsExactly("a2");
  }

  @Test
  void changeDuringARoundNeedsTwoFullRounds() throws Exception {
    store.commitCall("revoke", "{`principal`:`other`}");
    store.commit(createMarker("a1"));
    store.commitCall("revoke", "{`principal`:`scanner`}");
    for (String node : new String[] {"a2", "a1", "a2", "a1", "a2"}) {
      assertApplied(store.commit(pending), "credential_revoked");
      store.commit(createMarker(node));
    }
    assertRejected(store.commit(pending), "forbidden");
  }

  @Test
  void deadNodeBlocksTheSealUntilItIsRemovedAndRevoked() throws Exception {
    store.commitCall("revoke", "{`principal`:`scanner`}");
    store.commit(createMarker("a1"));
    assertThat(needsMarker("a1")).isFalse();
    assertThat(readSeal().listBlockingNodes(store.catalog, "a")).containsExactly("a2");
    putNodes("`a1`");
    assertThat(needsMarker("a1")).isFalse();
    assertThat(readSeal().listBlockingNodes(store.catalog, "a")).containsExactly("a2");
    store.commitCall("revoke", "{`principal`:`node:a2`}");
    for (int round = 0; round < 2; round++) {
      assertThat(needsMarker("a1")).isTrue();
      store.commit(createMarker("a1"));
    }
    assertRejected(store.commit(pending), "forbidden");
  }

  @Test
  void clientCannotSubmitAMarker() {
    assertThatThrownBy(() -> store.accept(readSeal().createMarker("s", 1, "a1"), ADMIN, "a"))
        .hasMessageContaining("reserved for nodes");
  }

  @Test
  void supersededVersionIsRefusedUnlessItIsKeptOpen() throws Exception {
    store.register(DEFINITION.formatted(2));
    assertVersionRefused(1);
    store.commitCall(
        "register_procedure",
        "{`keep_previous_open`:true,`definition`:" + DEFINITION.formatted(3) + "}");
    store.register(DEFINITION.formatted(4));
    assertVersionRefused(1);
    assertVersionRefused(3);
    Write pinned = store.accept(COPY.withVersion(2), SCANNER, "a");
    assertApplied(store.commit(pinned));

    store.commitCall("close_procedure_version", "{`name`:`copy`,`version`:2}");
    assertVersionRefused(2);
    assertApplied(store.commit(pinned), "version_closed");
    assertRejected(
        store.commitCall("open_procedure_version", "{`name`:`copy`,`version`:5}"),
        "unknown_procedure");
  }

  @Test
  void compatibleVersionClosesItsPredecessorWithoutListingPendingWrites() throws Exception {
    store.commitCall(
        "register_procedure", "{`compatible`:true,`definition`:" + DEFINITION.formatted(2) + "}");
    assertVersionRefused(1);
    assertApplied(store.commit(pending));

    store.commitCall("open_procedure_version", "{`name`:`copy`,`version`:1}");
    store.commitCall("close_procedure_version", "{`name`:`copy`,`version`:1}");
    assertApplied(store.commit(pending), "version_closed");
  }

  @Test
  void latestVersionCanBeClosedAndStaysClosedUnderItsSuccessor() throws Exception {
    store.commitCall("close_procedure_version", "{`name`:`copy`,`version`:1}");
    assertVersionRefused(1);
    assertApplied(store.commit(pending), "version_closed");
    store.commitCall("open_procedure_version", "{`name`:`copy`,`version`:1}");
    assertApplied(store.commit(store.accept(COPY, SCANNER, "a")));

    store.commitCall("close_procedure_version", "{`name`:`copy`,`version`:1}");
    store.commitCall(
        "register_procedure",
        "{`keep_previous_open`:true,`definition`:" + DEFINITION.formatted(2) + "}");
    assertVersionRefused(1);
    assertApplied(store.commit(store.accept(COPY.withVersion(2), SCANNER, "a")));
  }

  @Test
  void latestVersionThatNoClientCallsCannotBeClosed() throws Exception {
    store.register("{`name`:`expire`,`role`:`scheduler`}");
    assertRejected(
        store.commitCall("close_procedure_version", "{`name`:`expire`,`version`:1}"),
        "latest_version");
  }

  @Test
  void revocationSinceATimeRejectsFromThatAcceptTime() throws Exception {
    String arguments = "{`principal`:`scanner`,`since`:`%s`}";
    store.commitCall("revoke", arguments.formatted(Instant.ofEpochMilli(ACCEPT_TIME_MILLIS + 1)));
    assertApplied(store.commit(pending), "credential_revoked");
    store.commitCall("revoke", arguments.formatted(Instant.ofEpochMilli(ACCEPT_TIME_MILLIS)));
    assertRejected(store.commit(pending), "forbidden");
    store.commitCall("revoke", "{`principal`:`scanner`}");
    assertRejected(store.commit(pending), "forbidden");
  }

  @Test
  void revocationAppliesAtHeadquartersAtOnce() throws Exception {
    Write inFlight = store.accept(createCall("reinstate", "{`principal`:`root`}"), ADMIN, "hq");
    store.commitCall("revoke", "{`principal`:`root`}");
    assertRejected(store.commit(inFlight), "forbidden");
  }

  @Test
  void repeatedRevocationNeverRejectsFewerWrites() throws Exception {
    store.commitCall("revoke", "{`principal`:`scanner`}");
    Write late = Write.create(COPY.withCsns(store.csn, 0), SCANNER, "a", 0);
    store.commitCall("revoke", "{`principal`:`scanner`}");
    assertRejected(store.commit(late), "forbidden");
    store.commitCall("revoke", "{`principal`:`scanner`,`all_pending_writes`:true}");
    store.commitCall("revoke", "{`principal`:`scanner`}");
    assertRejected(store.commit(pending), "forbidden");
  }

  @Test
  void version1WritesReplayWithTheirRecordsAndVerdicts() throws Exception {
    commitVersion1("register_procedure", "{`definition`:" + DEFINITION.formatted(2) + "}");
    assertVersionRefused(1);

    String site = "{`replica_set`:`b`,`site`:`b`,`subscriptions`:[`p`],`writable_partitions`:[%s]}";
    commitVersion1("put_site", site.formatted("`source`,`target`"));
    Write version1Write = createVersion1(COPY, ADMIN, "b");
    assertApplied(store.commit(version1Write));
    assertThat(commitVersion1("put_site", site.formatted("")).getResult()).isNull();
    assertThat(store.getRecord("_system", "site/b")).isEqualTo(site.formatted(""));
    assertRejected(store.commit(version1Write), "forbidden");
    commitVersion1("remove_site", "{`site`:`b`}");
    store.commitCall("put_site", site.formatted("`source`,`target`"));
    assertRejected(store.commit(version1Write), "forbidden");

    commitVersion1("revoke", "{`principal`:`scanner`}");
    assertThat(store.getRecord("_system", "revocation/principal/scanner"))
        .isEqualTo("{`accept_time_millis`:0}");
    assertRejected(store.commit(pending), "forbidden");
  }

  private Execution commitVersion1(String procedure, String arguments) throws Exception {
    WriteRequest request = WriteValidator.compile(createCall(procedure, arguments));
    Execution execution = store.commit(createVersion1(request, ADMIN, "hq"));
    assertThat(execution.getEffectCount()).isOne();
    return execution;
  }

  private void putNodes(String nodes) throws Exception {
    store.commitCall("put_site", SITE.formatted(nodes, "`source`,`target`", "`target`"));
  }

  private Seal readSeal() {
    return Seal.readFrom(store.records::get, "a");
  }

  private boolean needsMarker(String node) {
    return readSeal().needsMarker(store.catalog, "a", node);
  }

  private Write createMarker(String node) {
    return Write.create(
        readSeal().createMarker("s", 1, node).withCsns(store.csn, 0), ADMIN, "a", 0);
  }

  private void assertVersionRefused(int version) {
    assertThatThrownBy(() -> store.accept(COPY.withVersion(version), SCANNER, "a"))
        .hasFieldOrPropertyWithValue("code", "version_closed");
  }

  private static void assertApplied(Execution execution, String... expectedCauseCodes) {
    assertThat(execution.getOutcome()).as("%s", execution).isEqualTo(Outcome.APPLIED);
    assertThat(execution.getCauses())
        .extracting(cause -> (String) Values.toJavaMap(cause.reason()).get("code"))
        .containsExactly(expectedCauseCodes);
  }
}
