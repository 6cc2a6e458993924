package io.oxbow.site.replica;

import com.google.protobuf.UnsafeByteOperations;
import io.oxbow.engine.Histories;
import io.oxbow.engine.Outcome;
import io.oxbow.engine.RestoreRecord;
import io.oxbow.engine.Restores;
import io.oxbow.engine.SessionKey;
import io.oxbow.engine.Stamp;
import io.oxbow.engine.VersionVector;
import io.oxbow.engine.Write;
import io.oxbow.engine.WriteId;
import io.oxbow.engine.WriteLink;
import io.oxbow.replication.Entry;
import io.oxbow.replication.KnownRestores;
import io.oxbow.replication.LaterCopies;
import io.oxbow.replication.RecoveryNotes;
import io.oxbow.replication.ReportCodec;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.wire.CatalogChange;
import io.oxbow.replication.wire.ReportChunk;
import io.oxbow.replication.wire.ReportedWrite;
import io.oxbow.replication.wire.ReportedWrites;
import io.oxbow.site.log.RetainedCopy;
import io.oxbow.site.log.TentativeLog;
import io.oxbow.site.replica.VerdictRunCache.StoredRun;
import io.oxbow.storage.Disk;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a node's report for a restored history, chunk by chunk: the writes that committed at a CSN
 * which that history lacks, and the tentative ones that may have. The writes come from the retained
 * and the live segments of the tentative log, and the verdicts from the store. The {@link
 * StoreReport} precedes them. Owned by the store's loop; every call blocks on the disk.
 */
public final class ReportScan implements AutoCloseable {
  private static final int CHUNK_BYTES = 256 << 10;

  /** Bounds the time for which a chunk with few lost writes holds the store's loop. */
  private static final int MAX_SCANNED_BYTES = 4 << 20;

  /**
   * What selects the writes.
   *
   * @param uploadedVector covers the tentative entries that may have reached the lost history; null
   *     at a retired site, whose tentative entries are discarded
   * @param discardedVector covers the entries that committed in a history which the node has left
   */
  public record Scope(
      Restores restores, @Nullable VersionVector uploadedVector, VersionVector discardedVector) {}

  private final RetainedScan records;
  private final boolean hasDroppedWrites;
  private final VersionVector discardedVector;
  private final SiteStorage storage;
  private final FollowedAuthorizations followedAuthorizations;
  private final MissedAuthorizations missedAuthorizations;

  /** Whether the node missed a restore that gave up all of its commits which it lacked. */
  private final boolean hasMissedAbandonment;

  private final Scope scope;
  private final CommittedPrefix prefix;
  private final VersionVector committedVector;
  private final StoreReport storeReport;
  private final FormerExceptions exceptions;
  private final LaterCopies laterCopies;
  private final RecoveryNotes notes;

  /** The generations whose CSNs name other commits in the restored history than at this node. */
  private final Set<Integer> reusedGenerations;

  private final VerdictRunCache runs;
  private final CsnEstimates estimates;
  private Iterator<Map.Entry<Stamp, Write>> entryWrites = Collections.emptyIterator();

  /** That of the record with {@link #entryWrites}. */
  private long receivedCsn;

  private boolean hasTentativeWrites;
  private boolean dependsOnOtherSets;

  public ReportScan(Disk disk, SiteStorage storage, Scope scope) {
    this.scope = scope;
    this.storage = storage;
    prefix = CommittedPrefix.load(storage.getStore().openView());
    committedVector = prefix.getSetReader().readCommittedVector();
    runs = new VerdictRunCache(prefix);
    estimates = new CsnEstimates(prefix.getCsn());
    laterCopies = new LaterCopies(prefix.getSetRecords().getReplicaSet());
    notes = new RecoveryNotes(prefix.getSetRecords().getReplicaSet());
    reusedGenerations = scope.restores().listReusedGenerations(prefix.getCatalog().getRestores());
    KnownRestores known = storage.readKnownRestores();
    followedAuthorizations =
        new FollowedAuthorizations(
            storage.readAbandonedEntries(), known, prefix.getSetReader(), this::isLost);
    missedAuthorizations =
        new MissedAuthorizations(
            // The CSNs of a reused generation cannot be compared with a fork point.
            reusedGenerations.isEmpty()
                ? known
                : new KnownRestores(List.of(), List.of(), known.givenUpRanges()),
            reusedGenerations.isEmpty() ? scope.restores() : Restores.NONE,
            prefix.getCatalog().getRestores(),
            prefix.getState().getPosition(),
            this::isLost);
    storeReport =
        new StoreReport(prefix.getState(), prefix.getSetRecords(), known, this::needsReport);
    exceptions = new FormerExceptions(prefix.getSetReader(), this::isLost);
    records = new RetainedScan(disk, storage, this::isLost);
    hasDroppedWrites = isLost(storage.getRetainedWrites().getDroppedCsn());
    RestoreRecord missed = scope.restores().findFirstAfter(prefix.getCsn());
    hasMissedAbandonment =
        missed != null && missed.abandonsLostWrites() && reusedGenerations.isEmpty();
    discardedVector = scope.discardedVector().merge(RetainedCopy.read(disk).discardedVector());
  }

