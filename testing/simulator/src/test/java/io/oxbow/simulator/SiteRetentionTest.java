package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.settings.RetentionSettings;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateCursor;
import io.oxbow.replication.state.StateView;
import io.oxbow.service.WriteStatus;
import io.oxbow.site.SiteSettings;
import io.oxbow.site.node.SiteNode;
import io.oxbow.testkit.SimulatedDisk;
import io.oxbow.testkit.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What a site's nodes keep for one that is down, and that their disk use stays bounded. */
final class SiteRetentionTest extends SessionTestBase {
  private static final int BOOKINGS_PER_SECOND = 20;
  private static final long DAY_MILLIS = 86_400_000;

  private Simulation simulation;
  private long lastSequence;
  private int bookingCount;

  @Test
  void nodeWithinTheQuotaReturnsByFrames() {
    startCluster(1 << 30, DAY_MILLIS);
    simulation.getNode(NODE_C).kill();
    replaceBookings(30);
    // A restart forgets the CSN of the node that is down.
    restartNode(NODE_A);
    restartNode(NODE_B);
    replaceBookings(10);
    assertThat(getDetail("log_bytes")).isGreaterThan(32 << 10);

    assertThat(measureReturnBytes()).isZero();
    replaceBookings(5);
    assertThat(getDetail("log_bytes")).isLessThan(16 << 10);
  }

  @Test
  void nodeBeyondTheQuotaGetsOnlyTheChanges() {
    assertThat(measureReturnAfterOutage(DAY_MILLIS)).isBetween(1L, measureReturnAfterOutage(0) / 2);
  }

  @Test
  void diskUseLevelsOffWhileANodeStaysDown() {
    startCluster(8 << 10, 10_000);
    simulation.getNode(NODE_C).kill();
    replaceBookings(10);
    // After a restart the node keeps the most, since it knows nothing about the one that is down.
    restartNode(NODE_A);
    replaceBookings(40);
    long earlyBytes = measurePeakDiskBytes();
    for (int round = 0; round < 6; round++) {
      restartNode(NODE_A);
      replaceBookings(15);
    }

    assertThat(measurePeakDiskBytes()).isLessThan(earlyBytes * 11 / 10);
    assertThat(measureReturnBytes()).isPositive();
  }

  private long measureReturnAfterOutage(long tombstoneMillis) {
    startCluster(0, tombstoneMillis);
    for (int index = 0; index < 20_000; index += 1000) {
      List<WriteRequest> requests = new ArrayList<>();
      for (int offset = 0; offset < 1000; offset++) {
        requests.add(
            createCall(
                "create_pallet",
                Map.of(
                    "partition",
                    PARTITION,
                    "pallet_id",
                    "p" + (index + offset),
                    "location",
                    "L" + index * offset)));
      }
      submitWrites(requests);
    }
    replaceBookings(10);
    simulation.getNode(NODE_C).kill();
    replaceBookings(20);
    assertThat(getDetail("log_bytes")).isLessThan(16 << 10);
    return measureReturnBytes();
  }

  private void startCluster(long quotaBytes, long tombstoneMillis) {
    cluster =
        ScriptedScanner.startCluster(
            SettingsRecords.replaceComponents(
                SiteSettings.DEFAULTS,
                Map.of(
                    "logRetentionBytes",
                    4096L,
                    "logRetentionMillis",
                    2000L,
                    "logCatchUpBytes",
                    quotaBytes,
                    "retentionTombstoneMillis",
                    tombstoneMillis)),
            SettingsRecords.replaceComponents(
                SettingsRecords.SMALL_CACHE,
                Map.of("retention", new RetentionSettings(2000, 2000, 2000, 2000, 500, 2000))));
    scanner = new ScriptedScanner(cluster);
    simulation = cluster.getSimulation();
    lastSequence = 0;
    bookingCount = 0;
    replaceBookings(1);
  }

  /** Each second, cancels the previous second's bookings and makes new ones. */
  private void replaceBookings(int seconds) {
    for (int second = 0; second < seconds; second++) {
      List<WriteRequest> requests = new ArrayList<>();
      for (int index = 0; index < BOOKINGS_PER_SECOND; index++, bookingCount++) {
        if (bookingCount >= BOOKINGS_PER_SECOND) {
          requests.add(createCancellation(bookingCount - BOOKINGS_PER_SECOND));
        }
        requests.add(createBooking(bookingCount));
      }
      submitWrites(requests);
    }
  }

  private WriteRequest createBooking(int index) {
    return createCall(
        "book_dock",
        Map.of(
            "partition",
            PARTITION,
            "booking_id",
            "b" + index,
            "dock",
            "D" + index,
            "start",
            "2027-03-01T08:00:00Z",
            "end",
            "2027-03-01T09:00:00Z"));
  }

  private WriteRequest createCancellation(int index) {
    return createCall("cancel_booking", Map.of("partition", PARTITION, "booking_id", "b" + index));
  }

  private WriteRequest createCall(String procedure, Map<String, ?> arguments) {
    return WriteRequest.createCall("s", ++lastSequence, procedure, arguments);
  }

  private void submitWrites(List<WriteRequest> requests) {
    assertThat(scanner.submitWrites(NODE_A, 10_000, requests.toArray(WriteRequest[]::new)))
        .allMatch(
            result -> result instanceof WriteStatus status && status.outcome() == Outcome.APPLIED);
    simulation.runFor(1000);
  }

  private void restartNode(String name) {
    simulation.getNode(name).kill();
    cluster.startNode(name);
    simulation.runUntil(() -> cluster.isReady(name), ScriptedScanner.TIMEOUT_MILLIS);
  }

  /** Starts the node that is down, and returns the snapshot bytes that it received. */
  private long measureReturnBytes() {
    long earlierBytes = countReceivedBytes();
    cluster.startNode(NODE_C);
    simulation.runUntil(() -> cluster.isReady(NODE_C), ScriptedScanner.TIMEOUT_MILLIS);
    for (int index = 0; index < bookingCount; index++) {
      assertThat(scanner.readRecord(NODE_C, PARTITION, "booking/b" + index) != null)
          .isEqualTo(index >= bookingCount - BOOKINGS_PER_SECOND);
    }
    return countReceivedBytes() - earlierBytes;
  }

  private long countReceivedBytes() {
    return simulation.getNode(NODE_C).getMetrics().getCount("snapshot_received_bytes");
  }

  private long measurePeakDiskBytes() {
    long peakBytes = 0;
    for (int second = 0; second < 25; second++) {
      replaceBookings(1);
      peakBytes = Math.max(peakBytes, measureDiskBytes());
    }
    return peakBytes;
  }

  /** The simulated store never compacts its file, so this counts its records and tombstones. */
  private long measureDiskBytes() {
    SimulatedDisk disk = simulation.getNode(NODE_A).getDisk();
    long sizeBytes = disk.getUsedBytes("commit-log") + disk.getUsedBytes("tentative-log");
    StateView state = ((SiteNode) cluster.findService(NODE_A)).readPublishedView().state();
    try (StateCursor cursor =
        state.openCursor(KeyRange.ALL_RECORDS, StateCursor.Direction.ASCENDING)) {
      for (Effect effect; (effect = cursor.readNext()) != null; ) {
        sizeBytes += effect.getSizeBytes();
      }
    }
    return sizeBytes;
  }

  private long getDetail(String name) {
    return (Long) cluster.findService(NODE_A).getStatus().details().get(name);
  }
}
