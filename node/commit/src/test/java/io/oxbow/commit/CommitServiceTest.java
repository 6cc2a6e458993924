package io.oxbow.commit;

import static io.oxbow.commit.CommitRulesTest.createReceipt;
import static io.oxbow.commit.CommitRulesTest.createReceiptRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.api.ErrorCode;
import io.oxbow.commit.TestGroup.Reply;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.runtime.Channel;
import io.oxbow.service.ChangePage;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordResult;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responders;
import io.oxbow.service.SessionToken;
import io.oxbow.service.ValidationScope;
import io.oxbow.service.WatchCursor;
import io.oxbow.service.WatchPage;
import io.oxbow.service.WatchRequest;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.testkit.SimulatedDisk;
import io.oxbow.testkit.SimulatedNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Client and operator requests at a commit node. */
final class CommitServiceTest {
  private static final RecordKey STOCK = RecordKey.of("global", "stock/A");
  private static final RequestContext NO_TOKEN =
      new RequestContext(TestGroup.SCANNER, SessionToken.EMPTY);

  private final TestGroup group = new TestGroup(2, new TestSettings());
  private final String follower = group.getLeader().equals("hq-1") ? "hq-2" : "hq-1";

  @Test
  void followerAnswersWithVerdictsAndRefusesGapsAndReuse() {
    WriteStatus first = (WriteStatus) submit(createReceiptRequest(1, 1)).getFirst();

    assertThat(submit(createReceiptRequest(1, 1)).getFirst())
        .usingRecursiveComparison()
        .isEqualTo(first);
    assertThat(submit(createReceiptRequest(1, 2), createReceiptRequest(2, 2)))
        .extracting(result -> ((Refusal) result).code())
        .containsExactly(ErrorCode.SEQUENCE_REUSED, ErrorCode.PREDECESSOR_REFUSED);
    assertThat(submit(createReceiptRequest(3, 2))).containsExactly(Refusal.createSequenceGap(3, 2));
    assertThat(readStock(follower, NO_TOKEN, ReadView.LATEST).value().version())
        .isEqualTo(first.csn());
  }

  @Test
  void retryThatTheCatalogNowForbidsGetsItsFirstVerdict() {
    WriteStatus first = (WriteStatus) submit(createReceiptRequest(1, 1)).getFirst();
    giveGlobalPartitionAnOwner();

    List<WriteResult> results = submit(createReceiptRequest(1, 1), createReceiptRequest(2, 1));

    assertThat(results.getFirst()).usingRecursiveComparison().isEqualTo(first);
    assertThat(((Refusal) results.getLast()).code()).isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(submit(createReceiptRequest(1, 2))).containsExactly(Refusal.createSequenceReused(1));
  }

  @Test
  void isolatedMemberGivesNoFinalRefusal() {
    submit(createReceiptRequest(1, 1));
    giveGlobalPartitionAnOwner();
    group.simulation.getNetwork().isolate(List.of(follower));
    group.simulation.runFor(5_000);

    assertThat(((Refusal) submit(createReceiptRequest(1, 1)).getFirst()).code())
        .isEqualTo(ErrorCode.COMMIT_UNREACHABLE);
  }

