package io.oxbow.client.core;

import static io.oxbow.client.core.ScriptedSite.createProblem;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.WriteReply.Outcome;
import io.oxbow.client.ProcedureCall;
import java.io.IOException;
import java.util.List;
import java.util.Map;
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

  private List<String> listSentFields() {
    return site.receivedWrites.stream()
        .map(write -> write.attempt() + " " + write.toBody().onPredictedConflict())
        .toList();
  }
}
