package io.oxbow.site.replica;

import io.oxbow.engine.RecoveredExecutor;
import io.oxbow.engine.RestoreRecord;
import io.oxbow.engine.Stamp;
import io.oxbow.engine.Write;
import io.oxbow.replication.KnownRestores;
import io.oxbow.replication.KnownRestores.Restore;
import io.oxbow.replication.SetReader;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.VerdictRun;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.wire.KnownRestore.Precision;
import io.oxbow.site.log.AbandonedEntries;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * Decides which writes of the {@link AbandonedEntries} were given up. The others preceded the fork
 * point. An earlier release did not record that exactly, so a write that may have preceded it is
 * reported, and the recovery lists it as unknown. It has the owner of its {@link ReportScan}.
 */
final class FollowedAuthorizations {
  /**
   * Releases 0.1.0 and 0.2.0 left no marks in an entry that they interrupted, so a restore may lack
   * its hashes. They could execute no write of a later format version.
   */
  private static final int MAX_UNMARKED_WRITE_VERSION = 2;

  private record ForkOrigin(int generation, long originId) {}

  private final AbandonedEntries entries;
  private final List<Restore> followed;
  private final SetReader reader;
  private final LongPredicate isLost;

  /** The last CSN that may have been kept when release 0.3.0 or earlier abandoned entries, or 0. */
  private final long legacyForkCsn;

  /** Only an origin's first entry above a fork vector can be split. */
  private final Map<ForkOrigin, Long> firstTimestamps = new HashMap<>();

  /** {@code isLost} tells whether the restored history lacks a CSN, and may recover its commit. */
  FollowedAuthorizations(
      AbandonedEntries entries, KnownRestores known, SetReader reader, LongPredicate isLost) {
    this.entries = entries;
    this.reader = reader;
    this.isLost = isLost;
    followed = known.restores().stream().filter(Restore::isFollowed).toList();
    legacyForkCsn = findLegacyForkCsn(followed);
  }

  /** Returns whether {@code write}, which has no verdict, was given up. */
  boolean isGivenUp(Stamp stamp, Write write, boolean isLastOfEntry) {
    return entries.containsWrite(
            stamp, followed, restore -> mayKeepWrite(restore, stamp, write, isLastOfEntry))
        || (entries.containsLegacyEntry(stamp) && !mayPrecedeFork(write, legacyForkCsn));
  }

  /**
   * Returns whether the committed vector covers {@code write}, which has no verdict, only because a
   * peer gave it up. This node lagged then, and so did not abandon it.
   */
  boolean isGivenUpByPeer(Write write) {
    return streamLaterAuthorizations(write)
        .anyMatch(restore -> !mayHaveExpired(write, restore.forkCsn()));
  }

  /**
   * Returns whether an authorization may have discarded the evidence of a rejection of {@code
   * write}.
   */
  boolean mayBeGivenUp(Stamp stamp, Write write) {
    return entries.containsWrite(stamp, followed, _ -> false)
        || entries.containsLegacyEntry(stamp)
        || streamLaterAuthorizations(write).findAny().isPresent();
  }

  private Stream<RestoreRecord> streamLaterAuthorizations(Write write) {
    return followed.stream()
        .map(Restore::record)
        .filter(
            restore ->
                restore.abandonsLostWrites() && write.getAcceptedCsn() < restore.getStartCsn());
  }

  private boolean mayKeepWrite(Restore restore, Stamp stamp, Write write, boolean isLastOfEntry) {
    if (restore.keptWriteHashes().contains(RecoveredExecutor.computeCopyHash(write))) {
      return true;
    }
    boolean mayLackHash =
        restore.precision() == Precision.ENTRY
            || write.getFormatVersion() <= MAX_UNMARKED_WRITE_VERSION;
    boolean isUndecided =
        restore.precision() == Precision.CSN
            || (mayLackHash && isFirstEntry(restore, stamp) && !isLastOfEntry);
    return isUndecided && mayPrecedeFork(write, restore.record().forkCsn());
  }

  private boolean isFirstEntry(Restore restore, Stamp stamp) {
    ForkOrigin origin = new ForkOrigin(restore.record().generation(), stamp.originId());
    return firstTimestamps.merge(origin, stamp.timestamp(), Math::min) == stamp.timestamp();
  }

  /** Returns false also if the restored history holds every write that precedes the fork point. */
  private boolean mayPrecedeFork(Write write, long forkCsn) {
    return write.getAcceptedCsn() < forkCsn
        && isLost.test(forkCsn)
        && mayHaveExpired(write, forkCsn);
  }

  /** Returns false if the session's runs show that the write has had no verdict in this history. */
  private boolean mayHaveExpired(Write write, long forkCsn) {
    // A session's last run stays as a stub.
    if (reader.readLastSequence(write.getSessionKey()) < write.getSequence()) {
      return false;
    }
    // A session's runs expire in order, so a kept write has its verdict while an earlier one does.
    SetRecords set = reader.records();
    Effect earlier =
        reader
            .state()
            .findFloor(
                set.createSessionPrefix(write.getSessionKey()),
                set.createVerdictRunKey(write.getSessionKey(), write.getSequence() - 1));
    if (earlier == null) {
      return true;
    }
    VerdictRun run =
        VerdictRun.decode(SetRecords.getKeyNumber(earlier.key()), earlier.getLiveValue());
    return run.isExpired() || earlier.version() > forkCsn;
  }

  private static long findLegacyForkCsn(List<Restore> followed) {
    List<Restore> authorizations =
        followed.reversed().stream()
            .filter(restore -> restore.record().abandonsLostWrites())
            .toList();
    Optional<Long> withoutVector =
        authorizations.stream()
            .filter(restore -> restore.precision() == Precision.CSN)
            .findFirst()
            .map(restore -> restore.record().forkCsn());
    if (withoutVector.isPresent()) {
      return withoutVector.get();
    }
    // A second restore may have discarded the authorization before the node recorded it.
    if (!followed.isEmpty() && followed.getLast().record().generation() > 1) {
      return followed.getLast().record().getStartCsn();
    }
    return authorizations.isEmpty() ? 0 : authorizations.getFirst().record().forkCsn();
  }
}
