package io.oxbow.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.LostCatalogChanges;
import io.oxbow.engine.catalog.LostCatalogChanges.Status;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.engine.catalog.Restores;
import io.oxbow.fleet.RevocationLog;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Compares a key directory's {@link RevocationLog} with the catalog of a restored history. */
final class LoggedRevocations {
  private LoggedRevocations() {}

  /**
   * Adds each lost entry to the gap report's {@code changes}, unless a site has reported a later or
   * blocking change of its record. One blocks only the first confirmation after its loss.
   *
   * @param entries in the order of their CSNs
   */
  static void addLostChanges(
      ArrayNode changes, List<RevocationLog.Entry> entries, Catalog catalog) {
    Restores restores = catalog.getRestores();
    Map<String, RevocationLog.Entry> lostByKey = new TreeMap<>();
    for (RevocationLog.Entry entry : entries) {
      if (!restores.containsCsn(entry.csn())) {
        lostByKey.merge(entry.key(), entry, LoggedRevocations::combineEntries);
      } else if (lostByKey.containsKey(entry.key())
          && isReinstatement(entry) != isReinstatement(lostByKey.get(entry.key()))) {
        lostByKey.remove(entry.key());
      }
    }
    Map<String, JsonNode> changesByKey = new HashMap<>();
    changes.forEach(change -> changesByKey.put(change.path("key").asText(), change));
    for (RevocationLog.Entry lost : lostByKey.values()) {
      JsonNode reported = changesByKey.get(lost.key());
      if (reported == null
          || (reported.path("csn").asLong() < lost.csn()
              && !reported.path("blocking").asBoolean())) {
        Status status = getStatus(lost, catalog);
        boolean isBlocking = status.blocksResubmission() && isInLatestGap(lost.csn(), restores);
        changesByKey.put(
            lost.key(),
            changes
                .objectNode()
                .put("key", lost.key())
                .put("csn", lost.csn())
                .put("is_deletion", isReinstatement(lost))
                .put("status", status.name().toLowerCase(Locale.ROOT))
                .put("blocking", isBlocking));
      }
    }
    changes
        .removeAll()
        .addAll(
            changesByKey.values().stream()
                .sorted(
                    Comparator.comparingLong((JsonNode change) -> change.path("csn").asLong())
                        .thenComparing(change -> change.path("key").asText()))
                .toList());
  }

  /** An unconfirmed gap extends across later restores and overrides. */
  private static boolean isInLatestGap(long lostCsn, Restores restores) {
    RestoreRecord latest = restores.findLatest();
    return restores.listRecords().stream()
        .filter(restore -> restore.getStartCsn() > lostCsn && !restore.equals(latest))
        .noneMatch(restore -> restore.authorized() && !restore.isExact());
  }

  /** A repeated revocation keeps the options of the earlier one. */
  private static RevocationLog.Entry combineEntries(
      RevocationLog.Entry earlier, RevocationLog.Entry later) {
    Long earlierMillis = earlier.firstRejectedMillis();
    Long laterMillis = later.firstRejectedMillis();
    return earlierMillis == null || laterMillis == null
        ? later
        : new RevocationLog.Entry(later.key(), later.csn(), Math.min(earlierMillis, laterMillis));
  }

  private static Status getStatus(RevocationLog.Entry lost, Catalog catalog) {
    Long firstRejectedMillis = lost.firstRejectedMillis();
    if (firstRejectedMillis != null) {
      return LostCatalogChanges.getRevocationStatus(catalog, lost.key(), firstRejectedMillis);
    }
    return catalog.findRevocation(lost.key()) == null ? Status.REPEATED : Status.MISSING;
  }

  private static boolean isReinstatement(RevocationLog.Entry entry) {
    return entry.firstRejectedMillis() == null;
  }
}
