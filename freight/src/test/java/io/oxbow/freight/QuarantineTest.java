package io.oxbow.freight;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.schedule.Seal;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.WriteExtension;
import io.oxbow.engine.write.WriteRefusedException;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.testkit.ExpectedFailure;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Quarantines and recalls. Pallet P is of lot L1, and the younger pallet Q is of lot L2. */
final class QuarantineTest {
  private static final String QUARANTINED = "pallet_quarantined";
  private static final String CLAIM = "'pallet_id':'P','holder':'x'";
  private static final String LEG =
      "'pallet_id':'P','shipment_id':'T','transit_partition':'region'";
  private static final String SHIPMENT = LEG + ",'to_partition':'region'";
  private static final String RECEIPT = LEG + ",'partition':'region','location':'B'";
  private static final String ONWARD_SHIPMENT =
      "'partition':'region','pallet_id':'P','shipment_id':'U','to_partition':'site','transit_partition':'region'";
  private static final String MOVE = "'pallet_id':'P','from':'A','to':'B'";
  private static final String MOVE_OUT = MOVE + ",'to_partition':'region'";

  enum Kind {
    FIELD,
    RECALL_BY_ID,
    RECALL_BY_LOT
  }

  private final FreightStore admin = new FreightStore().connectCaller("hq", Role.ADMIN);

  @BeforeEach
  void createPallets() throws Exception {
    admin.registerPalletIndex();
    call("register_index", "'name':'lots','prefix':'pallet/','fields':['value.attributes.lot']");
    createPallet("P", "L1", 1);
    createPallet("Q", "L2", 2);
  }

  @ParameterizedTest
  @EnumSource
  void noProcedureClaimsOrRemovesThePalletUntilTheLifting(Kind kind) throws Exception {
    place(kind);
    FreightStore site = connectSite();
    site.assertVerdict("claim_pallet", CLAIM, QUARANTINED);
    site.assertVerdict("ship_pallet", SHIPMENT, QUARANTINED);
    site.assertVerdict("move_pallet", MOVE_OUT, QUARANTINED);
    admin.assertVerdict("claim_pallet", CLAIM, QUARANTINED);
    assertThat(
            call(
                "override_owner",
                "'procedure':'claim_pallet','args':{'partition':'site'," + CLAIM + "}"))
        .isEqualTo(QUARANTINED);
    site.assertApplied("move_pallet", MOVE);
    site.assertVerdict("claim_pallet", CLAIM, QUARANTINED);
    lift(kind);
    connectSite().assertApplied("claim_pallet", CLAIM);
  }

  @ParameterizedTest
  @EnumSource
  void searchesSkipThePallet(Kind kind) throws Exception {
    place(kind);
    FreightStore site = connectSite();
    String granted = "{'pallet_id':'Q'}";
    site.assertResult("claim_pallet", CLAIM + ",'alternatives':['Q']", Outcome.MERGED, granted);
    site.assertVerdict(
        "claim_pallet", "'pallet_id':'Q','holder':'y','alternatives':['P']", "pallet_held");
    site.assertApplied("release_pallet", "'pallet_id':'Q','holder':'x'");
    site.assertResult("reserve_oldest_pallet", "'sku':'S','holder':'x'", Outcome.APPLIED, granted);
    site.assertVerdict("reserve_oldest_pallet", "'sku':'S','holder':'x'", QUARANTINED);
  }

  @Test
  void oldestPalletIsFoundBehind999RecalledOnes() throws Exception {
    for (int index = 1; index < 999; index++) {
      createPallet("P" + index, "L1", 1);
    }
    place(Kind.RECALL_BY_LOT);
    connectSite()
        .assertResult(
            "reserve_oldest_pallet",
            "'sku':'S','holder':'x'",
            Outcome.APPLIED,
            "{'pallet_id':'Q'}");
  }

