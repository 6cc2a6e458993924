package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.runtime.Channel;
import io.oxbow.service.Refusal;
import io.oxbow.service.WriteResult;
import io.oxbow.site.SiteSettings;
import io.oxbow.testkit.SimulatedNetwork;
import java.util.List;
import java.util.Map;

/** A cluster with two sites, and one scanner that writes to their shared partition. */
abstract class SessionTestBase {
  static final String NODE_A = "site-001-a";
  static final String NODE_B = "site-001-b";
  static final String NODE_C = "site-001-c";
  static final String OTHER_SITE_NODE = "site-002-a";
  static final String COMMIT_NODE = "hq-1";
  static final List<String> SITE_NODES = SimulatedCluster.getNodeNames("site-001");
  static final List<String> OTHER_SITE_NODES = SimulatedCluster.getNodeNames("site-002");
  static final String PARTITION = SimulatedCluster.SHARED_PARTITION;

  SimulatedCluster cluster;
  ScriptedScanner scanner;
  private long headquartersSequence;

  void startCluster(CommitSettings settings) {
    cluster = ScriptedScanner.startCluster(SiteSettings.DEFAULTS, settings);
    scanner = new ScriptedScanner(cluster);
  }

  void isolateNodes(List<String> nodes) {
    cluster.getSimulation().runFor(1000);
    cluster.getSimulation().getNetwork().isolate(nodes);
    cluster.getSimulation().runFor(10_000);
  }

  void healNetwork() {
    cluster.getSimulation().getNetwork().healAll();
    cluster.getSimulation().runFor(8000);
  }

  /** Keeps the sites' writes tentative, while the sites go on receiving commits. */
  void blockUploads() {
    cluster.getSimulation().getNetwork().interceptMessages(Channel.UPLOAD, (_, _) -> {});
  }

  void unblockUploads() {
    unblockUploads(SITE_NODES);
  }

  /** Also resets the links of {@code nodes}, whose dropped messages no reliable link repeats. */
  void unblockUploads(List<String> nodes) {
    SimulatedNetwork network = cluster.getSimulation().getNetwork();
    network.interceptMessages(Channel.UPLOAD, (message, send) -> send.accept(message));
    for (String node : nodes) {
      SimulatedCluster.COMMIT_NODES.forEach(member -> network.resetLinks(node, member));
    }
    cluster.getSimulation().runFor(8000);
  }

  /** The other members forward writes on the channel that {@link #blockUploads} blocks. */
  String findLeader() {
    return cluster.getMemberNames().stream()
        .filter(name -> cluster.findService(name).getStatus().leader())
        .findFirst()
        .orElseThrow();
  }

  /** Commits a call at headquarters, and lets the connected sites receive it. */
  void commitAtHeadquarters(String procedure, Map<String, ?> arguments) {
    WriteRequest call = WriteRequest.createCall("hq", ++headquartersSequence, procedure, arguments);
    assertThat(new ScriptedScanner(cluster).logWrite(findLeader(), call).isRejected()).isFalse();
    cluster.getSimulation().runFor(3000);
  }

  Object readStock(String node) {
    return scanner.readRecord(node, PARTITION, "stock/A").get("available");
  }

  static WriteRequest createReceipt(String session, long sequence, int quantity) {
    return WriteRequest.createCall(
        session,
        sequence,
        "receive_stock",
        Map.of("partition", PARTITION, "sku", "A", "quantity", quantity));
  }

  static WriteRequest createReservation(String session, long sequence, int quantity) {
    return WriteRequest.createCall(
        session,
        sequence,
        "reserve_stock",
        Map.of(
            "partition",
            PARTITION,
            "sku",
            "A",
            "quantity",
            quantity,
            "reservation_id",
            session + sequence));
  }

  static WriteRequest createPallet(String session, long sequence, String partition) {
    return WriteRequest.createCall(
        session,
        sequence,
        "create_pallet",
        Map.of("partition", partition, "pallet_id", "p", "location", "L1"));
  }

  static WriteRequest createMove(String session, long sequence, String from, String to) {
    return WriteRequest.createCall(
        session,
        sequence,
        "move_pallet",
        Map.of("partition", PARTITION, "pallet_id", "p", "from", from, "to", to));
  }

  static Object getCode(byte[] reason) {
    return Values.toJavaMap(reason).get("code");
  }

  static void assertRefused(WriteResult result, ErrorCode code) {
    assertThat(result)
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.code()).isEqualTo(code));
  }
}
