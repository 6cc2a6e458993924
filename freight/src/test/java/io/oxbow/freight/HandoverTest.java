package io.oxbow.freight;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.PartitionSet;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.WriteRefusedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sites a, b and c can each write only their own partition and the transit partition. */
class HandoverTest {
  private static final List<String> SITES = List.of("a", "b", "c");
  private static final String RECEIPT =
      "'partition':'b','pallet_id':'P','transit_partition':'transit','location':'bay','shipment_id':'s1'";
  private static final String DELETION = "'partition':'b','records':{'pallet/P':null}";

  private final FreightStore store =
      new FreightStore(
          FreightPack.createCatalog(SITES.stream().map(HandoverTest::createSite).toList()),
          new TreeMap<>(),
          "hq",
          Role.SUPERVISOR);

  @BeforeEach
  void createPallet() {
    store.putRecord("a", "pallet/P", "{'location':'dock','holder':null,'carrier':'DHL'}");
  }

  @Test
  void receiptAfterItsShipmentConfirmsThePallet() throws Exception {
    assertThat(shipPallet("a", "s1", "b")).isEqualTo("APPLIED");
    assertThat(listKeys("transit")).containsExactly("handover/P");
    assertThat(receivePallet("b", "s1")).isEqualTo("APPLIED");
    store.assertRecord("b", "pallet/P", "{'location':'bay','holder':null,'carrier':'DHL'}");
    assertThat(listKeys("transit")).isEmpty();
    assertThat(listKeys("a")).containsExactly("moved_pallet/P");
    assertThat(receivePallet("b", "s1")).isEqualTo("already_exists");
  }

  /** The shipment commits after {@code shipmentIndex} of the cut site's first two writes. */
  @ParameterizedTest
  @CsvSource({
    "0,APPLIED handover_changed already_exists",
    "1,APPLIED handover_changed APPLIED",
    "2,APPLIED APPLIED APPLIED"
  })
  void undoneReceiptKeepsATitleThatItsSiteHadNotSeen(int shipmentIndex, String expected)
      throws Exception {
    FreightStore view = store.cutSite("b");
    List<FreightStore> writes = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      writes.add(view.connectCaller("b", Role.ADMIN));
    }
    writes.get(0).assertApplied("receive_pallet", RECEIPT);
    writes.get(1).assertApplied("put_records", DELETION);
    writes.get(2).assertApplied("receive_pallet", RECEIPT);

