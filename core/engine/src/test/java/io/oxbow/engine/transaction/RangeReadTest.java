package io.oxbow.engine.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.TestStore;
import io.oxbow.engine.catalog.IndexRecord;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.WriteRefusedException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RangeReadTest {
  private final TestStore store = new TestStore();

  @BeforeEach
  void putRecords() throws WriteRefusedException {
    store.createPartition("a");
    store.commitCall(
        "register_index", "{`name`: `i`, `prefix`: `k/`, `fields`: [`value.group`, `value.n`]}");
    store.commitCall(
        "put_records",
        """
        {`partition`: `a`, `records`: {`k/1`: {`group`: `x`, `n`: 9}, `k/2`: {`group`: `xy`, `n`: 0},
         `k/é`: {`group`: `x`, `n`: -1, `notes`: `%s`}, `other`: {`group`: `x`, `n`: 0}}}
        """
            .formatted("n".repeat(500)));
  }

  @Test
  void scanListsWholeRecordsInKeyOrderAndNoHiddenRow() throws WriteRefusedException {
    assertResult("scan('a', 'k/', 1)", "[{`id`:`1`,`key`:`k/1`,`value`:{`group`:`x`,`n`:9}}]");
    assertResult("scan('a', '', 1000).map(r, r.key)", "[`k/1`,`k/2`,`k/é`,`other`]");
    assertResult("size(scan('a', 'k/é', 1)[0].value.notes)", "500");
    assertResult("scan('a', 'absent', 1)", "[]");
  }

  @Test
  void lookupNeedsAReadyIndexAndListsInItsOrder() throws WriteRefusedException {
    TestStore.assertRejected(evaluate("lookup('a', 'i', [], 1)"), "index_not_ready");
    TestStore.assertRejected(evaluate("lookup('a', 'j', [], 1)"), "unknown_index");

    buildIndex();

    assertResult("lookup('a', 'i', ['x'], 5).map(r, r.id)", "[`é`,`1`]");
    assertResult("lookup('a', 'i', ['x', 9], 5).map(r, r.value.n)", "[9]");
    assertResult("lookup('a', 'i', [], 2).map(r, r.id)", "[`é`,`1`]");
    assertThat(store.readKeys).contains("_system/index/i");
  }

  @Test
  void lookupRangeListsAHalfOpenRangeOfTheNextField() throws WriteRefusedException {
    buildIndex();
    assertResult("lookup_range('a', 'i', ['x'], -1, 9, 5).map(r, r.value.n)", "[-1]");
    assertResult("lookup_range('a', 'i', ['x'], 0, null, 5).map(r, r.value.n)", "[9]");
    assertResult("lookup_range('a', 'i', ['x'], null, 10, 5).map(r, r.value.n)", "[-1,9]");
    assertResult("lookup_range('a', 'i', [], 'xa', 'y', 5).map(r, r.id)", "[`2`]");
    assertResult(
        "lookup_range('a', 'i', ['x'], 9, 9, 5) + lookup_range('a', 'i', [], 9, 0, 5)", "[]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          scan('a', 'k/', 0)                 | evaluation_error
          scan('a', 'k/', 1001)              | evaluation_error
          scan('_system', '', 1)             | forbidden
          lookup('a', 'i', ['x', 1, 2], 1)   | evaluation_error
          lookup('a', 'i', [['x']], 1)       | evaluation_error
          lookup_range('a', 'i', ['x', 1], 1, 2, 1) | evaluation_error
          lookup_range('a', 'i', [], [1], null, 1)  | evaluation_error
          [1, 2, 3, 4, 5, 6, 7, 8, 9].map(x, [1, 2, 3, 4, 5, 6, 7, 8].map(y, scan('a', 'z', 1))) | limit_exceeded
          """)
  void invalidRangeReadIsRejected(String expression, String code) throws WriteRefusedException {
    buildIndex();
    TestStore.assertRejected(evaluate(expression), code);
  }

  @Test
  void rangeReadCannotFollowAChangeOfItsPartition() throws WriteRefusedException {
    TestStore.assertRejected(
        store.commitInline(
            "{`update`: [{`delete`: {`partition`: `'a'`, `key`: `'k/1'`}}, {`result`: `scan('a', 'k/', 1)`}]}"),
        "evaluation_error");
  }

  @Test
  void ruleWithARangeReadRejectsItsWrite() throws WriteRefusedException {
    store.register(
        "{`name`: `r`, `rule`: {`prefix`: `k/`}, `parameters`: {}, `check`: `scan('a', 'k/', 1) != []`}");
    TestStore.assertRejected(
        store.commitCall("put_records", "{`partition`: `a`, `records`: {`k/3`: {}}}"),
        "evaluation_error");
  }

  @Test
  void firstGapSkipsGapsThatAreTooShort() throws WriteRefusedException {
    String call =
        """
        first_gap([{'start': '2027-01-01T03:00:00Z', 'end': '2027-01-01T04:00:00Z'},\
         {'start': '2027-01-01T00:00:00Z', 'end': '2027-01-01T02:00:00Z'}],\
         '2027-01-01T01:00:00Z', '2027-01-01T06:00:00Z', %d * 60000000000)\
        """;
    assertResult(
        call.formatted(60), "{`end`:`2027-01-01T03:00:00Z`,`start`:`2027-01-01T02:00:00Z`}");
    assertResult(
        call.formatted(120), "{`end`:`2027-01-01T06:00:00Z`,`start`:`2027-01-01T04:00:00Z`}");
    assertResult(call.formatted(121) + " == null", "true");
  }

  private void buildIndex() {
    while (store.catalog.getIndex("i").state() == IndexRecord.State.BUILDING) {
      store.runIndexStep(store.catalog.getIndex("i"), 10);
    }
  }

  private Execution evaluate(String expression) throws WriteRefusedException {
    return store.commitInline("{`update`: [{`result`: `" + expression + "`}]}");
  }

  private void assertResult(String expression, String expected) throws WriteRefusedException {
    Execution execution = evaluate(expression);
    assertThat(execution.getOutcome()).as("%s", execution).isEqualTo(Outcome.APPLIED);
    assertThat(TestStore.formatJson(execution.getResult())).isEqualTo(expected);
  }
}
