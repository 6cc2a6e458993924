package io.oxbow.commit.execution;

import com.google.protobuf.ByteString;
import io.oxbow.commit.execution.Resubmission.Item;
import io.oxbow.commit.execution.records.WorkingSet;
import io.oxbow.commit.state.SessionRecord;
import io.oxbow.engine.builtin.ImportLedger;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.exception.ExceptionLocation;
import io.oxbow.engine.record.ExceptionCause;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.replication.ExceptionRecord;
import io.oxbow.replication.GapListings;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.VerdictCodec;
import io.oxbow.replication.wire.GapListing;
import io.oxbow.replication.wire.GapListing.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Compares the verdicts that a gap has lost with those of the history. It lists each difference in
 * the {@link GapListings} for the admin, and as an exception for the supervisors. Only a final pass
 * has one.
 */
final class GapWriter {

  private final WorkingSet records;
  private final VerdictWriter verdicts;

  /** A replica set's listing of a write as {@code write_lost}. */
  record LostWrite(String replicaSet, Verdict previous, long exceptionCsn) {}

  GapWriter(WorkingSet records, VerdictWriter verdicts) {
    this.records = records;
    this.verdicts = verdicts;
  }

  /** The write of {@code item} has just got {@code verdict}. */
  void listExecution(Item item, SessionRecord record, Verdict verdict) {
    PendingWrite pending = item.pending();
    Verdict previous = pending.previousVerdict;
    if (previous == null
        && item.message().getHadCommitted()
        && verdict.outcome() == Outcome.CONFLICT) {
      listChange(item.source().replicaSet(), pending, null, verdict, verdict.csn());
    } else if (previous == null) {
      listUnknown(item.source().replicaSet(), pending, verdict, verdict.csn());
    } else {
      compareVerdicts(
          item.source().replicaSet(), pending, record, previous, verdict, verdict.csn());
    }
    restoreException(item, verdict, verdict.csn());
  }

  /** The sequence of {@code item} was decided before {@code csn}. */
  void listDuplicate(Catalog catalog, Item item, SessionRecord record, boolean isHeld, long csn) {
    PendingWrite pending = item.pending();
    Verdict previous = pending.previousVerdict;
    Verdict first = verdicts.findFirstVerdict(pending, record);
    Verdict current = null;
    if (previous == null
        ? item.message().getIsVerdictOnly() && !item.message().getIsExpired()
        : first == null && !Resubmission.isRejectedDuplicate(previous)) {
      // An earlier gap listed the write as unknown, or the history's verdict has expired.
      listUnknown(item.source().replicaSet(), pending, first, csn);
    } else if (previous != null && first != null) {
      current = first.contentHash() == previous.contentHash() ? first : null;
      if (!Resubmission.isRejectedDuplicate(previous)) {
        compareVerdicts(item.source().replicaSet(), pending, record, previous, current, csn);
      }
    }
    if (isHeld && first != null) {
      verdicts.addDuplicate(catalog, item.source(), pending, record, csn);
    }
    restoreException(item, Resubmission.isRejectedDuplicate(previous) ? null : current, csn);
  }

  /** The sequence of {@code item} is not decided, and the item has no write that may run. */
  void listAbsence(Item item, SessionRecord record, long csn) {
    PendingWrite pending = item.pending();
    Verdict previous = pending.previousVerdict;
    String replicaSet = item.source().replicaSet();
    if (Resubmission.isRejectedDuplicate(previous)) {
      restoreException(item, null, csn);
      return;
    }
    if (previous == null) {
      listUnknown(replicaSet, pending, null, csn);
      return;
    }
    if (isExemptFromListing(pending) || readListing(replicaSet, pending) != null) {
      return;
    }
    // An open sequence sends every later copy of the write through findLostWrites.
    record.skipThrough(pending.sequence);
    record.addReplicaSet(replicaSet);
    pending.session.lastCsn = csn;
    writeListing(
        replicaSet,
        pending,
        createListing(Kind.WRITE_LOST, previous, null).setExceptionCsn(csn),
        csn);
    byte[] reason =
        ExceptionCause.create(
                GapListings.WRITE_LOST,
                "a restore lost the write, and no node has sent it again",
                VerdictChanges.describeVerdict(previous))
            .reason();
    Verdict loss =
        new Verdict(
            pending.sequence, csn, Outcome.CONFLICT, reason, previous.contentHash(), List.of());
    writeException(replicaSet, new ExceptionRecord(pending.write, loss, List.of(reason)), csn);
  }

