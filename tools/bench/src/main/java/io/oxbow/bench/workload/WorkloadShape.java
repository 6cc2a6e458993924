package io.oxbow.bench.workload;

import java.util.Locale;
import java.util.SplittableRandom;

/**
 * The sizes of a workload, and the names of its sites and partitions, which are those of a local
 * cluster. Site indexes start at 0.
 *
 * @param sharedRecordCount pallets, and also SKUs, in each regional partition and in {@code global}
 * @param sharedRatio the fraction of writes that go to a regional partition or to {@code global}
 * @param isWarehouse whether records and ids are large, and writes span partitions; see {@link
 *     SiteWorkload}
 * @param recordSeed decides the initial records, and {@code seed} the writes
 * @param bodyShare the fraction of a warehouse's pallets that have {@link PalletDetails}
 */
public record WorkloadShape(
    long seed,
    int siteCount,
    int sessionsPerSite,
    int palletsPerSite,
    int skusPerSite,
    int sharedRecordCount,
    double sharedRatio,
    boolean isWarehouse,
    long recordSeed,
    double bodyShare) {
  public static final String GLOBAL_PARTITION = "global";
  static final int SITES_PER_REGION = 10;
  private static final double BUSIEST_SITE_FACTOR = 8;

  public WorkloadShape {
    if (siteCount < 1 || sessionsPerSite < 1 || skusPerSite < 1 || sharedRecordCount < 1) {
      throw new IllegalArgumentException(
          "siteCount, sessionsPerSite, skusPerSite and sharedRecordCount must be positive");
    }
    if (palletsPerSite < 2) {
      throw new IllegalArgumentException("palletsPerSite is " + palletsPerSite + ", minimum 2");
    }
    if (!(bodyShare >= 0 && bodyShare <= 1)) {
      throw new IllegalArgumentException("bodyShare is " + bodyShare + ", expected 0 to 1");
    }
  }

  public static WorkloadShape createStandard(long seed, int siteCount) {
    return new WorkloadShape(seed, siteCount, 30, 2_000, 1_000, 200, 0.05, false, seed, 0);
  }

  public static WorkloadShape createWarehouse(long seed, int siteCount, int palletsPerSite) {
    return new WorkloadShape(
        seed,
        siteCount,
        30,
        palletsPerSite,
        Math.max(1, palletsPerSite / 10),
        200,
        0.05,
        true,
        seed,
        1);
  }

  public WorkloadShape withRecords(long recordSeed, double bodyShare) {
    return new WorkloadShape(
        seed,
        siteCount,
        sessionsPerSite,
        palletsPerSite,
        skusPerSite,
        sharedRecordCount,
        sharedRatio,
        isWarehouse,
        recordSeed,
        bodyShare);
  }

  /** Returns whether the pallet has {@link PalletDetails}, in whichever partition it is. */
  public boolean hasBody(String palletId) {
    return new SplittableRandom(~(long) palletId.hashCode()).nextDouble() < bodyShare;
  }

  /** Returns a site's name, which is also the name of its own partition. */
  public static String getSiteName(int siteIndex) {
    return String.format(Locale.ROOT, "site-%03d", siteIndex + 1);
  }

  public static String getRegionName(int siteIndex) {
    return String.format(Locale.ROOT, "region-%02d", siteIndex / SITES_PER_REGION + 1);
  }

  /**
   * Returns a site's write rate as a multiple of the mean. Site 0 has 8 times the mean, or two
   * thirds of all writes if there are fewer than 12 sites. The others decline linearly from 1.5 to
   * 0.5 times an equal share of the rest.
   */
  public double getRateFactor(int siteIndex) {
    if (siteCount == 1) {
      return 1;
    }
    double busiestFactor = Math.min(BUSIEST_SITE_FACTOR, siteCount * 2.0 / 3);
    if (siteIndex == 0) {
      return busiestFactor;
    }
    double equalShare = (siteCount - busiestFactor) / (siteCount - 1);
    return equalShare * (1.5 - (siteIndex - 0.5) / (siteCount - 1));
  }
}
