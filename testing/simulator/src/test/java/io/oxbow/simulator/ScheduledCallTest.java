package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.RequestContext;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.testkit.SimulatedDisk;
import io.oxbow.testkit.SimulatedNetwork;
import io.oxbow.testkit.SimulatedProcess;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScheduledCallTest extends FreightFleetTestBase {
  private static final String RESERVATION = "'partition':'global','reservation_id':'r'";

  @BeforeEach
  void receiveStock() {
    submitCall(NODE_A, "receive_stock", "'partition':'global','sku':'red','quantity':10");
  }

  @Test
  void holdExpiresOnceAfterItsTime() {
    reserveStock(5000);
    runFor(4000);
    assertThat(readAvailableStock()).isEqualTo(7);
    runFor(6000);
    assertThat(readAvailableStock()).isEqualTo(10);
    assertThat(readRecord("global", "reservation/r")).isNull();
    runFor(5000);
    assertThat(readAvailableStock()).isEqualTo(10);
    assertThat(listExceptionCodes()).isEmpty();
  }

  @Test
  void holdOfACutSiteWaitsAndItsPickCommits() {
    reserveStock(3000);
    cutSite();
    runFor(20_000);
    assertThat(readRecord("global", "reservation/r")).containsEntry("expiring", true);
    assertThat(submitCall(NODE_A, "pick_stock", RESERVATION).outcome()).isEqualTo(Outcome.APPLIED);
    healSite();
    assertThat(readAvailableStock()).isEqualTo(7);
    assertThat(readRecord("global", "reservation/r")).isNull();
    assertThat(listExceptionCodes()).isEmpty();
  }

  @Test
  void isolatedNodeBlocksTheExpiryWhileItsPeersRefuseThePick() {
    reserveStock(3000);
    runFor(1000);
    fleet.simulation.getNetwork().isolate(List.of("site-001-c"));
    runFor(20_000);
    assertThat(getCode(submitCall(NODE_A, "pick_stock", RESERVATION)))
        .isEqualTo("reservation_expired");
    assertThat(readAvailableStock()).isEqualTo(7);
    WriteStatus pick = submitCall("site-001-c", "pick_stock", RESERVATION + ",'quantity':1");
    assertThat(pick.outcome()).isEqualTo(Outcome.APPLIED);
    healSite();
    assertThat(readAvailableStock()).isEqualTo(9);
  }

  @Test
  void timerSparesALaterHoldWithTheSameId() {
    reserveStock(3000);
    submitCall(NODE_A, "release_stock", RESERVATION);
    submitCall(NODE_A, "reserve_stock", RESERVATION + ",'sku':'red','quantity':4");
    runFor(10_000);
    assertThat(readAvailableStock()).isEqualTo(6);
    assertThat(readRecord("global", "reservation/r")).doesNotContainKey("expiring");
  }

  @Test
  void holdOfARevokedPrincipalExpires() {
    long nowMillis = SimulatedProcess.WALL_CLOCK_START_MILLIS + fleet.simulation.getNowMillis();
    String fields =
        RESERVATION
            + ",'sku':'red','quantity':3,'expires_at':'"
            + Instant.ofEpochMilli(nowMillis + 5000)
            + "'";
    RequestContext scanner =
        new RequestContext(new Caller("ben", "ben-token", Role.SCANNER, SITE), SessionToken.EMPTY);
    List<WriteSubmission> reservation =
        List.of(
            new WriteSubmission(
                WriteRequest.createCall("s", 1, "reserve_stock", encodeArguments(fields))));
    fleet.<List<WriteResult>>sendRequest(
        NODE_A,
        (service, responder) -> service.submitWrites(scanner, reservation, 2000, responder));
    WriteRequest revocation =
        WriteRequest.createCall(
            "admin", 1, "revoke", Map.of("principal", "ben", "all_pending_writes", false));
    fleet.commitWrite("hq-1", revocation);
    assertThat(readAvailableStock()).isEqualTo(7);
    runFor(15_000);
    assertThat(readAvailableStock()).isEqualTo(10);
    assertThat(listExceptionCodes()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void holdExpiresAfterItsSiteIsRetiredOrLosesTheRight(boolean isRetired) {
    reserveStock(5000);
    runFor(1000);
    removeRight(isRetired);
    assertThat(readAvailableStock()).isEqualTo(7);
    runFor(30_000);

    assertThat(readAvailableStock()).isEqualTo(10);
    assertThat(readRecord("global", "reservation/r")).isNull();
  }

  @Test
  void holdOfACutSiteThatLostTheRightWaitsForItsPick() {
    cutSite();
    reserveStock(3000);
    removeRight(/* isRetired= */ false);
    runFor(10_000);
    submitCall(NODE_A, "pick_stock", RESERVATION + ",'quantity':1");
    healSite();
    runFor(30_000);

    assertThat(readAvailableStock()).isEqualTo(9);
    assertThat(readRecord("global", "reservation/r")).isNull();
  }

  @Test
  void holdThatAnImportChangedExpires() {
    reserveStock(5000);
    runFor(1000);
    submitCall(
        "hq-1",
        "put_records",
        "'partition':'global','records':{'reservation/r':{'sku':'red','quantity':2}}");
    runFor(15_000);
    assertThat(readAvailableStock()).isEqualTo(9);
    assertThat(readRecord("global", "reservation/r")).isNull();
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, 3_600_000})
  void holdExpiresOnTimeWhileTheLeadersClockIsWrong(long errorMillis) {
    SimulatedCluster.COMMIT_NODES.stream()
        .filter(member -> fleet.getStatus(member).leader())
        .forEach(leader -> fleet.simulation.getNode(leader).jumpWallClock(errorMillis));
    reserveStock(20_000);
    runFor(15_000);
    assertThat(readRecord("global", "reservation/r")).isNotNull().doesNotContainKey("expiring");
    runFor(15_000);
    assertThat(readAvailableStock()).isEqualTo(10);
  }

  @Test
  void nodeWithAnOldDiskLearnsOfTheExpiryFromAPeer() {
    restoreDiskFromBeforeExpiry();
    fleet.cutSite(SITE);
    fleet.startNodes(List.of(NODE_A));
    assertThat(getCode(submitCall(NODE_A, "pick_stock", RESERVATION)))
        .isEqualTo("unknown_reservation");
  }

  @Test
  void nodeWithAnOldDiskThatReachesAPeerLateCatchesUpBeforeItAcknowledgesOnTwoDisks() {
    restoreDiskFromBeforeExpiry();
    SimulatedNetwork network = fleet.simulation.getNetwork();
    network.isolate(List.of(NODE_A));
    fleet.startNodes(List.of(NODE_A));
    network.setBandwidth(NODE_A, RecoveryCluster.NODE_B, 4000);
    network.heal(NODE_A, RecoveryCluster.NODE_B);
    WriteRequest pick =
        WriteRequest.createCall("late", 1, "pick_stock", encodeArguments(RESERVATION));
    List<WriteSubmission> submissions = List.of(new WriteSubmission(pick, 2, false));

    List<WriteStatus> statuses = new ArrayList<>();
    for (int attempt = 0; attempt < 3000 && statuses.isEmpty(); attempt++) {
      fleet.cluster.<List<WriteResult>>sendRequest(
          NODE_A,
          RecoveryCluster.TIMEOUT_MILLIS,
          (service, responder) -> service.submitWrites(NodePair.CONTEXT, submissions, 0, responder),
          answer -> {
            if (answer.value() != null && answer.value().getFirst() instanceof WriteStatus status) {
              statuses.add(status);
            }
          });
      runFor(10);
    }

    assertThat(statuses.getFirst().outcome()).isEqualTo(Outcome.CONFLICT);
  }

  @Test
  void pickAtAnIsolatedNodeWithAnOldDiskIsRejectedAndListed() {
    restoreDiskFromBeforeExpiry();
    fleet.simulation.getNetwork().isolate(List.of(NODE_A));
    fleet.startNodes(List.of(NODE_A));
    WriteStatus pick = submitCall(NODE_A, "pick_stock", RESERVATION);
    assertThat(pick.singleDisk()).isTrue();
    healSite();

    assertThat(readAvailableStock()).isEqualTo(10);
    assertThat(listExceptionCodes()).containsExactly("unknown_reservation");
  }

  @Test
  void clientsCannotCallWhatOnlyTheSchedulerMay() {
    assertRefused(
        NODE_A, "expire_reservation", RESERVATION + ",'holding_id':1", ErrorCode.FORBIDDEN);
    assertRefused("hq-1", "_run_scheduled", "'key':'k'", ErrorCode.FORBIDDEN);
    String expiring = ",'sku':'red','quantity':1,'expires_at':'2030-01-01T00:00:00Z'";
    assertRefused("hq-1", "reserve_stock", RESERVATION + expiring, ErrorCode.INVALID);
  }

  @Test
  void rejectedCallIsListedOnceAndRejectedWriteSchedulesNothing() {
    String definition =
        """
        {"name": "plan", "parameters": {"quantity": "int"}, "update": [
          {"schedule": {"procedure": "transfer_stock", "at": "accept_time()", "args":
            {"partition": "'global'", "to_partition": "'site-001'", "sku": "'red'", "quantity": "quantity"}}},
          {"if": "quantity == 1", "then": [{"reject": {"code": "too_small"}}]}]}
        """;
    submitCall(
        "hq-1",
        "register_procedure",
        Map.of("definition", Values.toJavaMap(Values.fromJson(definition))));
    runFor(1000);
    for (int quantity : new int[] {1, 2, 11}) {
      submitCall(NODE_A, "plan", "'quantity':" + quantity);
    }
    runFor(5000);
    assertThat(readAvailableStock()).isEqualTo(8);
    assertThat(listExceptionCodes()).containsExactly("scheduled_call_rejected");
  }

  /** Retires the site, or removes its right to write the partition of the reservation. */
  private void removeRight(boolean isRetired) {
    Map<String, Object> site = new HashMap<>(fleet.cluster.describeSite(SITE, false, List.of()));
    site.put("writable_partitions", List.of(SITE));
    WriteStatus change =
        isRetired
            ? submitCall("hq-1", "remove_site", Map.of("site", SITE))
            : submitCall("hq-1", "put_site", site);
    assertThat(change.outcome()).isEqualTo(Outcome.APPLIED);
  }

  /** Leaves the node stopped. */
  private void restoreDiskFromBeforeExpiry() {
    reserveStock(5000);
    runFor(2000);
    SimulatedDisk copy = fleet.getDisk(NODE_A).copy();
    runFor(15_000);
    assertThat(readAvailableStock()).isEqualTo(10);
    fleet.killNodes(List.of(NODE_A));
    fleet.getDisk(NODE_A).restoreFrom(copy);
    fleet.cluster.getCsnMonitor().recordDiskLoss(NODE_A);
  }

  private void reserveStock(long holdMillis) {
    long nowMillis = SimulatedProcess.WALL_CLOCK_START_MILLIS + fleet.simulation.getNowMillis();
    String expiry = ",'expires_at':'" + Instant.ofEpochMilli(nowMillis + holdMillis) + "'";
    submitCall(NODE_A, "reserve_stock", RESERVATION + ",'sku':'red','quantity':3" + expiry);
  }

  private long readAvailableStock() {
    return (Long) readRecord("global", "stock/red").get("available");
  }
}
