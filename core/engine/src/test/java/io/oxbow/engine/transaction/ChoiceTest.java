package io.oxbow.engine.transaction;

import static io.oxbow.engine.TestStore.SCANNER;
import static io.oxbow.engine.TestStore.createCall;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.engine.TestStore;
import io.oxbow.engine.acceptance.FirstAcceptance;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.FeatureVersion;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteExtension;
import io.oxbow.engine.write.WriteRefusedException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A cut site makes calls that select from the jobs b, c, d and e, while headquarters changes them.
 */
final class ChoiceTest {
  private static final String TAKE_FIRST =
      """
      `check`: `jobs != []`,
      `update`: [{`delete`: {`partition`: `'a'`, `key`: `jobs[0].key`}}, {`result`: `jobs[0].id`}]
      """;
  private static final String SCAN_FIRST = "`let`: {`jobs`: `scan('a', 'job/', 1)`}, " + TAKE_FIRST;
  private static final String CHOOSE_FIRST =
      """
      `choose`: {`let`: {`jobs`: `scan('a', 'job/', 1)`}, `value`: `jobs[0].id`},
      `check`: `read('a', 'job/' + choice) != null`,
      `update`: [{`delete`: {`partition`: `'a'`, `key`: `'job/' + choice`}}, {`result`: `choice`}],
      `merge`: [{`reject`: {`code`: `choice_unavailable`}}]
      """;
  private static final String DELETE_ALL =
      """
      `let`: {`jobs`: `scan('a', 'job/', 100)`},
      `update`: [{`for`: `job`, `in`: `jobs`, `do`: [{`delete`: {`partition`: `'a'`, `key`: `job.key`}}]},
                 {`result`: `size(jobs)`}]
      """;

  private final TestStore store = new TestStore();

  static Stream<String> listSelectingBodies() {
    return Stream.of(
        SCAN_FIRST,
        CHOOSE_FIRST,
        "`let`: {`jobs`: `scan('a', 'job/', 100)`}, " + TAKE_FIRST,
        "`let`: {`jobs`: `lookup('a', 'by_state', ['open'], 1)`}, " + TAKE_FIRST,
        """
        `let`: {`jobs`: `scan('a', 'job/', 100).filter(job, read('a', 'hold/' + job.id) == null)`},
        `update`: [{`put`: {`partition`: `'a'`, `key`: `'hold/' + jobs[0].id`, `value`: {}}}, {`result`: `jobs[0].id`}]
        """,
        """
        `let`: {`jobs`: `scan('a', 'job/', 100)`, `given`: `get_field(read('a', 'given'), 'ids', [])`},
        `update`: [{`let`: {`id`: `jobs.filter(job, !(job.id in given))[0].id`}},
                   {`put`: {`partition`: `'a'`, `key`: `'given'`, `value`: {`ids`: `given + [id]`}}}, {`result`: `id`}]
        """,
        createMarkingBody("'use/' + ROW.id + '/2027-03-01'"),
        createMarkingBody("'label-' + ROW.value.barcode"),
        """
        `let`: {`rows`: `scan('a', 'job/', 100)`},
        `update`: [{`let`: {`best`: `rows.filter(row, rows.all(other, row.id <= other.id))[0]`}},
                   {`delete`: {`partition`: `'a'`, `key`: `best.key`}},
                   {`put`: {`partition`: `'a'`, `key`: `'last'`, `value`: {`barcode`: `best.value.barcode`}}},
                   {`result`: `best.id`}]
        """,
        """
        `check`: false,
        `merge`: [{`for`: `job`, `in`: `scan('a', 'job/', 2)`,
                   `update`: [{`delete`: {`partition`: `'a'`, `key`: `job.key`}}, {`result`: `job.id`}]}]
        """);
  }

  /** The result names no record, so only {@code markerKey} shows the choice. */
  private static String createMarkingBody(String markerKey) {
    return """
        `let`: {`jobs`: `scan('a', 'job/', 100).filter(job, read('a', %s) == null)`},
        `update`: [{`put`: {`partition`: `'a'`, `key`: `%s`, `value`: {}}}, {`result`: `'#' + jobs[0].id`}]
        """
        .formatted(markerKey.replace("ROW", "job"), markerKey.replace("ROW", "jobs[0]"));
  }

