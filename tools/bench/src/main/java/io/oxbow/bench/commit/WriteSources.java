package io.oxbow.bench.commit;

import io.oxbow.bench.workload.SiteWorkload;
import io.oxbow.bench.workload.WorkloadShape;
import io.oxbow.bench.workload.WorkloadWrite;
import io.oxbow.bench.workload.ZipfSampler;
import io.oxbow.checker.history.Operation;
import java.util.Base64;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Generates each site's writes, the same each time, so that the checker need not keep them. The
 * reservations are those of the PostgreSQL comparison: 1 to 5 units from an initial 1,000, with the
 * ranks of one fleet-wide distribution scattered over the sites. Thread-safe.
 */
final class WriteSources {
  private static final long INITIAL_STOCK = 1_000;
  private static final int MAX_QUANTITY = 5;
  private static final int SESSIONS_PER_SITE = 30;

  /** As many untimed reservations of other stock come first, so that members run compiled code. */
  private static final int MAX_WARM_UP_WRITES = 6_000_000;

  /** Exhausts the stock about halfway, so that the warm-up includes rejections. */
  private static final int WARM_UP_WRITES_PER_SKU = 600;

  /** Near the golden ratio of a million, which scatters neighbouring ranks. */
  private static final long RANK_MULTIPLIER = 618_033;

  /** The most writes of the workload that all backlog sites send before they are cut. */
  private static final int MAX_LOADED_WARM_UP_WRITES = 1_200_000;

  private static final int BACKLOG_WRITES_PER_WARM_UP_WRITE = 8;

  /**
   * A site's writes: those that create its records, and then the workload. A loaded store needs few
   * of the former, so the first {@code warmUpCount} of the latter are not timed.
   */
  record Source(
      Iterator<WorkloadWrite> initialWrites,
      Iterator<WorkloadWrite> laterWrites,
      int warmUpCount,
      int backlogCount) {
    WorkloadWrite nextWrite() {
      return initialWrites.hasNext() ? initialWrites.next() : laterWrites.next();
    }
  }

  private final CommitPlan plan;
  private final List<int[]> skusBySite;

  WriteSources(CommitPlan plan) {
    this.plan = plan;
    skusBySite =
        switch (plan.workload()) {
          case STANDARD, WAREHOUSE, MOVES -> List.of();
          case RESERVATIONS, COLD -> drawSkus(plan);
        };
  }

  /** Returns a site's writes from the start. Those of a live site never end. */
  Source openSource(int siteIndex) {
    if (siteIndex < skusBySite.size()) {
      return openReservations(siteIndex);
    }
    SiteWorkload workload = new SiteWorkload(plan.shape(), siteIndex);
    boolean isLive = siteIndex >= plan.siteCount();
    boolean isMoving = !isLive && plan.workload() == CommitPlan.Workload.MOVES;
    int backlogCount = isLive ? 0 : plan.writeCount() / plan.siteCount();
    boolean isLoaded = plan.shape().isWarehouse();
    int warmUpCount =
        isLoaded
            ? Math.min(
                backlogCount / BACKLOG_WRITES_PER_WARM_UP_WRITE,
                MAX_LOADED_WARM_UP_WRITES / plan.siteCount())
            : 0;
    return new Source(
        isLoaded ? workload.createWritesAfterLoad() : workload.createInitialWrites(),
        Stream.generate(isMoving ? workload::nextOwnMove : workload::nextWrite)
            .limit(isLive ? Long.MAX_VALUE : (long) warmUpCount + backlogCount)
            .iterator(),
        warmUpCount,
        backlogCount);
  }

  private Source openReservations(int siteIndex) {
    String partition = WorkloadShape.getSiteName(siteIndex);
    int firstSku = getFirstSku(siteIndex);
    int skuCount = getFirstSku(siteIndex + 1) - firstSku;
    int[] skus = skusBySite.get(siteIndex);
    SplittableRandom random = new SplittableRandom(plan.shape().seed() + siteIndex).split();
    List<String> sessions =
        IntStream.range(0, SESSIONS_PER_SITE).mapToObj(index -> partition + "-" + index).toList();
    long[] sequences = new long[SESSIONS_PER_SITE];
    int warmUpCount = Math.min(plan.writeCount(), MAX_WARM_UP_WRITES) / plan.siteCount();
    int warmUpSkuCount = Math.ceilDiv(warmUpCount, WARM_UP_WRITES_PER_SKU);
    int initialCount = warmUpSkuCount + warmUpCount + skuCount;
    IntFunction<Operation> createOperation =
        index -> {
          if (index < warmUpSkuCount) {
            return createReceipt(partition, "W" + index);
          }
          if (index < warmUpSkuCount + warmUpCount) {
            return createReservation(
                partition, "W" + random.nextInt(warmUpSkuCount), "W" + index, random);
          }
          int backlogIndex = index - initialCount;
          return backlogIndex < 0
              ? createReceipt(partition, formatSku(firstSku + skuCount + backlogIndex))
              : createReservation(
                  partition,
                  formatSku(skus[backlogIndex]),
                  Integer.toString(backlogIndex + 1),
                  random);
        };
    IntFunction<WorkloadWrite> createWrite =
        index -> {
          Operation operation = createOperation.apply(index);
          int session = random.nextInt(SESSIONS_PER_SITE);
          return new WorkloadWrite(
              session, sessions.get(session), ++sequences[session], operation, 0, false);
        };
    return new Source(
        IntStream.range(0, initialCount).mapToObj(createWrite).iterator(),
        IntStream.range(initialCount, initialCount + skus.length).mapToObj(createWrite).iterator(),
        0,
        skus.length);
  }

  private String formatSku(int skuIndex) {
    String sku = "S" + skuIndex;
    if (sku.length() >= plan.skuBytes()) {
      return sku;
    }
    byte[] padding = new byte[plan.skuBytes()];
    new SplittableRandom(skuIndex).nextBytes(padding);
    return (sku + "-" + Base64.getUrlEncoder().encodeToString(padding))
        .substring(0, plan.skuBytes());
  }

  private static Operation createReceipt(String partition, String sku) {
    return new Operation(
        "receive_stock", Map.of("partition", partition, "sku", sku, "quantity", INITIAL_STOCK));
  }

  private static Operation createReservation(
      String partition, String sku, String reservationId, SplittableRandom random) {
    long quantity = random.nextInt(1, MAX_QUANTITY + 1);
    return new Operation(
        "reserve_stock",
        Map.of(
            "partition",
            partition,
            "sku",
            sku,
            "reservation_id",
            reservationId,
            "quantity",
            quantity));
  }

  private int getFirstSku(int siteIndex) {
    return (int) Math.ceilDiv((long) siteIndex * plan.keyCount(), plan.siteCount());
  }

  private static List<int[]> drawSkus(CommitPlan plan) {
    List<IntStream.Builder> skus =
        Stream.generate(IntStream::builder).limit(plan.siteCount()).toList();
    SplittableRandom random = new SplittableRandom(plan.shape().seed());
    ZipfSampler ranks = new ZipfSampler(plan.keyCount());
    for (int index = 0; index < plan.writeCount(); index++) {
      long sku =
          plan.workload() == CommitPlan.Workload.COLD
              ? random.nextInt(plan.keyCount())
              : (ranks.nextRank(random) + 1) * RANK_MULTIPLIER % plan.keyCount();
      skus.get((int) (sku * plan.siteCount() / plan.keyCount())).add((int) sku);
    }
    return skus.stream().map(builder -> builder.build().toArray()).toList();
  }
}
