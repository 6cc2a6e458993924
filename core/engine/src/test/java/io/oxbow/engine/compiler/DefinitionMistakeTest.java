package io.oxbow.engine.compiler;

import static io.oxbow.engine.TestStore.assertRejected;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.engine.TestStore;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.schedule.Seal;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRefusedException;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What an author is told about a mistake, at the registration or when a call fails. */
final class DefinitionMistakeTest {
  private static final String INDEX = "{`name`: `i`, `prefix`: `k/`, `fields`: [`value.n`]}";
  private static final String LOOKUP =
      "{`name`: `find`, `let`: {`rows`: `lookup('a', 'i', [], 1)`}}";
  private static final String SCHEDULE =
      "{`name`: `start`, `update`: [{`if`: true, `then`: [{`schedule`: {`procedure`: `%s`, `args`: {}, `at`: `accept_time()`}}]}]}";

  private final TestStore store = new TestStore();

  @BeforeEach
  void createSite() throws WriteRefusedException {
    store.commitCall(
        "put_site",
        "{`site`:`a`,`subscriptions`:[`a`],`writable_partitions`:[`a`],`nodes`:[`a1`]}");
  }

  @Test
  void registrationNeedsItsIndexesUnlessTheyAreOptional() throws WriteRefusedException {
    assertRejected(store.register(LOOKUP), "unknown_index");
    assertSuccess(store.register(LOOKUP.replace("`let`", "`optional_indexes`: [`i`], `let`")));
    store.commitCall("register_index", INDEX);
    assertSuccess(store.register(LOOKUP));
  }

  @Test
  void registrationNeedsTheProceduresThatItSchedules() throws WriteRefusedException {
    assertRejected(store.register(SCHEDULE.formatted("finish")), "unknown_procedure");
    assertSuccess(store.register(SCHEDULE.formatted("start")));
    store.register("{`name`: `finish`, `role`: `scheduler`}");
    assertSuccess(store.register(SCHEDULE.formatted("finish")));
  }

  @Test
  void indexStaysUntilNoCallThatUsesItCanBePending() throws WriteRefusedException {
    store.commitCall("register_index", INDEX);
    store.register(LOOKUP);
    assertRejected(store.commitCall("drop_index", "{`name`: `i`}"), "index_in_use");
    store.register("{`name`: `find`}");
    assertThat(Values.toJavaMap(store.commitCall("drop_index", "{`name`: `i`}").getReason()))
        .hasEntrySatisfying("message", text -> assertThat(text).asString().endsWith("calls at a"));

    store.records.put(Seal.createKey("a"), new Seal(2, Map.of(), 0, store.csn, 0).encode());
    assertSuccess(store.commitCall("drop_index", "{`name`: `i`}"));
  }

  @Test
  void forcedDropIgnoresItsUsers() throws WriteRefusedException {
    store.commitCall("register_index", INDEX);
    store.register(LOOKUP);
    assertSuccess(store.commitCall("drop_index", "{`name`: `i`, `force`: true}"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {`for`: `x`, `in`: [1], `do`: [{`let`: {`n`: `n - x`}}, {`result`: `n`}]}                           | do[0].let.n cannot update
          {`for`: `x`, `in`: [1], `do`: [{`if`: true, `then`: [{`let`: {`n`: `n + 1`}}, {`result`: `n`}]}]}   | then[0].let.n cannot update
          {`for`: `x`, `in`: [1], `do`: [{`let`: {`n`: `max(n, x)`}}, {`result`: `n`}]}, {`result`: `n`}      | do[0].let.n cannot update
          {`for`: `x`, `in`: [1], `do`: [{`let`: {`n`: `x`}}]}                                                | do[0].let.n has no effect
          {`if`: `n > 0`, `then`: [{`let`: {`n`: 0}}]}, {`result`: `n`}                                       | then[0].let.n has no effect
          """)
  void letThatWasMeantAsAnAssignmentIsRefused(String steps, String problem) {
    assertThatThrownBy(() -> registerSteps(steps)).hasMessageContaining(problem);
  }

  @Test
  void letCanHideAVariableForItsOwnSteps() throws WriteRefusedException {
    assertSuccess(
        registerSteps(
            "{`for`: `x`, `in`: [1], `do`: [{`let`: [{`n`: `max(n, x)`}, {`n`: `n + 1`}]}, {`result`: `n`}]}"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {`result`: `read('a', 'k/2').lot`}                                         | update[0].result: map has no key 'lot', in the record k/2 of a | k/2
          {`let`: {`lots`: `scan('a', 'k/', 9).filter(r, true).map(r, r.value.lot)`}} | update[0].let.lots: map has no key 'lot', in the record k/2 of a | k/2
          {`for`: `r`, `in`: `scan('a', 'k/', 9)`, `do`: [{`if`: `r.value.n * 2 > 0`}]} | update[0].do[0].if: expected an int, found decimal, in the record k/2 of a | k/2
          {`result`: `read('a', 'k/3').lot`}                                         | update[0].result: expected a map, found null; the write found no k/3 in a | k/3
          {`result`: 1}, {`result`: `1 / (n - n)`}                                   | update[1].result: division of 1 by zero |
          """)
  void evaluationErrorNamesItsStatementAndItsRecord(String steps, String message, String key)
      throws WriteRefusedException {
    store.commitCall(
        "put_records",
        "{`partition`: `a`, `records`: {`k/1`: {`lot`: 1, `n`: 1}, `k/2`: {`n`: 2.5, `notes`: `%s`}}}"
            .formatted("n".repeat(600)));
    registerSteps(steps);

    Map<String, Object> reason = Values.toJavaMap(store.commitCall("run", "{}").getReason());
    String path = message.substring(0, message.indexOf(':'));
    assertThat(reason)
        .containsEntry("message", message)
        .containsEntry(
            "details",
            key == null
                ? Map.of("path", path)
                : Map.of("path", path, "partition", "a", "key", key));
  }

  private Execution registerSteps(String steps) throws WriteRefusedException {
    return store.register("{`name`: `run`, `let`: {`n`: 5}, `update`: [" + steps + "]}");
  }

  private static void assertSuccess(Execution execution) {
    assertThat(execution.isSuccess()).as("%s", execution).isTrue();
  }
}
