package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.commit.CommitNode;
import io.oxbow.commit.revert.RevertCommands;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OwnedPartitionTest extends FreightFleetTestBase {
  private static final String OWN = "'partition':'site-001',";
  private static final String SHARED = "'partition':'global',";

  @BeforeEach
  void receiveStock() {
    submitCall("hq-1", "receive_stock", OWN + "'sku':'red','quantity':510");
  }

  @Test
  void headquartersNeedsAnOverrideWhichTheOwnerIsToldOf() {
    setOwnedPartitions(List.of(SITE));
    String reservation = OWN + "'sku':'red','reservation_id':'hq','quantity':1";
    assertRefused("hq-1", "reserve_stock", reservation, ErrorCode.FORBIDDEN);
    assertRefused("hq-1", "put_records", OWN + "'records':{}", ErrorCode.FORBIDDEN);
    String override = "'procedure':'reserve_stock','args':{" + reservation + "}";
    assertRefused(NODE_A, "override_owner", override, ErrorCode.FORBIDDEN);
    assertRefused(
        "hq-1", "override_owner", "'procedure':'reserve_stock','args':{}", ErrorCode.INVALID);
    assertThat(submitCall("hq-1", "override_owner", "'procedure':'revoke','args':{}").isRejected())
        .isTrue();
    assertThat(submitCall("hq-1", "override_owner", override).outcome()).isEqualTo(Outcome.APPLIED);
    assertThat(readRecord(SITE, "stock/red")).containsEntry("available", 509L);
    submitCall(
        "hq-1",
        "override_owner",
        "'procedure':'put_records','args':{" + OWN + "'records':{'stock/red':{'available':3}}}");
    assertThat(readRecord(SITE, "stock/red"))
        .containsEntry("available", 3L)
        .containsKey("count_id");
    runFor(1000);
    assertThat(listExceptionCodes()).containsExactly("owner_overridden", "owner_overridden");
  }

  @Test
  void headquartersCannotReachAnOwnedPartitionThroughARecord() {
    String order = SHARED + "'reservation_id':'r'";
    submitCall("hq-1", "reserve_order", order + ",'lines':[{" + OWN + "'sku':'red','quantity':1}]");
    setOwnedPartitions(List.of(SITE));
    assertThat(getCode(submitCall("hq-1", "release_stock", order))).isEqualTo("forbidden");
  }

  @Test
  void topologyGivesAnOwnedPartitionNoOtherWriter() {
    assertThat(getCode(setOwnedPartitions(List.of("other")))).isEqualTo("owner_cannot_write");
    setOwnedPartitions(List.of(SITE));
    assertThat(
            getCode(
                submitCall(
                    "hq-1",
                    "put_site",
                    "'site':'second','subscriptions':[],'writable_partitions':['site-001']")))
        .isEqualTo("partition_owned");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"read('global', 'price/red').cents", "scan('global', 'price/', 1)[0].value.cents"})
  void failedObservationOfASharedRecordGivesFleetScope(String price) {
    Map<String, ?> definition = Map.of("name", "sell", "observe", Map.of("price", price));
    submitCall("hq-1", "register_procedure", Map.of("definition", definition));
    setOwnedPartitions(List.of(SITE));
    cutSite();
    WriteStatus sale = submitCall(NODE_A, "sell", "");
    assertThat(getCode(sale)).isEqualTo("evaluation_error");
    assertThat(sale.hasSiteScope()).isFalse();
  }

  @Test
  void onlyAnOwnedPartitionGivesSiteScope() {
    runFor(1000);
    assertThat(reserveStock(OWN, "red").hasSiteScope()).isFalse();
    setOwnedPartitions(List.of(SITE));
    cutSite();
    assertThat(reserveStock(SHARED, "red").hasSiteScope()).isFalse();
    assertThat(reserveStock(OWN, "red").hasSiteScope()).isTrue();
  }

  @Test
  void recordHasFleetScopeWhileItsRevertIsAnnounced() {
    setOwnedPartitions(List.of(SITE));
    long csn =
        fleet
            .commitWrite(NODE_A, createCall("receive_stock", OWN + "'sku':'red','quantity':5"))
            .csn();

    assertThat(runRevert(csn, 0)).containsEntry("waiting", 1L);
    runFor(5000);
    assertThat(reserveStock(OWN, "red").hasSiteScope()).isFalse();
    runFor(1000);
    assertThat(reserveStock(OWN, "blue").hasSiteScope()).isTrue();
    assertThat(runRevert(csn, 30_000)).containsEntry("reverted", 1L);
    runFor(1000);
    assertThat(reserveStock(OWN, "red").hasSiteScope()).isTrue();
  }

  @Test
  void revertConflictsWithMovesThatCommitWhileItWaits() {
    setOwnedPartitions(List.of(SITE));
    String pallet = OWN + "'pallet_id':'P',";
    fleet.commitWrite(NODE_A, createCall("create_pallet", pallet + "'location':'a'"));
    long csn =
        fleet.commitWrite(NODE_A, createCall("move_pallet", pallet + "'from':'a','to':'b'")).csn();
    cutSite();
    submitCall(NODE_A, "move_pallet", pallet + "'from':'b','to':'c'");
    submitCall(NODE_A, "move_pallet", pallet + "'from':'c','to':'b'");
    Map<String, Object> plan = runRevertCommand(RevertCommands.PLAN_COMMAND, Map.of("csns", csn));
    fleet.simulation.getNetwork().healAll();

    Map<String, Object> report =
        runRevertCommand(
            RevertCommands.APPLY_COMMAND,
            Map.of("plan_id", plan.get("plan_id"), "wait_ms", 30_000L));

    assertThat(((Map<?, ?>) report.get("counts")).get("conflict")).isEqualTo(1L);
    assertThat(readRecord(SITE, "pallet/P")).containsEntry("location", "b");
  }

  @Test
  void countHasFleetScopeWhileTheRevertOfAPickIsAnnounced() {
    setOwnedPartitions(List.of(SITE));
    String reservation = OWN + "'reservation_id':'r'";
    fleet.commitWrite(
        NODE_A, createCall("reserve_stock", reservation + ",'sku':'red','quantity':10"));
    long csn = fleet.commitWrite(NODE_A, createCall("pick_stock", reservation)).csn();
    assertThat(runRevert(csn, 0)).containsEntry("waiting", 1L);
    runFor(5000);
    cutSite();

    // The revert would supersede this count.
    assertThat(submitCall(NODE_A, "count_stock", OWN + "'sku':'red','counted':500").hasSiteScope())
        .isFalse();
    assertThat(submitCall(NODE_A, "count_stock", OWN + "'sku':'blue','counted':5").hasSiteScope())
        .isTrue();
  }

  @Test
  void revertConflictsWithMovesThatCommitAfterItsHistoryCheck() {
    String pallet = SHARED + "'pallet_id':'P',";
    fleet.commitWrite("hq-1", createCall("create_pallet", pallet + "'location':'a'"));
    long csn =
        fleet.commitWrite("hq-1", createCall("move_pallet", pallet + "'from':'a','to':'b'")).csn();
    Map<String, Object> plan = runRevertCommand(RevertCommands.PLAN_COMMAND, Map.of("csns", csn));
    List<WriteSubmission> moves =
        List.of(
            new WriteSubmission(createCall("move_pallet", pallet + "'from':'b','to':'c'")),
            new WriteSubmission(createCall("move_pallet", pallet + "'from':'c','to':'b'")));
    List<SimulatedCluster.Answer<List<WriteResult>>> answers = new ArrayList<>();
    fleet.cluster.<List<WriteResult>>sendRequest(
        "hq-1",
        20_000,
        (service, responder) -> service.submitWrites(NodePair.CONTEXT, moves, 10_000, responder),
        answers::add);

    Map<String, Object> report =
        runRevertCommand(RevertCommands.APPLY_COMMAND, Map.of("plan_id", plan.get("plan_id")));

    runFor(1000);
    assertThat(answers.getFirst().value())
        .hasSize(2)
        .allMatch(each -> ((WriteStatus) each).outcome() == Outcome.APPLIED);
    assertThat(((Map<?, ?>) report.get("counts")).get("conflict")).isEqualTo(1L);
  }

  @Test
  void revertsOfOneRecordDoNotConflictWithEachOtherOrWithTheirMarks() {
    fleet.commitWrite("hq-1", createCall("receive_stock", SHARED + "'sku':'red','quantity':9"));
    String reservation = SHARED + "'reservation_id':'r','quantity':";
    long afterCsn = fleet.commitWrite("hq-1", createCall("noop", "")).csn();
    fleet.commitWrite(NODE_A, createCall("reserve_stock", reservation + "5,'sku':'red'"));
    fleet.commitWrite(NODE_A, createCall("pick_stock", reservation + "1"));
    for (int index = 0; index < 2; index++) {
      fleet.commitWrite(
          NODE_A,
          createCall(
              "set_attributes", SHARED + "'key':'reservation/r','attributes':{'n':" + index + "}"));
    }
    Map<String, Object> plan =
        runRevertCommand(RevertCommands.PLAN_COMMAND, Map.of("after", afterCsn));

    Map<String, Object> report =
        runRevertCommand(
            RevertCommands.APPLY_COMMAND,
            Map.of("plan_id", plan.get("plan_id"), "wait_ms", 30_000L));

    assertThat(((Map<?, ?>) report.get("counts")).get("reverted")).isEqualTo(4L);
    assertThat(readRecord("global", "stock/red")).containsEntry("available", 9L);
  }

  /** Returns the number of writes by status. */
  private Map<Object, Object> runRevert(long csn, long waitMillis) {
    Map<String, Object> plan = runRevertCommand(RevertCommands.PLAN_COMMAND, Map.of("csns", csn));
    Map<String, Object> arguments = Map.of("plan_id", plan.get("plan_id"), "wait_ms", waitMillis);
    return Map.copyOf(
        (Map<?, ?>) runRevertCommand(RevertCommands.APPLY_COMMAND, arguments).get("counts"));
  }

  private Map<String, Object> runRevertCommand(String command, Map<String, Object> arguments) {
    Map<String, Object> complete = new HashMap<>(arguments);
    complete.put(
        RevertCommands.ORIGIN_ARGUMENT, new RevertCommands.Origin(Administrator.CALLER, null));
    return fleet.sendRequest(
        "hq-1",
        (service, responder) ->
            ((CommitNode) service).runAdminCommand(command, complete, responder));
  }

  @Test
  void writeThatFollowsReadsHasSiteScope() {
    setOwnedPartitions(List.of(SITE));
    cutSite();
    WriteRequest receipt =
        WriteRequest.createCall(
            "follower", 1, "receive_stock", encodeArguments(OWN + "'sku':'red','quantity':1"));
    List<WriteSubmission> submissions = List.of(new WriteSubmission(receipt, 1, true));

    List<WriteResult> results =
        fleet.sendRequest(
            NODE_A,
            (service, responder) ->
                service.submitWrites(NodePair.CONTEXT, submissions, 0, responder));

    assertThat(((WriteStatus) results.getFirst()).hasSiteScope()).isTrue();
    assertThat(reserveStock(OWN, "red").hasSiteScope()).isTrue();
  }

  @Test
  void rejectionForLackOfAnIndexHasFleetScope() {
    setOwnedPartitions(List.of(SITE));
    cutSite();
    WriteStatus prediction =
        submitCall(NODE_A, "reserve_oldest_pallet", OWN + "'sku':'red','holder':'ana'");

    assertThat(getCode(prediction)).isEqualTo("unknown_index");
    assertThat(prediction.hasSiteScope()).isFalse();
  }

  @Test
  void orderThatFailsAtASharedLineTaintsItsOwnedLineUntilItCommits() {
    setOwnedPartitions(List.of(SITE));
    cutSite();
    submitCall("hq-1", "receive_stock", SHARED + "'sku':'blue','quantity':1");
    String lines =
        "'lines':[{" + SHARED + "'sku':'blue','quantity':1},{'sku':'red','quantity':510}]";
    assertThat(getCode(submitCall(NODE_A, "reserve_order", OWN + "'reservation_id':'o'," + lines)))
        .isEqualTo("insufficient_stock");
    WriteStatus reservation = reserveStock(OWN, "red");
    assertThat(reservation.outcome()).isEqualTo(Outcome.APPLIED);
    assertThat(reservation.hasSiteScope()).isFalse();
    assertThat(
            submitCall(NODE_A, "create_pallet", OWN + "'pallet_id':'P','location':'A'")
                .hasSiteScope())
        .isTrue();
    healSite();
    assertThat(listExceptionCodes()).contains("insufficient_stock");
    assertThat(reserveStock(OWN, "red").hasSiteScope()).isTrue();
  }

  @Test
  void taintCoversOnlyTheKeysThatAWriteCouldChangeAndSpreadsFromThem() {
    setOwnedPartitions(List.of(SITE));
    cutSite();
    submitCall(
        NODE_A, "transfer_stock", SHARED + "'sku':'blue','quantity':1,'to_partition':'site-001'");
    assertThat(reserveStock(OWN, "red").hasSiteScope()).isTrue();
    String reservation = OWN + "'reservation_id':'r'";
    assertThat(
            submitCall(NODE_A, "reserve_stock", reservation + ",'sku':'blue','quantity':1")
                .hasSiteScope())
        .isFalse();
    assertThat(submitCall(NODE_A, "pick_stock", reservation).hasSiteScope()).isFalse();
  }

  @Test
  void requiredWriteOfFleetScopeWidensTheScope() {
    setOwnedPartitions(List.of(SITE));
    cutSite();
    String stock = "'sku':'green','quantity':1";
    fleet.submitWrite(
        NODE_A,
        WriteRequest.createCall("linked", 1, "receive_stock", encodeArguments(SHARED + stock)),
        0);
    WriteRequest dependent =
        WriteRequest.createCall("linked", 2, "receive_stock", encodeArguments(OWN + stock));
    assertThat(fleet.submitWrite(NODE_A, dependent.withRequires(List.of(1L)), 0).hasSiteScope())
        .isFalse();
  }

  @Test
  void requiredWriteKeepsSiteScopeOnlyWhileItIsPending() {
    setOwnedPartitions(List.of(SITE));
    byte[] receipt = encodeArguments(OWN + "'sku':'green','quantity':1");
    fleet.submitWrite(NODE_A, WriteRequest.createCall("linked", 1, "receive_stock", receipt), 0);
    cutSite();
    fleet.submitWrite(NODE_A, WriteRequest.createCall("linked", 2, "receive_stock", receipt), 0);
    WriteRequest third = WriteRequest.createCall("linked", 3, "receive_stock", receipt);
    assertThat(fleet.submitWrite(NODE_A, third.withRequires(List.of(2L)), 0).hasSiteScope())
        .isTrue();
    // The site cannot tell a commit from a rejection once that verdict has expired.
    WriteRequest fourth = WriteRequest.createCall("linked", 4, "receive_stock", receipt);
    assertThat(fleet.submitWrite(NODE_A, fourth.withRequires(List.of(1L)), 0).hasSiteScope())
        .isFalse();
  }

  private WriteStatus reserveStock(String partition, String sku) {
    String id = "r" + fleet.simulation.getNowNanos();
    return submitCall(
        NODE_A,
        "reserve_stock",
        partition + "'sku':'" + sku + "','quantity':1,'reservation_id':'" + id + "'");
  }

  private WriteStatus setOwnedPartitions(List<String> partitions) {
    Map<String, Object> site = new HashMap<>(fleet.cluster.describeSite(SITE, false, List.of()));
    site.put("owned_partitions", partitions);
    WriteStatus verdict = submitCall("hq-1", "put_site", site);
    runFor(1000);
    return verdict;
  }
}
