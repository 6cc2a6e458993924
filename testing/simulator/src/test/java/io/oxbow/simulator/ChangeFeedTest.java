package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.ChangePage;
import io.oxbow.service.NodeService;
import io.oxbow.service.RecordResult;
import io.oxbow.service.Refusal;
import io.oxbow.service.Responder;
import io.oxbow.service.SessionToken;
import io.oxbow.simulator.SimulatedCluster.Answer;
import io.oxbow.testkit.SimulatedNetwork;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The changes after CSN 0, at a site that got the partition by a snapshot. */
final class ChangeFeedTest extends SessionTestBase {
  private static final String REGION = SimulatedCluster.OPTIONAL_PARTITION;

  @Test
  void pageIsRefusedIfTheSnapshotOmittedADeletion() {
    reserveStock();
    commitAtHeadquarters("release_stock", Map.of("partition", REGION, "reservation_id", "r"));

    assertRefused(subscribeAndListChanges().refusal(), ErrorCode.EXPIRED);
  }

  @Test
  void pageIsServedIfNothingWasDeleted() {
    reserveStock();

    assertThat(subscribeAndListChanges().value().changes())
        .map(change -> change.key().getKey())
        .containsExactlyInAnyOrder("stock/A", "reservation/r");
  }

  @Test
  void pageFromTheRecordsIsRefusedAboveItsLimit() {
    reserveStock();
    subscribeAndListChanges();

    assertRefused(listChanges(NODE_A, REGION, 0, 1).refusal(), ErrorCode.EXPIRED);
  }

  /** The cut makes frames of several commits. Each replaces the key {@code last}. */
  @ParameterizedTest
  @ValueSource(strings = {NODE_A, "hq-1"})
  void pageHoldsWholeCommitsUpToItsLimit(String node) {
    startCluster(CommitSettings.DEFAULTS);
    cluster.getSimulation().runFor(6000);
    long csn = listChanges("hq-1", "global", 0, 1).value().toCsn();
    SimulatedNetwork network = cluster.getSimulation().getNetwork();
    network.isolate(SITE_NODES);
    for (int commitIndex = 0; commitIndex < 6; commitIndex++) {
      Map<String, Object> records = new HashMap<>(Map.of("last", Map.of("index", commitIndex)));
      // These take several chunks.
      for (int index = 1; index < 10; index++) {
        records.put(
            commitIndex + "/" + index, Map.of("text", "x".repeat(commitIndex % 2 * 40_000)));
      }
      Map<String, ?> arguments = Map.of("partition", "global", "records", records);
      scanner.logWrite(
          findLeader(), WriteRequest.createCall("s", commitIndex + 1, "put_records", arguments));
      cluster.getSimulation().runFor(20);
    }
    SITE_NODES.forEach(
        name -> SimulatedCluster.COMMIT_NODES.forEach(member -> network.resetLinks(name, member)));
    network.healAll();
    long lastCsn = cluster.findService(findLeader()).getStatus().csn();
    cluster
        .getSimulation()
        .runUntil(() -> cluster.findService(node).getStatus().csn() >= lastCsn, 10_000);

    for (int limit : List.of(1, 25)) {
      List<Integer> pageSizes = new ArrayList<>();
      List<RecordResult> changes;
      long afterCsn = csn;
      do {
        ChangePage page = listChanges(node, "global", afterCsn, limit).value();
        afterCsn = page.toCsn();
        changes = page.changes();
        pageSizes.add(changes.size());
      } while (!changes.isEmpty());
      assertThat(pageSizes)
          .isEqualTo(limit == 1 ? List.of(10, 10, 10, 10, 10, 10, 0) : List.of(20, 20, 20, 0));
    }
  }

  private Answer<ChangePage> listChanges(String node, String partition, long afterCsn, int limit) {
    return scanner.sendRequest(
        node,
        (service, responder) ->
            service.listChanges(scanner.getContext(), partition, afterCsn, limit, 0, responder));
  }

  @Test
  void pollAtASiteReadsOnlyInItsTurn() {
    startCluster(CommitSettings.DEFAULTS);
    OverloadedResponder responder = new OverloadedResponder();
    startPolls(NODE_A, 1, responder);
    commitAtHeadquarters("receive_stock", Map.of("partition", "global", "sku", "A", "quantity", 5));
    cluster.getSimulation().runUntil(() -> !responder.scheduledReads.isEmpty(), 10_000);
    assertThat(responder.pageCount + responder.refusalCount).isZero();

    runAtNode(NODE_A, _ -> responder.scheduledReads.getFirst().run());

    assertThat(responder.refusalCount).isEqualTo(1);
  }

  @Test
  void queuedPollsAtACommitNodeAreRefusedWithoutARead() {
    startCluster(CommitSettings.DEFAULTS);
    OverloadedResponder responder = new OverloadedResponder();
    commitAtHeadquarters("receive_stock", Map.of("partition", "global", "sku", "A", "quantity", 5));
    cluster.getSimulation().runFor(1_000);
    // All polls then arrive before the first read ends.
    cluster.getSimulation().getNode("hq-1").setBackgroundDelayMillis(50);
    startPolls("hq-1", 100, responder);
    cluster
        .getSimulation()
        .runUntil(() -> responder.pageCount + responder.refusalCount == 100, 10_000);

    assertThat(responder.pageCount).isEqualTo(16);
  }

  private void startPolls(String node, int count, OverloadedResponder responder) {
    runAtNode(
        node,
        service -> {
          for (int index = 0; index < count; index++) {
            service.listChanges(NodePair.CONTEXT, "global", 0, 100, 60_000, responder);
          }
        });
  }

  private void runAtNode(String node, Consumer<NodeService> task) {
    scanner.<Boolean>sendRequest(
        node,
        (service, responder) -> {
          task.accept(service);
          responder.respond(true, SessionToken.EMPTY);
        });
  }

  /** A client whose share of the response budget is in use. */
  private static final class OverloadedResponder implements Responder<ChangePage> {
    final List<Runnable> scheduledReads = new ArrayList<>();
    int pageCount;
    int refusalCount;

    @Override
    public void respond(ChangePage page, SessionToken token) {
      pageCount++;
    }

    @Override
    public void refuse(Refusal refusal) {
      refusalCount++;
    }

    @Override
    public Refusal findPageRefusal() {
      return new Refusal(ErrorCode.OVERLOADED, "the budget is in use");
    }

    @Override
    public void schedulePageRead(Runnable read) {
      scheduledReads.add(read);
    }
  }

  private void reserveStock() {
    startCluster(CommitSettings.DEFAULTS);
    commitAtHeadquarters("receive_stock", Map.of("partition", REGION, "sku", "A", "quantity", 5));
    commitAtHeadquarters(
        "reserve_stock",
        Map.of("partition", REGION, "sku", "A", "quantity", 5, "reservation_id", "r"));
  }

  private Answer<ChangePage> subscribeAndListChanges() {
    commitAtHeadquarters("put_site", cluster.describeSite("site-001", true, List.of()));
    return listChanges(NODE_A, REGION, 0, 100);
  }
}
