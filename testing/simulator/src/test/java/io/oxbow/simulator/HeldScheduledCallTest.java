package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The scheduler does not run a call ahead of the writes that a recovery holds. */
final class HeldScheduledCallTest extends RecoveryTestBase {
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
