package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.ExceptionRecord;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Observations and causes on their way from a cut site to the commit group and back. */
class CutSiteHoldingTest {
  private final RecoveryCluster fleet = new RecoveryCluster(1, SITE);
  private int sessionCount;

  @BeforeEach
  void reserveAndCut() {
    fleet.startSite(SITE);
    submitCall("hq-1", "receive_stock", "'sku':'red','quantity':20");
    submitCall("hq-1", "reserve_stock", "'sku':'red','reservation_id':'r','quantity':5");
    submitCall(NODE_A, "receive_stock", "'sku':'blue','quantity':1");
    submitCall(NODE_A, "reserve_stock", "'sku':'blue','reservation_id':'own','quantity':1");
    fleet.simulation.runFor(1000);
    fleet.cutSite(SITE);
  }

  @Test
  void pickOfAReplacedReservationIsRejectedWhateverItsPrediction() {
    assertThat(submitCall(NODE_A, "pick_stock", "'reservation_id':'r','quantity':6"))
        .isEqualTo(Outcome.CONFLICT);
    assertThat(submitCall(NODE_A, "pick_stock", "'reservation_id':'r'")).isEqualTo(Outcome.APPLIED);
    submitCall("hq-1", "release_stock", "'reservation_id':'r'");
    submitCall("hq-1", "reserve_stock", "'sku':'red','reservation_id':'r','quantity':9");

    // The first pick is rejected as predicted, so it is no exception.
    assertThat(healAndListExceptions()).containsExactly("pick_stock holding_changed");
  }

  @Test
  void overrideAndCrossedCountAreListedAtTheSite() {
    submitCall(NODE_A, "receive_stock", "'sku':'red','quantity':5");
    submitCall("hq-1", "release_stock", "'reservation_id':'own'");
    submitCall("hq-1", "put_records", "'records':{'stock/red':{'available':20}}");

    assertThat(healAndListExceptions())
        .containsExactly("release_stock holding_overridden", "receive_stock concurrent_count");
  }

  private Outcome submitCall(String node, String procedure, String fields) {
    byte[] args = Values.fromJson(("{'partition':'global'," + fields + "}").replace('\'', '"'));
    return fleet
        .submitWrite(node, WriteRequest.createCall("s" + sessionCount++, 1, procedure, args), 0)
        .outcome();
  }

  private List<String> healAndListExceptions() {
    fleet.simulation.getNetwork().healAll();
    fleet.waitUntil(() -> fleet.getStatus(NODE_A).tentativeCount() == 0);
    List<ExceptionRecord> exceptions =
        fleet.sendRequest(
            NODE_A,
            (service, responder) -> service.listExceptions(NodePair.CONTEXT, 0, 10, responder));
    return exceptions.stream().map(CutSiteHoldingTest::formatException).toList();
  }

  private static String formatException(ExceptionRecord exception) {
    byte[] reason =
        exception.causes().isEmpty() ? exception.verdict().detail() : exception.causes().getFirst();
    return exception.write().getProcedure() + " " + Values.toJavaMap(reason).get("code");
  }
}
