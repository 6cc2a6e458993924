package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.NODE_B;
import static io.oxbow.simulator.RecoveryCluster.NODE_C;
import static io.oxbow.simulator.RecoveryCluster.OTHER_SITE;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static io.oxbow.simulator.RestoreRunbook.THIRD_SITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.builtin.ExceptionProcedures;
import io.oxbow.engine.exception.ExceptionResolution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.ExceptionRetry;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.ExceptionRecord;
import io.oxbow.replication.ExceptionScan;
import io.oxbow.replication.ListedException;
import io.oxbow.service.ConflictPolicy;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A write has one exception, across the fleet and across restores, and one retry that takes effect.
 * The backup holds a stock of 100.
 */
final class ExceptionIdentityTest {
  private static final String OTHER_NODE = OTHER_SITE + "-a";
  private static final String THIRD_NODE = THIRD_SITE + "-a";

  @TempDir private Path backup;
  @TempDir private Path laterBackup;
  private RestoreRunbook runbook;
  private RecoveryCluster fleet;
  private int sessionCount;

  @BeforeEach
  void startFleet() {
    fleet = new RecoveryCluster(1);
    Administrator administrator = new Administrator(fleet.cluster);
    for (String site : List.of(SITE, OTHER_SITE, THIRD_SITE)) {
      administrator.putSite(site, /* holdsOptionalPartition= */ true);
    }
    fleet.waitUntil(administrator::isIdle);
    fleet.startNodes(RestoreRunbook.SITE_NODES);
    fleet.commitWrite(NODE_A, createReceipt("s", 1, 100));
    runbook = RestoreRunbook.takeBackup(fleet, backup);
    runbook.waitForCommonStock();
  }

  @Test
  void retriesAtTwoNodesTakeEffectOnce() {
    ListedException entry = createExceptions(1).getFirst();
    fleet.simulation.getNetwork().isolate(List.of(NODE_B));
    fleet.simulation.runFor(10_000);
    WriteRequest loser = createRetry(entry, "second");
    assertThat(fleet.submitWrite(NODE_B, loser, 0).outcome()).isEqualTo(Outcome.APPLIED);

    fleet.commitWrite(NODE_A, createRetry(entry, "first"));
    healNetwork();

    assertThat(runbook.waitForCommonStock()).isEqualTo(40);
    assertThat(getCode(fleet.submitWrite(NODE_B, loser, 0))).isEqualTo(ExceptionRetry.NOT_OPEN);
    assertThat(listStates())
        .containsExactly("retried: first", "resolved: Another retry had already done this.");
  }

