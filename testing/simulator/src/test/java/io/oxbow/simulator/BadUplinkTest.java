package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.commit.settings.LogSettings;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.site.SiteSettings;
import io.oxbow.testkit.SimulatedNetwork;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A site heals over a thin, slow or flapping uplink, whose connections share one queue, in about
 * the time that its bytes need. All times are simulated.
 */
final class BadUplinkTest {
  private static final List<String> NODES = SimulatedCluster.getNodeNames(SITE);
  private static final int RECORD_COUNT = 200;
  private static final int RANDOM_BYTES_PER_RECORD = 2000;
  private static final long PAYLOAD_BYTES = (long) RECORD_COUNT * RANDOM_BYTES_PER_RECORD;
  private static final long STEP_MILLIS = 100;

  /** A simulated link opens in one round trip, and the first request takes another. */
  private static final int HANDSHAKE_ROUND_TRIPS = 2;

  enum Workload {
    /** The site has written the records, in small writes. */
    BACKLOG,
    /** The same in one write, which crosses the link twice, one way after the other. */
    LARGE_WRITE,
    /** Headquarters has written them, so they are one frame. */
    MISSED,
    /** The same, and the log has been truncated. */
    SNAPSHOT
  }

  private RecoveryCluster fleet;
  private SimulatedNetwork network;
  private int periodCount;

  @ParameterizedTest
  @CsvSource({
    "BACKLOG, 64, 100, 0, 0",
    "BACKLOG, 64, 100, 10, 5",
    "BACKLOG, 16, 100, 20, 5",
    "BACKLOG, 256, 100, 5, 5",
    "BACKLOG, 1000, 10000, 0, 0",
    "LARGE_WRITE, 64, 100, 5, 5",
    "LARGE_WRITE, 64, 100, 5, 61",
    "MISSED, 64, 100, 0, 0",
    "MISSED, 256, 100, 10, 5",
    "MISSED, 64, 5000, 50, 30",
    "SNAPSHOT, 64, 100, 5, 5",
    "SNAPSHOT, 16, 100, 20, 5",
    "SNAPSHOT, 1000, 10000, 0, 0"
  })
  void healTakesAboutTheTimeOfTheLink(
      Workload workload, int kilobits, int roundTripMillis, int upSeconds, int downSeconds) {
    prepareWorkload(workload);
    shapeUplink(kilobits, roundTripMillis);
    long linkMillis = PAYLOAD_BYTES * 8 / kilobits * (workload == Workload.LARGE_WRITE ? 2 : 1);

    long upMillis = runUntilHealed(upSeconds, downSeconds, 3 * linkMillis + 100_000);

    // The write's way to its verdict, and a snapshot's request, are the link's own time too.
    long roundTripCount = (long) periodCount * HANDSHAKE_ROUND_TRIPS + 2;
    assertThat(upMillis)
        .isLessThan(linkMillis * 13 / 10 + 10_000 + roundTripCount * roundTripMillis);
  }

  /**
   * A period carries only ten fragments, or four round trips of data, so much is lost in flight.
   */
  @ParameterizedTest
  @CsvSource({"100, 5, 9", "10000, 100, 60"})
  void backlogDrainsOverTheWorstLinks(int roundTripMillis, int upSeconds, int downSeconds) {
    prepareWorkload(Workload.BACKLOG);
    shapeUplink(16, roundTripMillis);

    var _ = runUntilHealed(upSeconds, downSeconds, 3 * PAYLOAD_BYTES * 8 / 16);

    assertThat(isHealed()).isTrue();
  }

  @Test
  void oneNodeReceivesAFrameOnceAcrossCuts() {
    prepareWorkload(Workload.MISSED);
    shapeUplink(64, 100);
    long initialBytes = countReceivedBytes();

    for (int period = 0; period < 4; period++) {
      var _ = runUpPeriod(10_000);
      fleet.cutSite(SITE);
      fleet.simulation.runFor(20_000);
    }
    assertThat(isHealed()).isFalse();
    var _ = runUntilHealed(10, 5, 20_000);

    assertThat(isHealed()).isTrue();
    // Each cut loses a window of up to 20 KB, which the network counts as sent.
    assertThat(countReceivedBytes() - initialBytes).isLessThan(PAYLOAD_BYTES * 3 / 2);
  }

