package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.OTHER_SITE;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.WriteRequest;
import io.oxbow.service.ReadView;
import io.oxbow.service.RequestContext;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.testkit.ExpectedFailure;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A scanner is stolen with a pending receipt, and revoked since the time of the theft. */
final class RevocationTimeTest {
  private static final RequestContext CONTEXT =
      new RequestContext(RunContext.createCaller("ana"), SessionToken.EMPTY);

  private final RecoveryCluster fleet = new RecoveryCluster(1, SITE, OTHER_SITE);

  @Test
  void writeFromBeforeTheTimeCommits() {
    assertThat(readStockAfterRevocation(/* isResent= */ false)).isEqualTo(5);
  }

  @Test
  void writeFromBeforeTheTimeCommitsAlthoughItWasResentAtAnotherSite() {
    long stock = readStockAfterRevocation(/* isResent= */ true);

    ExpectedFailure.expectFailure(
        "revocation-rejects-resent-write", () -> assertThat(stock).isEqualTo(5));
  }

  private long readStockAfterRevocation(boolean isResent) {
    for (String site : List.of(SITE, OTHER_SITE)) {
      fleet.startSite(site);
      fleet.cutSite(site);
    }
    submitReceipt(NODE_A);
    fleet.simulation.runFor(2000);
    long theftMillis =
        fleet.simulation.getNode(NODE_A).getEnvironment().getClock().getWallClockMillis();
    fleet.simulation.runFor(2000);
    if (isResent) {
      submitReceipt(OTHER_SITE + "-a");
    }
    String since = Instant.ofEpochSecond(theftMillis / 1000).toString();
    fleet.commitWrite(
        "hq-1",
        WriteRequest.createCall("admin", 1, "revoke", Map.of("principal", "ana", "since", since)));
    fleet.simulation.getNetwork().healAll();
    fleet.cutSite(SITE);
    fleet.simulation.runFor(15_000);
    fleet.simulation.getNetwork().healAll();
    fleet.waitUntil(() -> fleet.getStatus(NODE_A).tentativeCount() == 0);
    return fleet.readStock("hq-1", ReadView.LATEST);
  }

  private void submitReceipt(String node) {
    WriteSubmission receipt = new WriteSubmission(RecoveryCluster.createReceipt("s", 1, 5));
    List<WriteResult> results =
        fleet.sendRequest(
            node,
            (service, responder) -> service.submitWrites(CONTEXT, List.of(receipt), 0, responder));
    assertThat(results).singleElement().isInstanceOf(WriteStatus.class);
  }
}
