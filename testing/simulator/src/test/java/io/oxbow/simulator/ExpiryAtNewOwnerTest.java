package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.record.Outcome;
import io.oxbow.service.WriteStatus;
import io.oxbow.testkit.SimulatedProcess;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A retired site has a reservation in a partition that the running site now owns. */
final class ExpiryAtNewOwnerTest extends FreightFleetTestBase {
  private static final String STOCK = "'partition':'global','sku':'red',";

  @Test
  void reservationExpiresWithoutChangingAPredictionOfTheOwner() {
    String formerSite = "site-002";
    submitCall("hq-1", "put_site", fleet.cluster.describeSite(formerSite, false, List.of()));
    fleet.startSite(formerSite);
    submitCall("hq-1", "receive_stock", STOCK + "'quantity':10");
    runFor(1000);
    long nowMillis = SimulatedProcess.WALL_CLOCK_START_MILLIS + fleet.simulation.getNowMillis();
    String expiry = "'expires_at':'" + Instant.ofEpochMilli(nowMillis + 30_000) + "'";
    fleet.commitWrite(
        formerSite + "-a",
        createCall("reserve_stock", STOCK + "'reservation_id':'r','quantity':3," + expiry));
    submitCall("hq-1", "remove_site", Map.of("site", formerSite));
    Map<String, Object> owner = new HashMap<>(fleet.cluster.describeSite(SITE, false, List.of()));
    owner.put("owned_partitions", List.of("global"));
    assertThat(submitCall("hq-1", "put_site", owner).outcome()).isEqualTo(Outcome.APPLIED);
    runFor(10_000);
    cutSite();
    runFor(60_000);

    WriteStatus prediction =
        submitCall(
            NODE_A, "reserve_stock", STOCK + "'reservation_id':'s','quantity':9,'min_quantity':1");
    assertThat(prediction.outcome()).isEqualTo(Outcome.MERGED);
    assertThat(prediction.hasSiteScope()).isTrue();
    healSite();
    runFor(15_000);

    assertThat(readRecord("global", "reservation/s")).containsEntry("quantity", 7L);
    assertThat(readRecord("global", "reservation/r")).isNull();
    assertThat(readRecord("global", "stock/red")).containsEntry("available", 3L);
    assertThat(listExceptionCodes()).isEmpty();
    assertThat(submitCall(NODE_A, "receive_stock", STOCK + "'quantity':1").hasSiteScope()).isTrue();
  }
}
