package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static io.oxbow.simulator.SimulatedCluster.COMMIT_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.Outcome;
import io.oxbow.engine.WriteRequest;
import io.oxbow.service.ReadView;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.site.SiteSettings;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A peer site gets a write with {@code writes_follow_reads} before the commit that it follows. */
final class FollowedReadsTest {
  private static final String FIRST_SITE = "site-002";
  private static final String SECOND_SITE = "site-003";
  private static final String FIRST_NODE = FIRST_SITE + "-a";
  private static final List<String> SECOND_NODES = SimulatedCluster.getNodeNames(SECOND_SITE);

  private final RecoveryCluster fleet =
      new RecoveryCluster(
          1,
          SiteSettings.DEFAULTS,
          RecoveryCluster.COMMIT_SETTINGS,
          /* hasPeerSites= */ true,
          FIRST_SITE,
          SECOND_SITE);
  private final ScriptedScanner scanner = new ScriptedScanner(fleet.cluster);

  @BeforeEach
  void startSites() {
    for (String node : SECOND_NODES) {
      COMMIT_NODES.forEach(
          member -> fleet.simulation.getNetwork().setDelayMillis(node, member, 300));
    }
    fleet.startSite(FIRST_SITE);
    fleet.startSite(SECOND_SITE);
    fleet.simulation.runFor(5000);
  }

  @Test
  void laggingNodeShowsNeitherTheWriteNorItsSuccessorWithoutTheCommit() {
    fleet.commitWrite("hq-1", createReceipt("cause", 1, 100));
    while (scanner.readRecord(FIRST_NODE, "global", "stock/bolt") == null) {
      fleet.simulation.runFor(1);
    }

    assertThat(submitFollowingReads(createReceipt("effect", 1, 10)).outcome())
        .isEqualTo(Outcome.APPLIED);
    scanner.logWrite(FIRST_NODE, createReceipt("effect", 2, 1));

    for (int round = 0; round < 50; round++) {
      for (String node : SECOND_NODES) {
        assertThat(fleet.readStock(node, ReadView.TENTATIVE)).isIn(0L, 100L, 110L, 111L);
      }
      fleet.simulation.runFor(20);
    }
    assertThat(fleet.readStock(SECOND_NODES.getLast(), ReadView.TENTATIVE)).isEqualTo(111);
  }

  private WriteStatus submitFollowingReads(WriteRequest request) {
    List<WriteSubmission> submissions = List.of(new WriteSubmission(request, 1, true));
    List<WriteResult> results =
        scanner.requestValue(
            FIRST_NODE,
            (service, responder) ->
                service.submitWrites(scanner.getContext(), submissions, 0, responder));
    return (WriteStatus) results.getFirst();
  }
}
