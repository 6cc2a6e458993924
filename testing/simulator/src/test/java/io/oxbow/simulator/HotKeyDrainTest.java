package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replay.ReplayCounters;
import io.oxbow.service.ReadView;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.site.SiteSettings;
import io.oxbow.site.node.SiteNode;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A long tail on one record drains, while headquarters keeps changing that record. */
final class HotKeyDrainTest {
  private static final int WRITE_COUNT = 40_000;
  private static final int BATCH_WRITE_COUNT = 1_000;
  private static final long UPLINK_BYTES_PER_SECOND = 1_000_000;

  /** The commits of about a fortieth of the tail. */
  private static final int REBASE_BYTES = 128 << 10;

  private final RecoveryCluster fleet =
      new RecoveryCluster(
          1,
          SettingsRecords.replaceComponents(
              SiteSettings.DEFAULTS, Map.of("siteRebaseBytes", REBASE_BYTES)),
          SITE);

  @Test
  void replaysDoNotMultiplyWithTheCommitsThatExceedOneRebase() {
    fleet.startSite(SITE);
    fleet.commitWrite(NODE_A, createReceipt("initial", 1, WRITE_COUNT));
    fleet.cutSite(SITE);
    acceptReservations();
    for (String member : SimulatedCluster.COMMIT_NODES) {
      fleet.simulation.getNetwork().setBandwidth(NODE_A, member, UPLINK_BYTES_PER_SECOND);
    }

    fleet.simulation.getNetwork().healAll();
    long receiptCount = 0;
    long previousStock = 0;
    while (fleet.getStatus(NODE_A).tentativeCount() > 0) {
      assertThat(receiptCount).as("receipts during the drain").isLessThan(2_000);
      fleet.commitWrite("hq-1", createReceipt("hq", ++receiptCount, 1));
      fleet.simulation.runFor(10);
      // The tail takes the whole initial stock, so what is left are the published receipts.
      long stock = fleet.readStock(NODE_A, ReadView.TENTATIVE);
      assertThat(stock).isBetween(previousStock, receiptCount);
      previousStock = stock;
    }
    fleet.simulation.runFor(2_000);

    assertThat(fleet.readStock(NODE_A, ReadView.TENTATIVE)).isEqualTo(receiptCount);
    ReplayCounters counters =
        ((SiteNode) fleet.cluster.findService(NODE_A)).readPublishedView().view().getCounters();
    assertThat(counters.replayCount()).isBetween(1L, WRITE_COUNT / 2L);
    assertThat(counters.executionCount()).isLessThan(WRITE_COUNT + WRITE_COUNT / 100);
  }

  private void acceptReservations() {
    for (long first = 1; first <= WRITE_COUNT; first += BATCH_WRITE_COUNT) {
      List<WriteSubmission> batch =
          LongStream.range(first, first + BATCH_WRITE_COUNT)
              .mapToObj(HotKeyDrainTest::createReservation)
              .toList();
      List<WriteResult> results =
          fleet.sendRequest(
              NODE_A,
              (service, responder) -> service.submitWrites(NodePair.CONTEXT, batch, 0, responder));
      assertThat(results).hasOnlyElementsOfType(WriteStatus.class);
    }
  }

  private static WriteSubmission createReservation(long sequence) {
    Map<String, ?> arguments =
        Map.of(
            "partition", "global", "sku", "bolt", "reservation_id", "r" + sequence, "quantity", 1);
    return new WriteSubmission(
        WriteRequest.createCall("tail", sequence, "reserve_stock", arguments));
  }
}
