package io.oxbow.bench.torture;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.bench.load.ProgressLog;
import io.oxbow.bench.measure.WallClock;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.OxbowException;
import io.oxbow.cluster.ClusterNames;
import io.oxbow.cluster.ClusterNode;
import io.oxbow.cluster.LocalCluster;
import java.time.Duration;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Draws the operator's response to each outage of two or three witnesses. If the operator suspends
 * protection, verdicts must continue. Otherwise they wait, so the progress probe pauses.
 */
final class WitnessOutages {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
  private static final double POLL_SECONDS = 0.2;

  private final LocalCluster cluster;
  private final ProgressProbe probe;
  private final SplittableRandom random;

  WitnessOutages(LocalCluster cluster, ProgressProbe probe, SplittableRandom random) {
    this.cluster = cluster;
    this.probe = probe;
    this.random = random;
  }

  /** {@code outage} returns once the witnesses run again. */
  void runOutage(Runnable outage) {
    if (random.nextBoolean()) {
      ProgressLog.printMessage("the group waits for its witnesses in the next outage");
      probe.setGroupAvailable(false);
      outage.run();
      probe.setGroupAvailable(true);
      return;
    }
    AtomicBoolean isOver = new AtomicBoolean();
    // One thread for each member, so that a paused one delays no other.
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (ClusterNode member : cluster.getNodes(ClusterNames.HEADQUARTERS)) {
        executor.execute(() -> watchMember(member.name(), isOver));
      }
      try {
        outage.run();
      } finally {
        isOver.set(true);
      }
    }
  }

  private void watchMember(String name, AtomicBoolean isOver) {
    OxbowClient client =
        new OxbowClient(
            cluster
                .createClientOptions(name, cluster.getAdminToken())
                .setRequestTimeout(REQUEST_TIMEOUT));
    while (!isOver.get()) {
      try {
        JsonNode details = client.getStatus().details();
        if (details.at("/protection/state").asText().equals("waiting")
            && details.at("/group/leader").asText().equals(name)) {
          var _ = client.runAdminCommand("suspend-protection", Map.of(), REQUEST_TIMEOUT);
          ProgressLog.printMessage("suspended protection at " + name);
        }
      } catch (OxbowException _) {
        // The member is down, or has lost its term. Its successor gets the command.
      }
      WallClock.sleepSeconds(POLL_SECONDS);
    }
  }
}
