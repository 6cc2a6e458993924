package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.ResultChange;
import io.oxbow.replication.Verdict;
import io.oxbow.service.WriteStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cut site is told that it has five units, of which headquarters then takes two. */
final class ResultChangeTest extends SessionTestBase {
  private final WriteRequest reservation =
      WriteRequest.createCall(
          "s",
          1,
          "reserve_stock",
          Map.of(
              "partition",
              "site-001",
              "sku",
              "A",
              "reservation_id",
              "r",
              "quantity",
              5,
              "min_quantity",
              1));

  @BeforeEach
  void takeUnitsDuringACut() {
    startCluster(CommitSettings.DEFAULTS);
    commitAtHeadquarters(
        "receive_stock", Map.of("partition", "site-001", "sku", "A", "quantity", 5));
    cluster.getSimulation().runFor(2000);
    isolateNodes(SITE_NODES);
    assertThat(scanner.logWrite(NODE_A, reservation).change()).isNull();
    commitAtHeadquarters(
        "reserve_stock",
        Map.of("partition", "site-001", "sku", "A", "reservation_id", "q", "quantity", 2));
  }

  @Test
  void everyNodeReportsThePredictionAlsoAfterTheExceptionIsCleared() {
    WriteRequest receipt = createReceipt("s", 2, 1);
    scanner.logWrite(NODE_A, receipt);
    healNetwork();
    long csn = scanner.awaitVerdict(NODE_A, reservation).csn();
    commitAtHeadquarters("clear_exception", Map.of("csn", csn, "replica_set", "site-001"));
    cluster.getSimulation().runFor(2000);

    assertThat(scanner.listExceptions(NODE_B)).isEmpty();
    for (String node : List.of(NODE_B, COMMIT_NODE, OTHER_SITE_NODE)) {
      WriteStatus verdict = scanner.awaitVerdict(node, reservation);
      assertThat(verdict.outcome()).isEqualTo(Outcome.MERGED);
      assertPredicted(verdict, Values.fromJava(Map.of("quantity", 5)));
      assertThat(scanner.awaitVerdict(node, receipt).change()).isEqualTo(ResultChange.NONE);
    }
  }

  @Test
  void predictionIsWithheldWithTheResult() {
    healNetwork();
    scanner.awaitVerdict(NODE_A, reservation);
    scanner.caller = new Caller(scanner.caller.principal(), "other", Role.SCANNER, "site-002");

    WriteStatus verdict = scanner.awaitVerdict(COMMIT_NODE, reservation);

    assertThat(verdict.detail()).isEqualTo(Verdict.encodeWithheld());
    assertPredicted(verdict, Verdict.encodeWithheld());
  }

  @Test
  void copyThatCommitsSecondKeepsThePredictionOfItsSite() {
    assertThat(new ScriptedScanner(cluster).decideWrite(COMMIT_NODE, reservation).change())
        .isEqualTo(ResultChange.NONE);
    healNetwork();

    assertPredicted(
        scanner.awaitVerdict(NODE_A, reservation), Values.fromJava(Map.of("quantity", 5)));
  }

  private static void assertPredicted(WriteStatus verdict, byte[] result) {
    assertThat(verdict.change())
        .usingRecursiveComparison()
        .isEqualTo(new ResultChange(Outcome.APPLIED, result));
  }
}
