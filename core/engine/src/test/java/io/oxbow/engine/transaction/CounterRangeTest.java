package io.oxbow.engine.transaction;

import static io.oxbow.engine.TestStore.ADMIN;
import static io.oxbow.engine.TestStore.encodeJson;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.TestStore;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.engine.record.CounterRange;
import io.oxbow.engine.record.CounterReader;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.value.CounterShift;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRefusedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares every shift within a reported range with an untraced execution on the shifted record.
 */
final class CounterRangeTest {
  private static final RecordKey KEY = RecordKey.of("a", "counter");
  private static final byte[] FIELD_NAME = Values.fromJava("n");
  private static final String INCREMENT = "set_field(r, 'n', r.n + 3)";

  /** They cross the comparisons' constants, the sizes of the encoding, and the limits of a long. */
  private static final long[] COUNTERS =
      LongStream.concat(
              LongStream.rangeClosed(-2, 12),
              LongStream.of(
                  110, 112, 20_000, Long.MAX_VALUE - 4, Long.MAX_VALUE - 1, Long.MIN_VALUE))
          .toArray();

  private final TestStore store = new TestStore();
  private final WriteExecutor executor = WriteExecutor.createForSite();

  private static final class Reader implements CounterReader {
    private final byte[] record;
    private CounterRange range;

    Reader(byte[] record) {
      this.record = record;
    }

    @Override
    public byte[] read(RecordKey key) {
      return key.equals(KEY) ? record : null;
    }

    @Override
    public List<RecordKey> listKeys(RecordKey start, RecordKey end, int limit) {
      return List.of(KEY);
    }

    @Override
    public boolean isTracing() {
      return true;
    }

    @Override
    public boolean isCounterCandidate(RecordKey key) {
      return key.equals(KEY);
    }

    @Override
    public void acceptCounterRange(RecordKey key, CounterRange acceptedRange) {
      range = acceptedRange;
    }
  }

  @BeforeEach
  void createPartition() throws WriteRefusedException {
    store.createPartition("a");
  }

