package io.oxbow.simulator;

import static io.oxbow.simulator.SimulatedCluster.COMMIT_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.GenerationClaimant;
import io.oxbow.runtime.Environment;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore needs the positions of a site's majority, although one node carries its uplink. */
final class RestoreSurveyTest {
  private static final String SITE = RecoveryCluster.SITE;
  private static final long DEFAULT_WAIT_MILLIS = 15_000;

  /** A machine under load delays the set-up of a link as a long path does. */
  @ParameterizedTest
  @ValueSource(ints = {1, 600, 1000})
  void siteAnswersWithinTheDefaultWaitAfterAnyOutage(int delayMillis) {
    RecoveryCluster fleet = new RecoveryCluster(1, SITE);
    List<String> nodes = SimulatedCluster.getNodeNames(SITE);
    fleet.startSite(SITE);
    fleet.killNodes(COMMIT_NODES);
    for (String member : COMMIT_NODES) {
      nodes.forEach(
          node -> fleet.simulation.getNetwork().setDelayMillis(node, member, delayMillis));
    }
    for (int generation = 1; generation <= 20; generation++) {
      fleet.simulation.runFor(3_000 + 1_300L * generation);
      Environment restore = fleet.simulation.getNode("hq-3").start();
      CompletableFuture<GenerationClaimant.Result> result =
          GenerationClaimant.claimGeneration(
              restore, generation, generation, Map.of(SITE, SITE), DEFAULT_WAIT_MILLIS);
      fleet.waitUntil(result::isDone);
      fleet.simulation.getNode("hq-3").kill();
      assertThat(result.join().hasMajority()).as("restore %d", generation).isTrue();
    }
  }
}
