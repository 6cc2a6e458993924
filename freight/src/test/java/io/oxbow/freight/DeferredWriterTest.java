package io.oxbow.freight;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.record.PartitionSet;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Role;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts of a stock record that more sites change with deferred writes than the record lists. */
class DeferredWriterTest {
  private static final int SITE_COUNT = 16;
  private static final PartitionSet PARTITIONS = new PartitionSet(List.of("site"));
  private static final Catalog CATALOG =
      FreightPack.createCatalog(
          IntStream.range(0, SITE_COUNT)
              .mapToObj(DeferredWriterTest::formatSite)
              .map(name -> new SiteRecord(name, name, PARTITIONS, PARTITIONS, 0))
              .toList());

  private final FreightStore store = new FreightStore(CATALOG, new TreeMap<>(), "hq", Role.ADMIN);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countIsRejectedExactlyBehindADeferredWriteOfItsOwnSite(boolean isImport) throws Exception {
    Map<Boolean, Integer> roundCounts = new HashMap<>();
    Random random = new Random(1);
    for (int round = 0; round < 400; round++) {
      String sku = "A".repeat(random.nextBoolean() ? 1 : 128);
      for (int count = random.nextInt(10); count > 0; count--) {
        commitDeferredReceipt(random.nextInt(SITE_COUNT), sku);
      }
      int siteIndex = random.nextInt(SITE_COUNT);
      FreightStore counter = acceptCount(siteIndex, sku, isImport);
      boolean hasOwnWrite = false;
      int unseenCount = 1 + random.nextInt(14);
      for (int index = 0; index < unseenCount; index++) {
        int writerIndex = random.nextInt(SITE_COUNT);
        hasOwnWrite |= writerIndex == siteIndex;
        commitDeferredReceipt(writerIndex, sku);
      }
      long expectedUnits = hasOwnWrite ? readUnits(sku) : 100 + unseenCount;

      assertThat(store.commitWrites(counter))
          .as("round %d", round)
          .containsExactly(
              hasOwnWrite
                  ? "count_unobserved"
                  : "APPLIED concurrent_count@" + formatSite(siteIndex));
      assertThat(readUnits(sku)).as("round %d", round).isEqualTo(expectedUnits);
      assertThat(Values.fromJava(store.getRecord("site", "stock/" + sku))).hasSizeLessThan(180);
      roundCounts.merge(hasOwnWrite, 1, Integer::sum);
    }
    assertThat(roundCounts.values()).hasSize(2).allMatch(count -> count > 100);
    // An import drops the entries, so only counts let those of all sites accumulate.
    assertThat(store.records.keySet().stream().anyMatch(SplitRecords::isBodyKey))
        .isEqualTo(!isImport);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countIsRejectedIfTheRecordOfEarlierWritersIsDeletedOrOutdated(boolean isDeleted)
      throws Exception {
    RecordKey key = RecordKey.of("site", "defer~A");
    for (int index = 1; index <= 5; index++) {
      commitDeferredReceipt(index, "A");
    }
    byte[] outdated = store.records.get(key);
    assertThat(outdated).isNotNull();
    FreightStore counter = acceptCount(0, "A", /* isImport= */ false);
    for (int index = 0; index < SITE_COUNT; index++) {
      commitDeferredReceipt(index, "A");
    }
    store.records.compute(key, (_, _) -> isDeleted ? null : outdated);
    for (int index = 1; index < SITE_COUNT; index++) {
      commitDeferredReceipt(index, "A");
    }

    assertThat(store.commitWrites(counter)).containsExactly("count_unobserved");
  }

  /** Releases 0.3.0 to 0.5.0 replaced the entries without keeping them. */
  @Test
  void countIsRejectedBehindEntriesThatAnEarlierVersionDropped() throws Exception {
    FreightStore counter = acceptCount(0, "A", /* isImport= */ false);
    store.putRecord("site", "stock/A", "{'available':5,'deferred_writes':{'*':7}}");
    for (int index = 1; index < SITE_COUNT; index++) {
      commitDeferredReceipt(index, "A");
    }

    assertThat(store.commitWrites(counter)).containsExactly("count_unobserved");
  }

  @Test
  void largestDeferredOrderOfAFifthSiteCommits() throws Exception {
    List<String> skus = IntStream.range(0, 100).mapToObj("%0128d"::formatted).toList();
    for (String sku : skus) {
      for (int index = 1; index < SITE_COUNT; index++) {
        commitDeferredReceipt(index, sku);
      }
      commitDeferredReceipt(1, sku);
    }
    FreightStore site = store.cutSite(formatSite(0));
    site.deferCall(
        "reserve_order",
        "'reservation_id':'r','lines':"
            + skus.stream().map("{'sku':'%s','quantity':1}"::formatted).toList());

    assertThat(store.commitWrites(site)).containsExactly("APPLIED");
    assertThat(store.scanRecords("site", "stock/").values())
        .allMatch(stock -> ((Map<?, ?>) stock.get("deferred_writes")).size() == 1);
  }

  private FreightStore acceptCount(int siteIndex, String sku, boolean isImport) throws Exception {
    String site = formatSite(siteIndex);
    FreightStore counter = store.cutSite(site).connectCaller(site, Role.ADMIN);
    if (isImport) {
      counter.assertApplied("put_records", "'records':{'stock/" + sku + "':{'available':100}}");
    } else {
      counter.assertApplied("count_stock", "'sku':'" + sku + "','counted':100");
    }
    return counter;
  }

  private void commitDeferredReceipt(int siteIndex, String sku) throws Exception {
    FreightStore site = store.connectCaller(formatSite(siteIndex), Role.SCANNER);
    site.deferCall("receive_stock", "'sku':'" + sku + "','quantity':1");
    assertThat(store.commitWrites(site)).containsExactly("APPLIED");
  }

  /** The entries of all sites make a record that is stored as a head and a body. */
  private static String formatSite(int index) {
    return "site-%03d".formatted(index);
  }

  private long readUnits(String sku) {
    return (Long) store.getRecord("site", "stock/" + sku).get("available");
  }
}
