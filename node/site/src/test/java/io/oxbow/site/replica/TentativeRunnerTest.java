package io.oxbow.site.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteId;
import io.oxbow.engine.write.WriteLink;
import io.oxbow.engine.write.WriteRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class TentativeRunnerTest {
  private static final Caller SCANNER = new Caller("ana", "key", Role.SCANNER, Caller.ANY_SITE);

  private final TentativeRunner runner = new TentativeRunner(Catalog.EMPTY);
  private final Map<RecordKey, byte[]> records = new HashMap<>();

  @Test
  void successorOfAnOvertakenCopyWaitsWithTheWriteThatOvertookIt() {
    assertThat(runWrite(createWrite(createNoop("other", 1)))).isEqualTo(Outcome.APPLIED);
    runWrite(
        createWrite(createNoop("s", 183).withCsns(895, 2097)).withPrediction(Execution.DEFERRED));
    runWrite(createWrite(createNoop("s", 173).withCsns(895, 0)).withPrediction(Execution.DEFERRED));
    WriteLink link = new WriteLink(new WriteId("s", 173), List.of());

    Outcome outcome = runWrite(createWrite(createNoop("t", 174).withLink(link).withCsns(2239, 0)));

    assertThat(outcome).isEqualTo(Outcome.DEFERRED);
  }

  @Test
  void onlyTheFirstRunnableFallbackRunsWhileTheFirstCopyWaits() {
    Write later = createWrite(createNoop("s", 1).withCsns(5, 0)).asFallback();
    assertThat(runWrite(later)).as("without its first copy").isEqualTo(Outcome.DEFERRED);
    runWrite(createAppliedWrite(createNoop("s", 1).withCsns(9, 0)).withFollowedReads());
    assertThat(runWrite(createAppliedWrite(createNoop("s", 2)))).isEqualTo(Outcome.DEFERRED);

    assertThat(runWrite(later)).isEqualTo(Outcome.APPLIED);
    assertThat(runWrite(later)).isEqualTo(Outcome.DEFERRED);
    assertThat(runWrite(createAppliedWrite(createNoop("s", 3)))).isEqualTo(Outcome.DEFERRED);
    assertThat(runWrite(createWrite(createNoop("s", 2)).asFallback())).isEqualTo(Outcome.APPLIED);
    assertThat(runWrite(createWrite(createNoop("s", 3)).asFallback())).isEqualTo(Outcome.APPLIED);
    assertThat(runWrite(createWrite(createNoop("s", 4)))).isEqualTo(Outcome.APPLIED);
  }

  /** The successors of the first copy have run, so the fallback would run after them. */
  @Test
  void fallbackDoesNotRunAfterAFirstCopyWhoseConflictIsWithheld() {
    records.put(VirtualRecords.createCsnKey(9), VirtualRecords.PRESENT);
    WriteRequest request =
        WriteRequest.createCall("s", 1, "unknown", Map.of()).withRejectOnPredictedConflict(true);
    Write first = createWrite(request.withCsns(5, 9)).withPrediction(Execution.DEFERRED);
    assertThat(runWrite(first)).isEqualTo(Outcome.DEFERRED);

    assertThat(runWrite(createWrite(createNoop("s", 1)).asFallback())).isEqualTo(Outcome.DEFERRED);
  }

  @Test
  void fallbackOfAnUnrunnableCopyNeitherRunsNorDefersItsSuccessors() {
    runWrite(createWrite(createNoop("s", 1).withCsns(5, 0)).withPrediction(Execution.DEFERRED));
    Write later = createWrite(createNoop("s", 1).withCsns(9, 0));
    runWrite(later.withFollowedReads().asFallback());

    assertThat(runWrite(createWrite(createNoop("s", 2)))).isEqualTo(Outcome.APPLIED);
    assertThat(runWrite(later.asFallback())).isEqualTo(Outcome.DEFERRED);
  }

  private Outcome runWrite(Write write) {
    Execution execution = runner.run(write, records::get);
    for (int index = 0; index < execution.getEffectCount(); index++) {
      records.put(execution.getEffectKey(index), execution.getEffectValue(index));
    }
    return execution.getOutcome();
  }

  private static WriteRequest createNoop(String session, long sequence) {
    return WriteRequest.createCall(session, sequence, "noop", Map.of());
  }

  /** Returns a copy as it is logged by a node that has applied it. */
  private static Write createAppliedWrite(WriteRequest request) {
    Write write = createWrite(request);
    return write.withPrediction(new TentativeRunner(Catalog.EMPTY).predict(write, _ -> null));
  }

  private static Write createWrite(WriteRequest request) {
    return Write.create(request, SCANNER, Catalog.HEADQUARTERS, 0);
  }
}
