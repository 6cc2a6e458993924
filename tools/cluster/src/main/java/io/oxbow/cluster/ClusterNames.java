package io.oxbow.cluster;

import io.oxbow.server.config.Topology;
import java.util.Locale;

/** The names that a local cluster gives to its sites and partitions. Numbers start at 1. */
public final class ClusterNames {
  /** The site of the commit nodes. */
  public static final String HEADQUARTERS = "hq";

  /** The site of the witnesses. */
  public static final String WITNESSES = Topology.WITNESS_SITE;

  /** The partition that every site holds. */
  public static final String GLOBAL_PARTITION = "global";

  private static final int SITES_PER_REGION = 10;

  private ClusterNames() {}

  /** Returns the name of a site, which is also the name of its own partition. */
  public static String getSiteName(int siteNumber) {
    return String.format(Locale.ROOT, "site-%03d", siteNumber);
  }

  /** Returns the regional partition of a site. */
  public static String getRegionName(int siteNumber) {
    return String.format(Locale.ROOT, "region-%02d", (siteNumber - 1) / SITES_PER_REGION + 1);
  }
}
