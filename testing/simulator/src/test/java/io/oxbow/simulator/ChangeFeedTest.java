package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.commit.CommitSettings;
import io.oxbow.service.ChangePage;
import io.oxbow.service.NodeService;
import io.oxbow.service.Refusal;
import io.oxbow.service.Responder;
import io.oxbow.service.SessionToken;
import io.oxbow.simulator.SimulatedCluster.Answer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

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
    return scanner.sendRequest(
        NODE_A,
        (service, responder) ->
            service.listChanges(scanner.getContext(), REGION, 0, 100, 0, responder));
  }
}
