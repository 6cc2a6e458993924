package io.oxbow.freight;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.FeatureVersion;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.WriteRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Records and pending writes of the packs of earlier releases, after this one is registered. */
class UpgradeTest {
  private static final String INTERVAL =
      "'start':'2027-03-01T09:00:00Z','end':'2027-03-01T10:00:00Z'";
  private static final String CLAIM = "'pallet_id':'P','holder':'x'";
  private static final String MOVE = "'pallet_id':'P','from':'A','to':'A','to_partition':'region'";
  private static final FreightStore OLD_FLEET =
      new FreightStore(Catalog.EMPTY, new TreeMap<>(), "hq", Role.ADMIN);

  private final FreightStore headquarters =
      OLD_FLEET.cutSite("site").connectCaller("hq", Role.ADMIN);
  private final FreightStore cut = OLD_FLEET.cutSite("second");

  @BeforeAll
  static void createOldFleet() throws Exception {
    registerRelease(OLD_FLEET, "0.1.0");
    OLD_FLEET.assertApplied("receive_stock", "'sku':'A ','quantity':10");
    OLD_FLEET.assertApplied("reserve_stock", "'sku':'A ','reservation_id':'r','quantity':5");
    OLD_FLEET.assertApplied("create_pallet", "'pallet_id':'P','location':'A'");
    OLD_FLEET.assertApplied("book_dock", "'booking_id':'b ','dock':'D '," + INTERVAL);
  }

  @Test
  void oldRecordsStayUsableUnderAnyName() throws Exception {
    cut.assertApplied("claim_pallet", CLAIM);
    FreightStore site = registerPack();
    assertThat(site.commitWrites(cut)).containsExactly("APPLIED");
    site.assertApplied("release_pallet", CLAIM);
    site.assertApplied("release_stock", "'reservation_id':'r'");
    site.assertApplied("reserve_stock", "'sku':'A ','reservation_id':'r','quantity':10");
    site.assertApplied("reschedule_booking", "'booking_id':'b ','dock':'D'," + INTERVAL);
    site.assertApplied("cancel_booking", "'booking_id':'b '");
    assertThat(site.getRecord("site", "dock/D /2027-03-01")).isNull();
  }

  @Test
  void oldClaimWithAlternativesIsReleasedByItsArguments() throws Exception {
    String claim = CLAIM + ",'alternatives':['Q']";
    cut.assertApplied("claim_pallet", claim);
    FreightStore site = registerPack();
    assertThat(site.commitWrites(cut)).containsExactly("APPLIED");
    site.assertApplied("release_pallet", claim);
  }

  @Test
  void pendingWritesCannotTakeNewHoldings() throws Exception {
    cut.assertApplied("pick_stock", "'reservation_id':'r'");
    cut.assertApplied("claim_pallet", CLAIM);
    cut.assertApplied("release_pallet", CLAIM);
    cut.assertVerdict("cancel_booking", "'booking_id':'c'", "unknown_booking");
    FreightStore site = registerPack();
    headquarters.assertApplied("release_stock", "'reservation_id':'r'");
    headquarters.assertApplied("reserve_stock", "'sku':'A ','reservation_id':'r','quantity':5");
    site.assertApplied("claim_pallet", CLAIM);
    site.assertApplied("book_dock", "'booking_id':'c','dock':'D'," + INTERVAL);
    assertThat(site.commitWrites(cut))
        .containsExactly("holding_changed", "pallet_held", "not_holder", "not_holder");
  }

  @Test
  void pendingWritesOfTheHoldersSiteLeaveConsistentRecords() throws Exception {
    cut.assertVerdict("release_pallet", CLAIM, "pallet_not_held");
    cut.assertVerdict(
        "reschedule_booking", "'booking_id':'c','dock':'E'," + INTERVAL, "unknown_booking");
    FreightStore second = registerPack().connectCaller("second", Role.SCANNER);
    second.assertApplied("claim_pallet", CLAIM);
    second.assertApplied("book_dock", "'booking_id':'c','dock':'D'," + INTERVAL);
    assertThat(second.commitWrites(cut)).containsOnly("APPLIED");
    assertThat(second.getRecord("site", "pallet/P")).containsOnlyKeys("holder", "location");
    assertThat(second.getRecord("site", "booking/c"))
        .containsEntry("dock", "E")
        .containsEntry("holder_site", "second")
        .containsKey("holding_id");
  }

  @Test
  void pendingMovesAndCreationsKeepTheMarkers() throws Exception {
    cut.assertApplied("move_pallet", MOVE);
    cut.assertApplied("create_pallet", "'pallet_id':'P','location':'A'");
    FreightStore site = registerPack();
    assertThat(site.commitWrites(cut)).containsExactly("APPLIED", "already_exists");
    site.assertVerdict("create_pallet", "'pallet_id':'P','location':'A'", "already_exists");
  }

