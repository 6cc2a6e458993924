package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.WriteStatus;
import io.oxbow.testkit.SimulatedProcess;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Observations by a write that a cut site defers, and by the writes behind it. */
class DeferredObservationTest extends FreightFleetTestBase {
  private static final String STOCK = "'partition':'global','sku':'red'";
  private static final String RESERVATION = "'partition':'global','reservation_id':'r'";
  private static final String RESERVE = RESERVATION + ",'sku':'red','quantity':3";

  private final ScriptedScanner scanner = new ScriptedScanner(fleet.cluster);
  private long sequence;

  @BeforeEach
  void receiveStock() {
    submitCall(NODE_A, "receive_stock", STOCK + ",'quantity':10");
  }

  @Test
  void countBehindADeferredReceiptDoesNotAddItTwice() {
    cutSite();
    commitAtHeadquarters("noop", "");
    deferCall("receive_stock", STOCK + ",'quantity':4");
    submitCall(NODE_A, "count_stock", STOCK + ",'counted':14");
    healSite();
    assertThat(readRecord("global", "stock/red")).containsEntry("available", 14L);
    assertThat(listExceptionCodes()).containsExactly("count_unobserved");
  }

  @Test
  void deferredReceiptThatCrossesACountIsListed() {
    cutSite();
    commitAtHeadquarters("noop", "");
    deferCall("receive_stock", STOCK + ",'quantity':4");
    submitCall("hq-1", "count_stock", STOCK + ",'counted':14");
    healSite();
    assertThat(listExceptionCodes()).containsExactly("concurrent_count");
  }

  @Test
  void transferToAPartitionThatTheSiteDoesNotHoldIsListedIfACountFollowedIt() {
    String transfer =
        STOCK + ",'quantity':4,'to_partition':'" + SimulatedCluster.OPTIONAL_PARTITION + "'";
    cutSite();
    WriteRequest counted = deferCall("transfer_stock", transfer);
    runFor(1000);
    submitCall(
        "hq-1",
        "count_stock",
        "'partition':'" + SimulatedCluster.OPTIONAL_PARTITION + "','sku':'red','counted':4");
    runFor(1000);
    deferCall("transfer_stock", transfer);
    healSite();
    assertThat(listExceptionCodes()).containsExactly("concurrent_count");
    assertThat(scanner.listExceptions(NODE_A).getFirst().write().getSequence())
        .isEqualTo(counted.sequence());
  }

  @Test
  void bindingPickThatIsDeferredAfterItsPredictionKeepsItsObservation() {
    submitCall(NODE_A, "reserve_stock", RESERVE);
    cutSite();
    deferCall(
        "receive_stock",
        "'partition':'" + SimulatedCluster.OPTIONAL_PARTITION + "','sku':'red','quantity':1");
    WriteRequest pick =
        createScannerCall("pick_stock", RESERVATION + ",'quantity':4")
            .withRejectOnPredictedConflict(true);
    assertThat(scanner.logWrite(NODE_A, pick).outcome()).isEqualTo(Outcome.DEFERRED);
    submitCall(
        "hq-1",
        "put_records",
        "'partition':'global','records':{'reservation/r':{'sku':'blue','quantity':9,'holder_principal':'ben'}}");
    healSite();
    assertThat(getCode(scanner.awaitVerdict(NODE_A, pick))).isEqualTo("holding_changed");
  }

  @Test
  void deferredPickCommitsAfterTheExpiryTime() {
    reserveUntilCut("global");
    commitAtHeadquarters("noop", "");
    assertPickOutlastsExpiry("global");
  }

  @Test
  void pickInAPartitionThatTheSiteDoesNotHoldCommitsAfterTheExpiryTime() {
    String partition = SimulatedCluster.OPTIONAL_PARTITION;
    submitCall(
        NODE_A, "receive_stock", "'partition':'" + partition + "','sku':'red','quantity':10");
    reserveUntilCut(partition);
    assertPickOutlastsExpiry(partition);
  }

