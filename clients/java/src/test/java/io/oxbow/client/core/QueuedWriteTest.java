package io.oxbow.client.core;

import static io.oxbow.client.core.ScriptedSite.createProblem;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.ApiJson;
import io.oxbow.api.ErrorCode;
import io.oxbow.api.WriteReply;
import io.oxbow.client.ProcedureCall;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Writes that wait in an outbox while their procedure or the records change. */
class QueuedWriteTest {
  private static final JsonNode TOLD = ApiJson.MAPPER.valueToTree(Map.of("pallet_id", "A"));

  private final ScriptedSite site = new ScriptedSite();
  private final ScriptedDevice device = new ScriptedDevice(site, 1);

  QueuedWriteTest() throws IOException {
    site.writeRefusals =
        write ->
            write.procedure().equals("stale")
                ? createProblem(ErrorCode.INVALID, "args.origin")
                : null;
    site.submissionRefusals = refusal -> null;
  }

  @Test
  void onlyAnOldResendHasItsAge() throws IOException {
    device.submitWrite("p");
    device.restartWith(device.outbox);
    site.runMillis(100);
    assertThat(site.receivedWrites).hasSize(2).allMatch(write -> write.resendAgeMillis() == 0);
    device.core.close();

    site.runMillis(7_200_000);
    device.restartWith(device.outbox);
    site.runMillis(100);

    StringBuilder json = new StringBuilder();
    site.receivedWrites.get(2).appendJson(json);
    assertThat(json).containsPattern("\"resend_age_ms\":7200\\d{3}");
  }

  @Test
  void namedVersionIsSentAfterARestart() throws IOException {
    site.isReachable = false;
    device.core.submitWrites(
        List.of(ProcedureCall.of("p", Map.of()).withVersion(3).withTwoCopies().toBody("", 0, 0)));
    device.restartWith(device.outbox);
    site.isReachable = true;
    site.runMillis(100);

    assertThat(site.log.values()).singleElement().returns(3, write -> write.version());
  }

  @Test
  void refusedWriteOfAnEarlierOpeningIsSubmittedAndBlocksNoOther() throws IOException {
    queueCallsOffline();
    device.restartWith(device.outbox);

    assertBothCallsAreLogged();
  }

  @Test
  void refusedWriteThatWaitedForANodeIsSubmitted() throws IOException {
    queueCallsOffline();

    assertBothCallsAreLogged();
  }

  @Test
  void refusedWriteThatWaitedForItsPrincipalIsSubmitted() throws IOException {
    device.submitWrite("receive");
    device.core.submitWrites(List.of(ScriptedDevice.createCall("receive")));
    device.core.submitWrites(List.of(ScriptedDevice.createCall("stale")));
    device.principal = "ben";
    site.runMillis(5000);
    device.principal = "ana";
    site.runMillis(5000);

    assertThat(site.log).hasSize(3);
  }

  @Test
  void writeThatIsRefusedAtOnceStaysARefusal() throws IOException {
    device.submitWrite("stale");

    assertThat(device.events).containsExactly("1 refused invalid");
    assertThat(site.log).isEmpty();
  }

  @Test
  void acknowledgedWriteIsLeftToItsFirstSite() throws IOException {
    site.observations = "seen";
    device.submitWrite("receive");
    site.log.clear();
    site.writeRefusals = write -> createProblem(ErrorCode.FORBIDDEN, null);
    site.submissionRefusals = refusal -> refusal;
    device.restartWith(device.outbox);
    site.runMillis(30_000);

    assertThat(site.log).isEmpty();
    assertThat(device.errors).containsExactly("forbidden");
  }

  @Test
  void acknowledgedWriteIsSubmittedOnceItsSiteHasLostIt() throws IOException {
    site.observations = "seen";
    device.submitWrite("receive");
    site.log.clear();
    site.writeRefusals = write -> createProblem(ErrorCode.INVALID, "args.origin");
    site.submissionRefusals = refusal -> refusal;
    site.runMillis(30_000);
    assertThat(device.errors).containsExactly("invalid");

    site.submissionRefusals = refusal -> null;
    site.runMillis(10_000);
    assertThat(site.log).hasSize(1);
  }

