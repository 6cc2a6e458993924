package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.service.ReadView;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.testkit.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Each duplicate of another session costs one seek in the store, on the executor loop. Execution
 * takes no simulated time, so the test counts the duplicates that one command holds the loop for.
 */
final class DuplicateBacklogTest {
  private static final int SESSION_COUNT = 1000;

  /** At the measured 0.3 ms for each, these hold the loop for 30 ms. */
  private static final int MAX_COMMAND_DUPLICATE_COUNT = 100;

  private final RecoveryCluster fleet = new RecoveryCluster(1, SITE, RecoveryCluster.OTHER_SITE);

  @Test
  void budgetBoundsTheVerdictLookupsOfOneCommand() {
    fleet.startSite(SITE);
    fleet.startSite(RecoveryCluster.OTHER_SITE);
    fleet.cutSite(SITE);
    fleet.simulation.runFor(10_000);
    submitReceipts(NODE_A);
    submitReceipts(RecoveryCluster.OTHER_SITE + "-a");
    fleet.simulation.runFor(10_000);

    fleet.simulation.getNetwork().healAll();
    List<Long> countsByCommand = new ArrayList<>();
    while (countDuplicates() < SESSION_COUNT) {
      long previousCount = countDuplicates();
      fleet.simulation.runUntil(() -> countDuplicates() > previousCount, TIMEOUT_MILLIS);
      countsByCommand.add(countDuplicates() - previousCount);
    }
    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isEqualTo(SESSION_COUNT);
    ExpectedFailure.expectFailure(
        "duplicates-are-not-charged",
        () -> assertThat(countsByCommand).allMatch(count -> count <= MAX_COMMAND_DUPLICATE_COUNT));
  }

  private void submitReceipts(String node) {
    List<WriteSubmission> batch =
        IntStream.range(0, SESSION_COUNT)
            .mapToObj(index -> RecoveryCluster.createReceipt("s" + index, 1, 1))
            .map(WriteSubmission::new)
            .toList();
    List<WriteResult> results =
        fleet.sendRequest(
            node,
            (service, responder) -> service.submitWrites(NodePair.CONTEXT, batch, 0, responder));
    assertThat(results).hasOnlyElementsOfType(WriteStatus.class);
  }

  private long countDuplicates() {
    return fleet.simulation.getNode("hq-1").getMetrics().getCount("commit_duplicates");
  }
}