  @Test
  void retryThatIsRejectedLaterLeavesItsExceptionOpenAndUnlocked() {
    ListedException entry = createExceptions(1).getFirst();
    fleet.cutSite(SITE);
    fleet.submitWrite(NODE_A, createRetry(entry, "early"), 0);
    assertThat(listEntries(NODE_A, SITE).getFirst().resolution()).isNotNull();
    fleet.commitWrite(OTHER_NODE, createTransfer("rival", 2, 50));
    healNetwork();
    assertThat(listStates()).containsExactly("open", "open");

    fleet.commitWrite(NODE_A, createReceipt("restock", 2, 50));
    fleet.commitWrite(NODE_A, createRetry(entry, "late"));

    assertThat(listStates()).containsExactly("retried: late", "open");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void strandedLockEndsWithTheOutcomeOfItsCall(boolean hasCallCommitted) {
    ListedException entry = createExceptions(1).getFirst();
    String session = createRetrySession(entry);
    Map<String, ?> lock = Map.of("csn", entry.getCsn(), "retry_session", session);
    fleet.cutSite(SITE);
    fleet.submitWrite(
        NODE_A, WriteRequest.createCall(session, 1, ExceptionProcedures.CHECK_OPEN, lock), 0);
    if (hasCallCommitted) {
      fleet.submitWrite(NODE_A, createTransfer(session, 2, 10).withRequires(List.of(1L)), 0);
    }
    fleet.submitWrite(
        NODE_A, WriteRequest.createCall("manual", 1, ExceptionProcedures.END_RETRY, lock), 0);
    WriteRequest early = createRetry(entry, "early");
    List<WriteSubmission> submissions =
        List.of(new WriteSubmission(early).withAttempt(WriteSubmission.Attempt.FIRST));
    fleet.<List<WriteResult>>sendRequest(
        NODE_A,
        (service, responder) -> service.submitWrites(NodePair.CONTEXT, submissions, 0, responder));

    healNetwork();
    assertThat(getCode(fleet.submitWrite(NODE_A, early, 0))).isEqualTo("retry_running");
    assertThat(listStates()).containsExactly(hasCallCommitted ? "retried: " : "open");
    WriteStatus retry = fleet.submitWrite(NODE_A, createRetry(entry, "late"), 10_000);

    assertThat(retry.isRejected()).isEqualTo(hasCallCommitted);
    assertThat(runbook.waitForCommonStock()).isEqualTo(40);
    recoverGroup(600);
    assertThat(runbook.waitForCommonStock()).isEqualTo(40);
  }

  @Test
  void writeThatTwoSitesMispredictedIsListedOnceAndAfterEarlierEntries() {
    fleet.cutSite(SITE);
    fleet.cutSite(OTHER_SITE);
    fleet.submitWrite(NODE_A, createTransfer("earlier", 1, 10), 0);
    WriteStatus verdict = rejectRoamingWrite(NODE_A, OTHER_NODE);
    fleet.simulation.getNetwork().healAll();
    fleet.cutSite(OTHER_SITE);
    fleet.simulation.runFor(20_000);
    healNetwork();

    List<ListedException> entries = listEntries();
    assertThat(entries)
        .extracting(entry -> entry.decodeRecord().write().getSessionKey().getSession())
        .containsExactly("earlier", "roaming");
    assertThat(entries.getLast().decodeRecord().verdict().csn()).isEqualTo(verdict.csn());
  }

  @Test
  void retryResolvesEachEntryOfAWriteThatReusedASequence() {
    fleet.cutSite(SITE);
    fleet.cutSite(OTHER_SITE);
    fleet.simulation.getNetwork().isolate(List.of(NODE_B));
    fleet.simulation.runFor(10_000);
    fleet.commitWrite(THIRD_NODE, createReceipt("reused", 1, 1));
    for (String node : List.of(NODE_A, NODE_B, OTHER_NODE)) {
      fleet.submitWrite(node, createTransfer("reused", 1, 10), 0);
    }
    healNetwork();
    List<ListedException> entries = listEntries();
    assertThat(entries).extracting(ListedException::replicaSet).containsExactly(SITE, OTHER_SITE);

    fleet.commitWrite(NODE_A, createRetry(entries.getFirst(), "once"));

    assertThat(listStates()).containsExactly("retried: once", "retried: once");
    recoverGroup(600);
    assertThat(listStates()).containsExactly("retried: once", "retried: once");
    assertThat(runbook.waitForCommonStock()).isEqualTo(91);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoveryKeepsResolutionsAndRetries(boolean hasIds) {
    List<ListedException> entries = createExceptions(4);
    commitChange(ExceptionProcedures.RESOLVE, entries.subList(0, 2), hasIds);
    commitChange(ExceptionProcedures.REOPEN, entries.subList(1, 2), hasIds);
    fleet.commitWrite(NODE_A, createRetry(entries.get(2), "arrived"));
    commitCall("clear_exception", Map.of("csn", entries.get(3).getCsn()));
    List<String> expected = List.of("resolved", "open", "retried: arrived");
    assertThat(listStates()).isEqualTo(expected);

    recoverGroup(600);

    assertThat(listStates()).isEqualTo(expected);
    assertThat(runbook.waitForCommonStock()).isEqualTo(40);
  }

  @Test
  void entryWithAChangedVerdictStaysOpenThroughASecondRecovery() {
    fleet.cutSite(SITE);
    // The restore loses this receipt. So the site predicts 100 units, gets 120, and then 100.
    fleet.commitWrite("hq-1", createReceipt("hq", 1, 20));
    Map<String, ?> arguments =
        Map.of(
            "partition", "global",
            "sku", "bolt",
            "reservation_id", "r",
            "quantity", 150,
            "min_quantity", 1);
    fleet.submitWrite(NODE_A, WriteRequest.createCall("picker", 1, "reserve_stock", arguments), 0);
    healNetwork();
    commitChange(ExceptionProcedures.RESOLVE, listEntries(), true);
    assertThat(listStates()).containsExactly("resolved");
    recoverGroup(600);
    assertThat(listStates()).containsExactly("open");

    recoverGroup(600);

    assertThat(listStates()).containsExactly("open");
  }

  @Test
  void recoveryKeepsARetryThatFollowedALostReopening() {
    List<ListedException> entries = createExceptions(1);
    commitChange(ExceptionProcedures.RESOLVE, entries, true);
    Map<String, ?> args = Map.of("replica_set", SITE, "csns", List.of(entries.getFirst().getCsn()));
    fleet.commitWrite("hq-1", WriteRequest.createCall("hq", 1, ExceptionProcedures.REOPEN, args));
    runbook.waitForCommonStock();
    fleet.commitWrite(NODE_A, createRetry(entries.getFirst(), "arrived"));

    recoverGroup(600);

    assertThat(listStates()).containsExactly("retried: arrived");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void secondRecoveryKeepsWhatWasDoneInEitherHistory(boolean hasIds) {
    List<ListedException> entries = createExceptions(3);
    commitChange(ExceptionProcedures.RESOLVE, entries.subList(0, 1), hasIds);
    fleet.commitWrite(NODE_A, createRetry(entries.get(1), "before"));
    recoverGroup(600);
    fleet.commitWrite(NODE_A, createRetry(listEntries().get(2), "after"));

    recoverGroup(600);

    assertThat(listStates()).containsExactly("resolved", "retried: before", "retried: after");
    assertThat(runbook.waitForCommonStock()).isEqualTo(30);
  }

  @Test
  void recoveryKeepsTheExceptionOfACopyAtAnotherSite() {
    fleet.cutSite(SITE);
    rejectRoamingWrite(NODE_A);
    healNetwork();
    assertThat(listStates()).containsExactly("open");

    recoverGroup(600);

    assertThat(listEntries()).extracting(ListedException::replicaSet).containsExactly(SITE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoveryKeepsTheExceptionOfACopyAtTheSameSite(boolean backupHasVerdict) {
    fleet.simulation.getNetwork().isolate(List.of(NODE_C));
    fleet.simulation.runFor(10_000);
    fleet.commitWrite(NODE_A, createTransfer("rival", 1, 100));
    WriteRequest repeated = createTransfer("repeated", 1, 10);
    assertThat(fleet.submitWrite(NODE_A, repeated, 10_000).isRejected()).isTrue();
    assertThat(fleet.submitWrite(NODE_C, repeated, 0).outcome()).isEqualTo(Outcome.APPLIED);
    if (backupHasVerdict) {
      runbook = RestoreRunbook.takeBackup(fleet, laterBackup);
    }
    healNetwork();
    commitChange(ExceptionProcedures.RESOLVE, listEntries(), false);
    assertThat(listStates()).containsExactly("resolved");

    recoverGroup(600);

    assertThat(listStates()).containsExactly("resolved");
  }

  @Test
  void recoveryKeepsTheCauseOfARejectionThatHasASecondCopy() {
    fleet.simulation.getNetwork().isolate(List.of(NODE_A, NODE_B, NODE_C));
    fleet.simulation.runFor(10_000);
    fleet.commitWrite(OTHER_NODE, createReceipt("receipt", 1, 100));
    WriteSubmission queued =
        new WriteSubmission(createTransfer("queued", 1, 150))
            .withAttempt(WriteSubmission.Attempt.FIRST)
            .withConflictPolicy(ConflictPolicy.BINDING_UNATTENDED);
    fleet.<List<WriteResult>>sendRequest(
        NODE_A,
        (service, responder) ->
            service.submitWrites(NodePair.CONTEXT, List.of(queued), 0, responder));
    healNetwork();
    assertThat(listEntries().getFirst().decodeRecord().causes()).hasSize(1);

    recoverGroup(600);

    assertThat(listStates()).containsExactly("open");
    ExceptionRecord restored = listEntries().getFirst().decodeRecord();
    assertThat(restored.verdict().outcome()).isEqualTo(Outcome.CONFLICT);
    assertThat(RecoveredState.listCauseCodes(restored)).containsExactly("conflict_outdated");

    recoverGroup(600);

    assertThat(listStates()).containsExactly("open");
    assertThat(listEntries().getFirst().decodeRecord().causes()).hasSize(1);
  }

  @Test
  void recoveryKeepsTheExceptionOfASequenceThatOneSiteReused() {
    fleet.simulation.getNetwork().isolate(List.of(NODE_C));
    fleet.simulation.runFor(10_000);
    fleet.commitWrite(NODE_A, createReceipt("reused", 1, 1));
    fleet.submitWrite(NODE_C, createTransfer("reused", 1, 10), 0);
    healNetwork();
    fleet.commitWrite(NODE_A, createRetry(listEntries().getFirst(), "once"));

    recoverGroup(600);

    assertThat(listStates()).containsExactly("retried: once");
    assertThat(runbook.waitForCommonStock()).isEqualTo(91);
  }

  @Test
  void lateSiteBringsBackItsExceptionAndItsRetry() {
    fleet.cutSite(SITE);
    fleet.cutSite(OTHER_SITE);
    rejectRoamingWrite(NODE_A, OTHER_NODE);
    fleet.commitWrite(THIRD_NODE, createReceipt("restock", 1, 50));
    fleet.simulation.getNetwork().healAll();
    fleet.cutSite(OTHER_SITE);
    fleet.simulation.runFor(20_000);
    fleet.commitWrite(NODE_A, createRetry(listEntries().getFirst(), "arrived"));
    healNetwork();
    fleet.cutSite(SITE);

    runbook.restoreGroup();
    runbook.submitConfirmation(3);
    fleet.simulation.runFor(20_000);

    assertThat(listEntries()).isEmpty();
    healNetwork();

    assertThat(listStates()).containsExactly("retried: arrived");
    assertThat(runbook.waitForCommonStock()).isEqualTo(40);
  }

  @Test
  void reopeningSparesAnUnseenResolutionAndCanBeUndone() {
    List<ListedException> entries = createExceptions(2);
    commitChange(ExceptionProcedures.RESOLVE, entries, true);
    List<ListedException> resolved = listEntries();
    List<Long> csns = entries.stream().map(ListedException::getCsn).toList();
    commitChange(ExceptionProcedures.REOPEN, entries.subList(1, 2), true);
    commitCall(ExceptionProcedures.RESOLVE, Map.of("csns", csns, "note", "unseen"));

    List<String> digests =
        resolved.stream().map(each -> ExceptionProcedures.formatDigest(each.resolution())).toList();
    commitCall(ExceptionProcedures.REOPEN, Map.of("csns", csns, "resolution_digests", digests));
    assertThat(listStates()).containsExactly("open", "resolved: unseen");
    commitCall(ExceptionProcedures.RESOLVE, Map.of("csns", csns, "restore", true));

    assertThat(listEntries().getFirst().resolution()).isEqualTo(resolved.getFirst().resolution());
  }

  /** Lists transfers of 10 that lose to another site, and then restocks to 50. */
  private List<ListedException> createExceptions(int count) {
    fleet.cutSite(SITE);
    for (int sequence = 1; sequence <= count; sequence++) {
      fleet.submitWrite(NODE_A, createTransfer("loser", sequence, 10), 0);
    }
    fleet.commitWrite(OTHER_NODE, createTransfer("rival", 1, 100));
    healNetwork();
    fleet.commitWrite(NODE_A, createReceipt("restock", 1, 50));
    runbook.waitForCommonStock();
    assertThat(listEntries()).hasSize(count);
    return listEntries();
  }

  /** Sends one write to {@code cutNodes}, which predict its success, and then to the third site. */
  private WriteStatus rejectRoamingWrite(String... cutNodes) {
    fleet.commitWrite(THIRD_NODE, createTransfer("rival", 1, 100));
    WriteRequest roaming = createTransfer("roaming", 1, 10);
    for (String node : cutNodes) {
      assertThat(fleet.submitWrite(node, roaming, 0).outcome()).isEqualTo(Outcome.APPLIED);
    }
    WriteStatus verdict = fleet.submitWrite(THIRD_NODE, roaming, 10_000);
    assertThat(verdict.isRejected()).isTrue();
    return verdict;
  }

  private void commitChange(String procedure, List<ListedException> entries, boolean hasIds) {
    List<Long> csns = entries.stream().map(ListedException::getCsn).toList();
    List<String> ids = entries.stream().map(entry -> entry.decodeRecord().computeId()).toList();
    commitCall(procedure, hasIds ? Map.of("csns", csns, "ids", ids) : Map.of("csns", csns));
  }

  private void commitCall(String procedure, Map<String, ?> args) {
    fleet.commitWrite(
        NODE_A, WriteRequest.createCall("call-" + ++sessionCount, 1, procedure, args));
  }

  private WriteRequest createRetry(ListedException entry, String note) {
    ExceptionRecord record = entry.decodeRecord();
    return WriteRequest.createCall(
            createRetrySession(entry), 1, record.write().getProcedure(), record.write().getArgs())
        .withRejectOnPredictedConflict(true)
        .withRetry(
            new ExceptionRetry(
                entry.getCsn(), record.computeId(), note, record.write().computeIdHash()));
  }

  private String createRetrySession(ListedException entry) {
    return ExceptionRetry.SESSION_PREFIX + entry.getCsn() + "-" + new UUID(0, ++sessionCount);
  }

  /** A transfer has no id of its own, so nothing else keeps it from taking effect twice. */
  private static WriteRequest createTransfer(String session, long sequence, long quantity) {
    return WriteRequest.createCall(
        session,
        sequence,
        "transfer_stock",
        Map.of(
            "partition",
            "global",
            "sku",
            "bolt",
            "quantity",
            quantity,
            "to_partition",
            SimulatedCluster.OPTIONAL_PARTITION));
  }

  private void healNetwork() {
    fleet.simulation.getNetwork().healAll();
    fleet.simulation.runFor(20_000);
  }

  private void recoverGroup(long timeoutSeconds) {
    runbook.waitForCommonStock();
    runbook.restoreGroup();
    runbook.submitConfirmation(timeoutSeconds);
    fleet.simulation.runFor(500);
    fleet.waitUntil(
        () -> runbook.runCommand("gap-status", Map.of()).get("serves_sites").equals(true));
    runbook.waitForCommonStock();
  }

  private List<String> listStates() {
    fleet.simulation.runFor(1000);
    return listEntries().stream().map(entry -> formatState(entry.resolution())).toList();
  }

  private static String formatState(ExceptionResolution resolution) {
    if (resolution == null) {
      return "open";
    }
    if (resolution.retrySession() != null) {
      return "retried: " + resolution.note();
    }
    return resolution.note().isEmpty() ? "resolved" : "resolved: " + resolution.note();
  }

  private List<ListedException> listEntries() {
    return listEntries("hq-1", SITE, OTHER_SITE, THIRD_SITE);
  }

  private List<ListedException> listEntries(String node, String... replicaSets) {
    List<ListedException> entries = new ArrayList<>();
    ExceptionScan scan = new ExceptionScan(List.of(replicaSets), 0, entries::add);
    fleet.<ExceptionScan>sendRequest(
        node, (service, responder) -> service.scanExceptions(SessionToken.EMPTY, scan, responder));
    return entries;
  }

  private static Object getCode(WriteStatus status) {
    return Values.toJavaMap(status.detail()).get("code");
  }
}
