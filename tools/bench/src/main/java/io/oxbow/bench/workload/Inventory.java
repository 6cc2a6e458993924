package io.oxbow.bench.workload;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The pallet ids and SKUs of one partition, by Zipf rank. Every site derives the same ones. */
final class Inventory {
  private static final int ID_SPACE = 10_000_000;

  /**
   * Coprime with {@link #ID_SPACE}, so ranks map to distinct ids that are scattered in key order.
   */
  private static final long ID_STRIDE = 6_180_339;

  private static final long MIN_BARCODE = 100_000_000_000_000_000L;

  private final String partition;
  private final boolean isWarehouse;
  private final String palletPrefix;
  private final int palletCount;
  private final int skuCount;
  private final long palletOffset;
  private final long skuOffset;
  private final ZipfSampler palletSampler;
  private final ZipfSampler skuSampler;

  Inventory(
      WorkloadShape shape, String partition, String palletPrefix, int palletCount, int skuCount) {
    SplittableRandom random = new SplittableRandom(shape.seed() ^ partition.hashCode());
    this.partition = partition;
    this.isWarehouse = shape.isWarehouse();
    this.palletPrefix = palletPrefix;
    this.palletCount = palletCount;
    this.skuCount = skuCount;
    this.palletOffset =
        isWarehouse
            ? random.nextLong() + ((long) palletPrefix.hashCode() << 32)
            : random.nextInt(ID_SPACE);
    // Warehouses transfer stock between partitions, so all of them have the same products.
    this.skuOffset = isWarehouse ? Math.floorMod(shape.seed(), ID_SPACE) : random.nextInt(ID_SPACE);
    this.palletSampler = new ZipfSampler(palletCount);
    this.skuSampler = new ZipfSampler(skuCount);
  }

  String getPartition() {
    return partition;
  }

  String getCreationProcedure() {
    return isWarehouse ? PalletDetails.PROCEDURE : "create_pallet";
  }

  int getPalletCount() {
    return palletCount;
  }

  int getSkuCount() {
    return skuCount;
  }

  String getPalletId(int rank) {
    return isWarehouse
        ? Long.toString(
            new SplittableRandom(palletOffset + rank).nextLong(MIN_BARCODE, 10 * MIN_BARCODE))
        : formatId(palletPrefix, palletOffset, rank);
  }

  String getSku(int rank) {
    return formatId("A", skuOffset, rank);
  }

  int nextPalletRank(RandomGenerator random) {
    return isWarehouse && random.nextBoolean()
        ? random.nextInt(palletCount)
        : palletSampler.nextRank(random);
  }

  String nextSku(RandomGenerator random) {
    return getSku(
        isWarehouse && random.nextBoolean()
            ? random.nextInt(skuCount)
            : skuSampler.nextRank(random));
  }

  private static String formatId(String prefix, long offset, int rank) {
    return prefix + Long.toString(ID_SPACE + (offset + rank * ID_STRIDE) % ID_SPACE).substring(1);
  }
}
