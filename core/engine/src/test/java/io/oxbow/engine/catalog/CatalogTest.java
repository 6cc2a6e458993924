package io.oxbow.engine.catalog;

import static io.oxbow.engine.TestStore.ADMIN;
import static io.oxbow.engine.TestStore.assertRejected;
import static io.oxbow.engine.TestStore.createCall;
import static io.oxbow.engine.TestStore.formatJson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.core.JsonFactory;
import io.oxbow.engine.TestStore;
import io.oxbow.engine.acceptance.WriteValidator;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRefusedException;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.runtime.ByteReader;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CatalogTest {
  private final TestStore store = new TestStore();

  @Test
  void pendingWriteRunsTheVersionThatItWasAcceptedWith() throws Exception {
    assertThat(formatJson(registerConstant(10).getResult()))
        .isEqualTo("{`name`:`constant`,`version`:1}");
    assertThat(registerConstant(10).getEffectCount()).isZero();
    WriteRequest request = createCall("constant", "{}");
    Write pending = store.accept(request, ADMIN, "hq");
    assertThat(formatJson(registerConstant(20).getResult())).contains("`version`:2");
    Write retry = store.accept(request, ADMIN, "hq");

    assertThat(formatJson(store.commit(pending).getResult())).isEqualTo("10");
    assertThat(formatJson(store.commit(retry).getResult())).isEqualTo("20");
    store.commitCall("open_procedure_version", "{`name`:`constant`,`version`:1}");
    assertThat(
            formatJson(store.commit(store.accept(request.withVersion(1), ADMIN, "hq")).getResult()))
        .isEqualTo("10");
    assertThat(retry.getContentHash()).isEqualTo(pending.getContentHash());
  }

  @Test
  void siteThatLacksAVersionDefersAndReadsItsRecord() throws Exception {
    putSite("a", "a", "`p`");
    Catalog earlier = store.catalog;
    registerConstant(10);
    Write write = store.accept(createCall("constant", "{}"), ADMIN, "a");
    store.catalog = earlier;
    assertThat(store.predict(write).getOutcome()).isEqualTo(Outcome.DEFERRED);
    assertThat(store.readKeys).containsExactly("_system/procedure/constant/1");
  }

  /** Release 0.6.0 had no built-in procedure of that name. */
  @Test
  void procedureKeepsWorkingOnceABuiltInOneHasItsName() throws Exception {
    WriteRequest registration =
        WriteValidator.compile(
            createCall(
                "register_procedure",
                "{`definition`: {`name`: `lift_restriction`, `update`: [{`result`: `7`}]}}"));

    Execution replayed = store.commit(Write.create(registration, ADMIN, "hq", 0, 4));

    assertThat(replayed.getOutcome()).isEqualTo(Outcome.APPLIED);
    Write call = store.accept(createCall("lift_restriction", "{}"), ADMIN, "hq");
    assertThat(formatJson(store.commit(call).getResult())).isEqualTo("7");
    Write builtInCall = store.accept(createCall("lift_restriction", "{`name`: `r`}"), ADMIN, "hq");
    TestStore.assertRejected(store.commit(builtInCall), "unknown_restriction");
  }

  @Test
  void badDefinitionIsRefused() {
    for (String definition :
        List.of(
            "{`name`:`noop`}",
            "{}",
            "{`name`:`a/b`}",
            "{`name`:`a`,`parameters`:{`x`:`float`}}",
            "{`name`:`a`,`parameters`:{`x`:{`type`:`int`,`min`:2,`max`:1}}}",
            "{`name`:`a`,`preconditions`:[{`field`:`x`,`message`:`m`,`check`:`read('p','k') == null`}]}")) {
      assertThatThrownBy(() -> store.register(definition))
          .isInstanceOf(WriteRefusedException.class)
          .hasMessageStartingWith("args.definition.");
    }
  }

  @Test
  void replicaSetKeepsOneSubscription() throws Exception {
    putSite("a", "set", "`q`,`P`");
    assertThat(putSite("a", "set", "`P`,`q`,`q`").getEffectCount()).isZero();
    assertThat(store.catalog.getSubscriptionVersion("set")).isOne();
    assertThat(store.catalog.getHeldPartitions("a"))
        .containsExactly("P", "_set.set", "_system", "q");
    assertRejected(putSite("b", "set", "`q`"), "subscription_mismatch");
    putSite("b", "set", "`P`,`q`");
    assertRejected(putSite("b", "other", "`P`,`q`"), "replica_set_immutable");
    putSite("b", "set", "`r`");
    assertThat(store.catalog.getHeldPartitions("a")).containsExactly("_set.set", "_system", "r");
    assertThatThrownBy(() -> putSite("hq", "set", "`r`")).isInstanceOf(WriteRefusedException.class);
  }

  @Test
  void putRecordsPutsAndDeletes() throws Exception {
    store.createPartition("p");
    store.commitCall("put_records", "{`partition`:`p`,`records`:{`a`:{`n`:1},`b`:{}}}");
    Execution execution =
        store.commitCall(
            "put_records", "{`partition`:`p`,`records`:{`b`:null,`c/d`:{`price`:1.50}}}");
    assertThat(formatJson(execution.getResult())).isEqualTo("{`count`:2}");
    assertThat(store.records.keySet())
        .containsExactly(RecordKey.of("p", "a"), RecordKey.of("p", "c/d"));
    assertThat(store.getRecord("p", "c/d")).isEqualTo("{`price`:1.50}");
    for (String records :
        List.of("{`a`:1}", "{``:{}}", "{`a`:" + "{`a`:".repeat(33) + "1" + "}".repeat(34))) {
      assertThatThrownBy(
              () -> store.commitCall("put_records", "{`partition`:`p`,`records`:" + records + "}"))
          .isInstanceOf(WriteRefusedException.class)
          .hasMessageStartingWith("args.records");
    }
  }

  @Test
  void storedProcedureRunsWithoutCelOnTheClassPath() throws Exception {
    registerConstant(10);
    List<URL> classPath = new ArrayList<>();
    for (Class<?> type :
        List.of(
            CatalogTest.class, Catalog.class, ByteReader.class, JsonFactory.class, Hashing.class)) {
      classPath.add(type.getProtectionDomain().getCodeSource().getLocation());
    }
    try (URLClassLoader loader =
        new URLClassLoader(classPath.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
      RecordKey key = ProcedureRecord.createKey("constant", 1);
      Object result =
          loader
              .loadClass(IsolatedNode.class.getName())
              .getMethod("runProcedure", byte[].class, byte[].class)
              .invoke(null, key.getEncoded(), store.records.get(key));
      assertThat(formatJson((byte[]) result)).isEqualTo("10");
    }
  }

  /** Loads a catalog from one record, then accepts and executes a call. */
  public static final class IsolatedNode {
    private IsolatedNode() {}

    public static byte[] runProcedure(byte[] key, byte[] value) throws WriteRefusedException {
      Catalog.Builder builder = Catalog.EMPTY.toBuilder();
      builder.applyRecord(RecordKey.wrap(key), 1, value);
      Catalog catalog = builder.build();
      WriteRequest request = WriteRequest.createCall("session", 1, "constant", Map.of());
      Write write =
          new WriteValidator()
              .validate(catalog, request, new Caller("p", "c", Role.SCANNER, "hq"), "hq", 0);
      return WriteExecutor.createForCommitGroup().execute(catalog, write, _ -> null).getResult();
    }
  }

  private Execution registerConstant(int value) throws WriteRefusedException {
    return store.register("{`name`:`constant`,`update`:[{`result`:" + value + "}]}");
  }

  private Execution putSite(String site, String replicaSet, String subscriptions)
      throws WriteRefusedException {
    return store.commitCall(
        "put_site",
        "{`site`:`%s`,`replica_set`:`%s`,`subscriptions`:[%s],`writable_partitions`:[]}"
            .formatted(site, replicaSet, subscriptions));
  }
}
