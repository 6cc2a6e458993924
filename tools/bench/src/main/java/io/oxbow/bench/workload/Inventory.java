package io.oxbow.bench.workload;

import java.math.BigInteger;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/** The pallet ids and SKUs of one partition, by Zipf rank. Every site derives the same ones. */
final class Inventory {
  private static final int ID_SPACE = 10_000_000;

  /**
   * Coprime with {@link #ID_SPACE}, so ranks map to distinct ids that are scattered in key order.
   */
  private static final long ID_STRIDE = 6_180_339;

  private static final long INVERSE_ID_STRIDE =
      BigInteger.valueOf(ID_STRIDE).modInverse(BigInteger.valueOf(ID_SPACE)).longValue();

  private static final String SKU_PREFIX = "A";
  private static final Pattern SKU = Pattern.compile(SKU_PREFIX + "\\d{7}");

  private final WorkloadShape shape;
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
    SplittableRandom random = new SplittableRandom(shape.recordSeed() ^ partition.hashCode());
    this.shape = shape;
    this.partition = partition;
    this.isWarehouse = shape.isWarehouse();
    // A pallet's id is unique in the fleet, and the ranges of two partitions can overlap.
    this.palletPrefix = palletPrefix + partition.charAt(0) + partition.replaceAll("\\D", "");
    this.palletCount = palletCount;
    this.skuCount = skuCount;
    this.palletOffset =
        isWarehouse
            ? Math.floorMod(
                random.nextLong() + ((long) palletPrefix.hashCode() << 32),
                Barcodes.SERIAL_COUNT - Integer.MAX_VALUE)
            : random.nextInt(ID_SPACE);
    // Warehouses transfer stock between partitions, so all of them have the same products.
    this.skuOffset =
        isWarehouse ? Math.floorMod(shape.recordSeed(), ID_SPACE) : random.nextInt(ID_SPACE);
    this.palletSampler = new ZipfSampler(palletCount);
    this.skuSampler = new ZipfSampler(skuCount);
  }

  String getPartition() {
    return partition;
  }

  String getCreationProcedure(int rank) {
    return shape.hasBody(getPalletId(rank)) ? PalletDetails.PROCEDURE : "create_pallet";
  }

  int getPalletCount() {
    return palletCount;
  }

  int getSkuCount() {
    return skuCount;
  }

  String getPalletId(int rank) {
    return isWarehouse
        ? Barcodes.formatSerial(palletOffset + rank)
        : formatId(palletPrefix, palletOffset, rank);
  }

  String getSku(int rank) {
    return formatId(SKU_PREFIX, skuOffset, rank);
  }

  /** Returns the rank of a warehouse's pallet, or -1 if the inventory lacks it. */
  int findPalletRank(String palletId) {
    long rank = Barcodes.parseSerial(palletId) - palletOffset;
    return rank >= 0 && rank < palletCount ? (int) rank : -1;
  }

  boolean hasSku(String sku) {
    return SKU.matcher(sku).matches()
        && Math.floorMod(
                (Long.parseLong(sku.substring(SKU_PREFIX.length())) - skuOffset)
                    * INVERSE_ID_STRIDE,
                ID_SPACE)
            < skuCount;
  }

  /** Returns the index of the location at which a pallet is created. */
  int getInitialLocationIndex(int rank) {
    return new SplittableRandom(palletOffset + rank).nextInt(PalletWorkload.LOCATIONS.size());
  }

  static Inventory createForSite(WorkloadShape shape, String site, String palletPrefix) {
    return new Inventory(shape, site, palletPrefix, shape.palletsPerSite(), shape.skusPerSite());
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
