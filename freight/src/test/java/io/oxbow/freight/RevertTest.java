package io.oxbow.freight;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.engine.analysis.RevertPlanner;
import io.oxbow.engine.analysis.RevertPlanner.NotRevertibleException;
import io.oxbow.engine.builtin.RevertStep;
import io.oxbow.engine.builtin.RevertStep.Phase;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordChange;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.engine.schedule.Seal;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRefusedException;
import io.oxbow.engine.write.WriteRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class RevertTest {
  private static final String RESERVATION = "'sku':'A','reservation_id':'r','quantity':4";

  private final FreightStore site = new FreightStore();
  private final FreightStore admin = site.connectCaller("hq", Role.ADMIN);
  private long lastCsn;

  private record Commit(
      long csn, Write write, Execution execution, List<RecordChange> changes, RecordReader state) {}

  @Test
  void auditOfPalletsLeavesNothingToRevert() throws Exception {
    site.putRecord("site", "pallet/P", "{'location':'A','holder':null}");
    Commit audit = record(admin, () -> admin.execute("audit_pallets", "'pallet_ids':['P']"));

    assertThat(audit.changes()).isNotEmpty();
    assertThat(planSteps(audit)).isEmpty();
  }

  @Test
  void receiptIsDeductedOnceFromStockThatHasChanged() throws Exception {
    commit("receive_stock", "'sku':'A','quantity':10");
    Commit mistake = commit("receive_stock", "'sku':'A','quantity':500");
    commit("reserve_stock", RESERVATION);

    assertThat(planStep(mistake).replicaSets()).isEmpty();
    assertThat(revert(mistake)).isEqualTo("APPLIED");
    assertThat(revert(mistake)).isEqualTo("already_reverted");
    site.assertRecord("site", "stock/A", "{'available':6}");
  }

  @Test
  void revertNeitherClaimsNorRemovesAQuarantinedPallet() throws Exception {
    Commit creation = commit("create_pallet", "'pallet_id':'P','location':'A'");
    commit("create_pallet", "'pallet_id':'Q','location':'A'");
    commit("claim_pallet", "'pallet_id':'Q','holder':'x'");
    Commit release = commit("release_pallet", "'pallet_id':'Q','holder':'x'");
    commit("create_pallet", "'pallet_id':'R','location':'A'");
    Commit quarantine =
        record(admin, () -> admin.execute("place_quarantine", "'pallet_id':'R','reason':'wet'"));
    admin.executeRequest(
        WriteRequest.createCall(
            "admin",
            1,
            "place_restriction",
            Map.of("name", "n", "reason", "r", "keys", List.of("pallet/P", "pallet/Q"))));

    assertThat(revert(creation)).isEqualTo("pallet_quarantined");
    assertThat(revert(release)).isEqualTo("pallet_quarantined");
    assertThat(revert(quarantine)).isEqualTo("pallet_quarantined");
  }

  /** Such is a retired site's partition. */
  @Test
  void receiptIsRevertedInAPartitionOfNoSite() throws Exception {
    site.records.put(RecordKey.of("retired", "stock/A"), Values.fromJava(Map.of("available", 1)));
    WriteRequest receipt =
        WriteRequest.createCall(
            "admin", 1, "receive_stock", Map.of("partition", "retired", "sku", "A", "quantity", 5));
    Commit mistake = record(admin, () -> admin.executeRequest(receipt));

    assertThat(revert(mistake)).isEqualTo("APPLIED");
    assertThat(site.getRecord("retired", "stock/A")).containsEntry("available", 1L);
  }

  @Test
  void receiptConflictsOnceItsUnitsAreTakenOrCounted() throws Exception {
    Commit receipt = commit("receive_stock", "'sku':'A','quantity':10");
    commit("reserve_stock", RESERVATION);
    assertThat(revert(receipt)).isEqualTo("insufficient_stock");

    Commit count = commit("count_stock", "'sku':'A','counted':30");
    commit("receive_stock", "'sku':'A','quantity':5");
    assertThat(revert(receipt)).isEqualTo("record_changed");
    assertThat(revert(count)).isEqualTo("APPLIED");
    assertThat(revert(receipt)).isEqualTo("APPLIED");
    site.assertRecord("site", "stock/A", "{'available':1}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ",'quantity':1"})
  void pickConflictsOnceItsStockIsCounted(String quantity) throws Exception {
    commit("receive_stock", "'sku':'A','quantity':10");
    commit("count_stock", "'sku':'A','counted':10");
    commit("reserve_stock", RESERVATION);
    Commit pick = commit("pick_stock", "'reservation_id':'r'" + quantity);
    Commit count = commit("count_stock", "'sku':'A','counted':10");

    assertThat(revert(pick)).isEqualTo("record_changed");
    assertThat(revert(count)).isEqualTo("APPLIED");
    assertThat(revert(pick)).startsWith("APPLIED");
  }

  @ParameterizedTest
  @ValueSource(strings = {"first_receipt", "receipt", "pick"})
  void lateCountAndImportDoNotCorrectARevertedMistakeAgain(String kind) throws Exception {
    if (!kind.equals("first_receipt")) {
      commit("receive_stock", "'sku':'A','quantity':200");
      commit("reserve_stock", RESERVATION);
    }
    Commit mistake =
        kind.equals("pick")
            ? commit("pick_stock", "'reservation_id':'r'")
            : commit("receive_stock", "'sku':'A','quantity':900");
    FreightStore counter = site.cutSite("site");
    counter.assertApplied("count_stock", "'sku':'A','counted':200");
    FreightStore importer = site.cutSite("site").connectCaller("site", Role.ADMIN);
    importer.assertApplied("put_records", "'records':{'stock/A':{'available':200}}");

    assertThat(revert(mistake)).isEqualTo("APPLIED");
    assertThat(site.commitWrites(counter)).containsExactly("count_superseded");
    assertThat(site.commitWrites(importer)).containsExactly("count_superseded");
    site.assertApplied("count_stock", "'sku':'A','counted':200");
  }

  @ParameterizedTest
  @CsvSource({"pallet/P,1e-07", "pallet/P,-0.0", "stock/A,1e3"})
  void restoresTheTextOfANumber(String key, String number) throws Exception {
    commit("create_pallet", "'pallet_id':'P','location':'A'");
    commit("receive_stock", "'sku':'A','quantity':10");
    byte[] arguments =
        Values.fromJson(
            "{\"partition\":\"site\",\"key\":\"%s\",\"attributes\":{\"n\":%s}}"
                .formatted(key, number));
    Commit first =
        record(
            site,
            () ->
                site.executeRequest(WriteRequest.createCall("s", 1, "set_attributes", arguments)));
    byte[] expected = site.records.get(RecordKey.of("site", key));

    assertThat(revert(commit("set_attributes", "'key':'" + key + "','attributes':{'n':2}")))
        .isEqualTo("APPLIED");
    assertThat(site.records.get(RecordKey.of("site", key))).isEqualTo(expected);
    assertThat(revert(first)).isEqualTo("APPLIED");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "set_attributes | 'key':'pallet/P','attributes':{}",
        "claim_pallet | 'pallet_id':'P','holder':'h'",
        "put_records | 'records':{'pallet/P':null}"
      })
  void revertsTheFirstChangeOfAPalletThatArrivedBeforeItsTitle(String procedure, String arguments)
      throws Exception {
    String leg = "'pallet_id':'P','shipment_id':'T','transit_partition':'region',";
    commit(
        "create_pallet",
        "'partition':'region','pallet_id':'P','location':'A','attributes':{'lot':'L'}");
    commit("receive_pallet", leg + "'location':'B'");
    commit("ship_pallet", leg + "'partition':'region','to_partition':'site'");
    Map<String, ?> expected = readRecords();

    assertThat(revert(record(admin, () -> admin.execute(procedure, arguments))))
        .startsWith("APPLIED");
    assertThat(readRecords()).isEqualTo(expected);
  }

  @Test
  void reservationStaysWithACutSiteThatPickedIt() throws Exception {
    commit("receive_stock", "'sku':'A','quantity':10");
    RevertStep step = planStep(commit("reserve_stock", RESERVATION));
    FreightStore cut = site.cutSite("site");
    cut.assertApplied("pick_stock", "'reservation_id':'r','quantity':1");

    assertThat(runPhase(step, Phase.APPLY)).isEqualTo("seal_pending");
    assertThat(runPhase(step, Phase.ANNOUNCE)).isEqualTo("APPLIED");
    assertThat(runPhase(step, Phase.APPLY)).isEqualTo("seal_pending");
    site.assertVerdict("pick_stock", "'reservation_id':'r'", "reservation_reverted");
    assertThat(site.commitWrites(cut)).containsExactly("APPLIED");
    endSeals(step);
    assertThat(runPhase(step, Phase.APPLY)).isEqualTo("record_changed");
    assertThat(runPhase(step, Phase.CANCEL)).isEqualTo("APPLIED");
    site.assertResult("pick_stock", "'reservation_id':'r'", Outcome.APPLIED, "{'quantity':3}");
    site.assertRecord("site", "stock/A", "{'available':6}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "pick_stock | release_stock | 'reservation_id':'r'",
        "pick_stock | pick_stock | 'reservation_id':'r','quantity':1",
        "cancel_booking | cancel_booking | 'booking_id':'a'",
        "release_pallet | release_pallet | 'pallet_id':'P','holder':'h'"
      })
  void cutSiteUsesARestoredHolding(String pendingCall, String mistakenCall, String arguments)
      throws Exception {
    commit("receive_stock", "'sku':'A','quantity':10");
    commit("reserve_stock", RESERVATION);
    commit("book_dock", describeSlot("a", 9));
    commit("create_pallet", "'pallet_id':'P','location':'A'");
    commit("claim_pallet", "'pallet_id':'P','holder':'h'");
    Map<String, ?> expected = readRecords();
    FreightStore cut = site.cutSite("site");
    cut.assertApplied(pendingCall, arguments);

    assertThat(revert(record(admin, () -> admin.execute(mistakenCall, arguments))))
        .startsWith("APPLIED");

    assertThat(readRecords()).isEqualTo(expected);
    assertThat(site.commitWrites(cut)).containsExactly("APPLIED");
  }

  /** Bookings and claims have no mark, so the site accepts these after its seal. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "cancel_booking | 'booking_id':'a' | false | unknown_booking",
        "cancel_booking | 'booking_id':'a' | true | holding_changed",
        "release_pallet | 'pallet_id':'P','holder':'h' | false | pallet_not_held",
        "release_pallet | 'pallet_id':'P','holder':'h' | true | holding_changed",
        "move_pallet | 'pallet_id':'P','holder':'h','from':'A','to':'B' | true | holding_changed"
      })
  void writeAfterTheSealIsRejectedAndChangesNoLaterHolding(
      String procedure, String arguments, boolean isHeldAgain, String expectedVerdict)
      throws Exception {
    commit("create_pallet", "'pallet_id':'P','location':'A'");
    Commit booking = commit("book_dock", describeSlot("a", 9));
    Commit claim = commit("claim_pallet", "'pallet_id':'P','holder':'h'");
    FreightStore cut = site.cutSite("site");
    cut.assertApplied(procedure, arguments);
    assertThat(List.of(revert(claim), revert(booking)))
        .containsOnly("APPLIED holding_overridden@site");
    if (isHeldAgain) {
      commit("book_dock", describeSlot("a", 9));
      commit("claim_pallet", "'pallet_id':'P','holder':'h'");
    }
    Map<String, ?> expected = readRecords();

    assertThat(site.commitWrites(cut)).containsExactly(expectedVerdict);
    assertThat(readRecords()).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bookingOrClaimStaysWithASiteThatChangedItBeforeItsSeal(boolean isBooking) throws Exception {
    commit("create_pallet", "'pallet_id':'P','location':'A'");
    RevertStep step =
        planStep(
            isBooking
                ? commit("book_dock", describeSlot("a", 9))
                : commit("claim_pallet", "'pallet_id':'P','holder':'h'"));
    FreightStore cut = site.cutSite("site");
    if (isBooking) {
      cut.assertApplied("reschedule_booking", describeSlot("a", 11));
    } else {
      cut.assertApplied("move_pallet", "'pallet_id':'P','holder':'h','from':'A','to':'B'");
    }

    assertThat(runPhase(step, Phase.ANNOUNCE)).isEqualTo("APPLIED");
    assertThat(runPhase(step, Phase.APPLY)).isEqualTo("seal_pending");
    assertThat(site.commitWrites(cut)).containsExactly("APPLIED");
    endSeals(step);
    assertThat(runPhase(step, Phase.APPLY)).isEqualTo("record_changed");
  }

  @Test
  void restoredReservationExpiresAlthoughItsExpiryHasRun() throws Exception {
    commit("receive_stock", "'sku':'A','quantity':10");
    commit("reserve_stock", RESERVATION + ",'expires_at':'2030-01-01T00:00:00Z'");
    Commit release = commit("release_stock", "'reservation_id':'r'");
    site.runScheduledCalls();

    assertThat(revert(release)).isEqualTo("APPLIED");
    site.assertRecord("site", "stock/A", "{'available':6}");
    site.runScheduledCalls();
    site.assertRecord("site", "stock/A", "{'available':10}");
  }

  @Test
  void revertRemovesTheHolderThatAnImportAdded() throws Exception {
    commitImport(Map.of("reservation/r", Map.of("sku", "A", "quantity", 1)));
    Map<String, Object> expected = site.getRecord("site", "reservation/r");
    Commit mistake =
        commitImport(Map.of("reservation/r", addField(expected, "holder_site", "site")));

    assertThat(revert(mistake)).startsWith("APPLIED");
    assertThat(site.getRecord("site", "reservation/r")).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"release_stock,''", "pick_stock,',''quantity'':1'"})
  void holdingKeepsItsMarkUntilItsLastAnnouncedRevertEnds(String procedure, String quantity)
      throws Exception {
    commit("receive_stock", "'sku':'A','quantity':10");
    RevertStep older = planStep(commit("reserve_stock", RESERVATION));
    Commit newer = commit(procedure, "'reservation_id':'r'" + quantity);
    runPhase(older, Phase.ANNOUNCE);
    runPhase(older, Phase.ANNOUNCE);

    assertThat(revert(newer)).startsWith("APPLIED");
    site.assertVerdict("pick_stock", "'reservation_id':'r'", "reservation_reverted");
    runPhase(older, Phase.CANCEL);
    site.assertApplied("pick_stock", "'reservation_id':'r'");
  }

  @Test
  void refusesAHoldingThatNoRuleDeclares() throws Exception {
    commit("receive_stock", "'sku':'A','quantity':10");
    Commit reservation = commit("reserve_stock", RESERVATION);
    Commit release = commit("release_stock", "'reservation_id':'r'");
    registerProcedure(
        "{'name':'reservation_rule','parameters':{},'rule':{'prefix':'reservation/'}}");

    assertThatThrownBy(() -> planSteps(reservation)).hasMessageContaining("register --freight");
    assertThatThrownBy(() -> planSteps(release)).hasMessageContaining("register --freight");
  }

  @Test
  void reservationWithoutASiteWaitsForEverySite() throws Exception {
    Commit imported = commitImport(Map.of("reservation/r", Map.of("sku", "A", "quantity", 1)));

    assertThat(planStep(imported).replicaSets()).containsExactly("second-set", "site");
  }

  @Test
  void holdingOfHeadquartersWaitsForEverySiteThatCanUseIt() throws Exception {
    commit("receive_stock", "'sku':'A','quantity':10");
    Commit shared = record(admin, () -> admin.execute("reserve_stock", RESERVATION));
    Commit given =
        record(
            admin,
            () ->
                admin.execute(
                    "reserve_stock",
                    "'sku':'A','reservation_id':'s','quantity':1,'for_site':'second'"));

    assertThat(planStep(shared).replicaSets()).containsExactly("second-set", "site");
    assertThat(planStep(given).replicaSets()).containsExactly("second-set");
  }

  @Test
  void equalReservationOfALaterWriteIsNotTaken() throws Exception {
    commit("receive_stock", "'sku':'A','quantity':10");
    Commit first = commit("reserve_stock", RESERVATION);
    commit("release_stock", "'reservation_id':'r'");
    commit("reserve_stock", RESERVATION);

    assertThat(revert(first)).isEqualTo("record_changed");
    assertThat(site.getRecord("site", "reservation/r")).containsEntry("quantity", 4L);
  }

  @Test
  void expiryOfARevertedReservationDoesNothing() throws Exception {
    commit("receive_stock", "'sku':'A','quantity':10");
    Commit reservation =
        commit("reserve_stock", RESERVATION + ",'expires_at':'2030-01-01T00:00:00Z'");

    assertThat(revert(reservation)).isEqualTo("APPLIED holding_overridden@site");
    assertThat(site.runScheduledCalls()).containsExactly("APPLIED");
    site.assertRecord("site", "stock/A", "{'available':10}");
  }

  @Test
  void canceledBookingReturnsOnlyToAFreeSlot() throws Exception {
    commit("book_dock", describeSlot("a", 9));
    Commit cancellation = commit("cancel_booking", "'booking_id':'a'");
    Commit competitor = commit("book_dock", describeSlot("b", 9));
    commit("book_dock", describeSlot("c", 11));

    assertThat(revert(cancellation)).isEqualTo("dock_unavailable");
    assertThat(revert(competitor)).startsWith("APPLIED");
    assertThat(revert(cancellation)).isEqualTo("APPLIED");
    site.assertVerdict("book_dock", describeSlot("d", 9), "dock_unavailable");
    site.assertVerdict("book_dock", describeSlot("d", 11), "dock_unavailable");
  }

  @Test
  void importedDayKeepsTheEntryOfABookingThatStays() throws Exception {
    Map<String, Object> slot =
        Map.of("start", "2027-03-01T09:00:00Z", "end", "2027-03-01T10:00:00Z");
    Commit day =
        commitImport(
            Map.of(
                "dock/D/2027-03-01",
                Map.of("bookings", List.of(addField(slot, "booking_id", "a")))));
    commitImport(Map.of("booking/a", addField(slot, "dock", "D")));

    assertThat(revert(day)).isEqualTo("dock_entry_missing");
  }

  @Test
  void conflictNamesEveryChangedRecordAndChangesNone() throws Exception {
    Commit mistake = commitImport(Map.of("a", Map.of("n", 1), "b", Map.of(), "c", Map.of()));
    commitImport(Map.of("b", Map.of("n", 2), "c", Map.of("n", 2)));

    Execution execution = admin.executeInternal(createRequest(planStep(mistake), Phase.APPLY));

    assertThat(Values.toJson(execution.getReason()))
        .contains("{\"key\":\"b\",", "{\"key\":\"c\",")
        .doesNotContain("\"a\"");
    assertThat(site.getRecord("site", "a")).isNotNull();
  }

  @Test
  void importOverLargeRecordsIsRevertedInParts() throws Exception {
    Map<String, Object> deletions = new HashMap<>();
    for (int index = 0; index < 8; index++) {
      commitImport(Map.of("note/" + index, Map.of("text", String.valueOf(index).repeat(300_000))));
      deletions.put("note/" + index, null);
    }
    Map<String, ?> notes = site.scanRecords("site", "note/");
    List<RevertStep> steps = planSteps(commitImport(deletions));

    assertThat(steps).hasSize(3).allMatch(step -> runPhase(step, Phase.APPLY).equals("APPLIED"));
    assertThat(site.scanRecords("site", "note/")).isEqualTo(notes);
  }

  @Test
  void refusesHandoversCatalogChangesAndScheduledCallsWithoutAnInverse() throws Exception {
    commit("create_pallet", "'pallet_id':'P','location':'A'");
    Commit shipment =
        commit(
            "ship_pallet",
            "'pallet_id':'P','shipment_id':'T','to_partition':'region','transit_partition':'region'");
    assertThat(revert(shipment)).isEqualTo("not_revertible");

    Commit registration =
        registerProcedure(
            "{'name':'remind','parameters':{'partition':'partition'},'update':[{'schedule':"
                + "{'procedure':'remind','at':'accept_time()','args':{}}}]}");
    assertThatThrownBy(() -> planSteps(registration)).hasMessageContaining("changed the catalog");
    Commit reminder = record(admin, () -> admin.execute("remind", ""));
    assertThatThrownBy(() -> planSteps(reminder)).hasMessageContaining("scheduled a call");

    registerProcedure(
        "{'name':'forget','role':'scheduler','inverse':{'procedures':['remind']},"
            + "'parameters':{'args':'object','procedure':'string'},'update':[{'put':"
            + "{'partition':'args.partition','key':'procedure','value':{'canceled':true}}}]}");
    assertThat(revert(reminder)).isEqualTo("APPLIED");
    site.assertRecord("site", "remind", "{'canceled':true}");
  }

  @Test
  void clientsCanCallNeitherARevertNorAnInverse() throws Exception {
    RevertStep step = planStep(commit("receive_stock", "'sku':'A','quantity':10"));

    assertThatThrownBy(() -> admin.executeRequest(createRequest(step, Phase.APPLY)))
        .isInstanceOf(WriteRefusedException.class);
    assertThatThrownBy(() -> admin.execute("stock_inverse", "'key':'stock/A'"))
        .isInstanceOf(WriteRefusedException.class);
    assertThatThrownBy(() -> registerProcedure("{'name':'open','inverse':{'prefix':'a/'}}"))
        .hasMessageContaining("needs the role scheduler");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void revertingEveryLaterWriteRestoresTheRecords(long seed) throws Exception {
    SplittableRandom random = new SplittableRandom(seed);
    for (int count = 0; count < 60; count++) {
      commitRandomCall(random);
    }
    Map<String, ?> expected = readRecords();
    List<Commit> commits = new ArrayList<>();
    for (int count = 0; count < 300; count++) {
      commits.add(commitRandomCall(random));
    }
    commits.removeIf(commit -> commit.execution().getOutcome() == Outcome.CONFLICT);

    assertThat(commits).hasSizeGreaterThan(60);
    for (Commit commit : commits.reversed()) {
      if (!planSteps(commit).isEmpty()) {
        assertThat(revert(commit)).as("%s", commit.write()).startsWith("APPLIED");
      }
    }
    assertThat(readRecords()).isEqualTo(expected);
  }

  private Commit commitRandomCall(SplittableRandom random) throws Exception {
    String stock = "'sku':'S" + random.nextInt(2) + "',";
    String quantity = "'quantity':" + random.nextInt(1, 4);
    String reservation = "'reservation_id':'r" + random.nextInt(3) + "'";
    String pallet = "'pallet_id':'P" + random.nextInt(3) + "',";
    String booking = "b" + random.nextInt(3);
    String slot = describeSlot(booking, random.nextInt(10, 14));
    String partition = random.nextInt(4) == 0 ? "'region'" : "'site'";
    String otherPartition = partition.equals("'site'") ? "'region'" : "'site'";
    List<List<String>> calls =
        List.of(
            List.of("receive_stock", stock + quantity),
            List.of("reserve_stock", stock + quantity + "," + reservation),
            List.of("reserve_order", reservation + ",'lines':[{" + stock + quantity + "}]"),
            List.of("release_stock", reservation),
            List.of("pick_stock", reservation),
            List.of("pick_stock", reservation + ",'quantity':1"),
            List.of("count_stock", stock + "'counted':" + random.nextInt(9)),
            List.of("transfer_stock", stock + quantity + ",'to_partition':" + otherPartition),
            List.of("set_attributes", "'key':'stock/S0','attributes':{" + quantity + "}"),
            List.of("create_pallet", pallet + "'location':'A'"),
            List.of("move_pallet", pallet + "'from':'A','to':'B','holder':'h'"),
            List.of(
                "move_pallet",
                pallet + "'from':'B','to':'A','holder':'h','to_partition':" + otherPartition),
            List.of("claim_pallet", pallet + "'holder':'h','alternatives':['P0']"),
            List.of("release_pallet", pallet + "'holder':'h'"),
            List.of("book_dock", slot),
            List.of("reschedule_booking", slot),
            List.of("cancel_booking", "'booking_id':'" + booking + "'"));
    List<String> call = calls.get(random.nextInt(calls.size()));
    return commit(call.getFirst(), call.getLast() + ",'partition':" + partition);
  }

  private Map<String, ?> readRecords() {
    Map<String, Map<String, Object>> records = new TreeMap<>();
    for (String partition : List.of("site", "region")) {
      site.scanRecords(partition, "").forEach((key, value) -> records.put(partition + key, value));
    }
    // These records only tell pending counts that a revert has happened.
    records.keySet().removeIf(key -> key.contains("undo~"));
    return records;
  }

  private static String describeSlot(String bookingId, int hour) {
    return "'booking_id':'%s','dock':'D','start':'2027-03-01T%02d:00:00Z','end':'2027-03-01T%02d:00:00Z'"
        .formatted(bookingId, hour, hour + 1);
  }

  private static Map<String, Object> addField(Map<String, Object> map, String name, Object value) {
    Map<String, Object> extended = new HashMap<>(map);
    extended.put(name, value);
    return extended;
  }

  private Commit commit(String procedure, String fields) throws Exception {
    return record(site, () -> site.execute(procedure, fields));
  }

  private Commit commitImport(Map<String, ?> values) throws Exception {
    Commit commit = record(admin, () -> admin.importRecords("site", values, /* isInline= */ false));
    assertThat(commit.execution().getOutcome()).isEqualTo(Outcome.APPLIED);
    return commit;
  }

  private Commit registerProcedure(String definition) throws Exception {
    WriteRequest request =
        WriteRequest.createCall(
            "admin",
            lastCsn + 1,
            "register_procedure",
            Map.of("definition", FreightStore.parseJson(definition)));
    return record(admin, () -> admin.executeRequest(request));
  }

  private Commit record(FreightStore caller, Callable<Execution> write) throws Exception {
    Map<RecordKey, byte[]> before = new HashMap<>(site.records);
    Execution execution = write.call();
    List<RecordChange> changes = new ArrayList<>();
    for (int index = 0; index < execution.getEffectCount(); index++) {
      RecordKey key = execution.getEffectKey(index);
      changes.add(
          new RecordChange(
              key,
              SplitRecords.readRecord(before::get, key),
              SplitRecords.readRecord(site.records::get, key)));
    }
    Map<RecordKey, byte[]> after = new HashMap<>(site.records);
    return new Commit(
        ++lastCsn,
        caller.getLastWrite(),
        execution,
        changes,
        key -> SplitRecords.readRecord(after::get, key));
  }

  private List<RevertStep> planSteps(Commit commit) throws NotRevertibleException {
    return new RevertPlanner(admin.getCatalog())
        .planSteps(
            commit.csn(),
            commit.write(),
            commit.execution().getResult(),
            commit.changes(),
            commit.state());
  }

  private RevertStep planStep(Commit commit) throws NotRevertibleException {
    List<RevertStep> steps = planSteps(commit);
    assertThat(steps).hasSize(1);
    return steps.getFirst();
  }

  private String revert(Commit commit) throws NotRevertibleException {
    RevertStep step = planStep(commit);
    runPhase(step, Phase.ANNOUNCE);
    endSeals(step);
    String verdict = runPhase(step, Phase.APPLY);
    runPhase(step, Phase.CANCEL);
    return verdict;
  }

  private void endSeals(RevertStep step) {
    for (String replicaSet : step.replicaSets()) {
      long round = Seal.readFrom(site.records::get, replicaSet).requestedRound();
      site.records.put(Seal.createKey(replicaSet), new Seal(round, Map.of(), 0, 0, round).encode());
    }
  }

  private String runPhase(RevertStep step, Phase phase) {
    return FreightStore.formatVerdict(admin.executeInternal(createRequest(step, phase)));
  }

  private WriteRequest createRequest(RevertStep step, Phase phase) {
    return step.createRequest(phase, "revert", ++lastCsn);
  }
}
