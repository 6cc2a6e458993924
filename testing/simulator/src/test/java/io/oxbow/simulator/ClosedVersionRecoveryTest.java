package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.write.WriteRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The backup has a superseded version that is open. An admin closes it later. */
final class ClosedVersionRecoveryTest extends RecoveryTestBase {
  private static final WriteRequest CALL = createCall(1);

  @BeforeEach
  void backUpOpenVersion(@TempDir Path laterBackup) {
    startFleet(SETTINGS);
    for (String result : List.of("1", "2")) {
      Map<String, Object> definition =
          Map.of(
              "name", "note", "parameters", Map.of(), "update", List.of(Map.of("result", result)));
      commitCall(
          "hq-1",
          "register_procedure",
          Map.of("definition", definition, "keep_previous_open", true));
    }
    runbook.waitForCommonStock();
    runbook = RestoreRunbook.takeBackup(fleet, laterBackup);
    fleet.commitWrite(NODE_A, CALL);
  }

  @Test
  void repeatedClosingRejectsNoWriteThatPrecededIt() {
    closeVersion();

    for (int count = 0; count < 2; count++) {
      runbook.waitForCommonStock();
      recoverWithClosedVersion(600);

      runbook.waitForCommonStock();
      assertThat(getVerdict(CALL).isRejected()).isFalse();
      assertThat(listWrites()).isEmpty();
      assertThat(listExceptions(NODE_A)).isEmpty();
    }
  }

  @Test
  void closingAtTheRestoredGroupAloneRejectsNoWrite() {
    recoverWithClosedVersion(600);

    runbook.waitForCommonStock();
    assertThat(getVerdict(CALL).isRejected()).isFalse();
  }

  /** The late site's second call was accepted before the closing, and committed after it. */
  @Test
  void lateRoundKeepsTheWritesOnBothSidesOfTheClosing() {
    fleet.cutSite(SITE);
    WriteRequest lateCall = createCall(2);
    fleet.submitWrite(NODE_A, lateCall, 0);
    closeVersion();
    network.healAll();
    runbook.waitForCommonStock();
    fleet.cutSite(SITE);
    recoverWithClosedVersion(3);

    network.healAll();

    runbook.waitForCommonStock();
    assertThat(getVerdict(CALL).isRejected()).isFalse();
    assertThat(getVerdict(lateCall).isRejected()).isFalse();
    assertThat(listExceptions(NODE_A))
        .extracting(exception -> exception.write().getSequence())
        .containsExactly(2L);
  }

  private void recoverWithClosedVersion(long timeoutSeconds) {
    restoreGroup();
    closeVersion();
    confirmGap(timeoutSeconds);
  }

  private void closeVersion() {
    commitCall("hq-1", "close_procedure_version", Map.of("name", "note", "version", 1));
  }

  private static WriteRequest createCall(long sequence) {
    return WriteRequest.createCall("scanner", sequence, "note", Map.of()).withVersion(1);
  }
}