  @BeforeEach
  void createJobs() throws WriteRefusedException {
    store.commitCall("put_site", "{`site`:`a`,`subscriptions`:[`a`],`writable_partitions`:[`a`]}");
    store.commitCall(
        "register_index", "{`name`: `by_state`, `prefix`: `job/`, `fields`: [`value.state`]}");
    store.runIndexStep(store.catalog.getIndex("by_state"), 0);
    for (String id : List.of("b", "c", "d", "e")) {
      putJob(id, "open");
    }
  }

  @ParameterizedTest
  @MethodSource("listSelectingBodies")
  void lostRecordRejectsOnlyItsOwnCall(String body) throws WriteRefusedException {
    List<Write> writes = predictCalls(body, 3);
    deleteJob("b");
    assertThat(commitCalls(writes)).containsExactly("choice_unavailable", "c", "d");
  }

  @ParameterizedTest
  @MethodSource("listSelectingBodies")
  void earlierRecordChangesNoCall(String body) throws WriteRefusedException {
    List<Write> writes = predictCalls(body, 3);
    putJob("a", "open");
    assertThat(commitCalls(writes)).containsExactly("b", "c", "d");
  }

  @Test
  void recordThatHasLeftTheIndexRangeIsLost() throws WriteRefusedException {
    List<Write> writes =
        predictCalls("`let`: {`jobs`: `lookup('a', 'by_state', ['open'], 1)`}, " + TAKE_FIRST, 2);
    putJob("b", "paused");
    assertThat(Values.toJavaMap(store.commit(writes.getFirst()).getReason()))
        .containsEntry("code", "choice_unavailable")
        .containsEntry("details", Map.of("partition", "a", "key", "job/b"));
    assertThat(commitCalls(writes.subList(1, 2))).containsExactly("c");
  }

  @Test
  void reselectingCallsTakeTheFirstRecordOfTheCommitOrder() throws WriteRefusedException {
    List<Write> writes = predictCalls("`reselect`: true, " + SCAN_FIRST, 3);
    deleteJob("b");
    assertThat(commitCalls(writes)).containsExactly("c", "d", "e");
  }

  @Test
  void callsThatWereAcceptedBeforeTheUpgradeSelectAgain() throws WriteRefusedException {
    Catalog.Builder builder = store.catalog.toBuilder();
    builder.applyRecord(Catalog.createKey(FeatureVersion.KEY), store.csn, null);
    store.catalog = builder.build();
    TestStore.assertRejected(
        store.register("{`name`: `other`, " + CHOOSE_FIRST + "}"), FeatureVersion.NOT_FINALIZED);
    List<Write> writes = predictCalls(SCAN_FIRST, 2);
    store.commitCall(FeatureVersion.FINALIZE_PROCEDURE, "{`feature_version`: 2}");
    deleteJob("b");
    assertThat(commitCalls(writes)).containsExactly("c", "d");
  }

  @Test
  void checkOfTheTrueOrderStillSeesAPhantom() throws WriteRefusedException {
    List<Write> writes = predictCalls(SCAN_FIRST.replace("jobs != []", "jobs[0].id == 'b'"), 1);
    putJob("a", "open");
    assertThat(commitCalls(writes)).containsExactly("check_failed");
  }

  @Test
  void callThatStoresACountIsNotRunOnAPartOfItsRange() throws WriteRefusedException {
    List<Write> writes =
        predictCalls(
            """
            `let`: {`jobs`: `scan('a', 'job/', 100)`},
            `update`: [{`delete`: {`partition`: `'a'`, `key`: `jobs[size(jobs) - 1].key`}},
                       {`put`: {`partition`: `'a'`, `key`: `'queue'`, `value`: {`count`: `size(jobs) - 1`}}}]
            """,
            1);
    putJob("f", "open");
    assertThat(commitCalls(writes)).containsExactly("choice_unavailable");
  }

