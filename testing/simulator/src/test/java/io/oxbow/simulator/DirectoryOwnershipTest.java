package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.OTHER_SITE;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.service.ReadView;
import io.oxbow.storage.UnusableDirectoryException;
import io.oxbow.testkit.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node starts only with its own data directory, or an empty one. */
final class DirectoryOwnershipTest {
  private final RecoveryCluster fleet = new RecoveryCluster(1, SITE, OTHER_SITE);
  private final List<Throwable> failures = new ArrayList<>();

  /** Release 0.1.0 wrote no labels. */
  enum Condition {
    LABELED,
    UNLABELED,
    UNLABELED_WITHOUT_STORE
  }

  @BeforeEach
  void acceptWriteAtCutSite() {
    fleet.startSite(SITE);
    fleet.cutSite(SITE);
    fleet.submitWrite(NODE_A, createReceipt("s", 1, 5), 0);
  }

  @ParameterizedTest
  @CsvSource({
    "site-001-a, site-002-a, LABELED, node site-001-a",
    "site-001-a, site-001-b, LABELED, node site-001-a",
    "hq-1, hq-2, LABELED, node hq-1",
    "site-001-a, site-002-a, UNLABELED, replica set site-001",
    "site-001-a, site-002-a, UNLABELED_WITHOUT_STORE, site site-001",
    "hq-1, site-002-a, UNLABELED, a commit node",
    "site-001-a, hq-2, UNLABELED, a site node"
  })
  void refusesTheDirectoryOfAnotherNode(
      String source, String target, Condition condition, String expectedOwner) {
    fleet.wipeNode(target);
    SimulatedDisk disk = fleet.getDisk(target);
    disk.restoreFrom(fleet.getDisk(source).copy());
    if (condition != Condition.LABELED) {
      disk.delete("owner-node");
    }
    if (condition == Condition.UNLABELED_WITHOUT_STORE) {
      disk.delete("state");
    }
    fleet.simulation.getNode(target).setFailureHandler(failures::add);

    for (int attempt = 0; attempt < 2; attempt++) {
      fleet.cluster.startNode(target);
      fleet.simulation.runFor(5000);
    }
    fleet.simulation.getNetwork().healAll();

    fleet.commitWrite(NODE_A, createReceipt("s", 1, 5));
    assertThat(failures)
        .hasSize(2)
        .allSatisfy(
            failure ->
                assertThat(failure)
                    .isInstanceOf(UnusableDirectoryException.class)
                    .hasMessageContainingAll(
                        "belongs to " + expectedOwner, "not to node " + target));
  }

  /** Its content cannot tell it from an old disk of the target, which the protocols tolerate. */
  @ParameterizedTest
  @CsvSource({"hq-1, hq-2", "site-001-a, site-001-b"})
  void unlabeledDirectoryOfAPeerLosesAndRepeatsNoWrite(String source, String target) {
    SimulatedDisk copy = fleet.getDisk(source).copy();
    copy.delete("owner-node");
    fleet.commitWrite("hq-3", createReceipt("headquarters", 1, 100));
    fleet.submitWrite(NODE_A, createReceipt("s", 2, 20), 0);
    fleet.wipeNode(target);
    fleet.getDisk(target).restoreFrom(copy);

    fleet.startNodes(List.of(target));
    fleet.simulation.getNetwork().healAll();
    fleet.commitWrite(target, createReceipt("last", 1, 1000));
    fleet.waitUntil(() -> fleet.getStatus(NODE_A).tentativeCount() == 0);

    assertThat(fleet.readStock(target, ReadView.LATEST)).isEqualTo(1125);
  }

  @Test
  void replacesADamagedLabel() {
    fleet.killNodes(List.of(NODE_A));
    fleet.getDisk(NODE_A).flipBit("owner-node", 80);

    fleet.startNodes(List.of(NODE_A));

    assertThat(fleet.getStatus(NODE_A).tentativeCount()).isOne();
    assertThat(fleet.getDisk(NODE_A).readSmallFile("owner-node", 1)).asString().startsWith(NODE_A);
  }
}
