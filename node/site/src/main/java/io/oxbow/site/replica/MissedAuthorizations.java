package io.oxbow.site.replica;

import io.oxbow.engine.Histories;
import io.oxbow.engine.RestoreRecord;
import io.oxbow.engine.Restores;
import io.oxbow.engine.Stamp;
import io.oxbow.engine.Write;
import io.oxbow.replication.KnownRestores;
import io.oxbow.replication.wire.GivenUpRange;
import io.oxbow.replication.wire.Position;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the commits that an admin gave up while this node was cut off or retired, also if the
 * restored history lacks that authorization. The node loses their CSNs when it follows the history,
 * so it collects their stamps for its later reports. It has the owner of its {@link ReportScan}.
 */
final class MissedAuthorizations {
  /** Every commit of this node after this CSN was given up, if {@link #isForkInOwnHistory}. */
  private final long lastKeptCsn;

  /** If false, a recovery has given later CSNs to the writes that the authorization kept. */
  private final boolean isForkInOwnHistory;

  private final boolean holdsKeptCommits;
  private final Map<Long, List<GivenUpRange>> storedRangesByOrigin;
  private final Map<Long, GivenUpRange> exactRangesByOrigin = new TreeMap<>();
  private final Map<Long, GivenUpRange> conditionalRangesByOrigin = new TreeMap<>();

  /**
   * Creates the filter of one report.
   *
   * @param restores those of the restored history
   * @param ownRestores those of the node's history
   * @param isLost whether the restored history lacks a CSN, and may recover its commit
   */
  MissedAuthorizations(
      KnownRestores known,
      Restores restores,
      Restores ownRestores,
      Position own,
      LongPredicate isLost) {
    List<RestoreRecord> missed =
        Stream.concat(
                known.restores().stream().map(KnownRestores.Restore::record),
                restores.listRecords().stream())
            .filter(restore -> restore.getStartCsn() > own.getCsn())
            .filter(
                restore -> Histories.haveCommonAncestor(restore.historyId(), own.getHistoryId()))
            .toList();
    lastKeptCsn =
        missed.stream()
            .filter(RestoreRecord::abandonsLostWrites)
            .mapToLong(authorization -> computeLastKeptCsn(authorization, missed))
            .filter(csn -> csn < own.getCsn())
            .min()
            .orElse(Long.MAX_VALUE);
    isForkInOwnHistory = ownRestores.findFork(lastKeptCsn) == null;
    holdsKeptCommits = lastKeptCsn != Long.MAX_VALUE && !isLost.test(lastKeptCsn);
    storedRangesByOrigin =
        known.givenUpRanges().stream()
            .filter(range -> range.getHeldCsn() == 0 || !isLost.test(range.getHeldCsn()))
            .collect(Collectors.groupingBy(GivenUpRange::getOriginId));
  }

  /** A later restore from a backup of the given-up commits brings those back. */
  private static long computeLastKeptCsn(RestoreRecord authorization, List<RestoreRecord> missed) {
    return missed.stream()
        .filter(restore -> restore.generation() > authorization.generation())
        .mapToLong(RestoreRecord::forkCsn)
        .filter(forkCsn -> forkCsn < authorization.getStartCsn())
        .reduce(authorization.forkCsn(), Math::max);
  }

  boolean isGivenUp(long csn) {
    return csn > lastKeptCsn;
  }

  /** Returns whether {@code write}, which committed at {@code csn}, needs no report. */
  boolean isOmitted(Write write, long csn) {
    return isGivenUp(csn) && (isForkInOwnHistory || followsFork(write) || holdsKeptCommits);
  }

  /** Records a committed write for which {@link #isOmitted} holds. */
  void addWrite(Stamp stamp, Write write) {
    addWrite(stamp, isForkInOwnHistory || followsFork(write));
  }

  private void addWrite(Stamp stamp, boolean isExact) {
    extendRange(
        isExact ? exactRangesByOrigin : conditionalRangesByOrigin,
        stamp,
        isExact ? 0 : lastKeptCsn);
  }

  private boolean followsFork(Write write) {
    return write.getAcceptedCsn() >= lastKeptCsn;
  }

  /** Returns whether a committed write without a verdict needs no report, and records that. */
  boolean tryOmitWrite(Stamp stamp, Write write) {
    if (followsFork(write) || holdsKeptCommits) {
      addWrite(stamp, followsFork(write));
      return true;
    }
    return storedRangesByOrigin.getOrDefault(stamp.originId(), List.of()).stream()
        .anyMatch(
            range ->
                stamp.compareTo(getFirstStamp(range)) >= 0
                    && stamp.timestamp() <= range.getLastTimestamp());
  }

  /** Returns the ranges of the recorded writes. */
  KnownRestores collectRanges() {
    return new KnownRestores(
        List.of(),
        List.of(),
        Stream.of(exactRangesByOrigin.values(), conditionalRangesByOrigin.values())
            .flatMap(Collection::stream)
            .toList());
  }

  /** The entries of one origin commit in the order of their stamps. */
  private static void extendRange(Map<Long, GivenUpRange> ranges, Stamp stamp, long heldCsn) {
    GivenUpRange range = ranges.get(stamp.originId());
    Stamp first =
        range == null || stamp.compareTo(getFirstStamp(range)) < 0 ? stamp : getFirstStamp(range);
    ranges.put(
        stamp.originId(),
        GivenUpRange.newBuilder()
            .setOriginId(stamp.originId())
            .setFirstTimestamp(first.timestamp())
            .setFirstIndex(first.index())
            .setLastTimestamp(
                Math.max(stamp.timestamp(), range == null ? 0 : range.getLastTimestamp()))
            .setHeldCsn(heldCsn)
            .build());
  }

  private static Stamp getFirstStamp(GivenUpRange range) {
    return new Stamp(range.getFirstTimestamp(), range.getOriginId(), range.getFirstIndex());
  }
}
