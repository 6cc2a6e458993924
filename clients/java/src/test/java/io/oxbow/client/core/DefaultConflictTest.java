package io.oxbow.client.core;

import static io.oxbow.client.core.ScriptedSite.createProblem;
import static io.oxbow.testkit.ExpectedFailure.expectFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.WriteReply.Outcome;
import io.oxbow.client.ProcedureCall;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The fields with which a call without {@code on_predicted_conflict} is sent. */
class DefaultConflictTest {
  private final ScriptedSite site = new ScriptedSite();
  private final ScriptedDevice device = new ScriptedDevice(site, 1);

  DefaultConflictTest() throws IOException {
    site.predictedOutcome = Outcome.CONFLICT;
    site.observations = "AQ";
  }

  @Test
  void conflictThatTheWorkerIsToldBindsEveryResend() throws IOException {
    device.submitWrite("claim");
    device.restartWith(device.outbox);
    site.runMillis(100);
    assertThat(device.acknowledgedOutcomes).containsOnly(Outcome.CONFLICT);
    assertThat(listSentFields()).containsExactly("first null", "after_conflict null");
  }

  @Test
  void conflictThatANodeConfirmsForAResendBindsEveryLaterResend() throws IOException {
    site.replyDroppingNodes.add(0);
    device.submitWrite("claim");
    site.runMillis(100);
    assertThat(device.acknowledgedOutcomes).containsExactly(Outcome.CONFLICT);
    site.replyDroppingNodes.clear();
    site.receivedWrites.clear();
    device.restartWith(device.outbox);
    site.runMillis(100);
    assertThat(listSentFields()).containsExactly("after_conflict null");
  }

  @Test
  void conflictAfterAPredictedSuccessBindsNothing() throws IOException {
    for (Outcome outcome : List.of(Outcome.APPLIED, Outcome.CONFLICT, Outcome.CONFLICT)) {
      site.predictedOutcome = outcome;
      if (site.log.isEmpty()) {
        device.submitWrite("claim");
      } else {
        device.restartWith(device.outbox);
      }
      site.runMillis(100);
    }
    assertThat(listSentFields()).containsExactly("first null", "null null", "null null");
  }

  @Test
  void writeThatWaitedAsksForAListing() throws IOException {
    site.isReachable = false;
    device.submitWrite("claim");
    site.runMillis(3000);
    site.isReachable = true;
    site.runMillis(3000);
    assertThat(listSentFields()).containsExactly("first list");
  }

  @Test
  void unansweredWriteAsksForAListingAlthoughTheStreamHasItsVerdict() throws IOException {
    device.submitWrite("pending");
    site.replyDroppingNodes.addAll(List.of(0, 1, 2));
    device.submitWrite("claim");
    site.runMillis(1000);
    site.commitLog();
    site.replyDroppingNodes.clear();
    site.isReachable = false;
    site.runMillis(15_000);
    site.receivedWrites.clear();
    site.isReachable = true;
    site.runMillis(3000);
    assertThat(listSentFields()).containsExactly("null list");
    assertThat(device.events).hasSize(2);
  }

  @Test
  void blockedWriteAsksForAListingAlthoughTheStreamHasItsVerdict() throws IOException {
    device.learnValidationScopes();
    site.replyDroppingNodes.addAll(List.of(0, 1, 2));
    device.submitWrite("claim");
    site.validationScope = "site-002:1";
    site.fieldRefusals = write -> createProblem(ErrorCode.FORBIDDEN, "args.partition");
    site.replyDroppingNodes.clear();
    site.runMillis(15_000);
    assertThat(device.core.listPendingWrites().get(0).blockingProblem()).isNotNull();

    site.validationScope = "site-001:1";
    site.fieldRefusals = write -> null;
    site.receivedWrites.clear();
    site.commitLog();
    site.runMillis(15_000);

    assertThat(device.verdicts).hasSize(1);
    expectFailure(
        "delivered-rejection-not-listed",
        () -> assertThat(listSentFields()).containsExactly("null list"));
  }

  @Test
  void resendNamesItsSubmitterAfterAnAttemptWithAnotherToken() throws IOException {
    sendUnansweredAttemptWithAnotherToken();
    site.runMillis(3000);
    assertThat(site.receivedWrites).extracting(OutgoingWrite::submitterId).containsExactly("first");
  }

  @Test
  void conflictThatCannotBeStoredIsListedAndDeferred() throws IOException {
    openOutboxThatFails(() -> !site.receivedWrites.isEmpty());
    device.submitWrite("claim");
    site.runMillis(15_000);
    assertThat(device.acknowledgedOutcomes).containsExactly(Outcome.DEFERRED);
    assertThat(listSentFields()).containsExactly("first null", "null list");
    assertThat(device.events).isEmpty();
    assertThat(device.core.listPendingWrites().get(0).write().prediction()).isNull();
  }

