package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.COMMIT_SETTINGS;
import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.OTHER_SITE;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.commit.settings.RetentionSettings;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.ReadView;
import io.oxbow.service.RequestContext;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteSubmission;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A repeated catalog change rejects a write whose verdict has expired unless it had committed. */
final class ExpiredCommitRecoveryTest extends RecoveryTestBase {
  private static final RequestContext ANA =
      new RequestContext(RunContext.createCaller("ana"), SessionToken.EMPTY);
  private static final WriteRequest RECEIPT = createReceipt("a", 1, 50);
  private static final String LOAN_DEFINITION =
      """
      {"name": "borrow", "parameters": {"partition": "partition", "id": "string"}, "update": [
        {"put": {"partition": "partition", "key": "'loan/' + id", "value": {"version": %s}}}]}
      """;

  /** Its effect shows in the stock that every node must have. */
  private static final String RULE_DEFINITION =
      """
      {"name": "loan_rule", "rule": {"prefix": "loan/", "procedures": ["borrow"]},
       "parameters": {"partition": "partition", "id": "string"}, "update": [
        {"put": {"partition": "partition", "key": "'stock/bolt'", "value": {"available": 99}}}]}
      """;

  @BeforeEach
  void startFleetWithShortRetention() {
    RetentionSettings retention =
        SettingsRecords.replaceComponents(
            COMMIT_SETTINGS.retention(),
            Map.of(
                "acknowledgedVerdictMillis",
                5000L,
                "resolvedExceptionMillis",
                5000L,
                "sweepMillis",
                100));
    CommitSettings settings =
        SettingsRecords.replaceComponents(COMMIT_SETTINGS, Map.of("retention", retention));
    runbook = RestoreRunbook.startFleetAndBackUp(1, SETTINGS, settings, backup);
    fleet = runbook.fleet();
    network = fleet.simulation.getNetwork();
  }

  @Test
  void revocationKeepsAnEarlierCommit() {
    submitAsAna(NODE_A, RECEIPT);
    expireReceipt(NODE_A);
    revokePrincipal();

    for (int count = 0; count < 2; count++) {
      assertThat(runbook.waitForCommonStock()).isEqualTo(150);
      recoverWithRevocation();

      assertThat(runbook.waitForCommonStock()).isEqualTo(150);
      assertThat(listExceptions(NODE_A)).isEmpty();
      fleet.simulation.runFor(120_000);
    }
  }

  @Test
  void retirementKeepsAnEarlierCommit() {
    submitAsAna(OTHER_NODE, RECEIPT);
    expireReceipt(OTHER_NODE);
    commitCall("hq-1", "remove_site", Map.of("site", OTHER_SITE));
    fleet.simulation.runFor(10_000);
    List<String> retiredNodes = SimulatedCluster.getNodeNames(OTHER_SITE);
    fleet.killNodes(retiredNodes);
    restoreGroup();
    confirmGap(3);
    commitCall("hq-1", "remove_site", Map.of("site", OTHER_SITE));
    retiredNodes.forEach(fleet.cluster::startNode);
    fleet.waitUntil(() -> countResubmittedNodes() == 9);

    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isEqualTo(150);
    assertThat(listExceptions("hq-1")).isEmpty();
  }

  @Test
  void closedVersionListsNoEarlierCommit() {
    registerNote("1");
    runbook.waitForCommonStock();
    submitAsAna(NODE_A, WriteRequest.createCall("a", 1, "note", Map.of()).withVersion(1));
    expireReceipt(NODE_A);
    registerNote("2");
    runbook.waitForCommonStock();
    restoreGroup();
    registerNote("1");
    registerNote("2");

    confirmGap(600);

    runbook.waitForCommonStock();
    assertThat(listWrites()).contains("unknown a 1");
    assertThat(listExceptions(NODE_A)).isEmpty();
  }