  /** Returns the listings that wait for {@code pending}, whose sequence is open. */
  List<LostWrite> findLostWrites(PendingWrite pending, SessionRecord record) {
    List<LostWrite> lostWrites = new ArrayList<>();
    for (String replicaSet : record.getReplicaSets()) {
      GapListing listing = readListing(replicaSet, pending);
      Verdict previous =
          listing == null || listing.getKind() != Kind.WRITE_LOST
              ? null
              : VerdictCodec.decodeVerdict(pending.sequence, listing.getPreviousVerdict());
      if (listing != null && previous != null && previous.contentHash() == pending.contentHash) {
        lostWrites.add(new LostWrite(replicaSet, previous, listing.getExceptionCsn()));
      }
    }
    return lostWrites;
  }

  /** Withdraws the listing of a write that has arrived after all, and has got {@code verdict}. */
  void replaceLostWrite(
      LostWrite lost, PendingWrite pending, SessionRecord record, Verdict verdict) {
    long csn = verdict.csn();
    ExceptionLocation location = new ExceptionLocation(lost.replicaSet(), lost.exceptionCsn());
    write(createListingKey(lost.replicaSet(), pending), csn, null);
    if (isOpen(location)) {
      write(location.createExceptionKey(), csn, null);
    } else if (verdict.outcome() != Outcome.CONFLICT) {
      ExceptionCause cause =
          ExceptionCause.create(
              "lost_write_returned",
              "the write ran after it had been resolved as lost, so its work may have been done twice",
              Map.of("exception_csn", lost.exceptionCsn()));
      var _ = addCause(lost.replicaSet(), pending, verdict, cause.reason(), csn);
    }
    compareVerdicts(lost.replicaSet(), pending, record, lost.previous(), verdict, csn);
  }

  /** {@code current} is null if a write with other content has taken the sequence. */
  private void compareVerdicts(
      String replicaSet,
      PendingWrite pending,
      SessionRecord record,
      Verdict previous,
      @Nullable Verdict current,
      long csn) {
    if (VerdictChanges.isChanged(previous, current)) {
      listChange(replicaSet, pending, previous, current, csn);
    } else if (current != null && current.hasLostDetails()) {
      restoreDetails(replicaSet, pending, record, previous, csn);
    }
  }

  /** Lists a rejection whose details are lost, until a set's {@code previous} verdict has them. */
  private void restoreDetails(
      String replicaSet, PendingWrite pending, SessionRecord record, Verdict previous, long csn) {
    Verdict first = verdicts.findFirstVerdict(pending, record);
    if (first == null || !first.hasLostDetails()) {
      return;
    }
    List<String> listingSets =
        record.getReplicaSets().stream()
            .filter(
                set -> {
                  GapListing listing = readListing(set, pending);
                  return listing != null && listing.getKind() == Kind.DETAILS_LOST;
                })
            .toList();
    Verdict complete = moveVerdict(previous, first.csn()).withChange(previous.change());
    if (!Verdict.isWithheld(previous.outcome(), previous.detail())
        && verdicts.tryAddDetails(replicaSet, pending, record, complete, csn)) {
      listingSets.forEach(set -> write(createListingKey(set, pending), csn, null));
    } else if (listingSets.isEmpty() && !isExemptFromListing(pending)) {
      writeListing(replicaSet, pending, createListing(Kind.DETAILS_LOST, previous, first), csn);
    }
  }

  /** {@code previous} is null for a commit whose verdict has expired. */
  private void listChange(
      String replicaSet,
      PendingWrite pending,
      @Nullable Verdict previous,
      @Nullable Verdict current,
      long csn) {
    GapListing listing = readListing(replicaSet, pending);
    if (isExemptFromListing(pending) || (listing != null && listing.getKind() != Kind.UNKNOWN)) {
      return;
    }

    byte[] cause = VerdictChanges.createCause(previous);
    Verdict shown =
        current != null
            ? current
            : new Verdict(
                pending.sequence, csn, Outcome.CONFLICT, cause, pending.contentHash, List.of());
    long exceptionCsn = addCause(replicaSet, pending, shown, cause, csn);
    writeListing(
        replicaSet,
        pending,
        createListing(Kind.VERDICT_CHANGED, previous, current).setExceptionCsn(exceptionCsn),
        csn);
  }