  @ParameterizedTest
  @EnumSource
  void heldPalletCanBeReleasedButNotMovedOut(Kind kind) throws Exception {
    connectSite().assertApplied("claim_pallet", CLAIM);
    place(kind);
    FreightStore site = connectSite();
    site.assertVerdict("move_pallet", MOVE_OUT + ",'holder':'x'", QUARANTINED);
    site.assertApplied("release_pallet", CLAIM);
    site.assertVerdict("claim_pallet", CLAIM, QUARANTINED);
  }

  @ParameterizedTest
  @EnumSource
  void importsAndInlineWritesCannotClaimOrFreeThePallet(Kind kind) throws Exception {
    place(kind);
    Map<String, Object> claimed = admin.getRecord("site", "pallet/P");
    claimed.put("holder", "x");
    Map<String, Object> deletion = new HashMap<>();
    deletion.put("pallet/P", null);
    for (boolean isInline : new boolean[] {false, true}) {
      assertThat(importPallet(Map.of("pallet/P", claimed), isInline)).isEqualTo(QUARANTINED);
      var _ = importPallet(Map.of("pallet/P", Map.of("location", "A")), isInline);
      connectSite().assertVerdict("claim_pallet", CLAIM, QUARANTINED);
    }
    assertThat(importPallet(deletion, /* isInline= */ true)).isEqualTo(QUARANTINED);
    assertThat(importPallet(deletion, /* isInline= */ false)).isEqualTo("APPLIED");
  }

  @Test
  void recalledLotCannotBeRelabelled() throws Exception {
    place(Kind.RECALL_BY_LOT);
    place(Kind.FIELD);
    call("place_restriction", "'name':'by-id','reason':'r','keys':['pallet/P']");
    FreightStore site = connectSite();
    site.assertVerdict("set_attributes", "'key':'pallet/P','attributes':{'lot':'L2'}", QUARANTINED);
    site.assertApplied("set_attributes", "'key':'pallet/P','attributes':{'lot':'L1','note':'wet'}");
    lift(Kind.FIELD);
    call("lift_restriction", "'name':'by-id'");
    assertThat(call("drop_index", "'name':'lots'")).isEqualTo("APPLIED");
    connectSite().assertVerdict("claim_pallet", CLAIM, QUARANTINED);
  }

  @ParameterizedTest
  @EnumSource
  void customAndSupersededProceduresAreBound(Kind kind) throws Exception {
    String definition =
        "'keep_previous_open':true,'definition':{'name':'take','description':'%s',"
            + "'parameters':{'partition':'partition','key':'string'},"
            + "'update':[{'delete':{'partition':'partition','key':'key'}}]}";
    call("register_procedure", definition.formatted("first"));
    call("register_procedure", definition.formatted("second"));
    place(kind);
    for (int version = 1; version <= 2; version++) {
      WriteRequest request =
          WriteRequest.createCall(
              "s", version, "take", Map.of("partition", "site", "key", "pallet/P"));
      assertThat(
              FreightStore.formatVerdict(
                  connectSite().executeRequest(request.withVersion(version))))
          .isEqualTo(QUARANTINED);
    }
  }

  @ParameterizedTest
  @EnumSource
  void earlierWritesOfACutSiteCommitAndAreListed(Kind kind) throws Exception {
    FreightStore cut = admin.cutSiteAtCurrentCsn("site");
    cut.assertApplied("claim_pallet", CLAIM + ",'alternatives':['Q']");
    cut.assertApplied("release_pallet", CLAIM);
    cut.assertApplied("ship_pallet", SHIPMENT);
    place(kind);

    assertThat(commitWithCauses(cut))
        .containsExactly(
            "APPLIED [pallet_quarantined]", "APPLIED []", "APPLIED [pallet_quarantined]");
    FreightStore destination = connectSite();
    destination.assertApplied("receive_pallet", RECEIPT);
    destination.assertVerdict("claim_pallet", CLAIM + ",'partition':'region'", QUARANTINED);
  }

