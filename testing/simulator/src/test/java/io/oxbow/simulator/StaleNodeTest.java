package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.LogFilter;
import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.replication.ExceptionRecord;
import io.oxbow.runtime.Channel;
import io.oxbow.service.ChangePage;
import io.oxbow.service.FleetChangePage;
import io.oxbow.service.FleetChangeRequest;
import io.oxbow.service.FleetScanRequest;
import io.oxbow.service.HistoryRequest;
import io.oxbow.service.LogRequest;
import io.oxbow.service.NodeService;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordPage;
import io.oxbow.service.RecordResult;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import io.oxbow.service.ScanRequest;
import io.oxbow.service.SessionStatus;
import io.oxbow.service.WriteStatus;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** A node that lacks commits must not present its own state as the fleet's. */
final class StaleNodeTest extends SessionTestBase {
  private static final RequestContext CONTEXT = NodePair.CONTEXT;
  private static final RecordKey PALLET = RecordKey.of(PARTITION, "pallet/p");

  private String staleMember;

  @Test
  void cutMemberRefusesWhatAnotherMemberAnswers() {
    startCluster(CommitSettings.DEFAULTS);
    staleMember = findFollower();
    isolateNodes(List.of(staleMember));
    scanner.decideWrite(findLeader(), createPallet("s", 1, PARTITION));

    this.<Object>assertRefusedOnlyByStaleMember(
        (service, responder) ->
            service.readLog(
                CONTEXT,
                new LogRequest(0, 1000, 0, new LogFilter(null, null, null)),
                page -> page,
                responder));
    this.<Object>assertRefusedOnlyByStaleMember(
        (service, responder) ->
            service.readHistory(
                CONTEXT, new HistoryRequest(PALLET, Long.MAX_VALUE, 10), page -> page, responder));
    this.<ChangePage>assertRefusedOnlyByStaleMember(
        (service, responder) -> service.listChanges(CONTEXT, PARTITION, 0, 1000, 0, responder));
    this.<FleetChangePage>assertRefusedOnlyByStaleMember(
        (service, responder) ->
            service
                .getFleetReads()
                .listChanges(CONTEXT, new FleetChangeRequest(0, null, 1000, 0), responder));
    this.<List<String>>assertRefusedOnlyByStaleMember(
        (service, responder) -> service.getFleetReads().listPartitions(CONTEXT, responder));
    this.<List<ExceptionRecord>>assertRefusedOnlyByStaleMember(
        (service, responder) -> service.listExceptions(CONTEXT, 0, 10, responder));
    this.<SessionStatus>assertRefusedOnlyByStaleMember(
        (service, responder) -> service.getSession(CONTEXT, "s", responder));
    this.<WriteStatus>assertRefusedOnlyByStaleMember(
        (service, responder) -> service.getWrite(CONTEXT, "s", 1, 0, responder));
    this.<List<WriteStatus>>assertRefusedOnlyByStaleMember(
        (service, responder) -> service.listVerdicts(CONTEXT, "s", 0, 10, 0, responder));
  }

  @Test
  void memberWhoseLinksSlowDownGraduallyIsNotReady() {
    startCluster(CommitSettings.DEFAULTS);
    staleMember = findFollower();
    for (long delayMillis = 100; delayMillis <= 3000; delayMillis += 100) {
      for (String member : cluster.getMemberNames()) {
        cluster.getSimulation().getNetwork().setDelayMillis(staleMember, member, delayMillis);
      }
      cluster.getSimulation().runFor(500);
    }

    for (int second = 0; second < 10; second++) {
      cluster.getSimulation().runFor(1000);
      assertThat(cluster.getMemberNames().stream().filter(name -> !cluster.isReady(name)))
          .containsExactly(staleMember);
    }
  }

  @Test
  void cutMemberStillGivesTheVerdictsThatItHas() {
    startCluster(CommitSettings.DEFAULTS);
    staleMember = findFollower();
    scanner.decideWrite(findLeader(), createPallet("s", 1, PARTITION));
    isolateNodes(List.of(staleMember));

    assertThat(scanner.awaitVerdict(staleMember, createPallet("s", 1, PARTITION)).isRejected())
        .isFalse();
  }

  @Test
  void latestReadAtALaggingSiteShowsTheRecallOfItsOwnCsn() {
    startCluster(CommitSettings.DEFAULTS);
    scanner.decideWrite(NODE_A, createPallet("s", 1, PARTITION));
    cluster
        .getSimulation()
        .getNetwork()
        .interceptMessages(
            Channel.FEED,
            (message, send) -> {
              if (!TailMergeTest.parseEnvelope(message).hasFrame()) {
                send.accept(message);
              }
            });
    commitAtHeadquarters(
        "place_restriction",
        Map.of("name", "lot-1", "reason", "mould", "keys", List.of("pallet/p")));
    assertThat(cluster.findService(NODE_A).getCatalog().getRestrictions().isEmpty()).isTrue();

    RecordResult record =
        scanner.requestValue(
            NODE_A,
            (service, responder) -> service.getRecord(CONTEXT, PALLET, ReadView.LATEST, responder));
    FleetScanRequest scan =
        new FleetScanRequest(
            new ScanRequest("*", "pallet/p", null, 10, ReadView.LATEST), /* isExactKey= */ true);
    RecordPage page =
        scanner.requestValue(
            NODE_A,
            (service, responder) -> service.getFleetReads().readRecords(CONTEXT, scan, responder));

    for (RecordResult result : List.of(record, page.records().getFirst())) {
      byte[] restriction =
          result.withRestriction(cluster.findService(NODE_A).getCatalog()).restriction();
      assertThat(Values.toJavaMap(restriction)).containsEntry("name", "lot-1");
    }
  }

  private String findFollower() {
    return cluster.getMemberNames().stream()
        .filter(name -> !name.equals(findLeader()))
        .findFirst()
        .orElseThrow();
  }

  private <T> void assertRefusedOnlyByStaleMember(BiConsumer<NodeService, Responder<T>> request) {
    assertThat(scanner.sendRequest(findLeader(), request).refusal()).isNull();
    assertRefused(
        scanner.sendRequest(staleMember, request).refusal(), ErrorCode.COMMIT_UNREACHABLE);
  }
}
