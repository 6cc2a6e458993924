package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.commit.CommitSettings;
import io.oxbow.service.ChangePage;
import io.oxbow.simulator.SimulatedCluster.Answer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The changes after CSN 0, at a site that got the partition by a snapshot. */
final class ChangeFeedTest extends SessionTestBase {
  private static final String REGION = SimulatedCluster.OPTIONAL_PARTITION;

  @Test
  void pageIsRefusedIfTheSnapshotOmittedADeletion() {
    reserveStock();
    commitAtHeadquarters("release_stock", Map.of("partition", REGION, "reservation_id", "r"));

    assertRefused(subscribeAndListChanges().refusal(), ErrorCode.EXPIRED);
  }

  @Test
  void pageIsServedIfNothingWasDeleted() {
    reserveStock();

    assertThat(subscribeAndListChanges().value().changes())
        .map(change -> change.key().getKey())
        .containsExactlyInAnyOrder("stock/A", "reservation/r");
  }

  private void reserveStock() {
    startCluster(CommitSettings.DEFAULTS);
    commitAtHeadquarters("receive_stock", Map.of("partition", REGION, "sku", "A", "quantity", 5));
    commitAtHeadquarters(
        "reserve_stock",
        Map.of("partition", REGION, "sku", "A", "quantity", 5, "reservation_id", "r"));
  }

  private Answer<ChangePage> subscribeAndListChanges() {
    commitAtHeadquarters("put_site", cluster.describeSite("site-001", true, List.of()));
    return scanner.sendRequest(
        NODE_A,
        (service, responder) ->
            service.listChanges(scanner.getContext(), REGION, 0, 100, 0, responder));
  }
}
