package io.oxbow.client.core;

import static io.oxbow.client.core.ScriptedSite.createProblem;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.ApiJson;
import io.oxbow.api.ErrorCode;
import io.oxbow.api.Problem;
import io.oxbow.api.Protocol;
import io.oxbow.api.WriteBody;
import io.oxbow.api.WriteReply;
import io.oxbow.client.http.HttpCall;
import io.oxbow.client.http.HttpCodec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What the application is told while an earlier attempt may have been accepted. */
class UnansweredAttemptTest {
  private static final WriteBody BINDING_CALL =
      new WriteBody(null, null, "claim", null, null, "reject", null, null, null);

  private final ScriptedSite site = new ScriptedSite();
  private final ScriptedDevice device = new ScriptedDevice(site, 1);

  UnansweredAttemptTest() throws IOException {}

  @Test
  void refusalOfAnotherSiteAtTheSameUrlIsNotFinal() throws IOException {
    var firstSiteLog = acceptWriteWithoutReply();
    refuseWritesInScope("site-002:1", createProblem(ErrorCode.FORBIDDEN, null));
    assertThat(device.events).isEmpty();
    assertThat(device.errors).contains("forbidden");

    site.commitWrites(firstSiteLog);

    assertThat(device.events).containsExactly("1 COMMITTED");
  }

  @Test
  void refusalUnderAnotherCatalogIsNotFinal() throws IOException {
    acceptWriteWithoutReply();
    refuseWritesInScope("site-001:2", createProblem(ErrorCode.INVALID, "procedure"));

    assertThat(device.events).isEmpty();
    assertThat(device.errors).contains("invalid");
  }

  @Test
  void refusalThatDependsOnRecordsIsNotFinal() throws IOException {
    var firstSiteLog = acceptWriteWithoutReply();
    refuseWritesInScope(site.validationScope, createProblem(ErrorCode.FORBIDDEN, "records"));
    assertThat(device.events).isEmpty();

    site.commitWrites(firstSiteLog);

    assertThat(device.events).containsExactly("1 COMMITTED");
  }

  @Test
  void refusalThatDependsOnRecordsIsFinalForTheOnlyAttempt() throws IOException {
    site.writeRefusals = write -> createProblem(ErrorCode.FORBIDDEN, "records");
    device.submitWrite("forbidden");
    site.runMillis(100);

    assertThat(device.events).containsExactly("1 refused forbidden");
  }

  @Test
  void sizeRefusalOfAnotherSiteAtTheSameUrlIsNotFinal() throws IOException {
    var firstSiteLog = acceptWriteWithoutReply();
    site.validationScope = "site-002:1";
    refuseWritesAtProxy();
    site.runMillis(30_000);
    assertThat(device.events).isEmpty();

    site.commitWrites(firstSiteLog);

    assertThat(device.events).containsExactly("1 COMMITTED");
  }

  @Test
  void sizeRefusalUnderALowerLimitIsNotFinal() throws IOException {
    var firstSiteLog = acceptWriteWithoutReply();
    refuseWritesAtProxy();
    site.runMillis(30_000);

    site.commitWrites(firstSiteLog);

    assertThat(device.events).containsExactly("1 COMMITTED");
  }

  @Test
  void sizeRefusalIsFinalForTheOnlyAttempt() throws IOException {
    refuseWritesAtProxy();
    device.submitWrite("receive");

    assertThat(device.events).containsExactly("1 refused too_large");
  }

  @Test
  void writeAboveTheProtocolSizeIsRefusedWithoutAnAttempt() throws IOException {
    JsonNode arguments =
        ApiJson.MAPPER.createObjectNode().put("text", "€".repeat(Protocol.MAX_WRITE_BYTES / 3));
    device.core.submitWrites(List.of(WriteBody.of("", 0, "large", arguments)));
    device.submitWrite("receive");
    site.commitLog();

    assertThat(device.events).containsExactly("1 refused too_large", "2 COMMITTED");
    assertThat(site.sentWriteCount).isEqualTo(1);
  }

  @Test
  void refusalInTheSameScopeIsFinalAfterAnyTime() throws IOException {
    site.writeRefusals = write -> createProblem(ErrorCode.FORBIDDEN, null);
    site.replyDroppingNodes.addAll(List.of(0, 1, 2));
    device.submitWrite("forbidden");
    site.runMillis(600_000);
    site.replyDroppingNodes.clear();
    site.runMillis(10_000);

    assertThat(device.events).containsExactly("1 refused forbidden");
  }

  @Test
  void catalogChangeWithoutAnUnansweredAttemptLeavesARefusalFinal() throws IOException {
    device.submitWrite("receive");
    site.validationScope = "site-001:2";
    site.writeRefusals = write -> createProblem(ErrorCode.FORBIDDEN, null);
    device.submitWrite("forbidden");
    site.runMillis(100);

    assertThat(device.events).containsExactly("2 refused forbidden");
    assertThat(device.errors).isEmpty();
  }

