package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.value.Values;
import io.oxbow.service.RequestContext;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteSubmission;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A write that ran after its principal's revocation stays listed, whatever changed later. */
final class CutoffExceptionRecoveryTest extends RecoveryTestBase {
  private static final RequestContext ANA =
      new RequestContext(RunContext.createCaller("ana"), SessionToken.EMPTY);

  enum LaterChange {
    NONE,
    REPETITION,
    REINSTATEMENT
  }

  @ParameterizedTest
  @EnumSource
  void recoveryListsTheWriteAgain(LaterChange change) {
    startFleet(SETTINGS);
    commitAfterRevocation();
    applyChange(change);

    for (int count = 0; count < 2; count++) {
      runbook.waitForCommonStock();
      restoreGroup();
      revokePrincipal();
      applyChange(change);
      confirmGap(600);

      assertThat(runbook.waitForCommonStock()).isEqualTo(150);
      assertThat(listExceptions(NODE_A))
          .flatMap(exception -> exception.causes())
          .map(cause -> String.valueOf(Values.toJavaMap(cause).get("code")))
          .containsExactly("credential_revoked");
    }
  }

  private void commitAfterRevocation() {
    fleet.cutSite(SITE);
    revokePrincipal();
    List<WriteSubmission> receipt = List.of(new WriteSubmission(createReceipt("a", 1, 50)));
    var _ =
        fleet.<List<WriteResult>>sendRequest(
            NODE_A, (service, responder) -> service.submitWrites(ANA, receipt, 0, responder));
    network.healAll();
    runbook.waitForCommonStock();
  }

  private void revokePrincipal() {
    commitCall("hq-1", "revoke", Map.of("principal", "ana", "all_pending_writes", false));
  }

  private void applyChange(LaterChange change) {
    switch (change) {
      case NONE -> {}
      case REPETITION ->
          commitCall("hq-1", "revoke", Map.of("principal", "ana", "all_pending_writes", true));
      case REINSTATEMENT -> commitCall("hq-1", "reinstate", Map.of("principal", "ana"));
    }
  }
}
