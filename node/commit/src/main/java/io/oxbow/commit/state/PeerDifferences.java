package io.oxbow.commit.state;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.digest.DigestAuditor;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.runtime.Metrics;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Handles a record on which this member and another differ. Either may be the faulty one, so every
 * member compares the record with the group, and those that differ from a majority stop.
 * Thread-safe.
 */
public final class PeerDifferences {
  private static final Logger LOG = LoggerFactory.getLogger(PeerDifferences.class);

  private final Metrics.Counter differences;

  /** Null while the member starts, and in a replay. */
  private volatile @Nullable DigestAuditor auditor;

  PeerDifferences(Metrics metrics) {
    differences =
        metrics.getCounter(
            "commit_peer_differences",
            "Hints and supplied batches that contradicted this member's records");
  }

  public void setAuditor(DigestAuditor auditor) {
    this.auditor = auditor;
  }

  public void reportDifference(RecordKey key, String peerName) {
    differences.increment();
    LOG.error("{} and this member differ on the record {}", peerName, key);
    DigestAuditor current = auditor;
    if (current != null) {
      current.reportRange(KeyRange.ALL_RECORDS.startAt(key).endAt(key));
    }
  }

  /** Completes once the votes on the ranges that are suspected now have ended. */
  public CompletableFuture<Void> awaitVotes() {
    DigestAuditor current = auditor;
    return current == null ? CompletableFuture.completedFuture(null) : current.awaitVotes();
  }
}