  @Test
  void deferredPickDoesNotConsumeAReplacedReservation() {
    submitCall(NODE_A, "reserve_stock", RESERVE);
    cutSite();
    commitAtHeadquarters("noop", "");
    WriteRequest pick = deferCall("pick_stock", RESERVATION);
    // An import makes a new holding, here that of another principal.
    submitCall(
        "hq-1",
        "put_records",
        "'partition':'global','records':{'reservation/r':{'sku':'blue','quantity':3,'holder_principal':'ben'}}");
    healSite();
    assertThat(getCode(scanner.awaitVerdict(NODE_A, pick))).isEqualTo("holding_changed");
  }

  @Test
  void deferredWritesUseTheHoldingsThatTheirCallerMadeElsewhere() {
    String claim = "'partition':'global','pallet_id':'P','holder':'x'";
    submitCall(NODE_A, "reserve_stock", RESERVE);
    submitCall(NODE_A, "create_pallet", "'partition':'global','pallet_id':'P','location':'A'");
    submitCall(NODE_A, "claim_pallet", claim);
    cutSite();
    commitAtHeadquarters("release_stock", RESERVATION);
    commitAtHeadquarters("reserve_stock", RESERVE);
    commitAtHeadquarters("release_pallet", claim);
    commitAtHeadquarters("claim_pallet", claim);
    WriteRequest pick = deferCall("pick_stock", RESERVATION);
    WriteRequest release = deferCall("release_pallet", claim);
    healSite();
    assertThat(scanner.awaitVerdict(NODE_A, pick).outcome()).isEqualTo(Outcome.APPLIED);
    assertThat(scanner.awaitVerdict(NODE_A, release).outcome()).isEqualTo(Outcome.APPLIED);
  }

  @Test
  void deferredReleaseOfAnEndedClaimFreesNoClaimWithOtherArguments() {
    String first = "'partition':'global','pallet_id':'P1'";
    String second = "'partition':'global','pallet_id':'P2'";
    String claim = first + ",'holder':'x','alternatives':['P2']";
    submitCall(NODE_A, "create_pallet", first + ",'location':'A'");
    submitCall(NODE_A, "create_pallet", second + ",'location':'A'");
    submitCall(NODE_A, "claim_pallet", claim);
    cutSite();
    commitAtHeadquarters("release_pallet", claim);
    commitAtHeadquarters("claim_pallet", second + ",'holder':'x'");
    WriteRequest release = deferCall("release_pallet", claim);
    healSite();

    assertThat(readRecord("global", "pallet/P2")).containsEntry("holder", "x");
    assertThat(getCode(scanner.awaitVerdict(NODE_A, release))).isEqualTo("ambiguous_release");
  }

  private void reserveUntilCut(String partition) {
    long nowMillis = SimulatedProcess.WALL_CLOCK_START_MILLIS + fleet.simulation.getNowMillis();
    submitCall(
        NODE_A,
        "reserve_stock",
        RESERVE.replace("global", partition)
            + ",'expires_at':'"
            + Instant.ofEpochMilli(nowMillis + 10_000)
            + "'");
    cutSite();
  }

  private void assertPickOutlastsExpiry(String partition) {
    WriteRequest pick = deferCall("pick_stock", RESERVATION.replace("global", partition));
    runFor(20_000);
    assertThat(readRecord(partition, "reservation/r")).containsEntry("expiring", true);
    healSite();
    assertThat(scanner.awaitVerdict(NODE_A, pick).outcome()).isEqualTo(Outcome.APPLIED);
    assertThat(readRecord(partition, "stock/red")).containsEntry("available", 7L);
  }

  private void commitAtHeadquarters(String procedure, String fields) {
    assertThat(scanner.decideWrite("hq-1", createScannerCall(procedure, fields)).outcome())
        .isEqualTo(Outcome.APPLIED);
  }

  private WriteRequest deferCall(String procedure, String fields) {
    WriteRequest request = createScannerCall(procedure, fields);
    WriteStatus status = scanner.logWrite(NODE_A, request);
    assertThat(status.outcome()).isEqualTo(Outcome.DEFERRED);
    return request;
  }

  private WriteRequest createScannerCall(String procedure, String fields) {
    return WriteRequest.createCall("scanner", ++sequence, procedure, encodeArguments(fields));
  }
}
