package io.oxbow.engine.procedure;

import static io.oxbow.engine.TestStore.assertRejected;
import static io.oxbow.engine.TestStore.formatJson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.oxbow.engine.TestStore;
import io.oxbow.engine.acceptance.WriteValidator;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRefusedException;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.runtime.MalformedDataException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProcedureTest {
  private final TestStore store = new TestStore();

  @Test
  void documentedExampleAppliesThenMergesThenRejects() throws Exception {
    String page = Files.readString(Path.of("../../docs/developers/procedures.md"));
    int start = page.indexOf("```json") + "```json".length();
    store.register(page.substring(start, page.indexOf("```", start)));
    String args = "{`partition`:`p`,`forklift`:`F1`,`driver`:`ada`,`alternatives`:[`F2`]}";

    assertThat(store.commitCall("borrow_forklift", args).getOutcome()).isEqualTo(Outcome.APPLIED);
    Execution second = store.commitCall("borrow_forklift", args);
    assertThat(second.getOutcome()).isEqualTo(Outcome.MERGED);
    assertThat(formatJson(second.getResult())).isEqualTo("{`forklift`:`F2`}");
    assertThat(store.getRecord("p", "loan/F2"))
        .isEqualTo("{`driver`:`ada`,`since`:`2027-01-15T08:00:00.500Z`}");
    assertThat(formatJson(store.commitCall("borrow_forklift", args).getReason()))
        .isEqualTo(
            "{`code`:`forklift_taken`,`details`:{`driver`:`ada`},`message`:`F1 is with ada`}");
  }

  @Test
  void readsSeeOwnWritesAndReachTheReaderOnce() throws Exception {
    store.createPartition("p");
    store.commitCall("put_records", "{`partition`:`p`,`records`:{`link`:{`to`:`target`}}}");
    store.readKeys.clear();
    Execution execution =
        store.commitInline(
            """
            {`check`: `read('p', read('p', 'link').to) == null`,
             `update`: [{`put`: {`partition`: `'p'`, `key`: `'new'`, `value`: {`n`: 1}}},
                        {`put`: {`partition`: `'p'`, `key`: `'new'`, `value`: {`n`: `read('p', 'new').n + 1`}}},
                        {`delete`: {`partition`: `'p'`, `key`: `'link'`}},
                        {`result`: [`read('p', 'link')`, 2.5]}]}
            """);
    assertThat(store.readKeys).containsExactly("p/link", "p/target", "p/new");
    assertThat(execution.getEffectCount()).isEqualTo(2);
    assertThat(formatJson(execution.getResult())).isEqualTo("[null,2.5]");
    assertThat(store.getRecord("p", "new")).isEqualTo("{`n`:2}");
    assertThat(store.getRecord("p", "link")).isNull();
  }

  @Test
  void firstFallbackWhoseCheckHoldsDecides() throws Exception {
    Execution execution =
        store.commitInline(
            "{`check`:false,`merge`:[{`check`:`1 > 2`,`reject`:{`code`:`never`}},"
                + "{`for`:`n`,`in`:[1,2,3],`check`:`n > 1`,`update`:[{`result`:`n`}]},{`update`:[]}]}");
    assertThat(execution.getOutcome()).isEqualTo(Outcome.MERGED);
    assertThat(formatJson(execution.getResult())).isEqualTo("2");
    assertRejected(store.commitInline("{`check`:`false`}"), "check_failed");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      set_field(null, 'a', 1)                                   | {`a`:1}
      set_field({'a': 1, 'c': 3}, 'b', [2])                     | {`a`:1,`b`:[2],`c`:3}
      set_field({'a': 1, 'c': 3}, 'a', 'x')                     | {`a`:`x`,`c`:3}
      [get_field(null, 'a', 7), get_field({'a': null}, 'a', 7)] | [7,null]
      [min(1, -2), max(1, -2)]                                  | [-2,1]
      epoch_nanos('1970-01-01T01:00:01.5+01:00')                | 1500000000
      utc_days('2028-02-28T23:00:00Z', '2028-03-01T00:00:00Z')  | [`2028-02-28`,`2028-02-29`]
      utc_days('2028-02-28T23:00:00Z', '2028-02-28T23:00:00Z')  | []
      {'b': 1, 'a' + '': 2}.map(key, key)                       | [`a`,`b`]
      """)
  void oxbowFunctionsGiveTheDocumentedValues(String expression, String expected) throws Exception {
    assertThat(
            formatJson(
                store.commitInline("{`update`:[{`result`:`" + expression + "`}]}").getResult()))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      check                | column 4       | {`check`:`1 +`}
      check                | type bool      | {`check`:`1`}
      check                | undeclared     | {`check`:`missing`}
      check                | subset         | {`check`:`1.5 > 1.0`}
      check                | subset         | {`check`:`'a'.matches('a')`}
      check                | subset         | {`check`:`int == int`}
      update               | a list         | {`update`:`1`}
      update[0]            | one step       | {`update`:[{`print`:1}]}
      update[0].put.key    | a string       | {`update`:[{`put`:{`partition`:`'p'`,`value`:{}}}]}
      merge[0]             | exactly one    | {`merge`:[{`check`:`true`}]}
      merge[0].retry_with.x| is not one of  | {`merge`:[{`retry_with`:{`x`:1}}]}
      parameters           | is not one of  | {`parameters`:{}}
      """)
  void badInlineBodyIsRefusedWithItsField(String field, String message, String body) {
    WriteRefusedException refusal =
        catchThrowableOfType(WriteRefusedException.class, () -> store.commitInline(body));
    assertThat(refusal.getField()).isEqualTo(field);
    assertThat(refusal).hasMessageContaining(message);
  }

  @Test
  void expressionTooDeepForAProgramIsRefused() {
    for (String check :
        new String[] {
          "1" + " - 1".repeat(2000) + " > 0",
          "!".repeat(8000) + "true",
          "(".repeat(4000) + "true" + ")".repeat(4000)
        }) {
      assertThatThrownBy(() -> store.commitInline("{`check`:`" + check + "`}"))
          .isInstanceOf(WriteRefusedException.class);
    }
  }

  @Test
  void everyResourceIsLimitedAndTheExecutorStaysUsable() throws Exception {
    String digits = "[0,1,2,3,4,5,6,7,8,9]";
    assertLimitExceeded(
        "step count",
        "{`check`:`" + (digits + ".all(n, ").repeat(9) + "true" + ")".repeat(9) + " || true`}");
    assertLimitExceeded(
        "allocated byte count", buildRepeatedLet("'0123456789'", "text + text", 40, "[]"));
    String put = "[{`put`:{`partition`:`'p'`,`key`:`'k'`,`value`:{`v`:`text`}}}]";
    assertLimitExceeded("record size", buildRepeatedLet("'0123456789'", "text + text", 16, put));
    assertLimitExceeded("record depth", buildRepeatedLet("1", "dyn([text])", 32, put));
    assertLimitExceeded(
        "result size", buildRepeatedLet("'0123456789'", "text + text", 13, "[{`result`:`text`}]"));
    assertLimitExceeded(
        "written byte count",
        buildRepeatedLet(
            "'0123456789'",
            "text + text",
            15,
            "[{`for`:`key`,`in`:`utc_days('2027-01-01T00:00:00Z', '2027-02-01T00:00:00Z')`,`do`:"
                + put.replace("'k'", "key")
                + "}]"));
    assertLimitExceeded(
        "record count",
        "{`check`:`utc_days('2020-01-01T00:00:00Z', '2027-01-01T00:00:00Z').all(day, read('p', day) == null)`}");
    assertThat(store.records).isEmpty();
    assertThat(store.commitInline("{`update`:" + put.replace("text", "1") + "}").getEffectCount())
        .isOne();
  }

  @Test
  void programOfAnEarlierFormatKeepsItsLimitOfRecords() throws Exception {
    String reads = "{`check`:`" + listDays(2025) + ".all(day, read('p', day) == null)`}";
    WriteRequest request = WriteValidator.compile(TestStore.createInline(reads));
    Map<String, Object> program = Values.toJavaMap(request.program());
    program.put("format", 4);
    Write logged =
        store.accept(request.withProgram(Values.fromJava(program)), TestStore.ADMIN, "hq");

    assertThat(store.commitInline(reads).getOutcome()).isEqualTo(Outcome.APPLIED);
    assertRejected(store.commit(logged), "limit_exceeded");
    assertThat(store.commitInline(reads).getOutcome()).isEqualTo(Outcome.APPLIED);
  }

  @Test
  void writeOfManyRecordsReadsItsOwnChanges() throws Exception {
    String loop =
        "{`for`:`day`,`in`:`%s`,`do`:[{`put`:{`partition`:`'p'`,`key`:`day`,`value`:{`n`:`get_field(read('p', day), 'n', 0) + 1`}}}]}";
    String twice = "{`update`:[" + loop + "," + loop + "]}";
    for (int round = 1; round <= 2; round++) {
      assertThat(store.commitInline(twice.replace("%s", listDays(2022))).getEffectCount())
          .isEqualTo(731);
      for (String day : List.of("2020-01-01", "2020-02-02", "2021-12-31")) {
        assertThat(store.getRecord("p", day)).isEqualTo("{`n`:" + 2 * round + "}");
      }
    }
    assertLimitExceeded("written record count", twice.replace("%s", listDays(2023)));
  }

  /** Returns the expression of the days from 2020 until {@code endYear}. */
  private static String listDays(int endYear) {
    return "utc_days('2020-01-01T00:00:00Z', '" + endYear + "-01-01T00:00:00Z')";
  }

  @Test
  void manyNodesUnderOneLongKeyLinkInBoundedMemory() throws Exception {
    String value = "{`" + "k".repeat(40_000) + "`:[" + "[],".repeat(20_000) + "[]]}";
    assertLimitExceeded("result size", "{`update`:[{`result`:" + value + "}]}");
  }

  @Test
  void errorAfterAPutLeavesNoEffect() throws Exception {
    assertRejected(
        store.commitInline(
            "{`update`:[{`put`:{`partition`:`'p'`,`key`:`'k'`,`value`:{}}},{`result`:`1 / 0`}]}"),
        "evaluation_error");
    assertRejected(
        store.commitInline("{`update`:[{`put`:{`partition`:`'p'`,`key`:`'k'`,`value`:1}}]}"),
        "evaluation_error");
  }

  @Test
  void storageErrorIsNeverAVerdict() throws Exception {
    Write write =
        store.accept(
            TestStore.createInline("{`check`:`read('p', 'k') == null || true`}"),
            TestStore.ADMIN,
            "hq");
    MalformedDataException damage = new MalformedDataException("checksum mismatch");
    assertThatThrownBy(
            () ->
                WriteExecutor.createForCommitGroup()
                    .execute(
                        store.catalog,
                        write,
                        _ -> {
                          throw damage;
                        }))
        .isSameAs(damage);
  }

  private void assertLimitExceeded(String quantity, String body) throws WriteRefusedException {
    Execution execution = store.commitInline(body);
    assertRejected(execution, "limit_exceeded");
    assertThat(formatJson(execution.getReason())).contains(quantity);
  }

  private static String buildRepeatedLet(String initial, String next, int count, String update) {
    String repeats = String.join(",", Collections.nCopies(count, "{`text`:`" + next + "`}"));
    return "{`let`:[{`text`:`" + initial + "`}," + repeats + "],`update`:" + update + "}";
  }
}