    List<String> verdicts = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      if (index == shipmentIndex) {
        shipPallet("a", "s1", "b");
      }
      verdicts.addAll(store.commitWrites(writes.get(index)));
    }
    assertThat(String.join(" ", verdicts)).isEqualTo(expected);
    assertThat(claimPallet("b")).isEqualTo("APPLIED");
    assertThat(store.getRecord("b", "pallet/P")).containsEntry("carrier", "DHL");
  }

  @Test
  void siteWritesOffOnlyAShipmentThatItHasSeen() throws Exception {
    String deletion = "'partition':'transit','records':{'handover/P':null}";
    FreightStore earlier = store.cutSite("b").connectCaller("b", Role.ADMIN);
    earlier.assertApplied("put_records", deletion);
    shipPallet("a", "s1", "b");
    FreightStore later = store.cutSite("b").connectCaller("b", Role.ADMIN);
    later.assertApplied("put_records", deletion);

    assertThat(store.commitWrites(earlier)).containsExactly("handover_changed");
    assertThat(store.commitWrites(later)).containsExactly("APPLIED");
  }

  @Test
  void deferredDeletionOfAShipmentIsListed() throws Exception {
    FreightStore admin = store.cutSite("b").connectCaller("b", Role.ADMIN);
    admin.deferCall("put_records", "'partition':'transit','records':{'handover/P':null}");
    shipPallet("a", "s1", "b");

    assertThat(store.commitWrites(admin)).containsExactly("APPLIED holding_unobserved@b");
  }

  /** The receipt and the import are each observed, deferred or, for the import, inline. */
  @ParameterizedTest
  @CsvSource({
    "true,observed,true,handover_changed",
    "true,observed,false,APPLIED",
    "false,deferred,false,APPLIED holding_unobserved@b",
    "false,inline,true,APPLIED holding_unobserved@b",
    "false,inline,false,APPLIED holding_unobserved@b"
  })
  void importKeepsAnUnseenTitleOrIsListed(
      boolean isReceiptDeferred, String importKind, boolean isDeletion, String expected)
      throws Exception {
    FreightStore admin = store.cutSite("b").connectCaller("b", Role.ADMIN);
    if (isReceiptDeferred) {
      admin.deferCall("receive_pallet", RECEIPT);
    } else {
      admin.assertApplied("receive_pallet", RECEIPT);
    }
    if (importKind.equals("deferred")) {
      admin.deferCall("put_records", "'partition':'b','records':{'pallet/P':{'location':'rack'}}");
    } else {
      Map<String, Object> values = new TreeMap<>();
      values.put("pallet/P", isDeletion ? null : Map.of("location", "rack"));
      admin.importRecords("b", values, importKind.equals("inline"));
    }
    shipPallet("a", "s1", "b");

    assertThat(store.commitWrites(admin)).containsExactly("APPLIED", expected);
    if (importKind.equals("observed")) {
      assertThat(store.getRecord("b", "pallet/P")).containsEntry("carrier", "DHL");
    }
  }

  @Test
  void inlineDeletionOfAShipmentIsListed() throws Exception {
    FreightStore admin = store.cutSite("b").connectCaller("b", Role.ADMIN);
    Map<String, Object> deletion = new TreeMap<>();
    deletion.put("handover/P", null);
    admin.importRecords("transit", deletion, /* isInline= */ true);
    shipPallet("a", "s1", "b");

    assertThat(store.commitWrites(admin)).containsExactly("APPLIED holding_unobserved@b");
  }

  @Test
  void deferredDeletionOfAPalletIsListed() throws Exception {
    FreightStore admin = store.cutSite("b").connectCaller("b", Role.ADMIN);
    admin.deferCall("receive_pallet", RECEIPT);
    admin.deferCall("put_records", DELETION);
    shipPallet("a", "s1", "b");

    assertThat(store.commitWrites(admin))
        .containsExactly("APPLIED", "APPLIED holding_unobserved@b");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'location':'rack'}}",
        "{'location':'rack'}},'keep_other_fields':true",
        "{'location':'rack','carrier':null}}",
        "{'location':'rack','provisional_receipt':{'shipment_id':'s1','transit_partition':'transit'}}},'keep_other_fields':true",
        "{'location':'rack','holder':null,'provisional_receipt':{'shipment_id':'s1','transit_partition':'transit'}}}"
      })
  void importedMoveOfAProvisionalPalletKeepsTheFieldsOfItsTitle(String value) throws Exception {
    FreightStore admin = store.cutSite("b").connectCaller("b", Role.ADMIN);
    admin.assertApplied("receive_pallet", RECEIPT);
    admin.assertApplied("put_records", "'partition':'b','records':{'pallet/P':" + value);
    shipPallet("a", "s1", "b");

    assertThat(store.commitWrites(admin)).containsExactly("APPLIED", "APPLIED");
    store.assertRecord("b", "pallet/P", "{'location':'rack','holder':null,'carrier':'DHL'}");
  }

  @Test
  void receiptCanPrecedeAShipmentWithinOnePartition() throws Exception {
    assertThat(receivePallet("a", "s1")).isEqualTo("MERGED");
    assertThat(shipPallet("a", "s1", "a")).isEqualTo("APPLIED");

    assertThat(listKeys("a")).containsExactly("pallet/P", "received_pallet/P");
    // A second scan finds the pallet at the location of the first.
    assertThat(receivePallet("a", "s1")).isEqualTo("already_exists");
    assertThat(claimPallet("a")).isEqualTo("APPLIED");
  }

  @Test
  void earlyReceiptWithinOnePartitionCanNameTheOldLocation() throws Exception {
    store.putRecord("a", "pallet/P", "{'location':'bay','holder':null}");

    String verdict = receivePallet("a", "s1");

    assertThat(shipPallet("a", "s1", "a")).isEqualTo("APPLIED");
    assertThat(verdict).isEqualTo("MERGED");
    assertThat(receivePallet("a", "s1")).isEqualTo("already_exists");
    assertThat(claimPallet("a")).isEqualTo("APPLIED");
    assertThat(listKeys("transit")).isEmpty();
  }

  @Test
  void titleFollowsAPalletThatReturnsBeforeItsCorrectedReceiptIsMatched() throws Exception {
    List<String> verdicts =
        List.of(
            receivePallet("b", "mistyped"),
            shipPallet("b", "s2", "c"),
            receivePallet("b", "s1"),
            receivePallet("c", "s2"),
            shipPallet("c", "s3", "b"),
            receivePallet("b", "s3"));
    assertThat(verdicts).containsOnly("APPLIED");

    assertThat(shipPallet("a", "s1", "b")).isEqualTo("APPLIED receipt_corrected@b");

    assertThat(claimPallet("b")).isEqualTo("APPLIED");
    assertThat(listKeys("transit")).isEmpty();
  }

  @Test
  void correctionAfterAReturnKeepsTheReceiptOfTheReturn() throws Exception {
    List<String> verdicts =
        List.of(
            receivePallet("b", "mistyped"),
            shipPallet("b", "s2", "c"),
            receivePallet("c", "s2"),
            shipPallet("c", "s3", "b"),
            receivePallet("b", "s3"),
            shipPallet("a", "s1", "b"));
    assertThat(verdicts).containsOnly("APPLIED");

    assertThat(receivePallet("b", "s1")).isEqualTo("APPLIED receipt_corrected@b");

    assertThat(claimPallet("b")).isEqualTo("APPLIED");
    assertThat(listKeys("transit")).isEmpty();
  }

  @Test
  void correctionBetweenAReturnAndTheTitleKeepsTheReceiptOfTheReturn() throws Exception {
    List<String> verdicts =
        List.of(
            receivePallet("b", "mistyped"),
            shipPallet("b", "s2", "c"),
            receivePallet("c", "s2"),
            shipPallet("c", "s3", "b"),
            receivePallet("b", "s3"),
            receivePallet("b", "s1"));
    assertThat(verdicts).containsOnly("APPLIED");

    assertThat(shipPallet("a", "s1", "b")).isEqualTo("APPLIED receipt_corrected@b");

    assertThat(claimPallet("b")).isEqualTo("APPLIED");
    assertThat(listKeys("transit")).isEmpty();
  }

  @Test
  void replacedReceiptTakesNoTitleFromAShipmentWhoseOwnReceiptIsRight() throws Exception {
    List<String> verdicts =
        List.of(
            receivePallet("b", "s1"),
            shipPallet("b", "s2", "c"),
            receivePallet("c", "s2"),
            shipPallet("c", "s3", "b"),
            receivePallet("b", "s5"),
            receivePallet("b", "s3"),
            shipPallet("a", "s1", "b"),
            shipPallet("b", "s4", "c"),
            receivePallet("c", "s4"),
            shipPallet("c", "s5", "b"));

    assertThat(verdicts).containsOnly("APPLIED");
    assertThat(listKeys("transit")).containsExactly("handover/P");
    assertThat(receivePallet("b", "s5")).isEqualTo("APPLIED");
    assertThat(claimPallet("b")).isEqualTo("APPLIED");
  }

  @Test
  void mistakenReceiptMatchesNoShipmentToAnotherPartition() throws Exception {
    assertThat(receivePallet("a", "s1")).isEqualTo("MERGED");
    assertThat(shipPallet("a", "s1", "b")).isEqualTo("APPLIED");

    assertThat(listKeys("a")).containsExactly("moved_pallet/P");
    assertThat(receivePallet("b", "s1")).isEqualTo("APPLIED");
    assertThat(claimPallet("b")).isEqualTo("APPLIED");
  }

  @Test
  void receiptReplacesOneThroughAnotherTransitPartition() throws Exception {
    assertThat(shipPallet("a", "s1", "b")).isEqualTo("APPLIED");
    assertThat(
            callProcedure(
                "b",
                "receive_pallet",
                "'transit_partition':'b','location':'bay','shipment_id':'s1'"))
        .isEqualTo("APPLIED");
    assertThat(receivePallet("b", "s1")).isEqualTo("APPLIED");
    assertThat(claimPallet("b")).isEqualTo("APPLIED");
    assertThat(listKeys("b")).doesNotContain("handover/P");
  }

  @Test
  void oneShipmentIdServesTwoLegsInAnyOrder() throws Exception {
    assertThat(receivePallet("b", "s")).isEqualTo("APPLIED");
    assertThat(shipPallet("b", "s", "c")).isEqualTo("APPLIED");
    assertThat(receivePallet("c", "s")).isEqualTo("APPLIED");
    assertThat(shipPallet("a", "s", "b")).isEqualTo("APPLIED");
    assertThat(claimPallet("c")).isEqualTo("APPLIED");
    assertThat(listKeys("transit")).isEmpty();
  }

  @Test
  void redirectionOfAnIdWithTwoLegsNeedsItsSource() throws Exception {
    receivePallet("b", "s");
    shipPallet("b", "s", "c");
    shipPallet("a", "s", "a");
    String redirection =
        "'partition':'transit','pallet_id':'P','shipment_id':'s','to_partition':'b'";
    store.assertVerdict("redirect_shipment", redirection, "ambiguous_shipment");
    store.assertApplied("redirect_shipment", redirection + ",'from_partition':'a'");
    receivePallet("c", "s");
    assertThat(claimPallet("c")).isEqualTo("APPLIED");
  }

  @Test
  void palletThatCannotBeReceivedCannotBeShipped() {
    store.putRecord("a", "pallet/P ", "{'location':'dock','holder':null}");
    assertThatThrownBy(
            () ->
                store.execute(
                    "ship_pallet",
                    "'partition':'a','pallet_id':'P ','shipment_id':'s1','to_partition':'b','transit_partition':'transit'"))
        .hasMessageContaining("args.pallet_id");
  }

  @Test
  void receiptBeforeItsShipmentCanBeMovedButNotClaimed() throws Exception {
    assertThat(receivePallet("b", "s1")).isEqualTo("APPLIED");
    assertThat(claimPallet("b")).isEqualTo("pallet_provisional");
    String move = "'from':'bay','to':'rack'";
    assertThat(callProcedure("b", "move_pallet", move + ",'to_partition':'transit'"))
        .isEqualTo("pallet_provisional");
    assertThat(callProcedure("b", "move_pallet", move)).isEqualTo("APPLIED");
    assertThat(shipPallet("a", "s1", "b")).isEqualTo("APPLIED");
    assertThat(claimPallet("b")).isEqualTo("APPLIED");
    assertThat(store.getRecord("b", "pallet/P"))
        .containsEntry("location", "rack")
        .containsEntry("carrier", "DHL")
        .doesNotContainKey("provisional_receipt");
    assertThat(listKeys("transit")).isEmpty();
  }

  @Test
  void oldestPalletIsFoundOnceItsTitleArrives() throws Exception {
    store.records.clear();
    store.registerPalletIndex();
    for (String fields :
        List.of(
            "'partition':'a','pallet_id':'P','received_at':'2030-01-02T00:00:00Z'",
            "'partition':'b','pallet_id':'O1','received_at':'2030-01-01T00:00:00Z'",
            "'partition':'b','pallet_id':'O2','received_at':'2030-01-02T00:00:00Z'",
            "'partition':'b','pallet_id':'Q','received_at':'2030-01-02T00:00:00Z'")) {
      store.assertApplied("create_pallet", fields + ",'sku':'TEA','location':'bay'");
    }
    receivePallet("b", "s1");
    FreightStore cut = store.cutSite("b");
    shipPallet("a", "s1", "b");

    assertThat(reserveAllPallets(cut)).containsExactly("O1", "O2", "Q");
    assertThat(reserveAllPallets(store)).containsExactly("O1", "O2", "P", "Q");
    assertThat(store.getRecord("b", "pallet/P"))
        .containsEntry("sku", "TEA")
        .doesNotContainKey("provisional_receipt");
    assertThat(listKeys("transit")).isEmpty();
  }

  @Test
  void attributesAreNeverSetOnARecordThatTheTitleReplaces() throws Exception {
    String fields = "'partition':'b','key':'pallet/P','attributes':{'damaged':true}";
    receivePallet("b", "s1");
    store.assertVerdict("set_attributes", fields, "pallet_provisional");
    shipPallet("a", "s1", "b");
    store.assertApplied("set_attributes", fields);
    assertThat(claimPallet("b")).isEqualTo("APPLIED");
    assertThat(store.getRecord("b", "pallet/P"))
        .containsEntry("attributes", Map.of("damaged", true))
        .containsEntry("carrier", "DHL");
  }

  @Test
  void onwardShipmentOfAProvisionalPalletGivesNoSecondHolder() throws Exception {
    assertThat(claimPallet("a")).isEqualTo("APPLIED");
    assertThat(shipPallet("a", "s1", "b")).isEqualTo("pallet_held");
    assertThat(receivePallet("b", "s1")).isEqualTo("APPLIED");
    assertThat(shipPallet("b", "s2", "c")).isEqualTo("APPLIED");
    assertThat(receivePallet("b", "s1")).isEqualTo("already_received");
    assertThat(receivePallet("c", "s2")).isEqualTo("APPLIED");
    assertThat(claimPallet("c")).isEqualTo("pallet_provisional");
  }

  @Test
  void titleReachesTheLastDeliveryInEveryCommitOrder() throws Exception {
    // The route is a, b, c, a, b. Each character commits the next write of that site.
    int[][] stepsBySite = {{0, 5, 6}, {1, 2, 7}, {3, 4}};
    int orderCount = 0;
    for (String order : listOrders("", 3, 3, 2).toList()) {
      store.records.clear();
      createPallet();
      int[] writeCounts = new int[SITES.size()];
      for (int index = 0; index < order.length(); index++) {
        int site = order.charAt(index) - 'a';
        int step = stepsBySite[site][writeCounts[site]++];
        String shipment = "s" + step / 2;
        String verdict =
            step % 2 == 0
                ? shipPallet(SITES.get(site), shipment, SITES.get((site + 1) % 3))
                : receivePallet(SITES.get(site), shipment);
        assertThat(verdict).as("%s, step %d", order, step).isEqualTo("APPLIED");
      }
      assertThat(List.of(claimPallet("a"), claimPallet("b"), claimPallet("c")))
          .as(order)
          .containsExactly("unknown_pallet", "APPLIED", "unknown_pallet");
      assertThat(listKeys("transit")).as(order).isEmpty();
      orderCount++;
    }
    assertThat(orderCount).isEqualTo(560);
  }

  @Test
  void receiptAtAnotherSiteNeedsARedirection() throws Exception {
    shipPallet("a", "s1", "b");
    receivePallet("c", "mistyped");
    receivePallet("c", "s1");
    assertThat(claimPallet("c")).isEqualTo("pallet_provisional");
    String redirection =
        "'partition':'transit','pallet_id':'P','shipment_id':'s1','to_partition':'c'";
    store.assertApplied("redirect_shipment", redirection);
    store.assertVerdict("redirect_shipment", redirection, "unknown_shipment");
    receivePallet("b", "s1");
    assertThat(claimPallet("b")).isEqualTo("pallet_provisional");
    assertThat(receivePallet("c", "s1")).isEqualTo("APPLIED");
    store.assertRecord("c", "pallet/P", "{'location':'bay','holder':null,'carrier':'DHL'}");
  }

  @Test
  void matchedReceiptCannotBeRepeatedAfterTheOnwardShipment() throws Exception {
    shipPallet("a", "s1", "b");
    receivePallet("b", "s1");
    shipPallet("b", "s2", "a");
    assertThat(receivePallet("b", "s1")).isEqualTo("already_received");

    receivePallet("a", "s2");
    shipPallet("a", "s1", "b");
    assertThat(receivePallet("b", "s1")).isEqualTo("APPLIED");
    assertThat(claimPallet("b")).isEqualTo("APPLIED");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void titleFollowsAPalletWhoseReceiptIsCorrectedLate(boolean isSourceCut) throws Exception {
    List<String> verdicts = new ArrayList<>();
    if (!isSourceCut) {
      verdicts.add(shipPallet("a", "s1", "b"));
    }
    receivePallet("b", "mistyped");
    shipPallet("b", "s2", "c");
    receivePallet("c", "s2");
    verdicts.add(receivePallet("b", "s1"));
    if (isSourceCut) {
      verdicts.add(shipPallet("a", "s1", "b"));
    }

    assertThat(verdicts).containsExactly("APPLIED", "APPLIED receipt_corrected@b");
    assertThat(claimPallet("b")).isEqualTo(isSourceCut ? "pallet_provisional" : "unknown_pallet");
    assertThat(claimPallet("c")).isEqualTo("APPLIED");
    assertThat(listKeys("transit")).isEmpty();
  }

  @Test
  void unknownDestinationIsRefused() {
    assertThatThrownBy(() -> shipPallet("a", "s1", "d"))
        .isInstanceOf(WriteRefusedException.class)
        .hasMessageContaining("to_partition");
  }

  @Test
  void unmatchedShipmentsAreBounded() throws Exception {
    for (int index = 0; index < 16; index++) {
      assertThat(receivePallet("b", "in" + index)).isEqualTo("APPLIED");
      assertThat(shipPallet("b", "out" + index, "c")).isEqualTo("APPLIED");
    }
    assertThat(receivePallet("b", "last")).isEqualTo("handover_full");
  }

  private static List<Object> reserveAllPallets(FreightStore caller) throws Exception {
    List<Object> palletIds = new ArrayList<>();
    while (true) {
      Execution execution =
          caller.execute("reserve_oldest_pallet", "'partition':'b','sku':'TEA','holder':'x'");
      if (execution.getResult() == null) {
        assertThat(FreightStore.formatVerdict(execution)).isEqualTo("no_free_pallet");
        return palletIds;
      }
      palletIds.add(Values.toJavaMap(execution.getResult()).get("pallet_id"));
    }
  }

  private static SiteRecord createSite(String name) {
    PartitionSet partitions = new PartitionSet(List.of(name, "transit"));
    return new SiteRecord(name, name, partitions, partitions, 0);
  }

  private static Stream<String> listOrders(String prefix, int countA, int countB, int countC) {
    if (countA < 0 || countB < 0 || countC < 0) {
      return Stream.empty();
    }
    return countA + countB + countC == 0
        ? Stream.of(prefix)
        : Stream.of(
                listOrders(prefix + "a", countA - 1, countB, countC),
                listOrders(prefix + "b", countA, countB - 1, countC),
                listOrders(prefix + "c", countA, countB, countC - 1))
            .flatMap(orders -> orders);
  }

  private List<String> listKeys(String partition) {
    return store.records.keySet().stream()
        .filter(key -> key.getPartition().equals(partition))
        .map(RecordKey::getKey)
        .toList();
  }

  private String shipPallet(String site, String shipment, String destination) throws Exception {
    return callProcedure(
        site,
        "ship_pallet",
        "'transit_partition':'transit','shipment_id':'%s','to_partition':'%s'"
            .formatted(shipment, destination));
  }

  private String receivePallet(String site, String shipment) throws Exception {
    return callProcedure(
        site,
        "receive_pallet",
        "'transit_partition':'transit','location':'bay','shipment_id':'" + shipment + "'");
  }

  private String claimPallet(String site) throws Exception {
    return callProcedure(site, "claim_pallet", "'holder':'x'");
  }

  private String callProcedure(String site, String procedure, String fields) throws Exception {
    return FreightStore.formatVerdict(
        store
            .connectCaller(site, Role.SCANNER)
            .execute(procedure, "'partition':'" + site + "','pallet_id':'P'," + fields));
  }
}
