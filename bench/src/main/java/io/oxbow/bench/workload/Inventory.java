package io.oxbow.bench.workload;

import java.util.Locale;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The pallet ids and SKUs of one partition, by Zipf rank. Every site derives the same ones. */
final class Inventory {
  private static final int ID_SPACE = 10_000_000;

  /**
   * Coprime with {@link #ID_SPACE}, so ranks map to distinct ids that are scattered in key order.
   */
  private static final long ID_STRIDE = 6_180_339;

  private final String partition;
  private final String[] palletIds;
  private final String[] skus;
  private final ZipfSampler palletSampler;
  private final ZipfSampler skuSampler;

  Inventory(long seed, String partition, String palletPrefix, int palletCount, int skuCount) {
    SplittableRandom random = new SplittableRandom(seed ^ partition.hashCode());
    this.partition = partition;
    this.palletIds = createIds(palletPrefix, palletCount, random.nextInt(ID_SPACE));
    this.skus = createIds("A", skuCount, random.nextInt(ID_SPACE));
    this.palletSampler = new ZipfSampler(palletCount);
    this.skuSampler = new ZipfSampler(skuCount);
  }

  String getPartition() {
    return partition;
  }

  int getPalletCount() {
    return palletIds.length;
  }

  int getSkuCount() {
    return skus.length;
  }

  String getPalletId(int rank) {
    return palletIds[rank];
  }

  String getSku(int rank) {
    return skus[rank];
  }

  int nextPalletRank(RandomGenerator random) {
    return palletSampler.nextRank(random);
  }

  String nextSku(RandomGenerator random) {
    return skus[skuSampler.nextRank(random)];
  }

  private static String[] createIds(String prefix, int count, int offset) {
    String[] ids = new String[count];
    for (int rank = 0; rank < count; rank++) {
      ids[rank] =
          String.format(Locale.ROOT, "%s%07d", prefix, (offset + rank * ID_STRIDE) % ID_SPACE);
    }
    return ids;
  }
}