  /** The columns are the check, the counter's new record, another record's field and the result. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          true  ; true ; $ ; 1 ; 1
          true  ; r != null && r.n >= 5 ; set_field(r, 'n', r.n - 5) ; r.other ; r.other
          true  ; 7 > get_field(r, 'n', 0) + 2 + 1 ; $ ; 1 ; 1
          true  ; r.n != 4 && r.n < 9 ; set_field($, 'added', 1) ; r.n > 6 ; r.n == 2
          true  ; (r.n > 3 ? r.n : r.n + 100) > 6 ; $ ; 1 ; 1
          true  ; r['n'] - 1 <= 8 ; set_field(set_field(r, 'm', 0), 'n', 1 + r.n) ; 1 ; 1
          false ; true ; $ ; r.n ; 1
          false ; true ; $ ; 1 ; r.n
          false ; true ; $ ; 1 ; r
          false ; true ; $ ; [r] ; 1
          false ; true ; set_field(r, 'n', r.n + r.n) ; 1 ; 1
          false ; true ; set_field(r, 'n', 9 - r.n) ; 1 ; 1
          false ; true ; set_field(r, 'n', r.other + 1) ; 1 ; 1
          false ; true ; set_field($, 'copy', r.n) ; 1 ; 1
          false ; true ; set_field(null, 'n', r.n + 1) ; 1 ; 1
          false ; r.n % 2 == 0 ; $ ; 1 ; 1
          false ; r.n in [3, 4] ; $ ; 1 ; 1
          false ; string(r.n) != '3' ; $ ; 1 ; 1
          false ; r != {'n': 3, 'other': 1} ; $ ; 1 ; 1
          false ; r.exists(name, r[name] == 5) ; $ ; 1 ; 1
          false ; r.n + 9223372036854775800 > 0 || true ; $ ; 1 ; 1
          false ; scan('a', 'c', 1)[0].value.n > 3 ; $ ; 1 ; 1
          """)
  void shiftWithinTheRangeEqualsAnExecution(
      boolean expectsRange, String check, String record, String other, String result)
      throws WriteRefusedException {
    Write write = registerCall(check, record.replace("$", INCREMENT), other, result);

    int shiftCount = 0;
    for (long counter : COUNTERS) {
      Reader reader = new Reader(createRecord(counter));
      Execution traced = executor.execute(store.catalog, write, reader);
      assertThat(describeShifted(traced, 0)).isEqualTo(describeExecution(write, counter));
      for (long shifted : reader.range == null ? new long[0] : COUNTERS) {
        long delta = shifted - counter;
        if (delta != 0
            && delta >= -reader.range.maxDecrease()
            && delta <= reader.range.maxIncrease()) {
          assertThat(reader.range.fieldIndex()).isEqualTo(0);
          assertThat(describeShifted(traced, delta))
              .as("from %d to %d", counter, shifted)
              .isEqualTo(describeExecution(write, shifted));
          shiftCount++;
        }
      }
    }
    assertThat(shiftCount > 0).isEqualTo(expectsRange);
  }

  /** The columns are as above, and {@code #} adds to the field {@code other} too. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          true  ; r.n > 2 ; # ; 1 ; 1
          true  ; true ; r.n > 0 ? $ : # ; 1 ; 1
          false ; true ; $ ; 1 ; 1
          false ; r.other < 9 ; # ; 1 ; 1
          false ; r.other < r.n ; # ; 1 ; 1
          false ; true ; # ; r.other ; 1
          false ; true ; # ; 1 ; r.other
          false ; true ; set_field($, 'other', 1 + 1) ; 1 ; 1
          false ; true ; set_field(set_field(r, 'n', r.n + r.other), 'other', r.other + 1) ; 1 ; 1
          """)
  void totalIsASecondSumThatNothingElseUses(
      boolean expectsTotal, String check, String record, String other, String result)
      throws WriteRefusedException {
    String expression =
        record.replace("#", "set_field($, 'other', r.other + 1)").replace("$", INCREMENT);
    Write write = registerCall(check, expression, other, result);
    Reader reader = new Reader(createRecord(5));
    byte[] shiftedInput = Values.fromJava(Map.of("n", 8, "other", 700));

    Execution traced = executor.execute(store.catalog, write, reader);

    assertThat(reader.range.totalIndex()).isEqualTo(expectsTotal ? 1 : CounterShift.NO_FIELD);
    if (expectsTotal) {
      CounterShift shift = CounterShift.findShift(createRecord(5), shiftedInput);
      assertThat(shift.applyTo(traced.getEffectValue(0)))
          .isEqualTo(
              executor.execute(store.catalog, write, new Reader(shiftedInput)).getEffectValue(0));
    }
  }

  /** The columns are as above, and {@code #} adds to the field {@code sum}, which is absent. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          true  ; true ; r.n > 0 ? $ : #
          false ; true ; #
          false ; !has(r.sum) ; r.n > 0 ? $ : #
          false ; get_field(r, 'sum', null) == null ; r.n > 0 ? $ : #
          false ; size(r) == 2 ; r.n > 0 ? $ : #
          """)
  void absentTotalMayAppearIfTheExecutionOnlyCopiesIt(
      boolean expectsTotal, String check, String record) throws WriteRefusedException {
    String expression =
        record
            .replace("#", "set_field($, 'sum', get_field(r, 'sum', 0) + 1)")
            .replace("$", INCREMENT);
    Write write = registerCall(check, expression, "1", "1");
    Reader reader = new Reader(createRecord(5));

    Execution traced = executor.execute(store.catalog, write, reader);

    byte[] name = reader.range == null ? null : reader.range.absentTotalName();
    assertThat(name != null).isEqualTo(expectsTotal);
    if (expectsTotal) {
      Reader withTotal = new Reader(CounterShift.addZeroField(createRecord(5), name));
      assertThat(CounterShift.addZeroField(traced.getEffectValue(0), name))
          .isEqualTo(executor.execute(store.catalog, write, withTotal).getEffectValue(0));
    }
  }

  @Test
  void indexedRecordHasNoRange() throws WriteRefusedException {
    Write write = registerCall("true", INCREMENT, "1", "1");
    store.commitCall("register_index", "{`name`:`by_n`,`prefix`:`count`,`fields`:[`value.n`]}");
    Reader reader = new Reader(createRecord(5));

    assertThat(executor.execute(store.catalog, write, reader).getOutcome())
        .isEqualTo(Outcome.APPLIED);
    assertThat(reader.range).isNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          {`a`:1,`n`:5,`z`:2} ; {`a`:1,`n`:500,`z`:2} ; 495
          {`a`:1,`n`:5}       ; {`a`:1,`n`:-1}        ; -6
          {`a`:1,`n`:5,`z`:2} ; {`a`:1,`n`:600,`z`:3} ; 595
          {`a`:1,`n`:5,`z`:2} ; {`a`:2,`n`:6,`z`:3}   ;
          {`n`:5,`z`:2}       ; {`n`:6,`z`:`3`}       ;
          {`a`:1,`n`:5}       ; {`a`:1,`n`:6,`z`:3}   ;
          {`a`:1,`n`:5}       ; {`a`:1}               ;
          {`a`:1}             ; {`a`:1,`n`:5}         ;
          {`n`:5}             ; {`m`:6}               ;
          {`n`:5}             ; {`n`:`6`}             ;
          """)
  void shiftIsFoundOnlyIfOneOrTwoIntFieldsDiffer(String from, String to, Long expectedDelta) {
    CounterShift shift = CounterShift.findShift(encodeJson(from), encodeJson(to));

    assertThat(shift == null ? null : shift.getDelta()).isEqualTo(expectedDelta);
    if (shift != null) {
      assertThat(shift.applyTo(encodeJson(from))).isEqualTo(encodeJson(to));
    }
  }

  private Write registerCall(String check, String record, String other, String result)
      throws WriteRefusedException {
    Execution registration =
        store.register(
            """
            {`name`:`p`, `let`:{`r`:`read('a', 'counter')`}, `check`:`%s`, `update`:[
              {`put`:{`partition`:`'a'`, `key`:`'counter'`, `value`:`%s`}},
              {`put`:{`partition`:`'a'`, `key`:`'other'`, `value`:{`field`:`%s`}}},
              {`result`:`%s`}]}
            """
                .formatted(check, record, other, result));
    assertThat(registration.getOutcome()).as("%s", registration).isEqualTo(Outcome.APPLIED);
    return store.accept(TestStore.createCall("p", "{}"), ADMIN, Catalog.HEADQUARTERS);
  }

  private static byte[] createRecord(long counter) {
    return Values.fromJava(Map.of("n", counter, "other", 1));
  }

  private List<String> describeExecution(Write write, long counter) {
    Reader reader = new Reader(createRecord(counter));
    RecordReader untraced =
        new RecordReader() {
          @Override
          public byte[] read(RecordKey key) {
            return reader.read(key);
          }

          @Override
          public List<RecordKey> listKeys(RecordKey start, RecordKey end, int limit) {
            return reader.listKeys(start, end, limit);
          }
        };
    return describeShifted(executor.execute(store.catalog, write, untraced), 0);
  }

  private static List<String> describeShifted(Execution execution, long delta) {
    List<String> parts = new ArrayList<>(List.of(execution.toString()));
    for (int index = 0; index < execution.getEffectCount(); index++) {
      byte[] value = execution.getEffectValue(index);
      boolean isShifted = delta != 0 && execution.getEffectKey(index).equals(KEY);
      parts.add(
          Values.toJson(isShifted ? new CounterShift(FIELD_NAME, delta).applyTo(value) : value));
    }
    return parts;
  }
}
