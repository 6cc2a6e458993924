package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.OTHER_SITE;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static io.oxbow.simulator.RecoveryCluster.createReceipt;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.PendingRestore;
import io.oxbow.engine.WriteRequest;
import io.oxbow.engine.value.Values;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The scheduler does not run a call ahead of the writes that a recovery holds. */
final class HeldScheduledCallTest extends RecoveryTestBase {
  private static final String THIRD_NODE = RestoreRunbook.THIRD_SITE + "-a";
  private static final long OFFER_LIFETIME_MILLIS = 30_000;
  private static final String KEY = "\"partition\": \"partition\", \"key\": \"'offer/' + id\"";

  private static final List<String> DEFINITIONS =
      List.of(
          """
          {"name": "expire_offer", "parameters": {"partition": "partition", "id": "name"},
           "update": [{"delete": {%s}}]}
          """
              .formatted(KEY),
          """
          {"name": "create_offer", "parameters": {"partition": "partition", "id": "name", "due": "name"},
           "update": [{"put": {%s, "value": {"id": "id"}}},
             {"schedule": {"procedure": "expire_offer", "at": "due", "args": {"partition": "partition", "id": "id"}}}]}
          """
              .formatted(KEY),
          """
          {"name": "check_offer", "parameters": {"partition": "partition", "id": "name"},
           "check": "read(partition, 'offer/' + id) != null", "update": [{"result": "id"}]}
          """);

  @TempDir private Path laterBackup;

  /** The offer's site is the held one, or only shares a partition with it. */
  @ParameterizedTest
  @ValueSource(strings = {NODE_A, THIRD_NODE, "hq-1"})
  void callThatHadRunFollowsTheHeldWrites(String offerNode) {
    backUpOffer(offerNode);
    WriteRequest check = commitCheckOfRoamingSession();
    fleet.simulation.runFor(OFFER_LIFETIME_MILLIS);

    recoverWithHeldSite();
    network.healAll();
    runbook.waitForCommonStock();

    assertThat(getVerdict(check).isRejected()).isFalse();
    assertThat(listWrites()).isEmpty();
    assertThat(hasOffer()).isFalse();
  }

  @Test
  void callOfAHeldSiteThatBecomesDueFollowsItsWrites() {
    backUpOffer(NODE_A);
    WriteRequest check = commitCheckOfRoamingSession();

    recoverWithHeldSite();
    network.healAll();
    runbook.waitForCommonStock();
    fleet.simulation.runFor(2000);

    assertThat(getVerdict(check).isRejected()).isFalse();
    assertThat(hasOffer()).isFalse();
  }

  /** The site follows the history. Its new write waits at the leader for a missing report. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void callOfASiteWithADelayedUploadFollowsItsWrites(boolean changesLeader) {
    backUpOffer(NODE_A, 4 * OFFER_LIFETIME_MILLIS);
    fleet.commitWrite(OTHER_NODE, createReceipt("roaming", 1, 1));
    runbook.waitForCommonStock();
    fleet.cutSite(OTHER_SITE);
    PendingRestore restore = restoreGroup();
    fleet.simulation.runFor(10_000);
    WriteRequest check = createCheck("roaming", 2);
    fleet.submitWrite(NODE_A, check, 0);
    recoverHistory(restore, 3);
    fleet.simulation.runFor(10_000);
    assertThat(hasOffer(1)).isTrue();
    fleet.simulation.runFor(4 * OFFER_LIFETIME_MILLIS);
    if (changesLeader) {
      List<String> leaders =
          RestoreRunbook.MEMBERS.stream().filter(name -> fleet.getStatus(name).leader()).toList();
      fleet.killNodes(leaders);
      fleet.simulation.runFor(20_000);
      fleet.startNodes(leaders);
    }

    network.healAll();
    fleet.simulation.runFor(60_000);

    assertThat(fleet.commitWrite(NODE_A, check).isRejected()).isFalse();
    assertThat(hasOffer(2)).isFalse();
  }

  @Test
  void callOfASiteThatFollowsRunsAlthoughAnotherIsHeld() {
    backUpOffer(THIRD_NODE);
    var _ = commitCheckOfRoamingSession();

    recoverWithHeldSite();

    assertThat(hasOffer()).isFalse();
  }

  /** No write is held: the group knows nothing of the site's writes until it reports. */
  @Test
  void callOfALateSiteRunsOnce() {
    backUpOffer(NODE_A);
    fleet.simulation.runFor(2 * OFFER_LIFETIME_MILLIS);
    fleet.cutSite(SITE);
    recoverGroup(3);
    fleet.simulation.runFor(2000);
    assertThat(hasOffer()).isFalse();
    // A second run of the call would delete this offer.
    Map<String, String> offer =
        Map.of("partition", "global", "id", "o1", "due", "2200-01-01T00:00:00Z");
    commitCall("hq-1", "create_offer", offer);

    network.healAll();
    runbook.waitForCommonStock();
    fleet.simulation.runFor(2000);

    assertThat(fleet.submitWrite("hq-1", createCheck("probe", 2), 0).isRejected()).isFalse();
  }

  private void backUpOffer(String offerNode) {
    backUpOffer(offerNode, OFFER_LIFETIME_MILLIS);
  }

  private void backUpOffer(String offerNode, long lifetimeMillis) {
    startFleet(SETTINGS);
    for (String definition : DEFINITIONS) {
      commitCall(
          "hq-1",
          "register_procedure",
          Map.of("definition", Values.toJava(Values.fromJson(definition))));
    }
    runbook.waitForCommonStock();
    long nowMillis =
        fleet.simulation.getNode("hq-1").getEnvironment().getClock().getWallClockMillis();
    String due = Instant.ofEpochMilli(nowMillis + lifetimeMillis).toString();
    commitCall(offerNode, "create_offer", Map.of("partition", "global", "id", "o1", "due", due));
    runbook.waitForCommonStock();
    runbook = RestoreRunbook.takeBackup(fleet, laterBackup);
  }

  private WriteRequest commitCheckOfRoamingSession() {
    fleet.commitWrite(OTHER_NODE, createReceipt("roaming", 1, 1));
    runbook.waitForCommonStock();
    WriteRequest check = createCheck("roaming", 2);
    fleet.commitWrite(NODE_A, check);
    return check;
  }

  private void recoverWithHeldSite() {
    fleet.cutSite(OTHER_SITE);
    recoverGroup(3);
    fleet.simulation.runFor(OFFER_LIFETIME_MILLIS);
    assertThat(getStatus().get("held_replica_sets").toString()).contains(SITE);
  }

  private boolean hasOffer() {
    return hasOffer(1);
  }

  private boolean hasOffer(long sequence) {
    return !fleet.submitWrite("hq-1", createCheck("probe", sequence), 0).isRejected();
  }

  private static WriteRequest createCheck(String session, long sequence) {
    return WriteRequest.createCall(
        session, sequence, "check_offer", Map.of("partition", "global", "id", "o1"));
  }
}
