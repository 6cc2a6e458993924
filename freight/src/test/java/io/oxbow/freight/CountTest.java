package io.oxbow.freight;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.builtin.PutRecords;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.procedure.Procedure;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.WriteRequest;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CountTest {
  private final FreightStore store = new FreightStore();
  private final FreightStore headquarters = store.connectCaller("hq", Role.ADMIN);
  private FreightStore cut;

  @BeforeEach
  void receiveStock() throws Exception {
    store.assertApplied("receive_stock", "'sku':'A','quantity':10");
    cut = store.cutSite("site");
  }

  @Test
  void editedStockRowCanBeImportedAgain() throws Exception {
    FreightStore admin = new FreightStore().connectCaller("hq", Role.ADMIN);
    admin.putRecord("site", "stock/A", "{'available':5}");
    String arguments =
        "'records':{'stock/A':{'available':7}},'expected_digests':{'stock/A':'%s'}"
            .formatted(PutRecords.computeDigest(Values.fromJava(Map.of("available", 5))));
    admin.assertApplied("put_records", arguments);

    admin.assertVerdict("put_records", arguments, "APPLIED");
  }

  @Test
  void everyStockChangeThatCrossesAnImportedCountIsListed() throws Exception {
    cut.assertApplied("receive_stock", "'sku':'A','quantity':5");
    cut.assertApplied("reserve_stock", "'sku':'A','reservation_id':'r','quantity':1");
    cut.assertApplied("release_stock", "'reservation_id':'r'");
    cut.assertApplied("reserve_order", "'reservation_id':'r','lines':[{'sku':'A','quantity':1}]");
    cut.assertApplied("release_stock", "'reservation_id':'r'");
    cut.assertApplied("transfer_stock", "'sku':'A','quantity':1,'to_partition':'region'");
    cut.assertApplied(
        "transfer_stock", "'partition':'region','sku':'A','quantity':1,'to_partition':'site'");
    headquarters.assertApplied("put_records", "'records':{'stock/A':{'available':15}}");
    assertThat(store.commitWrites(cut)).hasSize(7).containsOnly("APPLIED concurrent_count@site");
    store.assertRecord("site", "stock/A", "{'available':20}");
    store.assertVerdict("receive_stock", "'sku':'A','quantity':5", "APPLIED");
  }

  @Test
  void countIsInOrderWithItsSitesWritesAndKeepsThoseOfOthers() throws Exception {
    cut.assertApplied("receive_stock", "'sku':'A','quantity':5");
    cut.assertApplied("count_stock", "'sku':'A','counted':14");
    cut.assertApplied("receive_stock", "'sku':'A','quantity':2");
    cut.assertApplied("count_stock", "'sku':'A','counted':16");
    headquarters.assertApplied("reserve_stock", "'sku':'A','reservation_id':'r','quantity':3");
    assertThat(store.commitWrites(cut))
        .containsExactly(
            "APPLIED", "APPLIED concurrent_count@site", "APPLIED", "APPLIED concurrent_count@site");
    store.assertRecord("site", "stock/A", "{'available':13}");
  }

  @Test
  void secondOfTwoConcurrentCountsIsRejected() throws Exception {
    cut.assertApplied("count_stock", "'sku':'A','counted':8");
    headquarters.assertApplied("count_stock", "'sku':'A','counted':8");
    assertThat(store.commitWrites(cut)).containsExactly("count_superseded");
    store.assertRecord("site", "stock/A", "{'available':8}");
  }

  @Test
  void countBehindItsSitesDeferredWriteIsRejected() throws Exception {
    cut.deferCall("transfer_stock", "'sku':'A','quantity':4,'to_partition':'region'");
    cut.assertApplied("count_stock", "'sku':'A','counted':6");
    assertThat(store.commitWrites(cut)).containsExactly("APPLIED", "count_unobserved");
    assertThat(store.getRecord("site", "stock/A")).containsEntry("available", 6L);
    store.assertResult(
        "count_stock", "'sku':'A','counted':5", Outcome.APPLIED, "{'counted':5,'difference':-1}");
  }

  @Test
  void countKeepsAnotherSitesDeferredWrite() throws Exception {
    FreightStore second = store.cutSite("second");
    second.deferCall("receive_stock", "'sku':'A','quantity':4");
    cut.assertApplied("count_stock", "'sku':'A','counted':9");
    store.commitWrites(second);
    assertThat(store.commitWrites(cut)).containsExactly("APPLIED concurrent_count@site");
    assertThat(store.getRecord("site", "stock/A")).containsEntry("available", 13L);
  }

  @Test
  void countDetectsADeferredWriteBeyondTheSitesThatARecordLists() throws Exception {
    store.putRecord(
        "site", "stock/A", "{'available':10,'deferred_writes':{'a':1,'b':1,'c':1,'d':1}}");
    cut = store.cutSite("site");
    cut.deferCall("receive_stock", "'sku':'A','quantity':4");
    cut.assertApplied("count_stock", "'sku':'A','counted':14");
    assertThat(store.commitWrites(cut)).containsExactly("APPLIED", "count_unobserved");
    assertThat((Map<?, ?>) store.getRecord("site", "stock/A").get("deferred_writes")).hasSize(1);
  }

  @Test
  void countCommitsBehindTheDeferredWriteOfAFifthSite() throws Exception {
    store.putRecord(
        "site", "stock/A", "{'available':10,'deferred_writes':{'a':1,'b':1,'c':1,'d':1}}");
    cut = store.cutSite("site");
    cut.assertApplied("count_stock", "'sku':'A','counted':9");
    FreightStore second = store.cutSite("second");
    second.deferCall("receive_stock", "'sku':'A','quantity':4");
    assertThat(store.commitWrites(second)).containsExactly("APPLIED");

    assertThat(store.commitWrites(cut)).containsExactly("APPLIED concurrent_count@site");
    assertThat(store.getRecord("site", "stock/A")).containsEntry("available", 13L);
  }

  @Test
  void countIsListedIfItsNodeMissedAChangeOfItsOwnSite() throws Exception {
    store.assertApplied("receive_stock", "'sku':'A','quantity':4");
    cut.assertApplied("count_stock", "'sku':'A','counted':14");
    assertThat(store.commitWrites(cut)).containsExactly("APPLIED concurrent_count@site");
  }

  @Test
  void countIsListedIfItsNodeMissedChangesWhoseSumIsZero() throws Exception {
    store.assertApplied("receive_stock", "'sku':'A','quantity':4");
    store.assertApplied("reserve_stock", "'sku':'A','reservation_id':'r','quantity':4");
    cut.assertApplied("count_stock", "'sku':'A','counted':14");

    assertThat(store.commitWrites(cut)).containsExactly("APPLIED concurrent_count@site");
  }

  @Test
  void onlyTheFirstImportBehindUnseenOffsettingChangesIsListed() throws Exception {
    FreightStore admin = cut.connectCaller("site", Role.ADMIN);
    store.assertApplied("reserve_stock", "'sku':'A','reservation_id':'r','quantity':4");
    store.assertApplied("release_stock", "'reservation_id':'r'");
    for (int round = 0; round < 2; round++) {
      admin.assertApplied("receive_stock", "'sku':'A','quantity':1");
      admin.assertApplied("put_records", "'records':{'stock/A':{'available':7}}");
    }

    assertThat(store.commitWrites(admin))
        .containsExactly("APPLIED", "APPLIED concurrent_count@site", "APPLIED", "APPLIED");
  }

  @Test
  void importAtACutSiteKeepsTheReservationsOfOthers() throws Exception {
    FreightStore admin = cut.connectCaller("site", Role.ADMIN);
    admin.assertApplied(
        "put_records", "'records':{'stock/A':{'available':10},'stock/B':{'available':2}}");
    admin.assertApplied("reserve_stock", "'sku':'A','reservation_id':'r','quantity':10");
    headquarters.assertApplied("reserve_stock", "'sku':'A','reservation_id':'s','quantity':10");
    assertThat(store.commitWrites(admin))
        .containsExactly("APPLIED concurrent_count@site", "insufficient_stock");
    store.assertRecord("site", "stock/A", "{'available':0}");
    store.assertRecord("site", "stock/B", "{'available':2}");
  }

  @Test
  void importOfOtherFieldsAndInlineWriteApplyAConcurrentChangeOnce() throws Exception {
    FreightStore admin = cut.connectCaller("site", Role.ADMIN);
    admin.assertApplied(
        "put_records", "'records':{'stock/A':{'bin':'x'}},'keep_other_fields':true");
    String increment =
        """
        {"update": [{"put": {"partition": "'site'", "key": "'stock/A'",
          "value": {"available": "read('site', 'stock/A').available + 1"}}}]}
        """;
    admin.executeRequest(WriteRequest.createInline("inline", 1, Values.fromJson(increment)));
    headquarters.assertApplied("receive_stock", "'sku':'A','quantity':5");
    assertThat(store.commitWrites(admin))
        .containsExactly("APPLIED concurrent_count@site", "APPLIED");
    store.assertRecord("site", "stock/A", "{'available':16}");
  }

  @Test
  void deferredImportIsListedIfItReplacesARecord() throws Exception {
    FreightStore admin = cut.connectCaller("site", Role.ADMIN);
    admin.deferCall("put_records", "'records':{'stock/B':{'available':2}}");
    admin.deferCall("put_records", "'records':{'stock/A':{'available':2}}");
    assertThat(store.commitWrites(admin))
        .containsExactly("APPLIED", "APPLIED count_unobserved@site");
    store.assertRecord("site", "stock/A", "{'available':2}");
  }

  @Test
  void deletionAtACutSiteKeepsTheUnitsThatItsNodeHadNotSeen() throws Exception {
    headquarters.assertApplied("receive_stock", "'sku':'B','quantity':3");
    FreightStore admin = store.cutSite("site").connectCaller("site", Role.ADMIN);
    admin.assertApplied("put_records", "'records':{'stock/A':null,'stock/B':null,'stock/C':null}");
    headquarters.assertApplied("receive_stock", "'sku':'A','quantity':100");
    headquarters.assertApplied("receive_stock", "'sku':'C','quantity':7");

    assertThat(store.commitWrites(admin))
        .containsExactly("APPLIED concurrent_count@site concurrent_count@site");
    store.assertRecord("site", "stock/A", "{'available':100}");
    assertThat(store.getRecord("site", "stock/B")).isNull();
    store.assertRecord("site", "stock/C", "{'available':7}");
  }

  @Test
  void deletionThatCrossesACountIsRejectedAndADeferredOneIsListed() throws Exception {
    FreightStore admin = cut.connectCaller("site", Role.ADMIN);
    admin.assertApplied("put_records", "'records':{'stock/A':null}");
    admin.deferCall("put_records", "'records':{'stock/A':null}");
    headquarters.assertApplied("count_stock", "'sku':'A','counted':10");

    assertThat(store.commitWrites(admin))
        .containsExactly("count_superseded", "APPLIED count_unobserved@site");
    assertThat(store.getRecord("site", "stock/A")).isNull();
  }

  @Test
  void deletionOfUnitsSupersedesPendingCountsAndDeletions() throws Exception {
    FreightStore admin = cut.connectCaller("site", Role.ADMIN);
    FreightStore second = store.cutSite("second");
    admin.assertApplied("put_records", "'records':{'stock/A':null}");
    second.assertApplied("count_stock", "'sku':'A','counted':15");
    headquarters.assertApplied("put_records", "'records':{'stock/A':null}");
    headquarters.assertApplied("receive_stock", "'sku':'A','quantity':10");

    assertThat(store.commitWrites(admin)).containsExactly("count_superseded");
    assertThat(store.commitWrites(second)).containsExactly("count_superseded");
    store.assertRecord("site", "stock/A", "{'available':10}");
    store.assertVerdict("count_stock", "'sku':'A','counted':9", "APPLIED");
  }

  @Test
  void deletionOfAnEmptyRecordSupersedesAPendingDeletion() throws Exception {
    FreightStore admin = cut.connectCaller("site", Role.ADMIN);
    admin.assertApplied("put_records", "'records':{'stock/A':null}");
    headquarters.assertApplied("count_stock", "'sku':'A','counted':0");
    headquarters.assertApplied("put_records", "'records':{'stock/A':null}");
    headquarters.assertApplied("receive_stock", "'sku':'A','quantity':10");

    assertThat(store.commitWrites(admin)).containsExactly("count_superseded");
    store.assertRecord("site", "stock/A", "{'available':10}");
  }

  @Test
  void ownDeletionOfAnAbsentRecordDoesNotSupersedeACount() throws Exception {
    FreightStore admin = cut.connectCaller("site", Role.ADMIN);
    admin.assertApplied("put_records", "'records':{'stock/B':null}");
    admin.assertApplied("count_stock", "'sku':'B','counted':7");
    headquarters.assertApplied("receive_stock", "'sku':'B','quantity':2");

    assertThat(store.commitWrites(admin))
        .containsExactly("APPLIED concurrent_count@site", "APPLIED concurrent_count@site");
    store.assertRecord("site", "stock/B", "{'available':9}");
  }

  @Test
  void stockRecordWithTheLongestKeyCanBeImported() throws Exception {
    FreightStore admin = new FreightStore().connectCaller("hq", Role.ADMIN);
    String key = "stock/" + "A".repeat(RecordKey.MAX_KEY_BYTES - "stock/".length());

    admin.assertVerdict(
        "put_records", "'records':{'%s':{'available':1}}".formatted(key), "APPLIED");
    admin.assertVerdict("put_records", "'records':{'%s':null}".formatted(key), "APPLIED");
  }

  @Test
  void ownDeletionDoesNotSupersedeACount() throws Exception {
    FreightStore admin = cut.connectCaller("site", Role.ADMIN);
    admin.assertApplied("put_records", "'records':{'stock/A':null}");
    admin.assertApplied("count_stock", "'sku':'A','counted':7");
    headquarters.assertApplied("reserve_stock", "'sku':'A','reservation_id':'r','quantity':10");

    assertThat(store.commitWrites(admin))
        .containsExactly("APPLIED count_shortfall@site", "APPLIED");
    store.assertRecord("site", "stock/A", "{'available':7}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "receive_stock|'sku':'A','quantity':3",
        "release_stock|'reservation_id':'r'",
        "transfer_stock|'partition':'region','to_partition':'site','sku':'A','quantity':3"
      })
  void additionIsListedOnlyIfItsSiteHadNotSeenTheDeletion(String procedure, String arguments)
      throws Exception {
    store.assertApplied("receive_stock", "'partition':'region','sku':'A','quantity':10");
    store.assertApplied("reserve_stock", "'sku':'A','reservation_id':'r','quantity':3");
    Map<RecordKey, byte[]> initialRecords = new TreeMap<>(store.records);
    for (boolean hasSeenDeletion : new boolean[] {false, true}) {
      store.records.clear();
      store.records.putAll(initialRecords);
      FreightStore earlierSite = store.cutSite("site");
      headquarters.assertApplied("put_records", "'records':{'stock/A':null}");
      FreightStore site = hasSeenDeletion ? store.cutSite("site") : earlierSite;
      site.assertApplied(procedure, arguments);
      site.assertApplied("receive_stock", "'sku':'A','quantity':1");

      assertThat(store.commitWrites(site))
          .containsOnly(hasSeenDeletion ? "APPLIED" : "APPLIED concurrent_count@site");
      store.assertRecord("site", "stock/A", "{'available':4}");
    }
  }

  @Test
  void importBeyondTheLimitOfObservationsCommits() throws Exception {
    FreightStore admin = cut.connectCaller("site", Role.ADMIN);
    Map<String, Object> records = new TreeMap<>();
    for (int index = 0; index < 36_000; index++) {
      records.put("stock/" + index, Map.of("available", index));
    }
    admin.importRecords("site", records, /* isInline= */ false);
    assertThat(store.commitWrites(admin)).containsExactly("APPLIED");
    store.assertRecord("site", "stock/35999", "{'available':35999}");
  }

  @Test
  void importRepairsAQuantityThatAnEarlierReleaseStoredAsText() throws Exception {
    store.putRecord("site", "stock/A", "{'available':'10'}");
    headquarters.assertApplied("put_records", "'records':{'stock/A':{'available':10}}");
    store.assertRecord("site", "stock/A", "{'available':10}");
  }

  @Test
  void countAndWriteOnAChangedHoldingHaveNoRetry() {
    Catalog catalog = FreightPack.createCatalog(FreightStore.SITES);
    Procedure pick = catalog.getProcedure("pick_stock", 1).procedure();

    assertThat(catalog.getProcedure("count_stock", 1).procedure().refusesRetry("count_superseded"))
        .isTrue();
    assertThat(pick.refusesRetry("holding_changed")).isTrue();
    assertThat(pick.refusesRetry("unobserved")).isTrue();
    assertThat(pick.refusesRetry("unknown_reservation")).isFalse();
  }

  @Test
  void countCreatesAnAbsentRecord() throws Exception {
    store.assertApplied("count_stock", "'sku':'B','counted':2");
    store.assertRecord("site", "stock/B", "{'available':2}");
  }

  @Test
  void countNeverMakesStockNegative() throws Exception {
    cut.assertApplied("count_stock", "'sku':'A','counted':2");
    headquarters.assertApplied("reserve_stock", "'sku':'A','reservation_id':'r','quantity':6");
    assertThat(store.commitWrites(cut)).containsExactly("APPLIED count_shortfall@site");
    store.assertRecord("site", "stock/A", "{'available':0}");
  }
}
