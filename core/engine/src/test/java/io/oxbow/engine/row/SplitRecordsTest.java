package io.oxbow.engine.row;

import static io.oxbow.engine.TestStore.ADMIN;
import static io.oxbow.engine.TestStore.createCall;
import static io.oxbow.engine.TestStore.createInline;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.TestStore;
import io.oxbow.engine.acceptance.WriteValidator;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.engine.expression.ExecutionLimits;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRefusedException;
import io.oxbow.engine.write.WriteRequest;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SplitRecordsTest {
  private static final RecordKey KEY = RecordKey.of("a", "k0");
  private static final List<String> NAMES =
      List.of("", "hold", "holder", "holders", "location", "notes", "field_1", "field_12", "é");

  /**
   * Expressions over the records {@code r} and {@code s}, the name {@code n} and text {@code v}.
   */
  private static final List<String> EXPRESSIONS =
      List.of(
          "set_field(r, 'location', v)",
          "set_field(set_field(r, n, v), 'holder', get_field(r, 'location', null))",
          "set_field(r, n, v)",
          "set_field(s, n, v)",
          "set_field(r, n, get_field(s, n, 0))",
          "set_field({}, 'nested', size(s) < 4 ? s : dyn(0))",
          "remove_fields(r, ['holder', 'location'])",
          "remove_fields(r, [n])",
          "remove_fields({'location': v}, dyn(r))",
          "set_field(remove_fields(r, [n]), n, v)",
          "set_field(r, 'holder', r == s)",
          "set_field(r, 'holder', r == set_field(r, n, v))",
          "set_field(r, 'holder', dyn(r) in [1, {'location': v}])",
          "set_field(r, 'holder', n in r)",
          "set_field(r, 'holder', dyn(1) in r)",
          "set_field(r, 'holder', has(r.hold) || r.location == v)",
          "set_field(r, 'holder', r[n] == v || true)",
          "set_field(r, 'holder', size(r))",
          "set_field(r, 'holder', size([r, s][0]))",
          "set_field(r, 'holder', r.exists(name, name == n))",
          "set_field(r, 'holder', dyn(r) + 1)",
          "{'location': v}",
          "r",
          "s");

  private final TestStore store = new TestStore();

  @BeforeEach
  void createPartition() throws WriteRefusedException {
    store.createPartition("a");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 40})
  void smallChangeReadsAndWritesOnlyTheHead(int fieldCount) throws WriteRefusedException {
    registerUpdate(
        "move", "get_field(r, 'holder', null) == null ? set_field(r, 'location', v) : r");
    putRecord("k0", createRecord(fieldCount, 1000 / fieldCount));
    store.readKeys.clear();

    Execution move = callUpdate("move", "k0", "k0", "", "bay-2");

    assertThat(store.readKeys).containsExactly("a/k0");
    assertThat(countEffectBytes(move)).isLessThan(48);
  }

  @Test
  void changeOfAFieldThatNoProcedureNamesKeepsTheBody() throws WriteRefusedException {
    putRecord("k0", createRecord(40, 20));
    registerUpdate("set", "set_field(r, n, v)");
    registerUpdate("remove", "remove_fields(r, [n])");

    assertThat(countEffectBytes(callUpdate("set", "k0", "k0", "field_7", "x"))).isLessThan(48);
    assertThat(countEffectBytes(callUpdate("remove", "k0", "k0", "field_8", ""))).isLessThan(48);
    store.readKeys.clear();
    callUpdate("set", "k0", "k0", "field_7", "y");
    assertThat(store.readKeys).containsExactly("a/k0");

    int effectBytes = 0;
    for (int index = 0; index < 400; index++) {
      String value = "%20d".formatted(index);
      effectBytes += countEffectBytes(callUpdate("set", "k0", "k0", "field_" + index % 40, value));
    }
    assertThat(effectBytes / 400).isLessThan(400);
  }

  @Test
  void importOfAlmostTheSameRecordKeepsTheBody() throws WriteRefusedException {
    Map<String, Object> record = createRecord(40, 20);
    putRecord("k0", record);
    record.put("field_3", "changed");

    assertThat(countEffectBytes(putRecord("k0", record))).isLessThan(48);
  }

  @Test
  void wholeRecordIsSplitByItsFirstChange() throws WriteRefusedException {
    registerUpdate("move", "set_field(r, 'location', v)");
    store.records.put(KEY, Values.fromJava(createRecord(1, 1000)));

    assertThat(callUpdate("move", "k0", "k0", "", "bay-2").getEffectCount()).isEqualTo(2);
    assertThat(countEffectBytes(callUpdate("move", "k0", "k0", "", "bay-3"))).isLessThan(48);
  }

  @Test
  void version1WriteReadsAndStoresWhatItsReleaseDid() throws WriteRefusedException {
    Map<String, Object> record = createRecord(1, 1000);
    byte[] arguments = Values.fromJava(Map.of("partition", "a", "records", Map.of("k0", record)));
    WriteRequest put = WriteValidator.compile(createCall("put_records", Values.toJson(arguments)));
    store.readKeys.clear();

    store.commit(TestStore.createVersion1(put, ADMIN, Catalog.HEADQUARTERS));

    assertThat(store.readKeys).isEmpty();
    assertThat(store.records).containsExactly(Map.entry(KEY, Values.fromJava(record)));
  }

  @Test
  void headWithoutItsBodyGivesNoVerdict() throws WriteRefusedException {
    putRecord("k0", createRecord(1, 1000));
    store.records.remove(SplitRecords.getBodyKey(KEY));

    Execution execution = store.commitInline("{`update`:[{`result`:`read('a', 'k0')`}]}");

    assertThat(execution.getOutcome()).isEqualTo(Outcome.DEFERRED);
  }

  @Test
  void deletionOfManyLargeRecordsReadsABoundedAmountAndLeavesNoBody() throws WriteRefusedException {
    Map<String, Object> deletions = new HashMap<>();
    byte[] wholeRecord = Values.fromJava(createRecord(1, 500_000));
    for (int index = 0; index < 100; index++) {
      store.records.put(RecordKey.of("a", "j" + index), wholeRecord);
      deletions.put("j" + index, null);
    }
    putRecord("k0", createRecord(1, 1000));
    deletions.put("k0", null);
    store.readKeys.clear();

    putRecords(deletions);

    assertThat(store.readKeys).hasSizeLessThan(40);
    assertThat(store.records).isEmpty();
  }

  @Test
  void randomWritesGiveTheVerdictsAndRecordsOfWholeRecords() throws WriteRefusedException {
    Random random = new Random(1);
    int headOnlyCount = 0;
    for (int step = 0; step < 6000; step++) {
      // Procedures arrive late, so that heads predate some of the names that they use.
      if (step % 100 == 0 && step / 100 < EXPRESSIONS.size()) {
        registerUpdate("p" + step / 100, EXPRESSIONS.get(step / 100));
      }
      String key = "k" + random.nextInt(3);
      if (random.nextInt(5) == 0) {
        putRecord(key, random.nextInt(10) == 0 ? null : drawRecord(random));
        continue;
      }
      Execution execution =
          callUpdate(
              "p" + random.nextInt(Math.min(1 + step / 100, EXPRESSIONS.size())),
              key,
              "k" + random.nextInt(3),
              NAMES.get(random.nextInt(NAMES.size())),
              drawText(random));
      if (execution.getEffectCount() == 1
          && SplitRecords.isHead(execution.getEffectKey(0), execution.getEffectValue(0))) {
        headOnlyCount++;
      }
    }
    assertThat(headOnlyCount).isGreaterThan(1000);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "get_field(r, 'zone', 0) == 0",
        "set_field(r, 'zone', 0) != null",
        "remove_fields(r, ['zone', 'zones']) != null"
      })
  void stepLimitCountsTheColdFields(String condition) throws WriteRefusedException {
    putRecord("k0", createRecord(3000, 0));
    String innerLoop = "[%s0].all(j, %s)".formatted("0,".repeat(9), condition);
    assertSameLimit(250, count -> createLoop(count, innerLoop));
  }

  @Test
  void allocationLimitCountsTheColdFields() throws WriteRefusedException {
    putRecord("k0", createRecord(1, 100_000));
    assertSameLimit(250, count -> createLoop(count, "set_field(r, 'zone', 0) != null"));
  }

  @Test
  void recordSizeLimitCountsTheColdFields() throws WriteRefusedException {
    putRecord("k0", createRecord(1, ExecutionLimits.MAX_RECORD_BYTES - 100));
    assertSameLimit(
        200,
        length ->
            "{`update`:[{`put`:{`partition`:`'a'`,`key`:`'k0'`,`value`:"
                + "`set_field(read('a', 'k0'), 'zone', '%s')`}}]}".formatted("x".repeat(length)));
  }

  /** Bisects for the size at which an inline write exceeds a limit, comparing every attempt. */
  private void assertSameLimit(int maxSize, IntFunction<String> createBody)
      throws WriteRefusedException {
    int applied = 0;
    int rejected = maxSize;
    while (rejected - applied > 1) {
      int size = (applied + rejected) / 2;
      Execution execution = commitAndCompare(createInline(createBody.apply(size)));
      if (execution.getOutcome() == Outcome.APPLIED) {
        applied = size;
      } else {
        TestStore.assertRejected(execution, "limit_exceeded");
        rejected = size;
      }
    }
    assertThat(applied).isStrictlyBetween(0, maxSize - 1);
  }

  private static String createLoop(int count, String condition) {
    return "{`let`:{`r`:`read('a', 'k0')`},`update`:[{`result`:{`all`:`[%s0].all(i, %s)`}}]}"
        .formatted("0,".repeat(count), condition);
  }

  /** Commits {@code request}, and compares that with its execution on whole records. */
  private Execution commitAndCompare(WriteRequest request) throws WriteRefusedException {
    Write write = store.accept(request, ADMIN, Catalog.HEADQUARTERS);
    Map<RecordKey, byte[]> expectedRows = joinRecords(store.records);
    Execution expected =
        WriteExecutor.createForCommitGroup().execute(store.catalog, write, expectedRows::get);
    for (int index = 0; index < expected.getEffectCount(); index++) {
      byte[] value = expected.getEffectValue(index);
      expectedRows.compute(expected.getEffectKey(index), (_, _) -> value);
    }
    int earlierReadCount = store.readKeys.size();

    Execution actual = store.commit(write);

    assertThat(store.readKeys.subList(earlierReadCount, store.readKeys.size()))
        .doesNotHaveDuplicates();
    assertThat(actual.getOutcome()).isEqualTo(expected.getOutcome());
    assertThat(actual.getDetail()).isEqualTo(expected.getDetail());
    assertThat(joinRecords(store.records))
        .containsExactlyInAnyOrderEntriesOf(joinRecords(expectedRows));
    return actual;
  }

  /** Also checks that each body has a head. */
  private static Map<RecordKey, byte[]> joinRecords(Map<RecordKey, byte[]> rows) {
    Map<RecordKey, byte[]> records = new TreeMap<>(rows);
    records.keySet().removeIf(RecordKey::isInternal);
    rows.forEach(
        (key, row) -> {
          if (SplitRecords.isHead(key, row)) {
            records.put(key, SplitRecords.readRecord(rows::get, key));
            Values.validate(records.get(key));
            records.remove(SplitRecords.getBodyKey(key));
          }
        });
    assertThat(records.keySet()).noneMatch(SplitRecords::isBodyKey);
    return records;
  }

  private void registerUpdate(String name, String expression) throws WriteRefusedException {
    Execution registration =
        store.register(
            """
            {`name`:`%s`,`parameters`:{`key`:`string`,`other`:`string`,`n`:`string`,`v`:`string`},
             `let`:{`r`:`read('a', key)`,`s`:`read('a', other)`},
             `update`:[{`put`:{`partition`:`'a'`,`key`:`key`,`value`:`%s`}}]}
            """
                .formatted(name, expression));
    assertThat(registration.getOutcome()).isEqualTo(Outcome.APPLIED);
  }

  private Execution callUpdate(String procedure, String key, String other, String name, String text)
      throws WriteRefusedException {
    Map<String, Object> arguments = Map.of("key", key, "other", other, "n", name, "v", text);
    return commitAndCompare(createCall(procedure, Values.toJson(Values.fromJava(arguments))));
  }

  private Execution putRecord(String key, Map<String, Object> record) throws WriteRefusedException {
    Execution execution = putRecords(Collections.singletonMap(key, record));
    assertThat(SplitRecords.readRecord(store.records::get, RecordKey.of("a", key)))
        .isEqualTo(record == null ? null : Values.fromJava(record));
    return execution;
  }

  private Execution putRecords(Map<String, ?> records) throws WriteRefusedException {
    byte[] arguments = Values.fromJava(Map.of("partition", "a", "records", records));
    return commitAndCompare(createCall("put_records", Values.toJson(arguments)));
  }

  private static Map<String, Object> createRecord(int fieldCount, int textLength) {
    Map<String, Object> record = new HashMap<>(Map.of("location", "bay-1"));
    for (int index = 0; index < fieldCount; index++) {
      record.put("field_" + index, "x".repeat(textLength));
    }
    return record;
  }

  private static Map<String, Object> drawRecord(Random random) {
    Map<String, Object> record = createRecord(random.nextInt(3) * 20, 10);
    NAMES.stream()
        .filter(_ -> random.nextBoolean())
        .forEach(name -> record.put(name, drawText(random)));
    return record;
  }

  private static String drawText(Random random) {
    return "t".repeat(random.nextInt(6) == 0 ? 100 * random.nextInt(8) : random.nextInt(3));
  }

  private static int countEffectBytes(Execution execution) {
    assertThat(execution.getEffectCount()).isPositive();
    int byteCount = 0;
    for (int index = 0; index < execution.getEffectCount(); index++) {
      byteCount += execution.getEffectValue(index).length;
    }
    return byteCount;
  }
}
