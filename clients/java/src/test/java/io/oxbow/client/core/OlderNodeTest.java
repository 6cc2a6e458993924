package io.oxbow.client.core;

import static io.oxbow.client.core.ScriptedSite.createProblem;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.WriteBody;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes at nodes of a release that lacks one of their fields, or their procedure. */
class OlderNodeTest {
  private final ScriptedSite site = new ScriptedSite();
  private final ScriptedDevice device = new ScriptedDevice(site, 1);

  OlderNodeTest() throws IOException {}

  @Test
  void oldResendsAreRepeatedWithoutTheirAge() throws IOException {
    site.isReachable = false;
    for (int index = 0; index < 5; index++) {
      device.submitWrite("receive");
    }
    device.core.close();
    site.runMillis(7_200_000);
    site.isReachable = true;
    site.fieldRefusals =
        write ->
            write.resendAgeMillis() > 0 ? createProblem(ErrorCode.INVALID, "resend_age_ms") : null;
    device.restartWith(device.outbox);
    site.runMillis(100);
    assertThat(device.events).isEmpty();
    assertThat(site.log).hasSize(5);
    assertThat(site.receivedWrites).as("the backlog is refused once").hasSize(10);
  }

  @ParameterizedTest
  @ValueSource(strings = {"observations", "field_of_a_later_release", "min_copies"})
  void acknowledgedWriteIsBlockedAndNewWritesGoAhead(String field) throws IOException {
    site.observations = "seen";
    device.submitWrite("book");
    site.log.clear();
    site.fieldRefusals =
        write -> write.write().sequence() == 1 ? createProblem(ErrorCode.INVALID, field) : null;
    device.restartWith(device.outbox);
    site.runMillis(5000);
    device.submitWrite("receive");
    assertThat(site.log.values()).extracting(WriteBody::procedure).containsExactly("receive");

    site.fieldRefusals = write -> null;
    site.runMillis(10_000);
    assertThat(site.log).hasSize(2);
    assertThat(device.events).isEmpty();
  }

  @Test
  void writeThatPrecedesTheRefusalOfAResumedOneGoesAhead() throws IOException {
    site.observations = "seen";
    device.submitWrite("book");
    site.log.clear();
    site.fieldRefusals =
        write ->
            write.write().sequence() == 1 ? createProblem(ErrorCode.INVALID, "observations") : null;
    device.restartWith(device.outbox);
    device.submitWrite("receive");
    site.runMillis(1000);
    device.submitWrite("move");
    assertThat(site.log.values())
        .extracting(WriteBody::procedure)
        .containsExactly("receive", "move");
    assertThat(site.log.values()).extracting(WriteBody::first).containsExactly(true, null);
  }

  @Test
  void queuedCallOfANewProcedureWaitsForTheUpgrade() throws IOException {
    site.isReachable = false;
    device.submitWrite("added");
    site.runMillis(1000);
    site.writeRefusals = write -> createProblem(ErrorCode.UNKNOWN_PROCEDURE, "procedure");
    site.submissionRefusals = refusal -> createProblem(ErrorCode.INVALID, "on_refusal");
    site.isReachable = true;
    site.runMillis(30_000);
    assertThat(device.events).isEmpty();

    site.writeRefusals = write -> null;
    site.runMillis(10_000);
    assertThat(site.log).hasSize(1);
  }
}
