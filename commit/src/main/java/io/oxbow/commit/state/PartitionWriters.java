package io.oxbow.commit.state;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Prototype: for each partition, the CSN since which one replica set alone has used it, with the
 * predicted outcomes. That set's tentative view of the partition then equals the committed state.
 * The executor loop records, and any thread may ask.
 */
public final class PartitionWriters {
  private record Tenure(String replicaSet, long startCsn) {}

  private final Map<String, Tenure> tenures = new ConcurrentHashMap<>();
  private volatile long unknownThroughCsn;

  /** Notes that this member did not execute the writes through {@code csn}. */
  public void recordUnknownWrites(long csn) {
    unknownThroughCsn = csn;
  }

  public void recordAccess(String partition, String replicaSet, long csn, boolean mispredicted) {
    Tenure tenure = tenures.get(partition);
    if (mispredicted || tenure == null || !tenure.replicaSet().equals(replicaSet)) {
      long startCsn = mispredicted ? csn : tenure == null ? 0 : csn - 1;
      tenures.put(partition, new Tenure(replicaSet, startCsn));
    }
  }

  public boolean isExclusiveSince(String partition, String replicaSet, long baseCsn) {
    Tenure tenure = tenures.get(partition);
    return unknownThroughCsn <= baseCsn
        && (tenure == null
            || (tenure.replicaSet().equals(replicaSet) && tenure.startCsn() <= baseCsn));
  }
}
