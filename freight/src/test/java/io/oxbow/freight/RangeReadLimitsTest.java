package io.oxbow.freight;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.testkit.ExpectedFailure;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls whose choice or index is not named. Jobs b and c exist. JSON has backticks for quotes. */
final class RangeReadLimitsTest {
  private final FreightStore admin = new FreightStore().connectCaller("hq", Role.ADMIN);

  @BeforeEach
  void createJobs() throws Exception {
    admin.assertApplied("put_records", "'records':{'job/b':{'lane':1},'job/c':{'lane':2}}");
  }

  @Test
  void callWhoseEffectsNameNoRecordKeepsItsChoice() throws Exception {
    FreightStore cut =
        predictCall(
            """
            `let`: {`jobs`: `scan(partition, 'job/', 1)`},
            `update`: [{`put`: {`partition`: `partition`, `key`: `'lane/' + string(jobs[0].value.lane)`, `value`: {}}}]
            """);
    admin.assertApplied("put_records", "'records':{'job/b':null}");

    List<String> verdicts = admin.commitWrites(cut);

    assertThat(verdicts).containsExactly("choice_unavailable");
  }

  /** The keys of 100 jobs fit the limit of a stored choice, and those of 200 exceed it. */
  @ParameterizedTest
  @ValueSource(ints = {100, 200})
  void callThatSelectsManyRecordsKeepsItsChoice(int selectedCount) throws Exception {
    for (int index = 0; index < selectedCount; index++) {
      admin.putRecord("site", "job/a%03d%s".formatted(index, "x".repeat(400)), "{'lane':0}");
    }
    FreightStore cut =
        predictCall(
            """
            `update`: [{`for`: `job`, `in`: `scan(partition, 'job/', %d)`,
                        `do`: [{`delete`: {`partition`: `partition`, `key`: `job.key`}}]}]
            """
                .formatted(selectedCount));
    admin.putRecord("site", "job/0", "{'lane':0}");

    assertThat(admin.commitWrites(cut)).containsExactly("APPLIED");

    boolean isAddedJobKept = admin.getRecord("site", "job/0") != null;
    if (selectedCount == 100) {
      assertThat(isAddedJobKept).isTrue();
    } else {
      ExpectedFailure.expectFailure(
          "large-choice-is-not-kept", () -> assertThat(isAddedJobKept).isTrue());
    }
  }

  @Test
  void callThatRanksRecordsAndStoresTheirCountKeepsItsChoice() throws Exception {
    FreightStore cut =
        predictCall(
            """
            `let`: {`jobs`: `scan(partition, 'job/', 100)`},
            `update`: [{`let`: {`best`: `jobs.filter(job, jobs.all(other, job.id >= other.id))[0]`}},
                       {`delete`: {`partition`: `partition`, `key`: `best.key`}},
                       {`put`: {`partition`: `partition`, `key`: `'queue'`, `value`: {`count`: `size(jobs) - 1`}}}]
            """);
    admin.assertApplied("put_records", "'records':{'job/d':{'lane':3}}");

    List<String> verdicts = admin.commitWrites(cut);

    assertThat(admin.getRecord("site", "job/d")).isNotNull();
    assertThat(verdicts).containsExactly("APPLIED");
    assertThat(admin.getRecord("site", "job/c")).isNull();
    admin.assertRecord("site", "queue", "{'count':2}");
  }

