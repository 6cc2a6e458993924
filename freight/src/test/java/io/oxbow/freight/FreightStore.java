package io.oxbow.freight;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.Caller;
import io.oxbow.engine.Catalog;
import io.oxbow.engine.Execution;
import io.oxbow.engine.Outcome;
import io.oxbow.engine.PartitionSet;
import io.oxbow.engine.RecordKey;
import io.oxbow.engine.Role;
import io.oxbow.engine.SiteRecord;
import io.oxbow.engine.Write;
import io.oxbow.engine.WriteExecutor;
import io.oxbow.engine.WriteRefusedException;
import io.oxbow.engine.WriteRequest;
import io.oxbow.engine.WriteValidator;
import io.oxbow.engine.value.Values;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Runs freight writes over a map. JSON in tests uses single quotes. */
final class FreightStore {
  private static final PartitionSet PARTITIONS = new PartitionSet(List.of("site", "region"));
  private static final Catalog CATALOG =
      FreightPack.createCatalog(List.of(new SiteRecord("site", "site", PARTITIONS, PARTITIONS, 0)));
  private static final Caller SCANNER = new Caller("scanner", "credential", Role.SCANNER, "site");

  final Map<RecordKey, byte[]> records = new TreeMap<>();
  private final WriteValidator validator = new WriteValidator();
  private final WriteExecutor executor = WriteExecutor.createForCommitGroup();
  private long sequence;

  static Object parseJson(String json) {
    return Values.toJava(Values.fromJson(json.replace('\'', '"')));
  }

  /** {@code fields} are the arguments without braces. The partition defaults to the site's. */
  Execution execute(String procedure, String fields) throws WriteRefusedException {
    Map<String, Object> args = Values.toJavaMap(Values.fromJava(parseJson("{" + fields + "}")));
    args.putIfAbsent("partition", "site");
    Write write =
        validator.validate(
            CATALOG,
            WriteRequest.createCall("session", ++sequence, procedure, args),
            SCANNER,
            "site",
            0);
    Execution execution = executor.execute(CATALOG, write, records::get);
    for (int index = 0; index < execution.getEffectCount(); index++) {
      byte[] value = execution.getEffectValue(index);
      records.compute(execution.getEffectKey(index), (key, previous) -> value);
    }
    return execution;
  }

  void assertApplied(String procedure, String fields) throws WriteRefusedException {
    Execution execution = execute(procedure, fields);
    assertThat(execution.getOutcome()).as("%s", execution).isEqualTo(Outcome.APPLIED);
  }

  void assertResult(String procedure, String fields, Outcome outcome, String result)
      throws WriteRefusedException {
    Execution execution = execute(procedure, fields);
    assertThat(execution.getOutcome()).as("%s", execution).isEqualTo(outcome);
    assertThat(Values.toJava(execution.getResult())).isEqualTo(parseJson(result));
  }

  void assertRejected(String procedure, String fields, String code, String details)
      throws WriteRefusedException {
    Execution execution = execute(procedure, fields);
    assertThat(execution.getOutcome()).as("%s", execution).isEqualTo(Outcome.CONFLICT);
    assertThat(execution.getEffectCount()).isZero();
    assertThat(Values.toJavaMap(execution.getReason()))
        .containsEntry("code", code)
        .containsEntry("details", parseJson(details));
  }

  Object getRecord(String partition, String key) {
    byte[] value = records.get(RecordKey.of(partition, key));
    return value == null ? null : Values.toJava(value);
  }

  void assertRecord(String partition, String key, String json) {
    assertThat(getRecord(partition, key)).isEqualTo(parseJson(json));
  }

  void putRecord(String partition, String key, String json) {
    records.put(RecordKey.of(partition, key), Values.fromJava(parseJson(json)));
  }
}
