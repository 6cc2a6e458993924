package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.NODE_B;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static io.oxbow.testkit.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.ReadView;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.site.SiteSettings;
import io.oxbow.site.node.SiteNode;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A long tail drains, while headquarters keeps changing the records of a third of its writes. */
final class PartlyContendedDrainTest {
  private static final int SHORT_WRITE_COUNT = 6_000;
  private static final int SIZE_FACTOR = 10;
  private static final int BATCH_WRITE_COUNT = 1_000;
  private static final long UPLINK_BYTES_PER_SECOND = 10_000_000;
  private static final int LABEL_BYTES = 300;

  /** The commits of about 1,000 writes. */
  private static final int REBASE_BYTES = 128 << 10;

  @Test
  void replaysGrowLinearlyWithTheTail() {
    long shortReplayCount = countReplays(SHORT_WRITE_COUNT);
    long longReplayCount = countReplays(SIZE_FACTOR * SHORT_WRITE_COUNT);

    assertThat(shortReplayCount).isGreaterThan(SHORT_WRITE_COUNT / 10);
    assertThat(longReplayCount).isLessThan(2 * SIZE_FACTOR * shortReplayCount);
  }

  /** The queue fills long before the next rebase is due, as it does at a node that catches up. */
  @Test
  void rebaseTakesAllBatchesOfAFullQueue() {
    int writeCount = 24_000;
    int seedCount = 6;
    long replayCount = 0;

    // The count of one seed varies by a quarter with the timing of the rebases.
    for (int seed = 1; seed <= seedCount; seed++) {
      RecoveryCluster fleet = createBacklog(seed, writeCount, 8, 2 << 20);
      drainBacklog(fleet, writeCount / 8);
      replayCount += getReplayCount(fleet, NODE_B);
    }

    assertThat(replayCount / seedCount).isBetween(writeCount / 8L, writeCount * 5L / 8);
  }

  @Test
  void verdictsFlowAfterACatalogChangeThatAffectsNoWrite() {
    int writeCount = SIZE_FACTOR * SHORT_WRITE_COUNT;
    RecoveryCluster fleet = createBacklog(writeCount);
    revokePrincipal(fleet);

    fleet.simulation.getNetwork().healAll();
    fleet.simulation.runUntil(() -> fleet.getStatus(NODE_A).tentativeCount() < writeCount, 60_000);

    assertThat(fleet.getStatus(NODE_A).tentativeCount()).isGreaterThan(writeCount / 2);
    assertThat(getReplayCount(fleet, NODE_A)).isZero();
  }

  @Test
  void verdictsFlowAfterANewGuard() {
    int writeCount = SIZE_FACTOR * SHORT_WRITE_COUNT;
    RecoveryCluster fleet = createBacklog(writeCount);
    registerGuard(fleet, "loan");

    fleet.simulation.getNetwork().healAll();
    fleet.simulation.runUntil(() -> fleet.getStatus(NODE_A).tentativeCount() < writeCount, 60_000);

    assertThat(fleet.getStatus(NODE_A).tentativeCount()).isGreaterThan(writeCount / 2);
  }

  @Test
  void verdictsFlowAfterNewGuardsOfEveryWrite() {
    int writeCount = SIZE_FACTOR * SHORT_WRITE_COUNT;
    RecoveryCluster fleet = createBacklog(writeCount);
    guardAllWrites(fleet);

    fleet.simulation.getNetwork().healAll();
    fleet.simulation.runUntil(() -> fleet.getStatus(NODE_A).tentativeCount() < writeCount, 60_000);

    long tentativeCount = fleet.getStatus(NODE_A).tentativeCount();
    expectFailure(
        "catalog-change-stalls-drain",
        () -> assertThat(tentativeCount).isGreaterThan(writeCount / 2));
  }

  /** The index affects two thirds of the writes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void catalogChangeReplaysLittleOfATailThatDrains(boolean affectsAllWrites) {
    int writeCount = SIZE_FACTOR * SHORT_WRITE_COUNT;
    RecoveryCluster fleet = createBacklog(writeCount);
    if (affectsAllWrites) {
      guardAllWrites(fleet);
    } else {
      Map<String, ?> index =
          Map.of("name", "by_holder", "prefix", "pallet/", "fields", List.of("value.holder"));
      fleet.commitWrite("hq-1", WriteRequest.createCall("index", 2, "register_index", index));
    }
    revokePrincipal(fleet);
    SiteNode node = (SiteNode) fleet.cluster.findService(NODE_A);

    fleet.simulation.getNetwork().healAll();
    fleet.simulation.runUntil(() -> node.getNewestCatalog().isPrincipalRevoked("lost"), 60_000);
    assertThat(node.getCatalog().isPrincipalRevoked("lost")).as("the view has it too").isFalse();
    fleet.simulation.runUntil(() -> node.getCatalog().isPrincipalRevoked("lost"), 60_000);

    assertThat(getReplayCount(fleet, NODE_A)).isLessThan(writeCount / 10);
  }

  @Test
  void catalogChangeReachesTheViewOfATailThatDrainsSlowly() {
    RecoveryCluster fleet = createBacklog(SHORT_WRITE_COUNT);
    guardAllWrites(fleet);
    revokePrincipal(fleet);
    SiteNode node = (SiteNode) fleet.cluster.findService(NODE_A);
    for (String member : SimulatedCluster.COMMIT_NODES) {
      for (String sender : SimulatedCluster.getNodeNames(SITE)) {
        fleet.simulation.getNetwork().setBandwidth(sender, member, UPLINK_BYTES_PER_SECOND / 100);
      }
    }

    fleet.simulation.getNetwork().healAll();
    fleet.simulation.runUntil(() -> node.getCatalog().isPrincipalRevoked("lost"), 60_000);

    assertThat(fleet.getStatus(NODE_A).tentativeCount()).isGreaterThan(SHORT_WRITE_COUNT * 3 / 4);
  }

  /** An indexed record is not shifted, so each change replays all of its writes. */
  static WriteRequest createStockIndex() {
    return WriteRequest.createCall(
        "index",
        1,
        "register_index",
        Map.of("name", "by_count", "prefix", "stock/", "fields", List.of("value.count_id")));
  }