  @ParameterizedTest
  @EnumSource
  void cutSiteGetsNoQuarantinedPalletThatItWasNotPromised(Kind kind) throws Exception {
    FreightStore cut = admin.cutSiteAtCurrentCsn("second");
    cut.assertApplied("claim_pallet", "'pallet_id':'Q','holder':'y','alternatives':['P']");
    cut.deferCall("ship_pallet", SHIPMENT);
    connectSite().assertApplied("claim_pallet", "'pallet_id':'Q','holder':'x'");
    place(kind);

    assertThat(admin.commitWrites(cut)).containsExactly("pallet_held", QUARANTINED);
  }

  @ParameterizedTest
  @EnumSource
  void retryOfAnExceptionIsBound(Kind kind) throws Exception {
    FreightStore cut = admin.cutSiteAtCurrentCsn("site");
    cut.assertApplied("claim_pallet", CLAIM);
    place(kind);

    assertThat(
            FreightStore.formatVerdict(
                admin.connectCaller("site", Role.SUPERVISOR).retryLastWrite(cut)))
        .isEqualTo(QUARANTINED);
  }

  @ParameterizedTest
  @EnumSource
  void callWithoutAResultGetsNoPalletWhoseQuarantineItsSiteKnew(Kind kind) throws Exception {
    place(kind);
    FreightStore cut = submitCallThatFallsBackToP();

    assertThat(admin.commitWrites(cut)).containsExactly(QUARANTINED);
  }

  @ParameterizedTest
  @EnumSource
  void callWithoutAResultGetsNoPalletThatWasRecalledDuringTheCut(Kind kind) throws Exception {
    FreightStore cut = submitCallThatFallsBackToP();
    place(kind);

    assertThat(commitWithCauses(cut)).containsExactly(QUARANTINED + " []");
  }

  @ParameterizedTest
  @EnumSource
  void earlierCallThatNamesNoneOfItsPalletsCommitsAndIsListed(Kind kind) throws Exception {
    call(
        "register_procedure",
        "'definition':{'name':'take_all','parameters':{'partition':'partition','keys':{'type':'list','items':'string'}},"
            + "'update':[{'for':'key','in':'keys','do':[{'delete':{'partition':'partition','key':'key'}}]}]}");
    FreightStore cut = admin.cutSiteAtCurrentCsn("site");
    cut.assertApplied("take_all", "'keys':['pallet/Q','pallet/P']");
    place(kind);

    assertThat(commitWithCauses(cut)).containsExactly("APPLIED [pallet_quarantined]");
  }

