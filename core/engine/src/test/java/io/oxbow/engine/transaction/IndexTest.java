package io.oxbow.engine.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.engine.TestStore;
import io.oxbow.engine.catalog.IndexRecord;
import io.oxbow.engine.expression.ExecutionLimits;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.row.IndexEntries;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRefusedException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class IndexTest {
  private static final List<String> TEXTS = List.of("", "a", "a\0", "a\0b", "a\1", "ab", "é");
  private static final List<Long> NUMBERS = List.of(Long.MIN_VALUE, -1L, 0L, 200L, Long.MAX_VALUE);

  private final TestStore store = new TestStore();

  @BeforeEach
  void createPartition() throws WriteRefusedException {
    store.createPartition("a");
  }

  @Test
  void entriesFollowRandomWritesDuringAndAfterTheBuild() throws WriteRefusedException {
    Random random = new Random(1);
    store.register(
        """
        {`name`: `edit`, `parameters`: {`key`: `string`, `name`: `string`, `new_value`: `any`},
         `update`: [{`put`: {`partition`: `'a'`, `key`: `key`,
                             `value`: `set_field(read('a', key), name, new_value)`}}]}
        """);
    for (int step = 0; step < 1500; step++) {
      if (step == 100) {
        registerIndex("i", "[`value.text`, `value.number`]");
      }
      writeRandomly(random);
      if (step > 100 && step % 10 == 0 && getIndex().state() == IndexRecord.State.BUILDING) {
        store.runIndexStep(getIndex(), 3);
      }
      if (step > 100 && getIndex().state() == IndexRecord.State.READY) {
        assertThat(listIndexedKeys()).as("step %d", step).isEqualTo(computeExpectedKeys());
      }
    }
    assertThat(listIndexedKeys()).isNotEmpty();
    assertThat(store.records.keySet()).anyMatch(SplitRecords::isBodyKey);

    store.commitCall("drop_index", "{`name`: `i`}");
    while (store.catalog.getIndex("i") != null) {
      writeRandomly(random);
      store.runIndexStep(getIndex(), 3);
    }
    assertThat(store.records.keySet())
        .noneMatch(IndexEntries::isEntryKey)
        .noneMatch(key -> key.getPartition().equals("_indexes"));
  }

  @Test
  void changeOfAnIndexedFieldUsesOnlyTheHead() throws WriteRefusedException {
    registerIndex("i", "[`value.text`]");
    putRecord("k/1", Map.of("text", "old", "notes", "n".repeat(1000)));
    store.readKeys.clear();

    Execution execution =
        store.commitInline(
            "{`update`: [{`put`: {`partition`: `'a'`, `key`: `'k/1'`,"
                + " `value`: `set_field(read('a', 'k/1'), 'text', 'new')`}}]}");

    assertThat(store.readKeys).containsExactly("a/k/1");
    assertThat(execution.getEffectCount()).isEqualTo(3);
  }

  @Test
  void recordThatCannotBeIndexedIsStoredWithoutAnEntry() throws WriteRefusedException {
    registerIndex("i", "[`value.text`]");
    List<Object> values = List.of(List.of(), Map.of(), "t".repeat(IndexEntries.MAX_FIELD_BYTES));
    for (Object value : values) {
      assertThat(putRecord("k/1", Map.of("text", value)).getOutcome()).isEqualTo(Outcome.APPLIED);
      assertThat(listIndexedKeys()).isEmpty();
    }
  }

  @Test
  void entriesDoNotCountAgainstTheRecordLimit() throws WriteRefusedException {
    registerIndex("i", "[`value.text`]");
    List<String> keys =
        IntStream.range(0, ExecutionLimits.MAX_RECORDS)
            .mapToObj(index -> "`k/" + index + "`")
            .toList();
    store.register(
        """
        {`name`: `fill`, `parameters`: {`keys`: `list`}, `update`: [{`for`: `key`, `in`: `keys`,
         `do`: [{`put`: {`partition`: `'a'`, `key`: `key`, `value`: {`text`: `key`}}}]}]}
        """);

    store.commitCall("fill", "{`keys`: " + keys + "}");

    assertThat(listIndexedKeys()).hasSize(ExecutionLimits.MAX_RECORDS);
  }

  @Test
  void importOverManyLargeRecordsIsRejected() throws WriteRefusedException {
    // Records that precede the index have its field in their bodies.
    Map<String, Object> replacements = new TreeMap<>();
    for (int index = 0; index < 110; index++) {
      putRecord("k/" + index, Map.of("text", "a", "padding", "x".repeat(500_000)));
      replacements.put("k/" + index, Map.of("text", "b"));
    }
    registerIndex("i", "[`value.padding`]");

    Execution execution =
        commitCall("put_records", Map.of("partition", "a", "records", replacements));

    TestStore.assertRejected(execution, "limit_exceeded");
    assertThat(execution.toString()).contains("bytes read to update indexes");
    assertThat(putRecord("k/0", Map.of("text", "b")).getOutcome()).isEqualTo(Outcome.APPLIED);
  }

  @Test
  void writeWithTooManyEntriesIsRejected() throws WriteRefusedException {
    for (int index = 0; index < 32; index++) {
      registerIndex("i" + index, "[`value.n`]");
    }
    Map<String, Object> records = new TreeMap<>();
    for (int index = 0; index < 9000; index++) {
      records.put("k/" + index, Map.of("n", 1));
    }

    Execution execution = commitCall("put_records", Map.of("partition", "a", "records", records));

    TestStore.assertRejected(execution, "limit_exceeded");
    assertThat(execution.toString()).contains("index entries");
  }

  @Test
  void repeatedStepHasNoEffect() throws WriteRefusedException {
    putRecord("k/1", Map.of("text", "a"));
    registerIndex("i", "[`value.text`]");

    IndexStep step = store.runIndexStep(getIndex(), 1);

    assertThat(step.execute(store.catalog, store.records::get).getEffectCount()).isZero();
  }

  @Test
  void nameHasOneDefinitionUntilItsDropEnds() throws WriteRefusedException {
    registerIndex("i", "[`value.text`]");
    assertThat(registerIndex("i", "[`value.text`]").getOutcome()).isEqualTo(Outcome.APPLIED);
    TestStore.assertRejected(registerIndex("i", "[`value.other`]"), "index_exists");
    store.commitCall("drop_index", "{`name`: `i`}");
    TestStore.assertRejected(registerIndex("i", "[`value.text`]"), "index_exists");
    TestStore.assertRejected(store.commitCall("drop_index", "{`name`: `j`}"), "unknown_index");
  }

  @ParameterizedTest
  @ValueSource(strings = {"read('a', 'k')", "accept_time()", "site()", "write_id()", "key", "1 +"})
  void fieldMustDependOnlyOnTheRecord(String field) {
    assertThatThrownBy(() -> registerIndex("i", "[`value.text`, `" + field + "`]"))
        .isInstanceOf(WriteRefusedException.class)
        .hasMessageStartingWith("args.fields[1]");
  }

  private void writeRandomly(Random random) throws WriteRefusedException {
    String key = (random.nextInt(8) == 0 ? "other/" : "k/") + random.nextInt(20);
    String text = TEXTS.get(random.nextInt(TEXTS.size()));
    long number = NUMBERS.get(random.nextInt(NUMBERS.size()));
    String notes = "n".repeat(random.nextInt(600));
    switch (random.nextInt(6)) {
      case 0 -> putRecord(key, null);
      case 1, 2 -> putRecord(key, Map.of("text", text, "number", number, "notes", notes));
      case 3 -> commitCall("edit", Map.of("key", key, "name", "text", "new_value", text));
      case 4 -> commitCall("edit", Map.of("key", key, "name", "number", "new_value", number));
      default -> commitCall("edit", Map.of("key", key, "name", "notes", "new_value", notes));
    }
  }

  private List<RecordKey> computeExpectedKeys() {
    Function<RecordKey, Map<String, Object>> readRecord =
        key -> Values.toJavaMap(SplitRecords.readRecord(store.records::get, key));
    return store.records.keySet().stream()
        .filter(key -> key.startsWith(RecordKey.of("a", "k/")))
        .filter(key -> readRecord.apply(key).keySet().containsAll(List.of("text", "number")))
        .sorted(
            Comparator.comparing((RecordKey key) -> (String) readRecord.apply(key).get("text"))
                .thenComparing(key -> (Long) readRecord.apply(key).get("number")))
        .toList();
  }

  private List<RecordKey> listIndexedKeys() {
    return store.records.keySet().stream()
        .filter(IndexEntries::isEntryKey)
        .map(key -> IndexEntries.getRecordKey(getIndex(), key))
        .toList();
  }

  private IndexRecord getIndex() {
    return store.catalog.getIndex("i");
  }

  private Execution registerIndex(String name, String fields) throws WriteRefusedException {
    return store.commitCall(
        "register_index", "{`name`: `%s`, `prefix`: `k/`, `fields`: %s}".formatted(name, fields));
  }

  private Execution putRecord(String key, Map<String, ?> value) throws WriteRefusedException {
    return commitCall(
        "put_records", Map.of("partition", "a", "records", Collections.singletonMap(key, value)));
  }

  private Execution commitCall(String procedure, Map<String, ?> arguments)
      throws WriteRefusedException {
    return store.commitCall(procedure, Values.toJson(Values.fromJava(arguments)));
  }
}