  public ReportChunk readChunk() {
    ReportedWrites.Builder writes = ReportedWrites.newBuilder();
    long scannedBytes = 0;
    long chunkBytes = 0;
    while (chunkBytes < CHUNK_BYTES && scannedBytes < MAX_SCANNED_BYTES) {
      if (!storeReport.isFinished()) {
        chunkBytes += storeReport.readItem(writes);
        continue;
      }
      if (!entryWrites.hasNext()) {
        byte[] record = records.readRecord();
        if (record == null) {
          storage.addKnownRestores(missedAuthorizations.collectRanges());
          return finishChunk(writes.build())
              .setLast(true)
              .setIncomplete(hasDroppedWrites || records.getDamagedCsn() != 0)
              .setHasTentativeWrites(hasTentativeWrites)
              .setDependsOnOtherSets(dependsOnOtherSets)
              .build();
        }
        scannedBytes += record.length;
        Entry entry = TentativeLog.decodeEntry(record);
        receivedCsn = TentativeLog.decodeReceivedCsn(record);
        List<Write> decoded = entry.decodeWrites();
        entryWrites =
            IntStream.range(0, decoded.size())
                .mapToObj(index -> Map.entry(entry.getStamp(index), decoded.get(index)))
                .iterator();
      }
      Map.Entry<Stamp, Write> next = entryWrites.next();
      ReportedWrite reported = createReport(next.getKey(), next.getValue());
      if (reported != null) {
        writes.addWrites(reported);
        chunkBytes += reported.getSerializedSize();
      }
    }
    return finishChunk(writes.build()).build();
  }

  private ReportChunk.Builder finishChunk(ReportedWrites writes) {
    // Every write after an index's redefinition waits while an earlier one is held.
    dependsOnOtherSets |=
        writes.getCatalogChangesList().stream().anyMatch(CatalogChange::hasIndexRecord);
    dependsOnOtherSets |=
        writes.getWritesList().stream()
            .anyMatch(write -> write.getFollowsOtherSet() || ReportCodec.followsAnotherCopy(write));
    return ReportCodec.compressWrites(writes);
  }

  @Override
  public void close() {
    records.close();
    prefix.close();
  }

  /** Returns false also for a commit that an admin gave up, by a restore without a recovery. */
  private boolean isLost(long csn) {
    RestoreRecord fork = scope.restores().findFork(csn);
    return fork == null
        ? reusedGenerations.contains(Histories.getGeneration(csn))
        : !fork.abandonsLostWrites();
  }

  private boolean needsReport(long csn) {
    return isLost(csn) && !missedAuthorizations.isGivenUp(csn);
  }

  private boolean needsReport(Write write, long csn) {
    return isLost(csn) && !missedAuthorizations.isOmitted(write, csn);
  }