  private static void revokePrincipal(RecoveryCluster fleet) {
    fleet.commitWrite(
        "hq-1",
        WriteRequest.createCall(
            "hq", 1, "revoke", Map.of("principal", "lost", "all_pending_writes", true)));
  }

  private static void guardAllWrites(RecoveryCluster fleet) {
    registerGuard(fleet, "pallet");
    registerGuard(fleet, "stock");
  }

  private static void registerGuard(RecoveryCluster fleet, String kind) {
    Map<String, ?> rule = Map.of("prefix", kind + "/", "guard", Map.of("exception_code", "lent"));
    Map<String, ?> definition =
        Map.of(
            "name",
            "new_" + kind + "_guard",
            "rule",
            rule,
            "parameters",
            Map.of(),
            "check",
            "true");
    fleet.commitWrite(
        "hq-1",
        WriteRequest.createCall(
            kind + "-guard", 1, "register_procedure", Map.of("definition", definition)));
  }

  private static RecoveryCluster createBacklog(int writeCount) {
    return createBacklog(1, writeCount, 3, REBASE_BYTES);
  }

  /** One write in every {@code contendedInterval} uses the record that headquarters changes. */
  private static RecoveryCluster createBacklog(
      long seed, int writeCount, int contendedInterval, int rebaseBytes) {
    RecoveryCluster fleet =
        new RecoveryCluster(
            seed,
            SettingsRecords.replaceComponents(
                SiteSettings.DEFAULTS, Map.of("siteRebaseBytes", rebaseBytes)),
            SITE);
    fleet.commitWrite("hq-1", createStockIndex());
    fleet.startSite(SITE);
    fleet.cutSite(SITE);
    for (long first = 1; first <= writeCount; first += BATCH_WRITE_COUNT) {
      List<WriteSubmission> batch =
          LongStream.range(first, first + BATCH_WRITE_COUNT)
              .mapToObj(
                  sequence ->
                      new WriteSubmission(
                          createWrite(sequence, contendedInterval, fleet.simulation.getRandom())))
              .toList();
      List<WriteResult> results =
          fleet.sendRequest(
              NODE_A,
              (service, responder) -> service.submitWrites(NodePair.CONTEXT, batch, 0, responder));
      assertThat(results).hasOnlyElementsOfType(WriteStatus.class);
    }
    for (String member : SimulatedCluster.COMMIT_NODES) {
      fleet.simulation.getNetwork().setBandwidth(NODE_A, member, UPLINK_BYTES_PER_SECOND);
    }
    return fleet;
  }

  private static long countReplays(int writeCount) {
    RecoveryCluster fleet = createBacklog(writeCount);
    drainBacklog(fleet, writeCount / 3);
    return getReplayCount(fleet, NODE_A);
  }

  private static void drainBacklog(RecoveryCluster fleet, int contendedWriteCount) {
    fleet.simulation.getNetwork().healAll();
    long receiptCount = 0;
    while (fleet.getStatus(NODE_A).tentativeCount() > 0) {
      assertThat(receiptCount).as("receipts during the drain").isLessThan(2_000);
      fleet.commitWrite("hq-1", createReceipt("hq", ++receiptCount, 1));
      fleet.simulation.runFor(10);
      assertThat(fleet.readStock(NODE_A, ReadView.TENTATIVE) - contendedWriteCount)
          .isBetween(0L, receiptCount);
    }
  }

  private static long getReplayCount(RecoveryCluster fleet, String nodeName) {
    return ((SiteNode) fleet.cluster.findService(nodeName))
        .readPublishedView()
        .view()
        .getCounters()
        .replayCount();
  }

  private static WriteRequest createWrite(
      long sequence, int contendedInterval, RandomGenerator random) {
    byte[] label = new byte[LABEL_BYTES];
    random.nextBytes(label);
    return sequence % contendedInterval == 0
        ? createReceipt("tail", sequence, 1)
        : WriteRequest.createCall(
            "tail",
            sequence,
            "create_pallet",
            Map.of(
                "partition",
                "global",
                "pallet_id",
                "p" + sequence,
                "location",
                "L1",
                "attributes",
                Map.of("label", Base64.getEncoder().encodeToString(label))));
  }
}