  @Test
  void pendingCallsOfRelease020KeepTheirRules() throws Exception {
    FreightStore fleet = new FreightStore(Catalog.EMPTY, new TreeMap<>(), "hq", Role.ADMIN);
    registerRelease(fleet, "0.2.0");
    fleet.assertApplied("receive_stock", "'sku':'A','quantity':10");
    fleet.assertApplied("reserve_stock", "'sku':'A','reservation_id':'r','quantity':2");
    fleet.assertApplied("reserve_stock", "'sku':'A','reservation_id':'s','quantity':2");
    fleet.assertApplied("create_pallet", "'pallet_id':'P','location':'A'");
    fleet.assertApplied("claim_pallet", CLAIM);
    fleet.assertApplied("book_dock", "'booking_id':'b','dock':'D'," + INTERVAL);
    FreightStore site = fleet.cutSite("site");
    site.assertApplied("pick_stock", "'reservation_id':'r','quantity':1");
    site.assertApplied("release_stock", "'reservation_id':'s'");
    site.assertApplied("move_pallet", MOVE + ",'holder':'x'");
    site.assertApplied("release_pallet", CLAIM + ",'partition':'region'");
    site.assertApplied("reschedule_booking", "'booking_id':'b','dock':'E'," + INTERVAL);
    site.assertApplied("cancel_booking", "'booking_id':'b'");
    site.deferCall("receive_stock", "'sku':'A','quantity':4");
    upgradeFleet(fleet);
    assertThat(fleet.commitWrites(site)).hasSize(7).containsOnly("APPLIED");
    assertThat(fleet.getRecord("site", "reservation/r"))
        .containsEntry("quantity", 1L)
        .containsKey("holding_id");
    assertThat(fleet.getRecord("site", "stock/A"))
        .containsEntry("available", 12L)
        .containsKey("deferred_writes");
  }

  @Test
  void pendingCallsOfRelease070KeepTheirResults() throws Exception {
    FreightStore fleet = new FreightStore(Catalog.EMPTY, new TreeMap<>(), "hq", Role.ADMIN);
    fleet.executeRequest(
        WriteRequest.createCall(
            "setup", 1, FeatureVersion.FINALIZE_PROCEDURE, Map.of("feature_version", 2)));
    registerRelease(fleet, "0.7.0");
    String leg = "'pallet_id':'P','shipment_id':'T','transit_partition':'region'";
    fleet.assertApplied("receive_stock", "'sku':'A','quantity':10");
    FreightStore site = fleet.cutSite("site").connectCaller("site", Role.SUPERVISOR);
    site.assertApplied("create_pallet", "'pallet_id':'Q','location':'A'");
    site.assertApplied("create_pallet", "'pallet_id':'P','location':'A'");
    site.assertApplied("set_attributes", "'key':'stock/A','attributes':{'n':1}");
    site.assertApplied("count_stock", "'sku':'A','counted':9");
    site.assertApplied("ship_pallet", leg + ",'to_partition':'region'");
    site.assertApplied("receive_pallet", leg + ",'partition':'region','location':'B'");
    site.assertApplied("place_quarantine", "'pallet_id':'Q','reason':'wet'");
    site.assertApplied("place_quarantine", "'pallet_id':'Q','reason':'torn'");
    upgradeFleet(fleet);
    fleet.assertApplied("create_pallet", "'partition':'region','pallet_id':'Q','location':'A'");
    fleet.assertApplied("set_attributes", "'key':'stock/A','attributes':{'n':2}");

    List<String> verdicts = fleet.commitWrites(site);

    assertThat(verdicts.getFirst()).isEqualTo("APPLIED duplicate_pallet@site duplicate_pallet@hq");
    assertThat(verdicts.subList(1, 8)).containsOnly("APPLIED");
  }

  /** A member of 0.7.0 changes only the head, and a run on the whole record may store another. */
  @Test
  void recallReadsNoBodyForRetainedRestrictionsBeforeFinalization() throws Exception {
    FreightStore fleet = new FreightStore(Catalog.EMPTY, new TreeMap<>(), "hq", Role.ADMIN);
    fleet.executeRequest(
        WriteRequest.createCall(
            "setup", 1, FeatureVersion.FINALIZE_PROCEDURE, Map.of("feature_version", 2)));
    registerRelease(fleet, "0.7.0");
    fleet.registerPalletIndex();
    Map<String, ?> pallet =
        Map.of(
            "location", "A",
            "sku", "S",
            "received_at", "2027-03-01T09:00:00Z",
            "retailer", "x".repeat(500));
    assertThat(
            fleet
                .importRecords("site", Map.of("pallet/P", pallet), /* isInline= */ false)
                .isSuccess())
        .isTrue();
    Map<String, ?> recall =
        Map.of("name", "r", "reason", "r", "index", "pallets_by_sku", "equals", List.of("T"));
    assertThat(
            fleet
                .executeRequest(WriteRequest.createCall("setup", 1, "place_restriction", recall))
                .isSuccess())
        .isTrue();
    FreightStore site = fleet.cutSite("site");
    site.assertApplied("move_pallet", "'pallet_id':'P','from':'A','to':'B'");
    RecordKey bodyKey = SplitRecords.getBodyKey(RecordKey.of("site", "pallet/P"));
    List<RecordKey> readKeys = new ArrayList<>();

    Execution execution =
        fleet.executor.execute(
            fleet.getCatalog(),
            site.getLastWrite(),
            key -> {
              readKeys.add(key);
              return fleet.records.get(key);
            });

    assertThat(execution.isSuccess()).isTrue();
    assertThat(fleet.records).containsKey(bodyKey);
    assertThat(readKeys).doesNotContain(bodyKey);
  }