  /** The first job is selected unless the key is that of a count, or each job gets a key. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          1  | [jobs[0].value.lane + 10]          | 'job/a':{'lane':5}              | APPLIED | 11
          9  | [jobs[0].value.lane + 10]          | 'job/a':{'lane':5}              | APPLIED | 11
          9  | [jobs[0].value.lane + 10]          | 'job/c':null                    | APPLIED | 11
          9  | [jobs[0].value.lane + 10]          | 'job/b':null                    | choice_unavailable | ""
          1  | [jobs[0].value.lane + 10]          | 'job/b':{'lane':7}              | APPLIED | 17
          9  | [size(jobs)]                       | 'job/b':null                    | APPLIED | 1
          9  | jobs.map(job, job.value.lane)      | 'job/b':null,'job/d':{'lane':3} | APPLIED | 2 3
          """)
  void computedKeyKeepsItsChoiceOnlyIfItComesFromSelectedRecords(
      int limit, String numbers, String changes, String expectedVerdict, String expectedLanes)
      throws Exception {
    FreightStore cut =
        predictCall(
            """
            `let`: {`jobs`: `scan(partition, 'job/', %d)`},
            `update`: [{`for`: `number`, `in`: `%s`, `do`: [{`put`: {`partition`: `partition`, `key`: `'lane/' + string(number)`, `value`: {}}}]}]
            """
                .formatted(limit, numbers));
    admin.assertApplied("put_records", "'records':{" + changes + "}");

    assertThat(admin.commitWrites(cut)).containsExactly(expectedVerdict);
    assertThat(String.join(" ", admin.scanRecords("site", "lane/").keySet()).replace("lane/", ""))
        .isEqualTo(expectedLanes);
  }

  @Test
  void callThatSelectsInTwoVariablesDoesNotMixTwoRecords() throws Exception {
    FreightStore cut =
        predictCall(
            """
            `let`: [{`jobs`: `scan(partition, 'job/', 100)`},
                    {`last_id`: `jobs[size(jobs) - 1].id`}, {`key`: `jobs[size(jobs) - 1].key`}],
            `update`: [{`delete`: {`partition`: `partition`, `key`: `key`}},
                       {`put`: {`partition`: `partition`, `key`: `'queue'`, `value`: {`count`: `size(jobs) - 1`, `last_id`: `last_id`}}}]
            """);
    admin.assertApplied("put_records", "'records':{'job/d':{'lane':3}}");

    assertThat(admin.commitWrites(cut)).containsExactly("choice_unavailable");
    assertThat(admin.scanRecords("site", "job/")).containsOnlyKeys("job/b", "job/c", "job/d");
  }

  /**
   * A count of 2 is that of the prediction, and one of 1 is that of a run on the last job alone.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'hold/' + last.id                     | jobs != []                           | APPLIED | hold/c
          'hold/' + string(last.value.lane + 7) | size(jobs) > 0                       | APPLIED | hold/9
          'hold/' + jobs[size(jobs) - 1].id     | true                                 | choice_unavailable |
          'hold/' + last.id                     | jobs[size(jobs) - 1].value.lane > 0  | choice_unavailable |
          """)
  void countUnderTheSelectedKeyIsThatOfTheTrueRange(
      String key, String check, String expectedVerdict, @Nullable String expectedKey)
      throws Exception {
    FreightStore cut =
        predictCall(
            """
            `let`: [{`jobs`: `scan(partition, 'job/', 100)`}, {`last`: `jobs[size(jobs) - 1]`}],
            `check`: `%s`,
            `update`: [{`put`: {`partition`: `partition`, `key`: `%s`, `value`: {`count`: `size(jobs)`}}}]
            """
                .formatted(check, key));
    admin.assertApplied("put_records", "'records':{'job/d':{'lane':3}}");

    assertThat(admin.commitWrites(cut)).containsExactly(expectedVerdict);
    assertThat(admin.scanRecords("site", "hold/"))
        .isEqualTo(expectedKey == null ? Map.of() : Map.of(expectedKey, Map.of("count", 3L)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"jobs + []", "jobs == [] ? [] : jobs", "jobs.map(job, job.id)"})
  void countOfADerivedListIsThatOfTheTrueRange(String list) throws Exception {
    FreightStore cut =
        predictCall(
            """
            `let`: [{`jobs`: `scan(partition, 'job/', 100)`}, {`last`: `jobs[size(jobs) - 1]`}],
            `update`: [{`put`: {`partition`: `partition`, `key`: `'hold/' + last.id`, `value`: {`count`: `size(%s)`}}}]
            """
                .formatted(list));
    admin.assertApplied("put_records", "'records':{'job/d':{'lane':3}}");

    assertThat(admin.commitWrites(cut)).containsExactly("APPLIED");
    admin.assertRecord("site", "hold/c", "{'count':3}");
  }

  /** The call deletes the last job, and returns and stores {@code value}. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          jobs.filter(job, job.id != last.id).map(job, job.id) | choice_unavailable |
          jobs.exists(job, job.value.lane == 1)                | choice_unavailable |
          jobs[0].id                                           | choice_unavailable |
          jobs.map(job, jobs.all(other, other == job))[0]      | choice_unavailable |
          size(jobs) == 1 ? 'last' : 'more'                    | APPLIED | more
          jobs.filter(job, job.value.lane == 1) == [] ? 'no' : 'yes' | APPLIED | yes
          jobs[size(jobs) - 1].id                              | APPLIED | c
          size(jobs) > 0 ? jobs[size(jobs) - 1].id : 'none'    | APPLIED | c
          """)
  void keptChoiceStoresNoValueThatHiddenRecordsWouldChange(
      String value, String expectedVerdict, @Nullable String expectedValue) throws Exception {
    FreightStore cut =
        predictCall(
            """
            `let`: [{`jobs`: `scan(partition, 'job/', 100)`}, {`last`: `jobs[size(jobs) - 1]`}],
            `update`: [{`delete`: {`partition`: `partition`, `key`: `last.key`}},
                       {`put`: {`partition`: `partition`, `key`: `'out/' + last.id`, `value`: {`value`: `%1$s`}}},
                       {`result`: `%1$s`}]
            """
                .formatted(value));
    admin.assertApplied("put_records", "'records':{'job/d':{'lane':3}}");

    assertThat(admin.commitWrites(cut)).containsExactly(expectedVerdict);
    assertThat(admin.scanRecords("site", "out/"))
        .isEqualTo(
            expectedValue == null ? Map.of() : Map.of("out/c", Map.of("value", expectedValue)));
  }

  @Test
  void callThatRanksSeveralRecordsKeepsThemAndCountsTheTrueRange() throws Exception {
    FreightStore cut =
        predictCall(
            """
            `let`: [{`jobs`: `scan(partition, 'job/', 100)`},
                    {`best`: `jobs.filter(job, size(jobs.filter(other, other.id > job.id)) < 2)`}],
            `update`: [{`for`: `job`, `in`: `best`, `do`: [{`delete`: {`partition`: `partition`, `key`: `job.key`}}]},
                       {`put`: {`partition`: `partition`, `key`: `'queue'`, `value`: {`count`: `size(jobs) - 2`}}}]
            """);
    admin.assertApplied("put_records", "'records':{'job/d':{'lane':3}}");

    assertThat(admin.commitWrites(cut)).containsExactly("APPLIED");
    assertThat(admin.scanRecords("site", "job/")).containsOnlyKeys("job/d");
    admin.assertRecord("site", "queue", "{'count':1}");
  }

  /** The prediction writes {@code expectedKey}. Headquarters adds a job that would be selected. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          9 | 'job/x' + string(last.value.lane)  | job/x2  | job/x2 | NEW      | choice_unavailable
          9 | 'next/' + string(last.value.lane)  | next/2  | job/d  | NEW      | choice_unavailable
          1 | 'next/' + string(last.value.lane)  | next/1  | job/a  | NEW      | choice_unavailable
          9 | 'next/' + last.id                  | next/c  | job/d  | NEW      | choice_unavailable
          9 | 'next/' + string(last.value.lane)  | next/2  | job/d  | ABSENT   | APPLIED
          9 | 'next/' + string(last.value.lane)  | next/2  | job/d  | EXISTING | APPLIED
          """)
  void keptChoiceOverwritesNoRecordThatWasCreatedAfterThePrediction(
      int limit,
      String key,
      String expectedKey,
      String addedJob,
      String state,
      String expectedVerdict)
      throws Exception {
    if (state.equals("EXISTING")) {
      admin.putRecord("site", expectedKey, "{'lane':7}");
    }
    FreightStore cut =
        predictCall(
            """
            `let`: [{`jobs`: `scan(partition, 'job/', %d)`}, {`last`: `jobs[size(jobs) - 1]`}],
            `update`: [{`put`: {`partition`: `partition`, `key`: `%s`, `value`: {`lane`: 0}}}]
            """
                .formatted(limit, key));
    admin.putRecord("site", addedJob, "{'lane':7}");
    if (state.equals("NEW")) {
      admin.putRecord("site", expectedKey, "{'lane':7}");
    }

    assertThat(admin.commitWrites(cut)).containsExactly(expectedVerdict);
    admin.assertRecord("site", expectedKey, state.equals("NEW") ? "{'lane':7}" : "{'lane':0}");
  }

  @Test
  void indexWhoseNameAProcedureComputesIsNotDropped() throws Exception {
    call("register_index", "{`name`: `by_site`, `prefix`: `job/`, `fields`: [`value.lane`]}");
    registerProcedure(
        "`update`: [{`result`: `size(lookup(partition, 'by_' + partition, [1], 1))`}]");

    String verdict = call("drop_index", "{`name`: `by_site`}");

    assertThat(verdict).isEqualTo("index_in_use");
    call("register_index", "{`name`: `lanes`, `prefix`: `job/`, `fields`: [`value.lane`]}");
    assertThat(call("drop_index", "{`name`: `lanes`}")).isEqualTo("APPLIED");
  }

  private FreightStore predictCall(String body) throws Exception {
    registerProcedure(body);
    FreightStore cut = admin.cutSiteAtCurrentCsn("site");
    cut.predictCall("take", "");
    assertThat(cut.getLastWrite().getPredictedOutcome()).isEqualTo(Outcome.APPLIED);
    return cut;
  }

  private void registerProcedure(String body) throws Exception {
    String definition = "{`name`: `take`, `parameters`: {`partition`: `partition`}, " + body + "}";
    assertThat(call("register_procedure", "{`definition`: " + definition + "}"))
        .isEqualTo("APPLIED");
  }

  private String call(String procedure, String json) throws Exception {
    byte[] arguments = Values.fromJson(json.replace('`', '"'));
    return FreightStore.formatVerdict(
        admin.executeRequest(WriteRequest.createCall("admin", 1, procedure, arguments)));
  }
}
