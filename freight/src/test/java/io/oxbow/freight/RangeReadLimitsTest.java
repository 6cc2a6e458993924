package io.oxbow.freight;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.WriteRequest;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
  void onlyTheSelectingVariableIsPinned() throws Exception {
    FreightStore cut =
        predictCall(
            """
            `let`: [{`jobs`: `scan(partition, 'job/', 100)`},
                    {`last_id`: `jobs[size(jobs) - 1].id`}, {`key`: `jobs[size(jobs) - 1].key`}],
            `update`: [{`delete`: {`partition`: `partition`, `key`: `key`}},
                       {`put`: {`partition`: `partition`, `key`: `'queue'`, `value`: {`count`: `size(jobs) - 1`, `last_id`: `last_id`}}}]
            """);
    admin.assertApplied("put_records", "'records':{'job/d':{'lane':3}}");

    assertThat(admin.commitWrites(cut)).containsExactly("APPLIED");
    assertThat(admin.scanRecords("site", "job/")).containsOnlyKeys("job/b", "job/d");
    admin.assertRecord("site", "queue", "{'count':2,'last_id':'d'}");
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