  /** Returns how long the link was up. An {@code upSeconds} of 0 means that it stays up. */
  private long runUntilHealed(int upSeconds, int downSeconds, long maxUpMillis) {
    long upMillis = 0;
    while (!isHealed() && upMillis < maxUpMillis) {
      periodCount++;
      upMillis += runUpPeriod(upSeconds == 0 ? maxUpMillis : upSeconds * 1000L);
      if (!isHealed()) {
        fleet.cutSite(SITE);
        fleet.simulation.runFor(downSeconds * 1000L);
      }
    }
    return upMillis;
  }

  private long countReceivedBytes() {
    return NODES.stream()
        .flatMapToLong(
            node ->
                SimulatedCluster.COMMIT_NODES.stream()
                    .mapToLong(member -> network.getSentBytes(member, node)))
        .sum();
  }

  private void prepareWorkload(Workload workload) {
    CommitSettings settings = RecoveryCluster.COMMIT_SETTINGS;
    if (workload == Workload.SNAPSHOT) {
      LogSettings log = new LogSettings(1 << 30, 3000, settings.log().catchUpBytes());
      settings = SettingsRecords.replaceComponents(settings, Map.of("log", log));
    }
    fleet = new RecoveryCluster(1, SiteSettings.DEFAULTS, settings, SITE);
    network = fleet.simulation.getNetwork();
    fleet.startSite(SITE);
    fleet.cutSite(SITE);
    fleet.simulation.runFor(4000);
    String writer = workload == Workload.MISSED || workload == Workload.SNAPSHOT ? "hq-1" : NODE_A;
    int recordsPerWrite = workload == Workload.BACKLOG ? 1 : RECORD_COUNT;
    for (int sequence = 1; sequence <= RECORD_COUNT / recordsPerWrite; sequence++) {
      fleet.submitWrite(writer, createPut(sequence, recordsPerWrite), 0);
    }
    fleet.submitWrite(NODE_A, RecoveryCluster.createReceipt("scanner", 1, 1), 0);
    for (int sequence = 1; sequence <= 4; sequence++) {
      fleet.simulation.runFor(6000);
      fleet.commitWrite("hq-1", RecoveryCluster.createReceipt("office", sequence, 1));
    }
  }

  private void shapeUplink(int kilobits, int roundTripMillis) {
    network.setUplinkBandwidth(SITE, kilobits * 1000L / 8);
    for (String node : NODES) {
      SimulatedCluster.COMMIT_NODES.forEach(
          member -> network.setDelayMillis(node, member, roundTripMillis / 2));
    }
  }

  /** Returns how long the link was up, which is less than {@code maxMillis} after the heal. */
  private long runUpPeriod(long maxMillis) {
    network.healAll();
    long millis = 0;
    for (; millis < maxMillis && !isHealed(); millis += STEP_MILLIS) {
      fleet.simulation.runFor(STEP_MILLIS);
    }
    return millis;
  }

  private boolean isHealed() {
    return fleet.getStatus(NODE_A).tentativeCount() == 0;
  }

  private WriteRequest createPut(int sequence, int recordCount) {
    Map<String, Object> records = new HashMap<>();
    for (int index = 0; index < recordCount; index++) {
      byte[] bytes = new byte[RANDOM_BYTES_PER_RECORD];
      fleet.simulation.getRandom().nextBytes(bytes);
      records.put(
          "item/" + sequence + "-" + index,
          Map.of("text", Base64.getEncoder().encodeToString(bytes)));
    }
    return WriteRequest.createCall(
        "load", sequence, "put_records", Map.of("partition", SITE, "records", records));
  }
}
