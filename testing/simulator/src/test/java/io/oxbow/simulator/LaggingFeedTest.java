package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.NODE_B;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.service.ChangePage;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A shared partition changes three times as fast as a site's uplink. All times are simulated. */
final class LaggingFeedTest {
  private static final long UPLINK_BYTES_PER_SECOND = 8_000;
  private static final long WRITE_INTERVAL_MILLIS = 250;
  private static final int RECORDS_PER_WRITE = 30;
  private static final int RANDOM_BYTES_PER_RECORD = 200;

  private final RecoveryCluster fleet = new RecoveryCluster(1, SITE);
  private final UnrecordedWrites headquarters =
      new UnrecordedWrites(fleet.cluster, NodePair.CONTEXT, "load-");
  private long recordCount;
  private boolean isLoadStopped;

  @BeforeEach
  void startSite() {
    fleet.startSite(SITE);
    fleet.simulation.getNetwork().setUplinkBandwidth(SITE, UPLINK_BYTES_PER_SECOND);
  }

  @Test
  void feedSendsOnlyTheNewestVersions() {
    int keyCount = 300;
    long startCsn = fleet.getStatus(NODE_A).csn();
    startLoad(keyCount);
    fleet.simulation.runFor(90_000);
    isLoadStopped = true;
    long stopMillis = fleet.simulation.getNowMillis();

    fleet.waitUntil(
        () ->
            headquarters.isIdle()
                && fleet.getStatus(NODE_B).csn() == fleet.getStatus("hq-1").csn());

    // The frame in transit, the retained log and the unflushed epochs each have every key once.
    long keySetMillis = 1000L * keyCount * RANDOM_BYTES_PER_RECORD / UPLINK_BYTES_PER_SECOND;
    assertThat(fleet.simulation.getNowMillis() - stopMillis).isLessThan(4 * keySetMillis);
    assertThat(followChanges(NODE_B, startCsn))
        .hasSize(keyCount)
        .isEqualTo(followChanges("hq-1", startCsn));
  }

  /** Returns the version of each key after all pages of the node's change feed. */
  private Map<RecordKey, Long> followChanges(String node, long startCsn) {
    Map<RecordKey, Long> versions = new HashMap<>();
    for (long csn = startCsn; csn < fleet.getStatus(node).csn(); ) {
      long afterCsn = csn;
      ChangePage page =
          fleet.sendRequest(
              node,
              (service, responder) ->
                  service.listChanges(NodePair.CONTEXT, "global", afterCsn, 1000, 0, responder));
      page.changes().forEach(change -> versions.put(change.key(), change.version()));
      csn = page.toCsn();
    }
    return versions;
  }

  private void startLoad(int keyCount) {
    if (isLoadStopped) {
      return;
    }
    Map<String, Object> records = new HashMap<>();
    for (int index = 0; index < RECORDS_PER_WRITE; index++) {
      byte[] bytes = new byte[RANDOM_BYTES_PER_RECORD];
      fleet.simulation.getRandom().nextBytes(bytes);
      records.put(
          "item/" + recordCount++ % keyCount, Map.of("text", HexFormat.of().formatHex(bytes)));
    }
    headquarters.submitCall(
        "hq-1", "put_records", Map.of("partition", "global", "records", records));
    fleet.simulation.schedule(WRITE_INTERVAL_MILLIS, () -> startLoad(keyCount));
  }
}
