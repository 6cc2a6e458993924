package io.oxbow.simulator;

import io.oxbow.testkit.SimulatedNetwork;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/** Makes one site's uplink thin and slow, and lets it flap. */
final class PoorUplink {
  static final long MAX_BYTES_PER_SECOND = 16_000;

  private static final long MIN_UP_MILLIS = 5000;
  private static final int MAX_DOWN_MILLIS = 8000;

  private final RunContext run;
  private final FaultActions actions;
  private final SimulatedNetwork network;
  private final RandomGenerator random;
  private final String site;

  PoorUplink(RunContext run, FaultActions actions, String site) {
    this.run = run;
    this.actions = actions;
    this.site = site;
    network = run.cluster().getSimulation().getNetwork();
    random = run.getRandom();
  }

  /** Shapes the uplink for a few seconds, anywhere within the supported range. */
  void shapeBriefly() {
    shapeUplink(
        random.nextLong(2_000, 4 * MAX_BYTES_PER_SECOND),
        random.nextBoolean() ? 100 : random.nextInt(10_000));
    actions.scheduleRepair("the uplink of " + site, this::restoreUplink);
  }

  /** Lets the uplink be up for 5 s at a time, until the faults end. */
  void startFlapping() {
    shapeUplink(
        random.nextLong(MAX_BYTES_PER_SECOND / 2, MAX_BYTES_PER_SECOND), random.nextInt(50, 300));
    actions.addFinalRepair(this::restoreUplink);
    scheduleCut();
  }

  /** Returns how long the thinnest flapping uplink needs for {@code byteCount} bytes. */
  static long computeMaxTransferMillis(long byteCount) {
    long upMillis = byteCount * 1000 / (MAX_BYTES_PER_SECOND / 2);
    return upMillis * (MIN_UP_MILLIS + MAX_DOWN_MILLIS) / MIN_UP_MILLIS;
  }

  private void scheduleCut() {
    actions.scheduleStep(
        MIN_UP_MILLIS,
        () -> {
          forEachLink(network::cut);
          actions.scheduleStep(
              random.nextInt(4000, MAX_DOWN_MILLIS),
              () -> {
                forEachLink(network::heal);
                scheduleCut();
              });
        });
  }

  private void shapeUplink(long bytesPerSecond, long roundTripMillis) {
    network.setUplinkBandwidth(site, bytesPerSecond);
    forEachLink((node, member) -> network.setDelayMillis(node, member, roundTripMillis / 2));
  }

  private void restoreUplink() {
    shapeUplink(0, 2 * SimulatedCluster.UPLINK_DELAY_MILLIS);
  }

  private void forEachLink(BiConsumer<String, String> action) {
    for (String node : SimulatedCluster.getNodeNames(site)) {
      run.cluster().getMemberNames().forEach(member -> action.accept(node, member));
    }
  }
}