  @Test
  void resumedWriteThatAnotherSiteCannotListWaitsForItsOwn() throws IOException {
    queueCallsOffline();
    site.writeRefusals =
        write -> write.sequence() == 2 ? createProblem(ErrorCode.FORBIDDEN, null) : null;
    site.submissionRefusals = refusal -> refusal;
    site.isReachable = true;
    device.restartWith(device.outbox);
    site.runMillis(30_000);

    site.writeRefusals = write -> null;
    assertBothCallsAreLogged();
  }

  @Test
  void ageOfAnUnansweredWriteIncludesDeviceSleep() throws IOException {
    site.replyDroppingNodes.addAll(List.of(0, 1, 2));
    device.submitWrite("count");
    site.wallClockOffsetMillis = Duration.ofDays(30).toMillis();
    site.runMillis(30_000);
    assertThat(site.receivedWrites.get(site.receivedWrites.size() - 1).resendAgeMillis())
        .isGreaterThanOrEqualTo(site.wallClockOffsetMillis);
  }

  @Test
  void clockCorrectionGivesAnUnsentWriteNoAge() throws IOException {
    site.isReachable = false;
    device.submitWrite("count");
    site.wallClockOffsetMillis = Duration.ofDays(30).toMillis();
    site.runMillis(30_000);
    site.isReachable = true;
    site.runMillis(3000);
    assertThat(site.receivedWrites).singleElement().returns(0L, OutgoingWrite::resendAgeMillis);
  }

  @Test
  void clockThatIsSetBackHidesNoAge() throws IOException {
    site.observations = "seen";
    device.submitWrite("receive");
    site.runMillis(7_200_000);
    site.wallClockOffsetMillis = -7_200_000;
    site.log.clear();
    site.runMillis(10_000);
    assertThat(site.receivedWrites.get(1).resendAgeMillis()).isGreaterThan(7_200_000);
  }

  @Test
  void nodeWithoutOnRefusalBlocksTheWriteUntilItIsUpgraded() throws IOException {
    site.submissionRefusals = refusal -> createProblem(ErrorCode.INVALID, "on_refusal");
    queueCallsOffline();
    device.restartWith(device.outbox);
    site.isReachable = true;
    site.runMillis(30_000);
    assertThat(device.core.listPendingWrites().get(0).blockingProblem().field())
        .isEqualTo("args.origin");

    site.submissionRefusals = refusal -> null;

    assertBothCallsAreLogged();
  }

  @Test
  void verdictWithAnotherResultHasTheAcknowledgementAfterARestart() throws IOException {
    WriteReply verdict = commitAfterRestart(ApiJson.MAPPER.valueToTree(Map.of("pallet_id", "B")));

    assertThat(verdict.changed()).isTrue();
    assertThat(verdict.predicted())
        .isEqualTo(new WriteReply.Prediction(WriteReply.Outcome.APPLIED, TOLD));
  }

  @Test
  void verdictWithTheAcknowledgedResultIsUnchanged() throws IOException {
    assertThat(commitAfterRestart(TOLD).changed()).isFalse();
  }

  @Test
  void withheldResultIsNotTakenForAChange() throws IOException {
    assertThat(commitAfterRestart(ApiJson.MAPPER.valueToTree(Map.of("withheld", true))).changed())
        .isFalse();
  }

  private WriteReply commitAfterRestart(JsonNode result) throws IOException {
    site.observations = "seen";
    site.result = TOLD;
    device.submitWrite("reserve");
    device.restartWith(device.outbox);
    site.result = result;
    site.commitLog();
    site.runMillis(100);
    return device.verdicts.get(0);
  }

  private void queueCallsOffline() throws IOException {
    site.isReachable = false;
    device.submitWrite("stale");
    device.submitWrite("receive");
  }

  private void assertBothCallsAreLogged() {
    site.isReachable = true;
    site.runMillis(10_000);
    assertThat(site.log.values())
        .extracting(write -> write.procedure())
        .containsExactly("stale", "receive");
    assertThat(device.events).isEmpty();
  }
}