  private void listUnknown(
      String replicaSet, PendingWrite pending, @Nullable Verdict current, long csn) {
    if (!isExemptFromListing(pending) && readListing(replicaSet, pending) == null) {
      writeListing(
          replicaSet, pending, createListing(Kind.UNKNOWN, pending.previousVerdict, current), csn);
    }
  }

  /** An exception whose verdict has changed is replaced by the one that says so. */
  private void restoreException(Item item, @Nullable Verdict current, long csn) {
    PendingWrite pending = item.pending();
    Verdict previous = pending.previousVerdict;
    List<Long> formerCsns = item.message().getExceptionCsnsList();
    if (formerCsns.isEmpty()
        || previous == null
        || (current != null && VerdictChanges.isChanged(previous, current))) {
      return;
    }
    List<byte[]> causes =
        item.message().getExceptionCausesList().stream().map(ByteString::toByteArray).toList();
    Verdict shown = moveVerdict(previous, current == null ? csn : current.csn());
    verdicts
        .getExceptions()
        .restoreException(
            item.source().replicaSet(),
            formerCsns,
            new ExceptionRecord(pending.write, shown, causes),
            csn);
  }

  /** Adds to the open exception of {@code verdict}, or lists a new one. Returns the entry's CSN. */
  private long addCause(
      String replicaSet, PendingWrite pending, Verdict verdict, byte[] cause, long csn) {
    ExceptionLocation location = new ExceptionLocation(replicaSet, verdict.csn());
    if (!isOpen(location)) {
      // An earlier copy may have run at a site with other rights.
      Verdict shown = verdict.csn() == csn ? verdict : verdict.withholdDetail();
      writeException(replicaSet, new ExceptionRecord(pending.write, shown, List.of(cause)), csn);
      return csn;
    }
    ExceptionRecord stored =
        ExceptionRecord.decode(Objects.requireNonNull(read(location.createExceptionKey())));
    List<byte[]> causes = new ArrayList<>(stored.causes());
    causes.add(cause);
    write(
        location.createExceptionKey(),
        csn,
        new ExceptionRecord(stored.write(), stored.verdict(), causes).encode());
    return verdict.csn();
  }

  private boolean isOpen(ExceptionLocation location) {
    return read(location.createExceptionKey()) != null
        && read(location.createResolutionKey()) == null;
  }

  private static Verdict moveVerdict(Verdict verdict, long csn) {
    return new Verdict(
        verdict.sequence(),
        csn,
        verdict.outcome(),
        verdict.detail(),
        verdict.contentHash(),
        verdict.partitions());
  }

  /**
   * No client was told the verdict of a seal marker or of a scheduled run, and that of an import's
   * dry run describes no effect.
   */
  private static boolean isExemptFromListing(PendingWrite pending) {
    return pending.session.key.getPrincipal().startsWith(Catalog.NODE_PRINCIPAL_PREFIX)
        || (pending.write.getProcedure().equals(ImportLedger.NAME)
            && ImportLedger.CHECK.equals(Values.toJavaMap(pending.write.getArgs()).get("action")));
  }

  private void writeException(String replicaSet, ExceptionRecord record, long csn) {
    write(new ExceptionLocation(replicaSet, csn).createExceptionKey(), csn, record.encode());
  }

  private @Nullable GapListing readListing(String replicaSet, PendingWrite pending) {
    byte[] value = read(createListingKey(replicaSet, pending));
    return value == null ? null : GapListings.decodeListing(value);
  }

  private static GapListing.Builder createListing(
      Kind kind, @Nullable Verdict previous, @Nullable Verdict current) {
    return GapListing.newBuilder()
        .setKind(kind)
        .setPreviousVerdict(VerdictCodec.encodeVerdict(previous))
        .setCurrentVerdict(VerdictCodec.encodeVerdict(current));
  }

  private void writeListing(
      String replicaSet, PendingWrite pending, GapListing.Builder listing, long csn) {
    listing
        .setProcedure(GapListings.isPlaceholder(pending.write) ? "" : pending.write.getProcedure())
        .setTimeMillis(pending.write.getAcceptTimeMillis());
    write(createListingKey(replicaSet, pending), csn, listing.build().toByteArray());
  }

  private static RecordKey createListingKey(String replicaSet, PendingWrite pending) {
    return new GapListings(replicaSet).createKey(pending.session.key, pending.sequence);
  }

  private byte @Nullable [] read(RecordKey key) {
    return records.readNow(records.getTable().getRuleSlot(key));
  }

  private void write(RecordKey key, long version, byte @Nullable [] value) {
    records.write(records.getTable().getRuleSlot(key), version, value);
  }
}