  @Test
  void callWithoutOutboxIsNotRefusedWhileAnAttemptIsUnanswered() {
    site.pausedNodes.add(0);

    assertThat(sendRefusedCall().problem()).isNull();
  }

  @Test
  void callWithoutOutboxIsRefusedOnceItsSlowAttemptIsRefusedToo() {
    site.nanosPerByte = 300_000_000;

    assertThat(sendRefusedCall().problem().code()).isEqualTo("sequence_gap");
  }

  @Test
  void conflictOfTheOnlyCopyIsBindingAndEveryResendSaysSo() throws IOException {
    site.predictedOutcome = WriteReply.Outcome.CONFLICT;
    device.core.submitWrites(List.of(BINDING_CALL));
    site.runMillis(10);
    device.restartWith(device.outbox);
    site.runMillis(10);

    assertThat(device.acknowledgedOutcomes).containsOnly(WriteReply.Outcome.CONFLICT);
    assertThat(site.receivedWrites)
        .extracting(OutgoingWrite::attempt)
        .containsExactly("first", "after_conflict");
  }

  @Test
  void resendFromAReopenedOutboxHasTheFirstObservations() throws IOException {
    device.core.submitWrites(List.of(BINDING_CALL));
    for (String observations : List.of("first", "second", "third")) {
      site.observations = observations;
      site.runMillis(10);
      device.restartWith(device.outbox);
    }

    assertThat(site.receivedWrites)
        .extracting(write -> write.write().observations())
        .containsExactly(null, "first", "first");
    StringBuilder json = new StringBuilder();
    site.receivedWrites.get(2).appendJson(json);
    assertThat(json).contains("\"observations\":\"first\"");
  }

  @Test
  void conflictIsDeferredAfterAnUnansweredAttempt() throws IOException {
    site.predictedOutcome = WriteReply.Outcome.CONFLICT;
    site.replyDroppingNodes.add(0);
    device.core.submitWrites(List.of(BINDING_CALL));
    site.runMillis(5000);

    assertThat(device.acknowledgedOutcomes).containsExactly(WriteReply.Outcome.DEFERRED);
    assertThat(device.events).isEmpty();
    assertThat(site.receivedWrites)
        .extracting(OutgoingWrite::attempt)
        .containsExactly("first", null, null);
  }

  @Test
  void conflictOfAHedgedFirstAttemptIsDeferred() throws IOException {
    device.learnValidationScopes();
    site.predictedOutcome = WriteReply.Outcome.CONFLICT;
    site.nanosPerByte = 2_000_000;
    device.core.submitWrites(List.of(BINDING_CALL));
    site.runMillis(1000);

    assertThat(device.acknowledgedOutcomes).containsExactly(WriteReply.Outcome.DEFERRED);
  }

  @Test
  void writeFromAReopenedOutboxIsNeverAFirstAttempt() throws IOException {
    site.isReachable = false;
    device.submitWrite("receive");
    device.core.submitWrites(List.of(BINDING_CALL));
    device.restartWith(device.outbox);
    site.isReachable = true;
    site.runMillis(100);

    assertThat(site.receivedWrites).extracting(OutgoingWrite::attempt).containsExactly(null, null);
  }

  /** Returns the log of the site that holds the write. */
  private Map<List<Object>, WriteBody> acceptWriteWithoutReply() throws IOException {
    site.replyDroppingNodes.addAll(List.of(0, 1, 2));
    device.submitWrite("receive");
    var firstSiteLog = new LinkedHashMap<>(site.log);
    assertThat(firstSiteLog).hasSize(1);
    site.log.clear();
    site.replyDroppingNodes.clear();
    return firstSiteLog;
  }

  private void refuseWritesInScope(String scope, Problem problem) {
    site.validationScope = scope;
    site.writeRefusals = write -> problem;
    site.runMillis(30_000);
  }

  private void refuseWritesAtProxy() {
    Problem refusal =
        HttpCodec.decodeResponse(Object.class, 413, name -> null, new byte[0]).problem();
    site.requestRefusals =
        (node, request) -> request instanceof Request.SubmitWrites ? refusal : null;
  }

  private Failure sendRefusedCall() {
    site.requestRefusals = (node, request) -> createProblem(ErrorCode.SEQUENCE_GAP, "sequence");
    List<Failure> failures = new ArrayList<>();
    device.pool.sendRequest(
        HttpCall.create(WriteReply.class, "POST", "/v1/writes").withBody(new byte[1]),
        result -> failures.add(result.failure()));
    site.runMillis(20_000);
    assertThat(failures).hasSize(1);
    return failures.get(0);
  }
}
