package io.oxbow.simulator;

import static io.oxbow.simulator.SimulatedCluster.COMMIT_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.ReadView;
import io.oxbow.site.SiteSettings;
import io.oxbow.testkit.SimulatedNetwork;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The links to a peer site share a thin uplink with those to the commit group. All times are
 * simulated.
 */
final class PeerSiteUplinkTest {
  private static final String SITE = "site-002";
  private static final String PEER_SITE = "site-003";
  private static final List<String> NODES = SimulatedCluster.getNodeNames(SITE);
  private static final List<String> PEER_NODES = SimulatedCluster.getNodeNames(PEER_SITE);
  private static final int WRITE_BYTES = 360_000;
  private static final long UPLINK_BYTES_PER_SECOND = 32_000;
  private static final long TRANSFER_MILLIS = 1000L * WRITE_BYTES / UPLINK_BYTES_PER_SECOND;
  private static final long UP_MILLIS = 5000;
  private static final long STEP_MILLIS = 100;

  /** Below the size of one write, so that the peer site offers a snapshot in place of its frame. */
  private static final long SHORT_RETENTION_BYTES = 64 << 10;

  private RecoveryCluster fleet;
  private SimulatedNetwork network;

  @ParameterizedTest
  @CsvSource({
    "0, 0, false",
    "1, 0, true",
    "0, 6000, false",
    "1, 6000, true",
    "2, 6000, true",
    "2, 9000, true",
    "0, 9000, true",
    "1, 20000, false",
    "2, 4000, true"
  })
  void largeWriteCommitsInAboutTheTimeOfTheLink(
      int nodeIndex, long downMillis, boolean hasShortLog) {
    startSites(hasShortLog ? SHORT_RETENTION_BYTES : SiteSettings.DEFAULTS.logRetentionBytes());
    long initialSnapshotCount = fleet.simulation.getCounterTotal("site_installed_snapshots");
    String node = NODES.get(nodeIndex);

    fleet.submitWrite(node, createLargePut(1), 0);
    long upMillis = runUntilCommitted(node, downMillis);

    // The write crosses the link, and then its frame does.
    assertThat(upMillis).isLessThan(2 * TRANSFER_MILLIS * 13 / 10);
    assertThat(fleet.simulation.getCounterTotal("site_installed_snapshots"))
        .isEqualTo(initialSnapshotCount);
  }

  @Test
  void suspendedRouteResumesWhenThePeerSiteLosesItsUplink() {
    startSites(SiteSettings.DEFAULTS.logRetentionBytes());
    for (int sequence = 1; sequence <= 10; sequence++) {
      fleet.submitWrite(NODES.getFirst(), createLargePut(sequence), 0);
    }
    fleet.simulation.runFor(10_000);
    long initialBytes = countBytesToPeerSite();
    fleet.simulation.runFor(10_000);
    assertThat(countBytesToPeerSite() - initialBytes).isLessThan(UPLINK_BYTES_PER_SECOND);

    PEER_NODES.forEach(node -> COMMIT_NODES.forEach(member -> network.cut(node, member)));
    fleet.submitWrite(PEER_NODES.getFirst(), RecoveryCluster.createReceipt("live", 1, 1), 0);
    fleet.simulation.runFor(15_000);

    assertThat(fleet.readStock(NODES.getFirst(), ReadView.TENTATIVE)).isOne();
    assertThat(fleet.getStatus(NODES.getFirst()).tentativeCount()).isGreaterThan(5);
  }

  @Test
  void cutsDoNotMakeAMemberOrANodeSeemSlow() {
    fleet = new RecoveryCluster(1, SITE);
    network = fleet.simulation.getNetwork();
    fleet.startSite(SITE);
    network.setUplinkBandwidth(SITE, UPLINK_BYTES_PER_SECOND);

    for (int sequence = 1; sequence <= 4; sequence++) {
      fleet.submitWrite(NODES.getFirst(), createLargePut(sequence), 0);
      var _ = runUntilCommitted(NODES.getFirst(), 6000);
    }

    assertThat(fleet.getStatus(NODES.getFirst()).tentativeCount()).isZero();
    assertThat(fleet.simulation.getCounterTotal("site_slow_link_moves")).isZero();
  }

  private void startSites(long retentionBytes) {
    fleet =
        new RecoveryCluster(
            1,
            SettingsRecords.replaceComponents(
                SiteSettings.DEFAULTS, Map.of("logRetentionBytes", retentionBytes)),
            RecoveryCluster.COMMIT_SETTINGS,
            /* hasPeerSites= */ true,
            SITE,
            PEER_SITE);
    network = fleet.simulation.getNetwork();
    fleet.startNodes(Stream.concat(NODES.stream(), PEER_NODES.stream()).toList());
    fleet.simulation.runFor(5000);
    network.setUplinkBandwidth(SITE, UPLINK_BYTES_PER_SECOND);
  }

  /** Returns how long the link was up. A {@code downMillis} of 0 means that it stays up. */
  private long runUntilCommitted(String node, long downMillis) {
    long upMillis = 0;
    while (fleet.getStatus(node).tentativeCount() > 0 && upMillis < 10 * TRANSFER_MILLIS) {
      fleet.simulation.runFor(STEP_MILLIS);
      upMillis += STEP_MILLIS;
      if (upMillis % UP_MILLIS == 0 && downMillis > 0) {
        fleet.cutSite(SITE);
        fleet.simulation.runFor(downMillis);
        network.healAll();
      }
    }
    return upMillis;
  }

  private long countBytesToPeerSite() {
    return NODES.stream()
        .flatMapToLong(
            node -> PEER_NODES.stream().mapToLong(peer -> network.getSentBytes(node, peer)))
        .sum();
  }

  private WriteRequest createLargePut(long sequence) {
    byte[] bytes = new byte[WRITE_BYTES];
    fleet.simulation.getRandom().nextBytes(bytes);
    Map<String, Object> records =
        Map.of("item/" + sequence, Map.of("text", Base64.getEncoder().encodeToString(bytes)));
    return WriteRequest.createCall(
        "load", sequence, "put_records", Map.of("partition", "global", "records", records));
  }
}
