package io.oxbow.freight;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.WriteRequest;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The values that a call stores when it keeps its choice. JSON has backticks for quotes. */
final class KeptChoiceValuesTest {
  private final FreightStore admin = new FreightStore().connectCaller("hq", Role.ADMIN);

  @BeforeEach
  void createRecords() throws Exception {
    admin.assertApplied(
        "put_records",
        "'records':{'job/a':{'lane':1},'job/b':{'lane':2},'job/u2':{'lane':3},'queue/main':{}}");
  }

  /** The call deletes the jobs of {@code list}, and stores {@code count}. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          2 | jobs                                  | size(keys)                                  | 'job/b':null
          9 | jobs.filter(job, job.value.lane == 1) | size(jobs.filter(job, job.value.lane == 1)) | 'job/b':{'lane':1}
          """)
  void pinnedListHasTheLengthOfTheTrueOne(int limit, String list, String count, String changes)
      throws Exception {
    FreightStore cut =
        predictCall(
            """
            `let`: [{`jobs`: `scan(partition, 'job/', %d)`}, {`keys`: `%s.map(job, job.key)`}],
            `update`: [{`for`: `key`, `in`: `keys`, `do`: [{`delete`: {`partition`: `partition`, `key`: `key`}}]},
                       {`put`: {`partition`: `partition`, `key`: `'out/last'`, `value`: {`count`: `%s`}}}]
            """
                .formatted(limit, list, count));
    admin.assertApplied("put_records", "'records':{" + changes + "}");

    assertThat(admin.commitWrites(cut)).containsExactly("choice_unavailable");
  }

  /** The call selects job u2, and stores {@code value}. It would now select {@code addedKey}. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          jobs[size(jobs) - 1].key | job/z  | first[0].key             | choice_unavailable |
          urgent[0].key            | job/u1 | first[0].key             | choice_unavailable |
          urgent[0].key            | job/u1 | jobs[0].key              | choice_unavailable |
          urgent[0].key            | job/u1 | string(size(jobs))       | APPLIED | 4
          urgent[0].key            | job/u1 | urgent[0].key + '/' + string(size(jobs)) | APPLIED | job/u2/4
          urgent == [] ? first[0].key : urgent[0].key | job/u1 | best  | APPLIED | job/u2
          """)
  void keptChoiceAltersNoOtherReadOfItsRange(
      String selection,
      String addedKey,
      String value,
      String expectedVerdict,
      @Nullable String expectedValue)
      throws Exception {
    FreightStore cut =
        predictCall(
            """
            `let`: [{`jobs`: `scan(partition, 'job/', 100)`, `first`: `scan(partition, 'job/', 1)`,
                     `urgent`: `scan(partition, 'job/u', 1)`},
                    {`best`: `%s`}],
            `update`: [{`delete`: {`partition`: `partition`, `key`: `best`}},
                       {`put`: {`partition`: `partition`, `key`: `'out/last'`, `value`: {`value`: `%s`}}}]
            """
                .formatted(selection, value));
    admin.putRecord("site", addedKey, "{'lane':4}");

    assertThat(admin.commitWrites(cut)).containsExactly(expectedVerdict);
    assertThat(admin.getRecord("site", addedKey)).isNotNull();
    assertThat(admin.scanRecords("site", "out/"))
        .isEqualTo(
            expectedValue == null ? Map.of() : Map.of("out/last", Map.of("value", expectedValue)));
  }

  @Test
  void keptChoiceMayUseTheRecordsOfADisjointRange() throws Exception {
    FreightStore cut =
        predictCall(
            """
            `let`: {`jobs`: `scan(partition, 'job/', 1)`, `queues`: `scan(partition, 'queue/', 1)`},
            `update`: [{`delete`: {`partition`: `partition`, `key`: `jobs[0].key`}},
                       {`put`: {`partition`: `partition`, `key`: `'out/last'`, `value`: {`queue`: `queues[0].id`}}}]
            """);
    admin.putRecord("site", "job/0", "{'lane':4}");

    assertThat(admin.commitWrites(cut)).containsExactly("APPLIED");
    assertThat(admin.scanRecords("site", "job/")).containsOnlyKeys("job/0", "job/b", "job/u2");
    admin.assertRecord("site", "out/last", "{'queue':'main'}");
  }

  private FreightStore predictCall(String body) throws Exception {
    String json =
        "{`definition`: {`name`: `take`, `parameters`: {`partition`: `partition`}, " + body + "}}";
    byte[] arguments = Values.fromJson(json.replace('`', '"'));
    WriteRequest request = WriteRequest.createCall("admin", 1, "register_procedure", arguments);
    assertThat(FreightStore.formatVerdict(admin.executeRequest(request))).isEqualTo("APPLIED");
    FreightStore cut = admin.cutSiteAtCurrentCsn("site");
    cut.predictCall("take", "");
    assertThat(cut.getLastWrite().getPredictedOutcome()).isEqualTo(Outcome.APPLIED);
    return cut;
  }
}
