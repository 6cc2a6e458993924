package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What crosses a slow uplink must cross it once, and must leave room for the site's verdicts. */
final class UplinkSharingTest {
  private static final List<String> NODES = SimulatedCluster.getNodeNames(SITE);
  private static final String PARTITION = "global";
  private static final long UPLINK_BYTES_PER_SECOND = 5_000_000 / 8;
  private static final int RECORDS_PER_WRITE = 100;
  private static final int RECORD_ENTROPY_BYTES = 750;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 11, 24, 69})
  void oneNodeUploadsAndOneDownloadsAfterReconnection(long seed) {
    RecoveryCluster fleet = startSlowSite(seed);
    fleet.cutSite(SITE);
    int writeCount = 8;
    for (int sequence = 1; sequence <= writeCount; sequence++) {
      fleet.commitWrite("hq-1", createPut(fleet, "remote", sequence));
      fleet.submitWrite(NODE_A, createPut(fleet, "local", sequence), 0);
    }
    fleet.simulation.runFor(10_000);
    long initialUploadBytes = countBytes(fleet, NODES, SimulatedCluster.COMMIT_NODES);
    long initialDownloadBytes = countBytes(fleet, SimulatedCluster.COMMIT_NODES, NODES);

    fleet.simulation.getNetwork().healAll();
    fleet.waitUntil(() -> fleet.getStatus(NODE_A).tentativeCount() == 0);

    double backlogBytes = (double) writeCount * RECORDS_PER_WRITE * RECORD_ENTROPY_BYTES;
    long uploadBytes = countBytes(fleet, NODES, SimulatedCluster.COMMIT_NODES) - initialUploadBytes;
    long downloadBytes =
        countBytes(fleet, SimulatedCluster.COMMIT_NODES, NODES) - initialDownloadBytes;
    assertThat(uploadBytes / backlogBytes).isBetween(1.0, 1.15);
    assertThat(downloadBytes / backlogBytes).isBetween(2.0, 2.3);
  }

  @Test
  void outsideMovesOfLargeRecordsDoNotDelayOwnVerdicts() {
    RecoveryCluster fleet = startSlowSite(1);
    int batchCount = 52;
    for (int sequence = 1; sequence <= batchCount; sequence++) {
      fleet.commitWrite("hq-1", createPut(fleet, "remote", sequence));
    }
    fleet.commitWrite(NODE_A, RecoveryCluster.createReceipt("local", 1, 1));

    // 1,300 moves a second, which as whole records would need more than the uplink carries.
    List<WriteResult> moves = new ArrayList<>();
    for (int batch = 0; batch < batchCount; batch++) {
      List<WriteSubmission> submissions = createMoves(batch);
      fleet.cluster.<List<WriteResult>>sendRequest(
          "hq-1",
          RecoveryCluster.TIMEOUT_MILLIS,
          (service, responder) ->
              service.submitWrites(NodePair.CONTEXT, submissions, 1000, responder),
          answer -> moves.addAll(answer.value()));
      fleet.simulation.runFor(77);
    }
    long startMillis = fleet.simulation.getNowMillis();
    fleet.commitWrite(NODE_A, RecoveryCluster.createReceipt("local", 2, 1));

    assertThat(fleet.simulation.getNowMillis() - startMillis).isLessThan(150);
    assertThat(moves)
        .hasSize(batchCount * RECORDS_PER_WRITE)
        .allMatch(
            move ->
                move instanceof WriteStatus status
                    && !status.isTentative()
                    && !status.isRejected());
  }

  private static RecoveryCluster startSlowSite(long seed) {
    RecoveryCluster fleet = new RecoveryCluster(seed, SITE);
    for (String node : NODES) {
      for (String member : SimulatedCluster.COMMIT_NODES) {
        fleet.simulation.getNetwork().setDelayMillis(node, member, 25);
        fleet.simulation.getNetwork().setBandwidth(node, member, UPLINK_BYTES_PER_SECOND);
      }
    }
    fleet.startSite(SITE);
    return fleet;
  }

  private static WriteRequest createPut(RecoveryCluster fleet, String session, int sequence) {
    Map<String, Object> records = new HashMap<>();
    for (int index = 0; index < RECORDS_PER_WRITE; index++) {
      byte[] entropy = new byte[RECORD_ENTROPY_BYTES];
      fleet.simulation.getRandom().nextBytes(entropy);
      records.put(
          "pallet/%s-%d-%d".formatted(session, sequence, index),
          Map.of("location", "dock", "notes", Base64.getEncoder().encodeToString(entropy)));
    }
    return WriteRequest.createCall(
        session, sequence, "put_records", Map.of("partition", PARTITION, "records", records));
  }

  private static List<WriteSubmission> createMoves(int batch) {
    List<WriteSubmission> submissions = new ArrayList<>();
    for (int index = 0; index < RECORDS_PER_WRITE; index++) {
      String id = "remote-%d-%d".formatted(batch + 1, index);
      Map<String, Object> arguments =
          Map.of("partition", PARTITION, "pallet_id", id, "from", "dock", "to", "bay");
      submissions.add(
          new WriteSubmission(
              WriteRequest.createCall("moves-" + batch, index + 1, "move_pallet", arguments)));
    }
    return submissions;
  }

  private static long countBytes(
      RecoveryCluster fleet, List<String> sources, List<String> targets) {
    long byteCount = 0;
    for (String source : sources) {
      for (String target : targets) {
        byteCount += fleet.simulation.getNetwork().getSentBytes(source, target);
      }
    }
    return byteCount;
  }
}