  /** Returns null if the restored history needs no report of {@code write}. */
  private @Nullable ReportedWrite createReport(Stamp stamp, Write write) {
    ReportedWrite.Builder report = ReportedWrite.newBuilder();
    // A recovered write does not advance the committed vector.
    boolean isCommitted = committedVector.covers(stamp) || discardedVector.covers(stamp);
    StoredRun stored = runs.findRun(write.getSessionKey(), write.getSequence());
    Verdict verdict = stored == null ? null : stored.run().findVerdict(write.getSequence());
    if (stored != null && verdict != null) {
      // The verdict of a write that was given up is that of a later entry, which repeated it.
      if (isCommitted && !followedAuthorizations.isGivenUp(stamp, write, !entryWrites.hasNext())) {
        estimates.addCommit(stamp, verdict.csn(), records.isCopy());
      }
      if (isCommitted && missedAuthorizations.isOmitted(write, verdict.csn())) {
        missedAuthorizations.addWrite(stamp, write);
      }
      Effect note =
          Histories.getGeneration(verdict.csn()) == 0
              ? null
              : prefix.getState().get(notes.createListingKey(verdict.csn()));
      if (note != null && note.value() != null && needsReport(write, note.version())) {
        report.setListedVerdict(RecoveryNotes.decodeNote(note.getLiveValue()).getPreviousVerdict());
      }
      if (verdict.contentHash() != write.getContentHash()
          || !(needsReport(write, verdict.csn()) || report.hasListedVerdict())) {
        return null;
      }
      boolean isLaterCopy =
          LaterCopies.isLaterCopy(
              prefix.getState().readValue(laterCopies.createKey(write, verdict.csn())));
      report
          .setVerdict(ReportCodec.encodeVerdict(verdict))
          .setOrderCsn(verdict.csn())
          .setRunVersion(2 * stored.version() + (isLaterCopy ? 1 : 0))
          .setLaterCopy(isLaterCopy)
          .setReusesSequence(verdict.hasReason("sequence_reused"))
          .setUnlisted(!exceptions.hasEntry(verdict.csn()))
          .setPrecedesCutoffs(!isLaterCopy && !exceptions.hasCutoffCause(verdict.csn()))
          .addAllCutoffCauses(exceptions.listCutoffCauses(verdict.csn()))
          .setChangeCause(exceptions.findChangeCause(verdict.csn()));
    } else if (followedAuthorizations.isGivenUp(stamp, write, !entryWrites.hasNext())
        || (committedVector.covers(stamp) && followedAuthorizations.isGivenUpByPeer(write))
        || (isCommitted
            && (hasMissedAbandonment || missedAuthorizations.tryOmitWrite(stamp, write)))) {
      // An earlier restore was authorized without a recovery, which gave the write up.
      return null;
    } else if (isCommitted) {
      Verdict listed = exceptions.findExpiredVerdict(write);
      if (listed != null && missedAuthorizations.isOmitted(write, listed.csn())) {
        missedAuthorizations.addWrite(stamp, write);
      }
      if (listed != null && !needsReport(write, listed.csn())) {
        return null;
      }
      if (listed != null) {
        report.addAllCutoffCauses(exceptions.listCutoffCauses(listed.csn()));
      }
      // Any other write was rejected exactly if that was predicted.
      report
          .setVerdict(ReportCodec.encodeVerdict(listed))
          .setReusesSequence(listed != null && listed.hasReason("sequence_reused"))
          .setHadCommitted(
              exceptions.showsCommit(write) && !followedAuthorizations.mayBeGivenUp(stamp, write))
          .setWasRejected(listed == null && write.getPredictedOutcome() == Outcome.CONFLICT)
          .setOrderCsn(estimates.estimateCsn(stamp, write, listed, receivedCsn, records.isCopy()))
          .setRunVersion(Long.MAX_VALUE);
    } else {
      VersionVector uploaded = scope.uploadedVector();
      hasTentativeWrites |= uploaded != null;
      if (uploaded == null || !uploaded.covers(stamp.originId(), stamp.timestamp())) {
        return null;
      }
    }
    return report
        .setFollowsOtherSet(lacksPredecessorVerdict(write))
        .setWrite(
            UnsafeByteOperations.unsafeWrap(
                write.getBuffer(), write.getOffset(), write.getLength()))
        .setTimestamp(stamp.timestamp())
        .setOriginId(stamp.originId())
        .setEntryIndex(stamp.index())
        .build();
  }

  private boolean lacksPredecessorVerdict(Write write) {
    WriteLink link = write.getLink();
    WriteId linked = link == null ? null : link.previous();
    SessionKey session = write.getSessionKey();
    long sequence = linked == null ? write.getSequence() - 1 : linked.sequence();
    if (sequence == 0) {
      return false;
    }
    StoredRun stored =
        runs.findRun(linked == null ? session : session.withSession(linked.session()), sequence);
    return stored == null || stored.run().findVerdict(sequence) == null;
  }
}
