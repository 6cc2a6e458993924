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
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Sessions that change nodes keep writing while slow rebases remove a long tail. */
final class FailoverDuringDrainTest {
  private static final String SITE = "site-001";
  private static final List<String> NODES = SimulatedCluster.getNodeNames(SITE);
  private static final int BACKLOG_WRITE_COUNT = 30_000;
  private static final int BATCH_WRITE_COUNT = 1_000;
  private static final long SLICE_MILLIS = 50;
  private static final long TIMEOUT_MILLIS = 600_000;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, SiteSettings.DEFAULTS, CommitSettings.DEFAULTS, false);
  private final List<Long> acknowledgementMillis = new ArrayList<>();

  @Test
  void writeDoesNotWaitForTheRebaseOfCommits() {
    buildBacklog();
    NODES.forEach(name -> simulation.getNode(name).setYieldMillis(SLICE_MILLIS));
    simulation.getNetwork().healAll();

    long startMillis = simulation.getNowMillis();
    acknowledgementMillis.clear();
    for (int sequence = 1; countTentativeWrites() > BATCH_WRITE_COUNT; sequence++) {
      // Concurrent writes at two nodes sort before the end of one node's view.
      submitWrites(NODES.get(sequence % 2), "first", 1, sequence);
      submitWrites(NODES.get((sequence + 1) % 2), "second", 1, sequence);
      waitForAcknowledgements(2 * sequence);
      simulation.runFor(SLICE_MILLIS);
    }

    long drainMillis = simulation.getNowMillis() - startMillis;
    assertThat(acknowledgementMillis)
        .hasSizeGreaterThan(10)
        .allMatch(each -> each < drainMillis / 10);
  }

  private void buildBacklog() {
    SimulatedCluster.COMMIT_NODES.forEach(cluster::startNode);
    new Administrator(cluster).putSite(SITE, false);
    NODES.forEach(cluster::startNode);
    simulation.runUntil(() -> NODES.stream().allMatch(cluster::isReady), TIMEOUT_MILLIS);
    simulation.getNetwork().isolate(NODES);
    for (int count = 1; count * BATCH_WRITE_COUNT <= BACKLOG_WRITE_COUNT; count++) {
      long lastSequence = (long) count * BATCH_WRITE_COUNT;
      submitWrites(NODES.getFirst(), "backlog", lastSequence - BATCH_WRITE_COUNT + 1, lastSequence);
      waitForAcknowledgements(count);
    }
    simulation.runFor(2_000);
  }

  /** A client resends what a node lacks. Sending a session from its start does the same. */
  private void submitWrites(String node, String session, long firstSequence, long lastSequence) {
    List<WriteSubmission> submissions =
        LongStream.rangeClosed(firstSequence, lastSequence)
            .mapToObj(sequence -> WriteRequest.createCall(session, sequence, "noop", Map.of()))
            .map(WriteSubmission::new)
            .toList();
    long startMillis = simulation.getNowMillis();
    cluster.<List<WriteResult>>sendRequest(
        node,
        TIMEOUT_MILLIS,
        (service, responder) -> service.submitWrites(NodePair.CONTEXT, submissions, 0, responder),
        answer -> {
          assertThat(answer.value()).hasOnlyElementsOfType(WriteStatus.class);
          acknowledgementMillis.add(simulation.getNowMillis() - startMillis);
        });
  }

  private void waitForAcknowledgements(int count) {
    simulation.runUntil(() -> acknowledgementMillis.size() == count, TIMEOUT_MILLIS);
  }

  private long countTentativeWrites() {
    return cluster.findService(NODES.getFirst()).getStatus().tentativeCount();
  }
}
