package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.site.SiteSettings;
import io.oxbow.testkit.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The node that would otherwise get its writes in batches must upload them without that delay. */
final class UplinkAtThirdNodeTest {
  private static final String SITE = "site-001";
  private static final List<String> NODES = SimulatedCluster.getNodeNames(SITE);
  private static final long TIMEOUT_MILLIS = 60_000;
  private static final int WRITE_COUNT = 20;

  @Test
  void verdictsTakeNoLongerThanWithTheUplinkAtTheSecondNode() {
    assertThat(measureMeanVerdictMillis(NODES.get(2)))
        .isLessThan(measureMeanVerdictMillis(NODES.get(1)) + 15);
  }

  private static long measureMeanVerdictMillis(String uplinkNode) {
    Simulation simulation = new Simulation(1);
    SimulatedCluster cluster =
        new SimulatedCluster(simulation, SiteSettings.DEFAULTS, CommitSettings.DEFAULTS, false);
    SimulatedCluster.COMMIT_NODES.forEach(cluster::startNode);
    new Administrator(cluster).putSite(SITE, false);
    cluster.startNode(uplinkNode);
    simulation.runFor(5_000);
    NODES.stream().filter(name -> !name.equals(uplinkNode)).forEach(cluster::startNode);
    simulation.runUntil(() -> NODES.stream().allMatch(cluster::isReady), TIMEOUT_MILLIS);
    simulation.runFor(1_000);
    assertThat(cluster.findService(uplinkNode).getStatus().details())
        .containsEntry("has_uplink", true);

    long startMillis = simulation.getNowMillis();
    List<WriteResult> verdicts = new ArrayList<>();
    while (verdicts.size() < WRITE_COUNT) {
      int sequence = verdicts.size() + 1;
      WriteSubmission submission =
          new WriteSubmission(WriteRequest.createCall("session", sequence, "noop", Map.of()));
      cluster.<List<WriteResult>>sendRequest(
          NODES.getFirst(),
          TIMEOUT_MILLIS,
          (service, responder) ->
              service.submitWrites(
                  NodePair.CONTEXT, List.of(submission), TIMEOUT_MILLIS, responder),
          answer -> verdicts.addAll(answer.value()));
      simulation.runUntil(() -> verdicts.size() == sequence, TIMEOUT_MILLIS);
    }
    assertThat(verdicts)
        .allMatch(result -> result instanceof WriteStatus status && !status.isTentative());
    return (simulation.getNowMillis() - startMillis) / WRITE_COUNT;
  }
}