  @Test
  void conflictThatIsStoredAtTheSecondAttemptIsReported() throws IOException {
    openOutboxThatFails(() -> site.receivedWrites.size() == 1);
    device.submitWrite("claim");
    site.runMillis(100);
    assertThat(device.acknowledgedOutcomes).containsExactly(Outcome.CONFLICT);
    device.restartWith(device.outbox);
    site.runMillis(100);
    assertThat(listSentFields()).containsExactly("first null", "null list", "after_conflict null");
  }

  @Test
  void submittedConflictBindsNothing() throws IOException {
    device.core.submitWrites(
        List.of(ProcedureCall.of("claim", Map.of()).withSubmissionOnConflict().toBody("", 0, 0)));
    site.runMillis(100);
    device.restartWith(device.outbox);
    site.runMillis(100);
    assertThat(listSentFields()).containsExactly("first submit", "null submit");
  }

  @ParameterizedTest
  @CsvSource({"CONFLICT, AQ", "APPLIED, Ag"})
  void hedgedConflictAndChoiceAreLeftToTheNodeToWithhold(Outcome outcome, String observations)
      throws IOException {
    device.learnValidationScopes();
    site.replyDroppingNodes.add(0);
    site.fieldRefusals =
        write -> {
          boolean isWithheld = site.receivedWrites.size() > 2;
          site.predictedOutcome = isWithheld ? Outcome.DEFERRED : outcome;
          site.observations = isWithheld ? null : observations;
          return null;
        };
    device.submitWrite("claim");
    site.runMillis(1000);
    assertThat(site.receivedWrites)
        .extracting(OutgoingWrite::attempt)
        .containsExactly("first", null, null);
    assertThat(device.acknowledgedOutcomes).containsExactly(Outcome.DEFERRED);
    assertThat(device.core.listPendingWrites().get(0).write().observations()).isNull();
  }

  @Test
  void olderNodeRefusesEachFieldOnce() throws IOException {
    site.fieldRefusals =
        write ->
            write.attempt() != null
                ? createProblem(ErrorCode.INVALID, "attempt")
                : write.toBody().onPredictedConflict() == null
                    ? null
                    : createProblem(ErrorCode.INVALID, "on_predicted_conflict");
    site.isReachable = false;
    device.submitWrite("claim");
    site.runMillis(15_000);
    site.isReachable = true;
    site.runMillis(3000);
    device.submitWrite("claim");
    assertThat(listSentFields())
        .containsExactly("first list", "null list", "null null", "null null");
    assertThat(device.acknowledgedOutcomes).containsExactly(Outcome.CONFLICT, Outcome.CONFLICT);
  }

  /** Ends with the submitting token as the current one, and no entry in {@code receivedWrites}. */
  private void sendUnansweredAttemptWithAnotherToken() throws IOException {
    device.bearerToken = createToken("first");
    device.submitWrite("verify_token");
    site.commitLog();
    site.isReachable = false;
    device.submitWrite("claim");
    device.bearerToken = createToken("second");
    site.replyDroppingNodes.addAll(List.of(0, 1, 2));
    site.isReachable = true;
    site.runMillis(15_000);
    assertThat(site.log).hasSize(2);
    site.isReachable = false;
    device.bearerToken = createToken("first");
    site.runMillis(15_000);
    site.replyDroppingNodes.clear();
    site.receivedWrites.clear();
    site.isReachable = true;
  }

  private static String createToken(String credentialId) {
    String claims = "{\"sub\":\"ana\",\"jti\":\"%s\"}".formatted(credentialId);
    return "e30." + Base64.getUrlEncoder().encodeToString(claims.getBytes(UTF_8)) + ".signature";
  }

  private void openOutboxThatFails(BooleanSupplier isDiskFull) throws IOException {
    MemoryOutbox records = device.outbox;
    OutboxStorage storage =
        new OutboxStorage() {
          @Override
          public List<OutboxRecord> readRecords() {
            return records.readRecords();
          }

          @Override
          public void appendRecord(OutboxRecord record) throws IOException {
            checkSpace();
            records.appendRecord(record);
          }

          @Override
          public void replaceRecords(List<OutboxRecord> replacement) throws IOException {
            checkSpace();
            records.replaceRecords(replacement);
          }

          private void checkSpace() throws IOException {
            if (isDiskFull.getAsBoolean()) {
              throw new IOException("No space left on device");
            }
          }
        };
    device.core.close();
    device.core = SessionCore.open("scanner", storage, device.pool, () -> 1, device);
  }

  private List<String> listSentFields() {
    return site.receivedWrites.stream()
        .map(write -> write.attempt() + " " + write.toBody().onPredictedConflict())
        .toList();
  }
}
