package io.oxbow.bench.torture;

import io.oxbow.bench.load.ProgressLog;
import io.oxbow.bench.measure.WallClock;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.bench.scenario.LoadPlan;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.ProcedureCall;
import io.oxbow.cluster.LocalCluster;
import io.oxbow.fleet.Polling;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Lets the first site's uplink flap at 256 kbit/s, and requires a write that no single period can
 * carry to reach the commit group and then the site's committed state. The history is complete by
 * then, and lacks this write.
 */
final class PoorUplinkCheck {
  private static final long BITS_PER_SECOND = 256_000;
  private static final int UP_SECONDS = 5;

  /** Longer than a link's silence timeout, so that each period needs new links. */
  private static final int DOWN_SECONDS = 6;

  private static final int WRITE_BYTES = 180_000;

  /** The write and its frame need less than three periods of the link's time. */
  private static final int MAX_PERIOD_COUNT = 6;

  private final LocalCluster cluster;
  private final LoadPlan load;
  private final String site;

  PoorUplinkCheck(LocalCluster cluster, LoadPlan load) {
    this.cluster = cluster;
    this.load = load;
    site = cluster.getSiteNames().getFirst();
  }

  void runCheck(BenchmarkReport report) {
    ProgressLog.printMessage("poor uplink " + site);
    OxbowClient client =
        new OxbowClient(cluster.createClientOptions(site, cluster.issueToken("poor-uplink", site)));
    cluster.throttle(site, BITS_PER_SECOND);
    var _ = client.sendWrite(createLargeCall(), Duration.ZERO);
    int periodCount = 1;
    while (!Polling.waitUntil(Duration.ofSeconds(UP_SECONDS), () -> isCommitted(client))) {
      if (++periodCount > MAX_PERIOD_COUNT) {
        report.addViolation(
            "Progress: %s lacks a write of %d bytes after %d periods of %d s at %d bit/s"
                .formatted(site, WRITE_BYTES, MAX_PERIOD_COUNT, UP_SECONDS, BITS_PER_SECOND));
        break;
      }
      cluster.cut(site);
      WallClock.sleepSeconds(DOWN_SECONDS);
      cluster.heal(site);
    }
    cluster.throttle(site, load.uplinkBitsPerSecond());
    report.putField("poor_uplink_periods", periodCount);
  }

  private ProcedureCall createLargeCall() {
    byte[] label = new byte[WRITE_BYTES];
    new SplittableRandom(load.shape().seed()).nextBytes(label);
    return ProcedureCall.of(
        "create_pallet",
        Map.of(
            "partition",
            DepotWriter.POOL_PARTITION,
            "pallet_id",
            "poor-uplink",
            "location",
            "dock",
            "attributes",
            Map.of("label", Base64.getEncoder().encodeToString(label))));
  }

  private static boolean isCommitted(OxbowClient client) {
    return client.getStatus().tentativeCount() == 0;
  }
}