  @Test
  void callOnAWholeRangeTakesItsNewRecords() throws WriteRefusedException {
    List<Write> writes = predictCalls(DELETE_ALL, 1);
    putJob("a", "open");
    putJob("f", "open");
    deleteJob("c");
    assertThat(commitCalls(writes)).containsExactly("5");
  }

  @Test
  void lastRecordIsNotReplacedByANewOne() throws WriteRefusedException {
    for (String id : List.of("c", "d", "e")) {
      deleteJob(id);
    }
    List<Write> writes = predictCalls("`let`: {`jobs`: `scan('a', 'job/', 9)`}, " + TAKE_FIRST, 1);
    deleteJob("b");
    putJob("f", "open");
    assertThat(commitCalls(writes)).containsExactly("choice_unavailable");
  }

  @ParameterizedTest
  @MethodSource("listSelectingBodies")
  void resendKeepsTheAcknowledgedChoiceAlsoInTheNextVersion(String body)
      throws WriteRefusedException {
    String observations =
        FirstAcceptance.fromWrite(Catalog.EMPTY, predictCalls(body, 1).getFirst()).encode();
    putJob("a", "open");
    store.register("{`name`: `take`, `description`: `The next version`, " + body + "}");
    Write copy =
        FirstAcceptance.decode(observations)
            .applyTo(store.accept(createCall("take", "{}"), SCANNER, "a"), store.catalog, SCANNER);
    assertThat(commitCalls(List.of(copy.withPrediction(store.predict(copy))))).containsExactly("b");
  }

  @Test
  void forgedChoiceIsRejectedOrIgnored() throws WriteRefusedException {
    predictCalls(SCAN_FIRST, 0);
    Write call = store.accept(createCall("take", "{}"), SCANNER, "a");
    List<Write> writes = new ArrayList<>();
    for (String choice : List.of("", "\0\2ab", "\0\11_system\0x", "\0\7a\0other")) {
      writes.add(
          call.withExtension(WriteExtension.CHOICE, choice.getBytes(StandardCharsets.UTF_8)));
    }
    assertThat(commitCalls(writes))
        .containsExactly(
            "malformed_write", "malformed_write", "malformed_write", "choice_unavailable");
  }

  @Test
  void chooseCannotBeCombinedWithReselect() {
    assertThatThrownBy(() -> predictCalls("`reselect`: true, " + CHOOSE_FIRST, 0))
        .hasMessageContaining("args.definition.choose");
  }

  /** Registers the procedure, and returns calls whose effects are then taken back. */
  private List<Write> predictCalls(String body, int count) throws WriteRefusedException {
    assertThat(store.register("{`name`: `take`, " + body + "}").isSuccess()).isTrue();
    Map<RecordKey, byte[]> committed = new TreeMap<>(store.records);
    List<Write> writes = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      Write write = store.accept(createCall("take", "{}"), SCANNER, "a");
      writes.add(Write.wrap(write.withPrediction(store.predict(write)).getEncoded()));
      assertThat(writes.getLast().differsFromPrediction(store.commit(writes.getLast()))).isFalse();
    }
    store.records.clear();
    store.records.putAll(committed);
    return writes;
  }

  /** Returns each result, or the code of a rejection. */
  private List<String> commitCalls(List<Write> writes) {
    return writes.stream()
        .map(store::commit)
        .map(
            verdict ->
                verdict.isSuccess()
                    ? Values.toJava(verdict.getResult())
                    : Values.toJavaMap(verdict.getReason()).get("code"))
        .map(value -> String.valueOf(value).replace("#", ""))
        .toList();
  }

  /** The notes make the record large enough to be stored as a head and a body. */
  private void putJob(String id, String state) throws WriteRefusedException {
    store.commitCall(
        "put_records",
        "{`partition`: `a`, `records`: {`job/%s`: {`barcode`: `B-%1$s`, `state`: `%s`, `notes`: `%s`}}}"
            .formatted(id, state, "n".repeat(600)));
  }

  private void deleteJob(String id) throws WriteRefusedException {
    store.commitCall("put_records", "{`partition`: `a`, `records`: {`job/" + id + "`: null}}");
  }
}