  @Test
  void oldPickIsRejectedOnlyIfItsNodeSawTheExpiry() throws Exception {
    cut.assertApplied("pick_stock", "'reservation_id':'r'");
    upgradeFleet(headquarters);
    headquarters.executeRequest(
        WriteRequest.createCall(
            "setup", 1, "open_procedure_version", Map.of("name", "pick_stock", "version", 1)));
    headquarters.putRecord("site", "reservation/r", "{'sku':'A','quantity':5,'expiring':true}");
    WriteRequest pick =
        WriteRequest.createCall(
                "old", 1, "pick_stock", Map.of("partition", "site", "reservation_id", "r"))
            .withVersion(1);
    assertThat(FreightStore.formatVerdict(headquarters.cutSite("site").executeRequest(pick)))
        .isEqualTo("reservation_expired");
    assertThat(headquarters.commitWrites(cut)).containsExactly("APPLIED");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          reserve_stock  ; 'sku':'B','reservation_id':'s','quantity':1
          receive_stock  ; 'sku':'B','quantity':1
          transfer_stock ; 'sku':'B','to_partition':'region','quantity':1
          reserve_order  ; 'reservation_id':'s','lines':[{'sku':'B','quantity':1}]
          """)
  void oldStockChangeIsRetriedAndListedOnlyAfterACount(String procedure, String fields)
      throws Exception {
    cut.execute(procedure, fields);
    FreightStore supervisor = registerPack().connectCaller("second", Role.SUPERVISOR);
    supervisor.assertApplied("receive_stock", "'sku':'B','quantity':5");

    Execution uncounted = supervisor.retryLastWrite(cut);
    supervisor.records.remove(RecordKey.of("site", "reservation/s"));
    supervisor.putRecord("site", "stock/B", "{'available':5,'count_id':7}");
    Execution counted = supervisor.retryLastWrite(cut);

    assertThat(List.of(uncounted, counted)).allMatch(run -> run.getOutcome() == Outcome.APPLIED);
    assertThat(uncounted.getCauses()).isEmpty();
    assertThat(counted.getCauses())
        .extracting(cause -> Values.toJavaMap(cause.reason()).get("code"))
        .containsExactly("concurrent_count");
  }

  @Test
  void oldMoveWithoutAHolderIsRetried() throws Exception {
    cut.assertApplied("move_pallet", MOVE);
    FreightStore supervisor = registerPack().connectCaller("second", Role.SUPERVISOR);

    assertThat(FreightStore.formatVerdict(supervisor.retryLastWrite(cut))).isEqualTo("APPLIED");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          pick_stock     ; 'reservation_id':'r'
          release_stock  ; 'reservation_id':'r'
          cancel_booking ; 'booking_id':'b'
          release_pallet ; 'pallet_id':'P','holder':'x'
          move_pallet    ; 'pallet_id':'P','holder':'x','from':'A','to':'B'
          """)
  void oldChangeOfAHoldingHasNoRetry(String procedure, String fields) throws Exception {
    cut.execute(procedure, fields);

    assertThat(registerPack().connectCaller("second", Role.SUPERVISOR).retryLastWrite(cut))
        .isNull();
  }

  private static void registerRelease(FreightStore fleet, String release) throws Exception {
    for (String definition :
        Files.readAllLines(
            Path.of(UpgradeTest.class.getResource("pack-" + release + ".jsonl").toURI()))) {
      fleet.executeRequest(
          WriteRequest.createCall(
              "setup",
              1,
              "register_procedure",
              Values.fromJson("{\"definition\":" + definition + "}")));
    }
    for (SiteRecord site : FreightStore.SITES) {
      fleet.executeRequest(WriteRequest.createCall("setup", 1, "put_site", site.encode()));
    }
  }

  /** Returns a scanner at a site that knows the new pack. */
  private static void upgradeFleet(FreightStore admin) throws Exception {
    admin.executeRequest(
        WriteRequest.createCall(
            "upgrade",
            1,
            FeatureVersion.FINALIZE_PROCEDURE,
            Map.of("feature_version", FeatureVersion.RELEASE_0_8)));
    for (WriteRequest request : FreightPack.getRegistrationRequests()) {
      assertThat(admin.executeRequest(request).isSuccess()).isTrue();
    }
  }

  private FreightStore registerPack() throws Exception {
    upgradeFleet(headquarters);
    return headquarters.connectCaller("site", Role.SCANNER);
  }
}
