package io.oxbow.freight;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.testkit.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Open bugs of procedures that read ranges. Jobs b and c exist. JSON has backticks for quotes. */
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

    ExpectedFailure.expectFailure(
        "inferred-choice-is-missed",
        () -> assertThat(verdicts).containsExactly("choice_unavailable"));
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
    ExpectedFailure.expectFailure(
        "ranking-call-is-rejected", () -> assertThat(verdicts).containsExactly("APPLIED"));
  }

  @Test
  void indexWhoseNameAProcedureComputesIsNotDropped() throws Exception {
    call("register_index", "{`name`: `by_site`, `prefix`: `job/`, `fields`: [`value.lane`]}");
    registerProcedure(
        "`update`: [{`result`: `size(lookup(partition, 'by_' + partition, [1], 1))`}]");

    String verdict = call("drop_index", "{`name`: `by_site`}");

    ExpectedFailure.expectFailure(
        "computed-index-name-is-unchecked", () -> assertThat(verdict).isEqualTo("index_in_use"));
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
