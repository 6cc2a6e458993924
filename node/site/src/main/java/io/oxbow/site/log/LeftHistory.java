package io.oxbow.site.log;

import io.oxbow.engine.Histories;
import io.oxbow.engine.RestoreRecord;
import io.oxbow.engine.Restores;
import io.oxbow.engine.Stamp;
import io.oxbow.engine.VersionVector;
import io.oxbow.replication.Vectors;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A history that a node of the site left for a restored one, at {@code csn}.
 *
 * @param vector covers the entries that had committed in it, or in a history left earlier
 * @param keptVector the part of {@code vector} that a later history is known to hold
 * @param reportedHistoryId the history to which the node reported the entries, or 0
 * @param minFollowedCsn that of the {@link HistoryRelease} after the report, or 0
 */
record LeftHistory(
    long historyId,
    long csn,
    VersionVector vector,
    VersionVector keptVector,
    long reportedHistoryId,
    long minFollowedCsn) {
  static LeftHistory read(ByteReader input) {
    return new LeftHistory(
        input.readLong(),
        input.readVarint(),
        Vectors.readVector(input),
        Vectors.readVector(input),
        input.readLong(),
        input.readVarint());
  }

  void write(ByteWriter output) {
    output.writeLong(historyId);
    output.writeVarint(csn);
    Vectors.writeVector(output, vector);
    Vectors.writeVector(output, keptVector);
    output.writeLong(reportedHistoryId);
    output.writeVarint(minFollowedCsn);
  }

  boolean isReported() {
    return reportedHistoryId != 0;
  }

  boolean abandonsEntry(Stamp stamp) {
    return !isReported() && vector.covers(stamp) && !keptVector.covers(stamp);
  }

  /** Returns a copy without a report, which also keeps the entries of {@code kept}. */
  LeftHistory abandonExcept(VersionVector kept) {
    return new LeftHistory(historyId, csn, vector, keptVector.merge(kept), 0, 0);
  }

  /** Returns the restore at which the history of {@code restores} departs from this one. */
  @Nullable RestoreRecord findFork(Restores restores) {
    return restores.listRecords().stream().filter(this::precedesRestore).findFirst().orElse(null);
  }

  boolean precedesRestore(RestoreRecord restore) {
    return restore.generation() >= Histories.getGeneration(csn)
        && restore.historyId() != historyId
        && Histories.haveCommonAncestor(restore.historyId(), historyId);
  }

  /** Returns whether the history of {@code restores} holds the replay of the node's report. */
  boolean isReplayedIn(Restores restores) {
    return restores.findFork(minFollowedCsn) == null
        && restores.listRecords().stream()
            .anyMatch(restore -> restore.historyId() == reportedHistoryId && restore.authorized());
  }
}