  @Test
  void retryWithALowerRoleIsNotRefusedWhileItsFirstCopyIsForwarded() {
    WriteRequest request =
        WriteRequest.createCall(
            "s",
            1,
            "put_site",
            Map.of("site", "site-1", "subscriptions", List.of(), "writable_partitions", List.of()));
    Caller admin = new Caller("ana", "ana-key", Role.ADMIN, Caller.ANY_SITE);
    // Otherwise the first copy may commit before the retry's look-up, which then finds its verdict.
    group
        .simulation
        .getNetwork()
        .interceptMessages(
            Channel.UPLOAD,
            (message, send) -> group.simulation.schedule(200, () -> send.accept(message)));
    group
        .getMember(follower)
        .submitWrites(
            new RequestContext(admin, SessionToken.EMPTY),
            List.of(new WriteSubmission(request)),
            0,
            Responders.create((_, _) -> {}, _ -> {}));

    assertThat(((Refusal) submit(request).getFirst()).code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    group.simulation.runFor(1_000);
    assertThat(submit(request).getFirst()).isInstanceOf(WriteStatus.class);
  }

  @Test
  void writeIsAcceptedOnlyInTheValidationScopeThatItNames() {
    CommitNode node = group.getMember(follower);
    String oldScope = ValidationScope.format(node.getCatalog(), "hq", TestGroup.SCANNER);
    group.addSite("site-1");
    group.simulation.runFor(1_000);
    String newScope = ValidationScope.format(node.getCatalog(), "hq", TestGroup.SCANNER);

    assertThat(((Refusal) submitInScope(oldScope)).code()).isEqualTo(ErrorCode.SCOPE_CHANGED);
    assertThat(submitInScope(newScope)).isInstanceOf(WriteStatus.class);
  }

  @Test
  void isolatedMemberRefusesWritesAndLatestReadsAndUncoveredTokens() {
    group.simulation.getNetwork().isolate(List.of(follower));
    group.simulation.runFor(5_000);
    Reply<List<WriteResult>> written =
        group.submit(group.getLeader(), TestGroup.SCANNER, List.of(createReceiptRequest(1, 1)));
    RequestContext context = new RequestContext(TestGroup.SCANNER, written.token());

    assertThat(((Refusal) submit(createReceiptRequest(2, 1)).getFirst()).code())
        .isEqualTo(ErrorCode.COMMIT_UNREACHABLE);
    assertThat(readStock(follower, NO_TOKEN, ReadView.LATEST).refusal().code())
        .isEqualTo(ErrorCode.COMMIT_UNREACHABLE);
    assertThat(readStock(follower, context, ReadView.COMMITTED).refusal().code())
        .isEqualTo(ErrorCode.SESSION_AHEAD);
    assertThat(readStock(follower, NO_TOKEN, ReadView.COMMITTED).value().value()).isNull();
  }

  @Test
  void writeWhoseLeaderIsCutOffHasAnUnknownOutcome() {
    String leader = group.getLeader();
    group.simulation.getNetwork().isolate(List.of(leader));

    WriteResult result =
        group.submit(leader, TestGroup.SCANNER, List.of(createReceiptRequest(1, 1))).value().get(0);
    assertThat(((Refusal) result).code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void readWaitsForTheTentativeWritesThatItsTokenNames() {
    ScriptedSite site = group.addSite("site-1");
    SessionToken token =
        new SessionToken(
            0, VersionVector.EMPTY.advance(site.originId, 1), VersionVector.EMPTY, List.of());
    group.simulation.schedule(300, () -> site.addEntry(createReceipt(site, 1, 4)));

    Reply<RecordResult> reply =
        readStock(follower, new RequestContext(TestGroup.SCANNER, token), ReadView.COMMITTED);
    assertThat(Values.toJavaMap(reply.value().value())).containsEntry("available", 4L);
    assertThat(reply.token().readVector().isEmpty()).isTrue();
  }

  @Test
  void verdictsOfARoamingSessionAreListedInOrder() {
    ScriptedSite site = group.addSite("site-1");
    submit(createReceiptRequest(1, 1));
    site.addEntry(createReceipt(site, 2, 1));
    CommitNode node = group.getMember(follower);
    Reply<WriteStatus> awaited = group.call(reply -> node.getWrite(NO_TOKEN, "s", 2, 5_000, reply));
    submit(createReceiptRequest(3, 1));

    Reply<List<WriteStatus>> page =
        group.call(reply -> node.listVerdicts(NO_TOKEN, "s", 0, 10, 0, reply));
    assertThat(page.value()).extracting(WriteStatus::sequence).containsExactly(1L, 2L, 3L);
    assertThat(page.value().get(1).csn()).isEqualTo(awaited.value().csn());
    Reply<WriteStatus> unknown = group.call(reply -> node.getWrite(NO_TOKEN, "s", 4, 100, reply));
    assertThat(unknown.refusal().code()).isEqualTo(ErrorCode.NOT_FOUND);
  }

  @Test
  void changeFeedWaitsForAChange() {
    ScriptedSite site = group.addSite("site-1");
    group.simulation.schedule(500, () -> site.addEntry(createReceipt(site, 1, 4)));

    Reply<ChangePage> page =
        group.call(
            reply ->
                group.getMember(follower).listChanges(NO_TOKEN, "global", 0, 10, 5_000, reply));
    assertThat(page.value().changes()).extracting(RecordResult::key).containsExactly(STOCK);
    assertThat(page.value().toCsn()).isEqualTo(page.value().changes().getFirst().version());
  }

  @Test
  void watchPageHasOnlyTheLastChangeOfARecreatedRecord() {
    group.addSite("site-1");
    WatchCursor cursor = watchNotes(null).cursor();
    for (Map<String, ?> note : Arrays.asList(Map.of("n", 1L), null, Map.of("n", 2L))) {
      group.runAdminWrite(
          "put_records",
          Map.of("partition", "global", "records", Collections.singletonMap("note/1", note)));
    }
    group.waitUntilReady();

    assertThat(watchNotes(cursor).records())
        .singleElement()
        .satisfies(record -> assertThat(Values.toJavaMap(record.value())).containsEntry("n", 2L));
  }

  @Test
  void restoredGroupHasTheBackupsStateAndRefusesTheOldHistory(@TempDir Path directory)
      throws Exception {
    ScriptedSite site = group.addSite("site-1");
    submit(createReceiptRequest(1, 3));
    Reply<Map<String, Object>> backup =
        group.call(
            reply ->
                group
                    .getMember(follower)
                    .runAdminCommand("backup", Map.of("directory", directory.toString()), reply));
    submit(createReceiptRequest(2, 10));

    for (String name : TestGroup.MEMBERS) {
      SimulatedNode node = group.simulation.getNode(name);
      node.kill();
      node.getDisk().wipe();
      CommitNode.restoreGroup(node.getDisk(), directory, TestGroup.MEMBERS, 0x52, 1)
          .startHistory(node.getDisk());
    }
    TestGroup.MEMBERS.forEach(group::startMember);
    group.waitUntilReady();
    site.addEntry(createReceipt(site, 2, 100));
    group.confirmGap();
    group.waitUntil(() -> site.snapshotTarget != null);

    assertThat(site.snapshotTarget.getHistoryId()).isEqualTo(0x52);
    RecordResult stock = readStock(follower, NO_TOKEN, ReadView.LATEST).value();
    assertThat(stock.csn()).isEqualTo((1L << 45) + 2);
    assertThat(group.getMember(follower).getCatalog().getRestores().findLatest().forkCsn())
        .isEqualTo(backup.value().get("csn"));
    assertThat(Values.toJavaMap(stock.value())).containsEntry("available", 3L);

    try (var files = Files.list(directory.resolve("files"))) {
      Files.write(files.sorted().findFirst().orElseThrow(), new byte[] {1});
    }
    assertThatThrownBy(
            () ->
                CommitNode.restoreGroup(
                    new SimulatedDisk(1), directory, TestGroup.MEMBERS, 0x53, 0))
        .isInstanceOf(DamagedDataException.class);
  }

  @Test
  void keepsABackupInsideTheDataDirectory() {
    SimulatedNode node = group.simulation.getNode(follower);
    node.kill();
    node.getDisk().replaceSmallFile("backup/manifest", 1, new byte[0]);

    group.startMember(follower);

    assertThat(node.getDisk().exists("backup/manifest")).isTrue();
  }

  private List<WriteResult> submit(WriteRequest... requests) {
    return group.submit(follower, TestGroup.SCANNER, List.of(requests)).value();
  }

  private WriteResult submitInScope(String scope) {
    RequestContext context = new RequestContext(TestGroup.SCANNER, SessionToken.EMPTY, scope);
    List<WriteSubmission> writes = List.of(new WriteSubmission(createReceiptRequest(1, 1)));
    return group
        .<List<WriteResult>>call(
            reply -> group.getMember(follower).submitWrites(context, writes, 0, reply))
        .value()
        .getFirst();
  }

  private void giveGlobalPartitionAnOwner() {
    List<String> partitions = List.of("global");
    group.runAdminWrite(
        "put_site",
        Map.of(
            "site", "site-1",
            "subscriptions", partitions,
            "writable_partitions", partitions,
            "owned_partitions", partitions));
    group.simulation.runFor(1_000);
  }

  private WatchPage watchNotes(WatchCursor cursor) {
    WatchRequest request =
        new WatchRequest(RecordKey.of("global", "note/"), ReadView.COMMITTED, cursor, 0);
    return group
        .<WatchPage>call(reply -> group.getMember(follower).watchRecords(NO_TOKEN, request, reply))
        .value();
  }

  private Reply<RecordResult> readStock(String member, RequestContext context, ReadView view) {
    return group.call(reply -> group.getMember(member).getRecord(context, STOCK, view, reply));
  }
}
