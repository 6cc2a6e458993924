package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.service.ReadView;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A duplicate's verdict takes seeks in the store. Execution takes no simulated time, so the test
 * counts the seeks that one command holds the executor loop for.
 */
final class DuplicateBacklogTest {
  private static final int SESSION_COUNT = 1000;

  /** Half as many duplicates, since each asks two replica sets. */
  private static final int MAX_COMMAND_LOOKUP_COUNT = 100;

  /** Later commands also wait for the worker's seeks. The step budget pays for about 100. */
  private static final int MAX_COMMAND_DUPLICATE_COUNT = 120;

  private final RecoveryCluster fleet = new RecoveryCluster(1, SITE, RecoveryCluster.OTHER_SITE);

  @Test
  void duplicatesSeekTheirVerdictsOffTheExecutorLoop() {
    fleet.startSite(SITE);
    fleet.startSite(RecoveryCluster.OTHER_SITE);
    fleet.cutSite(SITE);
    fleet.simulation.runFor(10_000);
    submitReceipts(NODE_A);
    submitReceipts(RecoveryCluster.OTHER_SITE + "-a");
    fleet.simulation.runFor(10_000);

    fleet.simulation.getNetwork().healAll();
    List<Long> countsByCommand = new ArrayList<>();
    List<Long> duplicateCountsByCommand = new ArrayList<>();
    while (countDuplicates() < SESSION_COUNT) {
      long previousCount = countDuplicates();
      long previousLookupCount = countSerialLookups();
      fleet.simulation.runUntil(() -> countDuplicates() > previousCount, TIMEOUT_MILLIS);
      countsByCommand.add(countSerialLookups() - previousLookupCount);
      duplicateCountsByCommand.add(countDuplicates() - previousCount);
    }
    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isEqualTo(SESSION_COUNT);
    assertThat(countsByCommand).allMatch(count -> count <= MAX_COMMAND_LOOKUP_COUNT);
    assertThat(duplicateCountsByCommand).allMatch(count -> count <= MAX_COMMAND_DUPLICATE_COUNT);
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

  private long countSerialLookups() {
    return fleet.simulation.getNode("hq-1").getMetrics().getCount("commit_serial_verdict_lookups");
  }

  private long countDuplicates() {
    return fleet.simulation.getNode("hq-1").getMetrics().getCount("commit_duplicates");
  }
}