  @Test
  void callThatNamesItsPalletStoresNoKeys() throws Exception {
    FreightStore site = connectSite();
    site.assertApplied("move_pallet", MOVE);
    assertThat(site.getLastWrite().findExtension(WriteExtension.GUARDED_KEYS)).isNull();
    site.assertApplied("ship_pallet", SHIPMENT);
    assertThat(site.getLastWrite().findExtension(WriteExtension.GUARDED_KEYS)).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void palletStaysRecalledAfterAnEarlierWriteDropsItsLot(boolean isImport) throws Exception {
    FreightStore cut = admin.cutSite("site").connectCaller("site", Role.ADMIN);
    if (isImport) {
      cut.assertApplied("put_records", "'records':{'pallet/P':{'location':'A','holder':null}}");
    } else {
      cut.assertApplied("set_attributes", "'key':'pallet/P','attributes':{'carrier':'DHL'}");
    }
    cut.assertApplied("claim_pallet", CLAIM);
    cut.assertApplied("release_pallet", CLAIM);
    place(Kind.RECALL_BY_LOT);

    assertThat(commitWithCauses(cut))
        .containsExactly(
            "APPLIED [pallet_quarantined]", "APPLIED [pallet_quarantined]", "APPLIED []");
    connectSite().assertVerdict("ship_pallet", SHIPMENT, QUARANTINED);
    assertThat(importPallet(Map.of("pallet/P", Map.of("location", "A")), /* isInline= */ false))
        .isEqualTo(QUARANTINED);
    lift(Kind.RECALL_BY_LOT);
    connectSite().assertApplied("ship_pallet", SHIPMENT);
  }

  @ParameterizedTest
  @EnumSource
  void mistypedReceiptDoesNotReleaseThePallet(Kind kind) throws Exception {
    FreightStore cut = admin.cutSiteAtCurrentCsn("second");
    cut.assertApplied("ship_pallet", SHIPMENT);
    place(kind);
    admin.commitWrites(cut);
    FreightStore site = admin.cutSiteAtCurrentCsn("site");

    site.assertApplied("receive_pallet", RECEIPT.replace("'T'", "'mistyped'"));
    site.predictCall("ship_pallet", ONWARD_SHIPMENT);
    assertThat(site.getLastWrite().getPredictedOutcome()).isEqualTo(Outcome.CONFLICT);
    site.assertVerdict("ship_pallet", ONWARD_SHIPMENT, QUARANTINED);
  }

  @ParameterizedTest
  @EnumSource
  void onwardShipmentBeforeTheTitleIsListed(Kind kind) throws Exception {
    FreightStore source = admin.cutSiteAtCurrentCsn("second");
    source.assertApplied("ship_pallet", SHIPMENT);
    FreightStore hub = new FreightStore(admin.getCatalog(), new TreeMap<>(), "site", Role.SCANNER);
    hub.assertApplied("receive_pallet", RECEIPT);
    place(kind);
    admin.commitWrites(hub);
    admin.assertVerdict("ship_pallet", ONWARD_SHIPMENT, QUARANTINED);
    hub = hub.connectCaller("site", Role.SCANNER);
    hub.assertApplied("ship_pallet", ONWARD_SHIPMENT);

    assertThat(commitWithCauses(hub))
        .singleElement()
        .asString()
        .startsWith("APPLIED [pallet_quarantined");
  }

  @ParameterizedTest
  @EnumSource
  void onwardShipmentThatWasPredictedToFailIsRejected(Kind kind) throws Exception {
    FreightStore hub = new FreightStore(admin.getCatalog(), new TreeMap<>(), "site", Role.SCANNER);
    hub.assertVerdict("ship_pallet", ONWARD_SHIPMENT, "unknown_pallet");
    place(kind);
    admin.assertApplied("receive_pallet", RECEIPT);

    assertThat(admin.commitWrites(hub)).containsExactly(QUARANTINED);
  }

  @Test
  void onwardShipmentIsListedWhenATitleThatNobodyKnewPassesIt() throws Exception {
    FreightStore source = admin.cutSiteAtCurrentCsn("second");
    source.assertApplied(
        "create_pallet", "'pallet_id':'R','location':'A','attributes':{'lot':'L1'}");
    source.assertApplied("ship_pallet", SHIPMENT.replace("'P'", "'R'"));
    place(Kind.RECALL_BY_LOT);
    connectSite().assertApplied("receive_pallet", RECEIPT.replace("'P'", "'R'"));
    connectSite().assertApplied("ship_pallet", ONWARD_SHIPMENT.replace("'P'", "'R'"));

    assertThat(admin.commitExecutions(source).getLast().getCauses())
        .extracting(cause -> Values.toJson(cause.reason()))
        .anyMatch(cause -> cause.contains(QUARANTINED) && cause.contains("\"shipment_id\":\"U\""));
  }

  @Test
  void liftingMustHaveSeenASecondQuarantine() throws Exception {
    place(Kind.FIELD);
    FreightStore cut = admin.cutSite("second").connectCaller("second", Role.SUPERVISOR);
    cut.assertApplied("lift_quarantine", "'pallet_id':'P'");
    cut.assertApplied("ship_pallet", SHIPMENT);
    for (int count = 0; count < 10; count++) {
      admin.assertApplied("place_quarantine", "'pallet_id':'P','reason':'glass'");
    }

    assertThat(admin.getRecord("site", "pallet/P").toString()).contains("wet", "glass");
    assertThat(commitWithCauses(cut))
        .containsExactly("quarantine_changed []", "APPLIED [pallet_quarantined]");
  }

  @Test
  void lateAttributesDoNotOverwriteACorrectedLot() throws Exception {
    String call = "'key':'pallet/P','attributes':{'lot':'L1','carrier':'DHL'}";
    FreightStore cut = admin.cutSiteAtCurrentCsn("site");
    FreightStore lagging = admin.cutSiteAtCurrentCsn("second");
    cut.assertApplied("set_attributes", call);
    lagging.deferObservedCall("set_attributes", call);
    admin.assertApplied("set_attributes", "'key':'pallet/P','attributes':{'lot':'L9'}");

    assertThat(commitWithCauses(cut)).containsExactly("attributes_changed []");
    assertThat(admin.getRecord("site", "pallet/P"))
        .containsEntry("attributes", Map.of("lot", "L9"));
    assertThat(commitWithCauses(lagging)).containsExactly("APPLIED [attributes_changed]");
    assertThat(commitWithCauses(cut)).containsExactly("APPLIED []");
  }

  /** Returns a cut site whose call without a result was predicted with Q, which has since moved. */
  private FreightStore submitCallThatFallsBackToP() throws Exception {
    call(
        "register_procedure",
        "'definition':{'name':'take','parameters':{'partition':'partition','first':'string','second':'string'},"
            + "'let':{'key':'read(partition, first) == null ? second : first'},"
            + "'update':[{'delete':{'partition':'partition','key':'key'}}]}");
    FreightStore cut = admin.cutSiteAtCurrentCsn("second");
    cut.assertApplied("take", "'first':'pallet/Q','second':'pallet/P'");
    connectSite()
        .assertApplied(
            "move_pallet", "'pallet_id':'Q','from':'A','to':'A','to_partition':'region'");
    return cut;
  }

  @ParameterizedTest
  @EnumSource
  void predictedAlternativeCommitsBehindAKnownQuarantine(Kind kind) throws Exception {
    place(kind);
    FreightStore cut = admin.cutSiteAtCurrentCsn("site");
    cut.assertVerdict("claim_pallet", CLAIM + ",'alternatives':['Q']", "MERGED");
    cut.assertApplied(
        "move_pallet", "'pallet_id':'Q','from':'A','to':'A','holder':'x','to_partition':'region'");
    admin.assertApplied("place_quarantine", "'pallet_id':'Q','reason':'wet'");

    assertThat(commitWithCauses(cut))
        .containsExactly("MERGED [pallet_quarantined]", "APPLIED [pallet_quarantined]");
  }

  @Test
  void oldestPalletIsFoundBehind1000RecalledOnes() throws Exception {
    for (int index = 1; index < 1000; index++) {
      createPallet("P" + index, "L1", 1);
    }
    place(Kind.RECALL_BY_LOT);

    Execution execution = connectSite().execute("reserve_oldest_pallet", "'sku':'S','holder':'x'");

    ExpectedFailure.expectFailure(
        "search-ends-in-recalled-pallets", () -> assertThat(execution.isSuccess()).isTrue());
  }

  @Test
  void oldestPalletIsFoundBehindRecalledTitles() throws Exception {
    FreightStore site = connectSite();
    for (int index = 0; index <= 20; index++) {
      createPallet("T" + index, index < 20 ? "L1" : "L2", index < 20 ? 1 : 2);
      String leg = "'pallet_id':'T" + index + "','shipment_id':'T','transit_partition':'region'";
      site.assertApplied("receive_pallet", leg + ",'partition':'region','location':'B'");
      site.assertApplied("ship_pallet", leg + ",'to_partition':'region'");
    }
    place(Kind.RECALL_BY_LOT);

    connectSite()
        .assertResult(
            "reserve_oldest_pallet",
            "'partition':'region','sku':'S','holder':'x'",
            Outcome.APPLIED,
            "{'pallet_id':'T20'}");
  }

  @Test
  void repeatedRecallRejectsNoCommitThatAGapLost() throws Exception {
    FreightStore cut = admin.cutSiteAtCurrentCsn("site");
    cut.deferCall("claim_pallet", CLAIM + ",'alternatives':['Q']");
    place(Kind.RECALL_BY_LOT);

    assertThat(executeLostCommit(cut, "{'pallet_id':'P'}")).isEqualTo("APPLIED");
    assertThat(executeLostCommit(cut, "{'pallet_id':'Q'}")).isEqualTo("MERGED");
  }

  @Test
  void repeatedLiftingRejectsNoWriteThatFollowedTheLostOne() throws Exception {
    FreightStore restored = admin.cutSite("site").connectCaller("hq", Role.ADMIN);
    restored.executeRequest(
        createCall("place_restriction", "'name':'n','reason':'r','keys':['pallet/P']"));
    FreightStore cut = admin.cutSiteAtCurrentCsn("site");
    cut.assertApplied("ship_pallet", SHIPMENT);
    restored.executeRequest(createCall("lift_restriction", "'name':'n'"));

    Execution execution =
        restored.executor.executeCommitted(
            restored.getCatalog(), cut.getLastWrite(), null, null, restored.records::get);

    assertThat(execution.getOutcome()).isEqualTo(Outcome.APPLIED);
    assertThat(execution.getCauses()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void earlierInlineClaimCommitsAndIsListed(Kind kind) throws Exception {
    FreightStore cut = admin.cutSite("site").connectCaller("site", Role.ADMIN);
    Map<String, Object> claimed = cut.getRecord("site", "pallet/P");
    claimed.put("holder", "x");
    cut.importRecords("site", Map.of("pallet/P", claimed), /* isInline= */ true);
    place(kind);

    assertThat(commitWithCauses(cut)).containsExactly("APPLIED [pallet_quarantined]");
  }

  @Test
  void sealEndsTheLateWrites() throws Exception {
    FreightStore cut = admin.cutSiteAtCurrentCsn("site");
    cut.assertApplied("ship_pallet", SHIPMENT);
    place(Kind.RECALL_BY_ID);
    sealSites();

    assertThat(admin.commitWrites(cut)).containsExactly(QUARANTINED);
  }

  @Test
  void predictionsStandAcrossALiftingAndALaterRecall() throws Exception {
    createPallet("R", "L3", 3);
    place(Kind.RECALL_BY_LOT);
    admin.assertApplied("place_quarantine", "'pallet_id':'R','reason':'wet'");
    FreightStore cut = admin.cutSiteAtCurrentCsn("site");
    cut.assertVerdict("ship_pallet", SHIPMENT, QUARANTINED);
    cut.assertVerdict("claim_pallet", CLAIM + ",'alternatives':['R','Q']", "MERGED");
    lift(Kind.RECALL_BY_LOT);
    call("place_restriction", "'name':'later','reason':'r','keys':['pallet/Q']");

    assertThat(commitWithCauses(cut))
        .containsExactly("pallet_quarantined []", "MERGED [pallet_quarantined]");
    assertThat(admin.getRecord("site", "pallet/Q")).containsEntry("holder", "x");
  }

  @ParameterizedTest
  @EnumSource
  void titleCarriesTheQuarantineToAProvisionalPallet(Kind kind) throws Exception {
    FreightStore cut = admin.cutSiteAtCurrentCsn("second");
    cut.assertApplied("ship_pallet", SHIPMENT);
    connectSite().assertApplied("receive_pallet", RECEIPT);
    place(kind);
    assertThat(admin.commitWrites(cut)).containsExactly("APPLIED");

    FreightStore site = connectSite();
    String pallet = "'partition':'region','pallet_id':'P'";
    assertThat(site.getRecord("region", "pallet/P")).containsKey("provisional_receipt");
    site.assertVerdict("claim_pallet", pallet + ",'holder':'x'", QUARANTINED);
    site.assertVerdict(
        "reserve_oldest_pallet", "'partition':'region','sku':'S','holder':'x'", "no_free_pallet");
    site.assertVerdict(
        "move_pallet", pallet + ",'from':'B','to':'C','to_partition':'site'", QUARANTINED);
    site.assertVerdict(
        "ship_pallet",
        pallet + ",'shipment_id':'U','to_partition':'site','transit_partition':'region'",
        QUARANTINED);
    site.execute("set_attributes", "'partition':'region','key':'pallet/P','attributes':{}");
    site.assertVerdict("claim_pallet", pallet + ",'holder':'x'", QUARANTINED);
  }

  @ParameterizedTest
  @EnumSource
  void palletWithABodyIsBound(Kind kind) throws Exception {
    connectSite()
        .assertApplied(
            "set_attributes",
            "'key':'pallet/P','attributes':{'lot':'L1','n':'" + "x".repeat(900) + "'}");
    if (kind == Kind.FIELD) {
      admin.assertApplied("place_quarantine", "'pallet_id':'P','reason':'" + "y".repeat(256) + "'");
    } else {
      place(kind);
    }
    FreightStore site = connectSite();
    site.assertApplied("move_pallet", MOVE);
    site.assertVerdict("claim_pallet", CLAIM, QUARANTINED);
    site.assertVerdict("ship_pallet", SHIPMENT, QUARANTINED);
  }

  @Test
  void recallCoversAPalletThatIsCreatedLater() throws Exception {
    place(Kind.RECALL_BY_LOT);
    createPallet("R", "L1", 3);
    connectSite()
        .assertRejected(
            "claim_pallet",
            "'pallet_id':'R','holder':'x'",
            QUARANTINED,
            "{'partition':'site','key':'pallet/R','reason':'salmonella','recall':'recall-1'}");
  }

  @Test
  void liftingActsOnlyOnTheQuarantineThatItsSiteSaw() throws Exception {
    place(Kind.FIELD);
    FreightStore cut = admin.cutSite("second").connectCaller("second", Role.SUPERVISOR);
    cut.assertApplied("lift_quarantine", "'pallet_id':'P'");
    lift(Kind.FIELD);
    admin.assertVerdict("lift_quarantine", "'pallet_id':'P'", "pallet_not_quarantined");
    admin.assertApplied("place_quarantine", "'pallet_id':'P','reason':'mould'");

    assertThat(admin.commitWrites(cut)).containsExactly("quarantine_changed");
  }

  @Test
  void importedFieldOfAnotherTypeIsNoQuarantine() throws Exception {
    admin.putRecord("site", "pallet/P", "{'location':'A','holder':null,'quarantine':false}");
    connectSite().assertApplied("claim_pallet", CLAIM);
    place(Kind.FIELD);
    connectSite().assertVerdict("move_pallet", MOVE_OUT + ",'holder':'x'", QUARANTINED);
  }

  @Test
  void invalidCallsChangeNothing() throws Exception {
    String named = "'name':'n','reason':'r',";
    assertThat(call("place_restriction", named + "'keys':['stock/A']")).isEqualTo("unguarded_key");
    assertThat(call("place_restriction", named + "'index':'x','equals':[1]"))
        .isEqualTo("unknown_index");
    assertThat(call("place_restriction", named + "'index':'lots','equals':[1,2]"))
        .isEqualTo("invalid");
    assertThat(call("lift_restriction", "'name':'n'")).isEqualTo("unknown_restriction");
    assertThatThrownBy(() -> call("place_restriction", named + "'index':'lots'"))
        .hasMessageContaining("either keys, or index and equals");
    assertThatThrownBy(
            () -> connectSite().execute("place_quarantine", "'pallet_id':'P','reason':'r'"))
        .hasMessageContaining("supervisor");
    assertThatThrownBy(
            () ->
                admin
                    .connectCaller("site", Role.SUPERVISOR)
                    .executeRequest(createCall("lift_restriction", "'name':'n'")))
        .hasMessageContaining("commit node");
    assertThatThrownBy(
            () ->
                call(
                    "register_procedure",
                    "'definition':{'name':'g','rule':{'prefix':'a/','guard':{}},"
                        + "'parameters':{'partition':'string','key':'string'},"
                        + "'update':[{'delete':{'partition':'partition','key':'key'}}]}"))
        .hasMessageContaining("cannot put, delete or schedule");
    assertThat(admin.getCatalog().getRestrictions().listActive()).isEmpty();
  }

  @Test
  void liftedRestrictionsCountUntilTheSeal() throws Exception {
    String arguments = "'name':'n','reason':'r','keys':['pallet/%d']";
    for (int index = 0; index < 1000; index++) {
      assertThat(call("place_restriction", arguments.formatted(index))).isEqualTo("APPLIED");
    }
    assertThat(call("place_restriction", arguments.formatted(0))).isEqualTo("APPLIED");
    assertThat(call("lift_restriction", "'name':'n'")).isEqualTo("APPLIED");
    assertThat(call("place_restriction", arguments.formatted(0))).isEqualTo("limit_exceeded");
    sealSites();
    assertThat(call("place_restriction", arguments.formatted(0))).isEqualTo("APPLIED");
    assertThat(admin.records.keySet())
        .filteredOn(key -> key.getKey().contains("restriction/"))
        .hasSize(1);
  }

  private FreightStore connectSite() {
    return admin.connectCaller("site", Role.SCANNER);
  }

  private void createPallet(String id, String lot, int day) throws WriteRefusedException {
    admin.assertApplied(
        "create_pallet",
        "'pallet_id':'%s','location':'A','sku':'S','received_at':'2027-01-0%dT00:00:00Z','attributes':{'lot':'%s'}"
            .formatted(id, day, lot));
  }

  private void place(Kind kind) throws WriteRefusedException {
    String named = "'name':'recall-1','reason':'salmonella',";
    assertThat(
            switch (kind) {
              case FIELD ->
                  call("place_quarantine", "'partition':'site','pallet_id':'P','reason':'wet'");
              case RECALL_BY_ID -> call("place_restriction", named + "'keys':['pallet/P']");
              case RECALL_BY_LOT ->
                  call("place_restriction", named + "'index':'lots','equals':['L1']");
            })
        .isEqualTo("APPLIED");
  }

  private void lift(Kind kind) throws WriteRefusedException {
    assertThat(
            kind == Kind.FIELD
                ? call("lift_quarantine", "'partition':'site','pallet_id':'P'")
                : call("lift_restriction", "'name':'recall-1'"))
        .isEqualTo("APPLIED");
  }

  private String executeLostCommit(FreightStore cut, String resultJson) {
    byte[] result = Values.fromJava(FreightStore.parseJson(resultJson));
    return FreightStore.formatVerdict(
        admin.executor.executeCommitted(
            admin.getCatalog(), cut.getLastWrite(), null, result, admin.records::get));
  }

  private void sealSites() {
    for (String replicaSet : admin.getCatalog().listReplicaSets()) {
      admin.records.put(
          Seal.createKey(replicaSet), new Seal(2, Map.of(), 0, Integer.MAX_VALUE, 0).encode());
    }
  }

  private String call(String procedure, String fields) throws WriteRefusedException {
    return FreightStore.formatVerdict(admin.executeRequest(createCall(procedure, fields)));
  }

  private static WriteRequest createCall(String procedure, String fields) {
    return WriteRequest.createCall(
        "admin", 1, procedure, Values.fromJava(FreightStore.parseJson("{" + fields + "}")));
  }

  private String importPallet(Map<String, ?> values, boolean isInline)
      throws WriteRefusedException {
    return FreightStore.formatVerdict(admin.importRecords("site", values, isInline));
  }

  private List<String> commitWithCauses(FreightStore cut) {
    return admin.commitExecutions(cut).stream().map(FreightStore::formatWithCauses).toList();
  }
}
