package io.oxbow.freight;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.oxbow.engine.record.Execution;
import io.oxbow.engine.transaction.AuditRunner;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.WriteRequest;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Site a has the title of P. Site b owns its partition, and site c does not. */
final class DuplicatePalletTest {
  private static final String PALLET = "'pallet_id':'P','location':'bay','partition':";
  private static final String LEG =
      "'pallet_id':'P','shipment_id':'T','transit_partition':'transit'";

  private final FreightStore admin =
      new FreightStore(FreightPack.createCatalog(List.of()), new TreeMap<>(), "hq", Role.ADMIN);

  @BeforeEach
  void createPallet() throws Exception {
    for (String site : List.of("a", "b", "c")) {
      List<String> partitions = List.of(site, "transit");
      admin.executeRequest(
          WriteRequest.createCall(
              "setup",
              1,
              "put_site",
              Map.of(
                  "site", site,
                  "subscriptions", partitions,
                  "writable_partitions", partitions,
                  "owned_partitions", site.equals("b") ? List.of(site) : List.of())));
    }
    admin.connectCaller("a", Role.SCANNER).assertApplied("create_pallet", PALLET + "'a'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"record", "leg", "title"})
  void creationIsRejectedWhereverTheTitleIs(String form) throws Exception {
    if (form.equals("title")) {
      admin.assertApplied("receive_pallet", LEG + ",'partition':'transit','location':'bay'");
    }
    if (!form.equals("record")) {
      admin.assertApplied("ship_pallet", LEG + ",'partition':'a','to_partition':'transit'");
    }

    assertThat(commitCreation("c")).isEqualTo("already_exists");
    admin.assertVerdict("create_pallet", PALLET + "'c'", "already_exists");
  }

  @Test
  void creationOfAnOwnerStandsAndIsListedAtBothSites() throws Exception {
    assertThat(commitCreation("b")).isEqualTo("APPLIED duplicate_pallet@b duplicate_pallet@a");
  }

  /** A site's token sees the key of a cause only if it may read the cause's partition. */
  @Test
  void causeOfEachSiteNamesThePartitionOfThatSite() throws Exception {
    FreightStore cut = new FreightStore(admin.getCatalog(), new TreeMap<>(), "b", Role.SCANNER);
    cut.assertApplied("create_pallet", PALLET + "'b'");

    assertThat(admin.commitExecutions(cut).getFirst().getCauses())
        .extracting(
            cause -> cause.replicaSet(), cause -> Values.toJavaMap(cause.reason()).get("details"))
        .containsExactly(
            tuple("b", Map.of("partition", "b", "key", "pallet/P", "other_partition", "a")),
            tuple("a", Map.of("partition", "a", "key", "pallet/P", "other_partition", "b")));
  }

  @Test
  void deferredCopyOfAnOwnersCreationStandsToo() throws Exception {
    FreightStore lagging = admin.cutSite("b");
    lagging.deferCall("create_pallet", PALLET + "'b'");

    assertThat(admin.commitWrites(lagging))
        .containsExactly("APPLIED duplicate_pallet@b duplicate_pallet@a");
  }

  @Test
  void importIsListed() throws Exception {
    admin.assertVerdict(
        "put_records",
        "'partition':'c','records':{'pallet/P':{'location':'bay'}}",
        "APPLIED duplicate_pallet@hq duplicate_pallet@a");
  }

  @Test
  void provisionalPalletAndMovedTitleAreNoDuplicates() throws Exception {
    admin.assertVerdict("receive_pallet", LEG + ",'partition':'c','location':'bay'", "APPLIED");
    admin.assertVerdict(
        "move_pallet",
        "'partition':'a','pallet_id':'P','from':'bay','to':'bay','to_partition':'transit'",
        "APPLIED");
  }

  @Test
  void idIsFreeOnceItsPalletIsDeleted() throws Exception {
    admin.assertApplied("put_records", "'partition':'a','records':{'pallet/P':null}");

    assertThat(admin.scanRecords(AuditRunner.PARTITION, "")).isEmpty();
    assertThat(commitCreation("c")).isEqualTo("APPLIED");
  }

  @Test
  void auditFindsPalletsThatAnEarlierReleaseStored() throws Exception {
    admin.putRecord("b", "pallet/P", "{'location':'bay','holder':null}");
    admin.putRecord("b", "pallet/Q", "{'location':'bay','holder':null}");

    admin.assertVerdict(
        "audit_pallets",
        "'partition':'b','pallet_ids':['P','Q']",
        "APPLIED duplicate_pallet@b duplicate_pallet@a");
    admin.assertVerdict(
        "create_pallet", "'pallet_id':'Q','location':'bay','partition':'c'", "already_exists");
  }

  @ParameterizedTest
  @CsvSource({
    "transit, '', 1, APPLIED",
    "transit, '', 2, APPLIED duplicate_pallet@hq",
    "c, transit, 1, APPLIED duplicate_pallet@hq"
  })
  void auditFindsDuplicatesThatAreAllInTransit(
      String partition, String earlierPartition, int legCount, String expected) throws Exception {
    String leg = "{'shipment_id':'T','partition':'a','to_partition':'b','pallet':{}}";
    if (!earlierPartition.isEmpty()) {
      admin.putRecord(earlierPartition, "handover/Q", "{'shipments':[" + leg + "]}");
      admin.assertVerdict(
          "audit_pallets", "'pallet_ids':['Q'],'partition':'" + earlierPartition + "'", "APPLIED");
    }
    admin.putRecord(
        partition, "handover/Q", "{'shipments':" + Collections.nCopies(legCount, leg) + "}");

    for (int run = 0; run < 2; run++) {
      admin.assertVerdict(
          "audit_pallets", "'pallet_ids':['Q'],'partition':'" + partition + "'", expected);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'put':{'partition':'partition','key':'key','value':{}}",
        "'let':{'quotient':'1 / (size(key) - size(key))'}"
      })
  void faultyAuditListsAWriteAndChangesNothing(String step) throws Exception {
    admin.executeRequest(
        WriteRequest.createCall(
            "setup",
            1,
            "register_procedure",
            Map.of(
                "definition",
                FreightStore.parseJson(
                    "{'name':'faulty','rule':{'prefix':'stock/','audit':{}},"
                        + "'parameters':{'partition':'string','key':'string'},'update':[{"
                        + step
                        + "}]}"))));

    Execution execution = admin.execute("receive_stock", "'partition':'a','sku':'A','quantity':1");

    assertThat(FreightStore.formatWithCauses(execution)).isEqualTo("APPLIED [audit_failed]");
    admin.assertRecord("a", "stock/A", "{'available':1}");
  }

  /** The site's node does not know the other partitions. */
  private String commitCreation(String site) throws Exception {
    FreightStore cut = new FreightStore(admin.getCatalog(), new TreeMap<>(), site, Role.SCANNER);
    cut.assertApplied("create_pallet", PALLET + "'" + site + "'");
    return admin.commitWrites(cut).getFirst();
  }
}
