package io.oxbow.commit.feed;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.SiteRecord;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The CSNs that each partition's subscribers have acknowledged. It is immutable. */
final class SubscriberCsns {
  private static final long UNKNOWN_CSN = -1;

  private final Map<String, NavigableSet<Long>> csnsByPartition = new TreeMap<>();
  private final long tombstoneHorizon;

  SubscriberCsns(Catalog catalog, Map<String, Long> csnsBySite, long tombstoneHorizon) {
    this.tombstoneHorizon = tombstoneHorizon;
    for (SiteRecord site : catalog.getSites()) {
      for (String partition : site.getHeldPartitions()) {
        csnsByPartition
            .computeIfAbsent(partition, _ -> new TreeSet<>())
            .add(csnsBySite.getOrDefault(site.name(), UNKNOWN_CSN));
      }
    }
  }

  Set<String> getPartitions() {
    return csnsByPartition.keySet();
  }

  /**
   * Returns the lowest CSN of a subscriber that the changes after {@code startCsn} can serve, or
   * {@link Long#MAX_VALUE}. A site of which no member has heard since it started may be at any CSN.
   */
  long findLowestCsn(String partition, long startCsn) {
    NavigableSet<Long> csns = Objects.requireNonNull(csnsByPartition.get(partition));
    long minimumCsn = Math.max(startCsn, tombstoneHorizon);
    return csns.contains(UNKNOWN_CSN)
        ? minimumCsn
        : Objects.requireNonNullElse(csns.ceiling(minimumCsn), Long.MAX_VALUE);
  }
}
