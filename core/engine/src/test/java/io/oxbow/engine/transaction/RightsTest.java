package io.oxbow.engine.transaction;

import static io.oxbow.engine.TestStore.ADMIN;
import static io.oxbow.engine.TestStore.SCANNER;
import static io.oxbow.engine.TestStore.assertRejected;
import static io.oxbow.engine.TestStore.createCall;
import static io.oxbow.engine.TestStore.createInline;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.oxbow.engine.TestStore;
import io.oxbow.engine.acceptance.WriteValidator;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRefusedException;
import io.oxbow.engine.write.WriteRefusedException.Kind;
import io.oxbow.engine.write.WriteRequest;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RightsTest {
  private final TestStore store = new TestStore();

  @BeforeEach
  void registerSiteAndProcedure() throws Exception {
    store.commitCall(
        "put_site",
        "{`site`:`a`,`subscriptions`:[`own`,`readable`],`writable_partitions`:[`own`,`remote`]}");
    store.register(
        """
        {`name`: `create`, `parameters`: {`partition`: `partition`, `source`: {`type`: `string`, `optional`: true}},
         `check`: `read(source == null ? partition : source, 'k') == null`,
         `update`: [{`put`: {`partition`: `partition`, `key`: `'k'`, `value`: {}}}]}
        """);
  }

  @Test
  void siteWritesOnlyItsWritablePartitions() throws Exception {
    assertThat(store.predict(acceptCreate("`partition`:`own`,`source`:`readable`")).getOutcome())
        .isEqualTo(Outcome.APPLIED);
    assertRefused(
        Kind.FORBIDDEN,
        "args.partition",
        createCall("create", "{`partition`:`readable`}"),
        SCANNER,
        "a");
    String put =
        "{`check`:`read('readable','k') == null`,`update`:[{`delete`:{`partition`:`'readable'`,`key`:`'k'`}}]}";
    assertThat(store.predict(store.accept(createInline(put), ADMIN, "a")).isForbidden()).isTrue();
  }

  @Test
  void computedPartitionIsCheckedBeforeItIsRead() throws Exception {
    for (String source : List.of("other", "_system", "own\\u0000k", "")) {
      Write write = acceptCreate("`partition`:`own`,`source`:`" + source + "`");
      assertThat(store.predict(write).isForbidden()).isTrue();
      assertRejected(store.commit(write), "forbidden");
    }
    assertRejected(
        store.commitInline("{`check`:`read('_sessions', 'k') == null || true`}"), "forbidden");
    assertThat(store.readKeys).containsOnly("_system/site/a");
  }

  @Test
  void partitionThatIsNotHeldDefersUntilCommit() throws Exception {
    Write write = acceptCreate("`partition`:`remote`,`source`:`own`");
    assertThat(store.predict(write).getOutcome()).isEqualTo(Outcome.DEFERRED);
    assertThat(store.commit(write).getOutcome()).isEqualTo(Outcome.APPLIED);
  }

  @Test
  void siteCannotChangeTheCatalog() throws Exception {
    var request = createCall("revoke", "{`principal`:`x`}");
    assertRefused(Kind.FORBIDDEN, "procedure", request, ADMIN, "a");
    assertRejected(store.commit(Write.create(request, ADMIN, "a", 0)), "forbidden");
  }

  @Test
  void rightsAreCheckedAgainAtCommit() throws Exception {
    store.commitCall(
        "put_site", "{`site`:`a`,`subscriptions`:[`own`],`writable_partitions`:[`own`]}");
    WriteRequest request =
        createCall("create", "{`partition`:`remote`}").withVersion(1).withCsns(store.csn, 0);
    assertRejected(store.commit(Write.create(request, SCANNER, "a", 0)), "forbidden");
    Write ownWrite = acceptCreate("`partition`:`own`");
    store.commitCall("remove_site", "{`site`:`a`}");
    assertRejected(store.commit(ownWrite), "forbidden");
    assertRefused(Kind.FORBIDDEN, null, createCall("noop", "{}"), SCANNER, "a");
  }

  @Test
  void revocationAppliesAtAcceptAndAtCommit() throws Exception {
    Write write = acceptCreate("`partition`:`own`");
    for (String subject : List.of("{`principal`:`scanner`}", "{`credential_id`:`scanner-1`}")) {
      store.commitCall("revoke", subject.replace("}", ",`all_pending_writes`:true}"));
      assertRefused(Kind.FORBIDDEN, null, createCall("noop", "{}"), SCANNER, "a");
      assertRejected(store.commit(write), "forbidden");
      store.commitCall("reinstate", subject);
    }
    assertThat(store.commit(write).getOutcome()).isEqualTo(Outcome.APPLIED);
  }

  @Test
  void roleAndCredentialSiteAreEnforced() throws Exception {
    assertRefused(Kind.FORBIDDEN, null, createCall("noop", "{}"), SCANNER, "hq");
    for (WriteRequest request :
        List.of(
            createInline("{}"),
            createCall("put_records", "{`partition`:`own`,`records`:{}}"),
            createCall("clear_exception", "{`csn`:1}"))) {
      assertRefused(Kind.FORBIDDEN, null, request, SCANNER, "a");
      assertRejected(
          store.commit(Write.create(WriteValidator.compile(request), SCANNER, "a", 0)),
          "forbidden");
    }
  }

  @Test
  void supervisorClearsOnlyTheOwnReplicaSetsExceptions() throws Exception {
    Caller supervisor = new Caller("supervisor", "supervisor-1", Role.SUPERVISOR, "a");
    assertRefused(
        Kind.FORBIDDEN,
        "args.replica_set",
        createCall("clear_exception", "{`csn`:1,`replica_set`:`b`}"),
        supervisor,
        "a");
    Write write = store.accept(createCall("clear_exception", "{`csn`:258}"), supervisor, "a");
    assertThat(store.predict(write).getOutcome()).isEqualTo(Outcome.DEFERRED);
    Execution execution = store.commit(write);
    assertThat(execution.getEffectKey(0))
        .isEqualTo(RecordKey.of("_set.a", new byte[] {'e', 0, 0, 0, 0, 0, 0, 1, 2}));
    assertThat(execution.getEffectValue(0)).isNull();
  }

  @Test
  void bindingConflictStandsAfterItsCauseIsGone() throws Exception {
    store.commit(acceptCreate("`partition`:`own`"));
    Write ordinary = acceptCreate("`partition`:`own`");
    Write binding =
        store.accept(
            createCall("create", "{`partition`:`own`}").withRejectOnPredictedConflict(true),
            SCANNER,
            "a");
    Execution prediction = store.predict(binding);
    store.records.remove(RecordKey.of("own", "k"));
    assertThat(store.commit(binding.withPrediction(prediction)).getReason())
        .isEqualTo(prediction.getReason());
    assertThat(store.commit(ordinary.withPrediction(prediction)).getOutcome())
        .isEqualTo(Outcome.APPLIED);
  }

  @Test
  void badEnvelopeIsRefusedWithItsField() {
    WriteRequest noop = createCall("noop", "{}");
    assertRefused(Kind.INVALID, "procedure", createCall("missing", "{}"), SCANNER, "a");
    assertRefused(Kind.INVALID, "procedure", createCall("", "{}"), SCANNER, "a");
    assertRefused(Kind.INVALID, "version", createCall("create", "{}").withVersion(2), SCANNER, "a");
    assertRefused(Kind.INVALID, "args", createCall("noop", "[]"), SCANNER, "a");
    assertRefused(
        Kind.INVALID,
        "session",
        WriteRequest.createCall("a\0b", 1, "noop", noop.args()),
        SCANNER,
        "a");
    assertRefused(
        Kind.INVALID,
        "sequence",
        WriteRequest.createCall("session", 0, "noop", noop.args()),
        SCANNER,
        "a");
    assertRefused(Kind.INVALID, "requires", noop.withRequires(List.of(2000L)), SCANNER, "a");
    assertRefused(Kind.INVALID, "requires", noop.withRequires(List.of(975L)), SCANNER, "a");
    assertRefused(
        Kind.TOO_LARGE,
        "args",
        createCall("noop", "{`a`:`" + "x".repeat(1 << 20) + "`}"),
        SCANNER,
        "a");
  }

  private Write acceptCreate(String fields) throws WriteRefusedException {
    return store.accept(createCall("create", "{" + fields + "}"), SCANNER, "a");
  }

  private void assertRefused(
      Kind kind, String field, WriteRequest request, Caller caller, String site) {
    WriteRefusedException refusal =
        catchThrowableOfType(
            WriteRefusedException.class, () -> store.accept(request, caller, site));
    assertThat(refusal.getKind()).isEqualTo(kind);
    assertThat(refusal.getField()).isEqualTo(field);
  }
}