  @Test
  void writeOfASupersededVersionMeetsItsRecordRuleAgain() {
    registerDefinition(LOAN_DEFINITION.formatted("1"));
    registerDefinition(RULE_DEFINITION);
    runbook.waitForCommonStock();
    fleet.cutSite(SITE);
    Map<String, ?> arguments = Map.of("partition", "global", "id", "f1");
    submitAsAna(NODE_A, WriteRequest.createCall("a", 1, "borrow", arguments));
    supersedeLoanVersion();
    network.healAll();
    expireReceipt(NODE_A);
    assertThat(runbook.waitForCommonStock()).isEqualTo(99);
    restoreGroup();
    registerDefinition(LOAN_DEFINITION.formatted("1"));
    registerDefinition(RULE_DEFINITION);
    supersedeLoanVersion();

    confirmGap(600);

    assertThat(runbook.waitForCommonStock()).isEqualTo(99);
    assertThat(listWrites()).contains("unknown a 1");
  }

  private void supersedeLoanVersion() {
    registerDefinition(LOAN_DEFINITION.formatted("2"));
    commitCall("hq-1", "open_procedure_version", Map.of("name", "borrow", "version", 1));
  }

  private void registerDefinition(String json) {
    Map<String, ?> definition = Values.toJavaMap(Values.fromJson(json));
    commitCall("hq-1", "register_procedure", Map.of("definition", definition));
  }

  /** With {@code hasLateCopy}, another site uploads the receipt after its verdict has expired. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revocationRejectsAgainWhatItHadRejected(boolean hasLateCopy) {
    rejectReceipt(hasLateCopy);

    recoverWithRevocation();

    assertThat(runbook.waitForCommonStock()).isEqualTo(100);
  }

  @Test
  void revocationRejectsAgainAfterTheExceptionsHaveExpired() {
    rejectReceipt(/* hasLateCopy= */ false);
    expireExceptions(NODE_A);

    recoverWithRevocation();

    assertThat(runbook.waitForCommonStock()).isEqualTo(100);
  }

  @Test
  void revocationRejectsALateCopyWhoseExceptionHasExpired() {
    rejectReceipt(/* hasLateCopy= */ true);
    expireExceptions(OTHER_NODE);

    recoverWithRevocation();

    assertThat(runbook.waitForCommonStock()).isEqualTo(100);
  }

  private void expireExceptions(String node) {
    List<Long> csns = listExceptions(node).stream().map(entry -> entry.verdict().csn()).toList();
    commitCall(node, "resolve_exceptions", Map.of("csns", csns));
    fleet.simulation.runFor(120_000);
    assertThat(listExceptions(node)).isEmpty();
  }

  private void rejectReceipt(boolean hasLateCopy) {
    fleet.cutSite(SITE);
    fleet.cutSite(OTHER_SITE);
    if (hasLateCopy) {
      submitAsAna(OTHER_NODE, RECEIPT);
    }
    submitAsAna(NODE_A, RECEIPT);
    submitAsAna(NODE_A, createAcknowledgement());
    revokePrincipal();
    network.healAll();
    fleet.cutSite(OTHER_SITE);
    fleet.simulation.runFor(150_000);
    network.healAll();
    assertThat(runbook.waitForCommonStock()).isEqualTo(100);
    assertThat(listExceptions(OTHER_NODE))
        .filteredOn(exception -> !exception.showsVerdict())
        .hasSize(hasLateCopy ? 1 : 0);
  }

  private void submitAsAna(String node, WriteRequest request) {
    List<WriteSubmission> writes = List.of(new WriteSubmission(request));
    var _ =
        fleet.<List<WriteResult>>sendRequest(
            node, (service, responder) -> service.submitWrites(ANA, writes, 0, responder));
  }

  private void expireReceipt(String node) {
    fleet.simulation.runFor(30_000);
    submitAsAna(node, createAcknowledgement());
    fleet.simulation.runFor(120_000);
  }

  private static WriteRequest createAcknowledgement() {
    return WriteRequest.createCall("a", 2, "noop", Map.of()).withAcknowledgedSequence(1);
  }

  private void registerNote(String result) {
    Map<String, Object> definition =
        Map.of("name", "note", "parameters", Map.of(), "update", List.of(Map.of("result", result)));
    commitCall("hq-1", "register_procedure", Map.of("definition", definition));
  }

  private void revokePrincipal() {
    commitCall("hq-1", "revoke", Map.of("principal", "ana", "all_pending_writes", true));
  }

  private void recoverWithRevocation() {
    restoreGroup();
    revokePrincipal();
    confirmGap(600);
  }
}
