package io.oxbow.site.replica;

import com.google.protobuf.ByteString;
import io.oxbow.engine.catalog.Restores;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.schedule.ScheduledCalls;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Stamp;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.engine.write.Write;
import io.oxbow.replication.Entry;
import io.oxbow.replication.ExceptionRecord;
import io.oxbow.replication.GapListings;
import io.oxbow.replication.LaterCopies;
import io.oxbow.replication.OneWriteSessions;
import io.oxbow.replication.OpenStamps;
import io.oxbow.replication.ResubmissionCodec;
import io.oxbow.replication.ScheduledRuns;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.UnpredictedVerdicts;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.VerdictCodec;
import io.oxbow.replication.VerdictRun;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.KeyRange;
import io.oxbow.replication.state.StateCursor;
import io.oxbow.replication.state.StateView;
import io.oxbow.replication.wire.GapListing;
import io.oxbow.replication.wire.ReportedWrite;
import io.oxbow.replication.wire.ResubmissionRequest;
import io.oxbow.replication.wire.ResubmittedWrite;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.site.log.OpenStampProgress;
import io.oxbow.site.log.TentativeLog;
import io.oxbow.site.replica.VerdictRunCache.StoredRun;
import io.oxbow.storage.Disk;
import io.oxbow.storage.KeyValueStore;
import io.oxbow.storage.StoreBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds what a restored history lacks of this node's: each verdict that it stores with a lost CSN,
 * with the write if it holds that, and each entry with an open stamp. It adds them to a batch of
 * the {@link ResubmissionSpool}, under keys that sort them into their former order as far as that
 * is known. Owned by the store's loop; every call blocks on the disk.
 */
final class ResubmissionScan implements AutoCloseable {
  /** Bounds the time for which a slice holds the store's loop. */
  private static final int SLICE_BYTES = 1 << 20;

  /** Bounds a slice's batch too, since one byte of a page stands for four items. */
  private static final int SLICE_ITEM_COUNT = 1 << 16;

  /** The releases that accepted earlier formats kept no {@link UnpredictedVerdicts}. */
  private static final int MIN_TRACKED_WRITE_VERSION = 3;

  /** An entry without any known CSN may have a verdict at another node, which goes first. */
  private static final long UNDECIDED_CSN = Long.MAX_VALUE - 1;

  /** A verdict without its write goes last, so that another node's copy of the write has run. */
  private static final long VERDICT_ONLY_CSN = Long.MAX_VALUE;

  /** Orders the items of one CSN. */
  private enum Rank {
    FIRST_COPY,
    EXCEPTION,
    REJECTED_COPY,
    WITHOUT_VERDICT,
    EARLIER_LISTING
  }

  private record RecordScan(RecordKey prefix, Consumer<Effect> onLost) {}

  private final StoreBatch output;
  private final Restores restores;
  private final VersionVector groupVector;
  private final OpenStamps openStamps;
  private final CommittedPrefix prefix;
  private final StateView state;
  private final SetRecords set;
  private final String replicaSet;
  private final VersionVector ownVector;

  /** Covers the entries that are sent only with a lost verdict. */
  private final VersionVector omittedVector;

  private final VerdictRunCache runs;
  private final RetainedScan entries;
  private final LostCsnIndex lostCsns;
  private final boolean hasDroppedWrites;
  private final Queue<RecordScan> recordScans = new ArrayDeque<>();

  /** The hashes of the writes that were sent from their exceptions. */
  private final Set<Long> listedHashes = new HashSet<>();

  /** An origin's entries commit in order, so each of these precedes its later writes. */
  private final Map<Long, Long> lastCsnsByOrigin = new HashMap<>();

  private final Map<String, List<Long>> formerCsnsById = new HashMap<>();
  private @Nullable RecordKey lastKey;
  private long lastExpiredCsn;
  private int itemCount;

  ResubmissionScan(
      Disk disk,
      SiteStorage storage,
      ResubmissionRequest request,
      KeyValueStore scratchStore,
      StoreBatch output) {
    this.output = output;
    restores = ResubmissionCodec.decodeRestores(request.getRestoreRecordsList());
    groupVector = ResubmissionCodec.decodeVector(request.getCommittedVector());
    openStamps = OpenStamps.decode(request.getOpenStamps().toByteArray());
    prefix = CommittedPrefix.load(storage.getStore().openView());
    state = prefix.getState();
    set = prefix.getSetRecords();
    replicaSet = set.getReplicaSet();
    ownVector = prefix.getSetReader().readCommittedVector();
    OpenStampProgress progress = storage.getOpenStampProgress();
    // An earlier release gave up the discarded entries, or recovered them without their stamps.
    omittedVector =
        isLost(prefix.getCsn()) || isLost(progress.executedCsn())
            ? storage.getDiscardedVector()
            : storage.getDiscardedVector().merge(progress.submittedVector());
    runs = new VerdictRunCache(prefix);
    entries = new RetainedScan(disk, storage);
    // A write that an earlier gap lost also has a CSN outside this node's own history.
    Restores ownRestores = prefix.getCatalog().getRestores();
    lostCsns =
        new LostCsnIndex(
            storage.getCommitOrder(),
            scratchStore,
            csn -> isLost(csn) && ownRestores.containsCsn(csn));
    hasDroppedWrites = isLost(storage.getRetainedWrites().getDroppedCsn());
    if (isLost(prefix.getCsn())) {
      // An item with the write later replaces that of its verdict, so the verdicts are first.
      recordScans.add(new RecordScan(set.getVerdictPrefix(), this::addVerdictRun));
      recordScans.add(
          new RecordScan(new OneWriteSessions(set.getPartition()).getPagePrefix(), this::addPage));
      recordScans.add(new RecordScan(set.createFormerCsnPrefix(), this::addFormerCsn));
      recordScans.add(new RecordScan(set.getExceptionPrefix(), this::addException));
      recordScans.add(new RecordScan(new GapListings(replicaSet).getPrefix(), this::addListing));
      recordScans.add(
          new RecordScan(new ScheduledRuns(replicaSet).getPrefix(), this::addScheduledRun));
    }
  }

  /** Returns false once everything has been scanned. */
  boolean scanSlice() {
    if (!recordScans.isEmpty()) {
      scanRecords(recordScans.element());
      return true;
    }
    if (isLost(prefix.getCsn()) && lostCsns.indexSlice()) {
      return true;
    }
    for (long bytes = 0; bytes < SLICE_BYTES; ) {
      byte[] record = entries.readRecord();
      if (record == null) {
        return false;
      }
      bytes += record.length;
      addEntry(TentativeLog.decodeEntry(record));
    }
    return true;
  }

  /** Returns whether the node has dropped writes, or cannot read some, that may be lost. */
  boolean isIncomplete() {
    return hasDroppedWrites || isLost(entries.getDamagedCsn());
  }

  @Override
  public void close() {
    entries.close();
    prefix.close();
  }

  private boolean isLost(long csn) {
    return !restores.containsCsn(csn);
  }

  private void scanRecords(RecordScan scan) {
    KeyRange range = KeyRange.ofPrefix(scan.prefix());
    try (StateCursor cursor =
        state.openCursor(
            lastKey == null ? range : range.startAfter(lastKey), StateCursor.Direction.ASCENDING)) {
      int firstItemCount = itemCount;
      for (long bytes = 0; bytes < SLICE_BYTES && itemCount - firstItemCount < SLICE_ITEM_COUNT; ) {
        Effect record = cursor.readNext();
        if (record == null) {
          recordScans.remove();
          lastKey = null;
          return;
        }
        if (record.value() != null && isLost(record.version())) {
          scan.onLost().accept(record);
        }
        lastKey = record.key();
        bytes += record.getSizeBytes();
      }
    }
  }

  private void addVerdictRun(Effect record) {
    SessionKey session = SetRecords.getKeySession(record.key());
    VerdictRun run =
        VerdictRun.decode(SetRecords.getKeyNumber(record.key()), record.getLiveValue());
    if (run.isExpired()) {
      // Only the session's last sequence remains.
      addExpiredWrite(record.version(), session, run.lastSequence(), run.commitTimeMillis());
    }
    for (Verdict verdict : run.verdicts()) {
      if (isLost(verdict.csn())) {
        addItem(
            createVerdictOnlyKey(Rank.FIRST_COPY, verdict.csn(), session, verdict.sequence()),
            createVerdictOnlyItem(
                    createPlaceholder(session, verdict.sequence(), run.commitTimeMillis()))
                .setVerdict(VerdictCodec.encodeVerdict(verdict)));
      }
    }
  }

  /** A page keeps no time, and does not show which of its sessions the history has too. */
  private void addPage(Effect record) {
    for (SessionKey session : OneWriteSessions.listSessions(record.key(), record.getLiveValue())) {
      addExpiredWrite(record.version(), session, /* sequence= */ 1, /* timeMillis= */ 0);
    }
  }

  private void addExpiredWrite(long version, SessionKey session, long sequence, long timeMillis) {
    addItem(
        createVerdictOnlyKey(Rank.WITHOUT_VERDICT, version, session, sequence),
        createVerdictOnlyItem(createPlaceholder(session, sequence, timeMillis)).setIsExpired(true));
  }

  private void addFormerCsn(Effect record) {
    String id = ValueNode.decode("id", record.getLiveValue()).getString();
    formerCsnsById
        .computeIfAbsent(id, _ -> new ArrayList<>())
        .add(SetRecords.getKeyNumber(record.key()));
  }

  /** An exception holds its write, and outlives the write's verdict. */
  private void addException(Effect record) {
    ExceptionRecord exception = ExceptionRecord.decode(record.getLiveValue());
    Write write = exception.write();
    Verdict verdict = exception.verdict();
    if (GapListings.isPlaceholder(write)
        || ScheduledCalls.isScheduledRun(write)
        || GapListings.isStandIn(verdict)) {
      return;
    }
    long csn = SetRecords.getKeyNumber(record.key());
    ResubmittedWrite.Builder item =
        createItem(write)
            .setVerdict(VerdictCodec.encodeVerdict(verdict))
            .setIsLaterCopy(exception.isOfDuplicate(record.version()));
    GapListing listing = readListing(write.getSessionKey(), write.getSequence());
    // The exception of an earlier gap returns with its listing.
    if (listing == null || listing.getExceptionCsn() != csn) {
      item.addExceptionCsns(csn)
          .addAllExceptionCsns(formerCsnsById.getOrDefault(exception.computeId(), List.of()));
      exception.causes().forEach(cause -> item.addExceptionCauses(ByteString.copyFrom(cause)));
    }
    addItem(createKey(record.version(), Rank.EXCEPTION, csn, null), item);
    if (exception.showsVerdict()) {
      listedHashes.add(hashWrite(write));
      removeVerdictOnlyItem(write, verdict);
    } else {
      listedHashes.add(write.computeCopyHash());
    }
  }

  /** A client may have been told the verdict that an earlier gap lost, so it is compared again. */
  private void addListing(Effect record) {
    GapListing listing = GapListings.decodeListing(record.getLiveValue());
    SessionKey session = SetRecords.getKeySession(record.key());
    long sequence = SetRecords.getKeyNumber(record.key());
    byte[] exception = state.readValue(set.createExceptionKey(listing.getExceptionCsn()));
    Write write =
        exception == null
            ? createPlaceholder(session, sequence, listing.getTimeMillis())
            : ExceptionRecord.decode(exception).write();
    addItem(
        createVerdictOnlyKey(Rank.EARLIER_LISTING, record.version(), session, sequence),
        createVerdictOnlyItem(write).setVerdict(listing.getPreviousVerdict()));
  }

  private void addScheduledRun(Effect record) {
    ReportedWrite run = ScheduledRuns.decodeRun(record.getLiveValue());
    addItem(
        createKey(run.getOrderCsn(), Rank.FIRST_COPY, 0, null),
        ResubmittedWrite.newBuilder().setWrite(run.getWrite()).setVerdict(run.getVerdict()));
  }

  private void addEntry(Entry entry) {
    boolean isOpen = openStamps.containsStamp(entry.originId(), entry.timestamp());
    if (!isOpen && groupVector.covers(entry.originId(), entry.timestamp())) {
      return;
    }
    boolean isDue = isOpen && !omittedVector.covers(entry.originId(), entry.timestamp());
    List<Write> writes = entry.decodeWrites();
    for (int index = 0; index < writes.size(); index++) {
      addWrite(entry.getStamp(index), writes.get(index), isDue);
    }
  }

  /** A write that is not {@code isDue} is only sent with a lost verdict. */
  private void addWrite(Stamp stamp, Write write, boolean isDue) {
    StoredRun stored = runs.findRun(write.getSessionKey(), write.getSequence());
    Verdict verdict = stored == null ? null : stored.run().findVerdict(write.getSequence());
    if (stored == null || verdict == null) {
      if (isDue) {
        addWriteWithoutVerdict(stamp, write);
      }
    } else if (verdict.contentHash() != write.getContentHash()) {
      if (isDue) {
        addItem(
            createKey(verdict.csn(), Rank.REJECTED_COPY, 0, stamp),
            createItem(write)
                .setVerdict(VerdictCodec.encodeVerdict(createReuseVerdict(write, verdict))));
      }
    } else if (isLost(verdict.csn())) {
      boolean isLaterCopy =
          LaterCopies.isLaterCopy(
              state.readValue(new LaterCopies(replicaSet).createKey(write, verdict.csn())));
      // Of a write's copies in all replica sets, the one that ran has the oldest run.
      long copyRank = 2 * stored.version() + (isLaterCopy ? 1 : 0);
      addItem(
          createKey(verdict.csn(), Rank.FIRST_COPY, copyRank, stamp),
          createItem(write)
              .setVerdict(VerdictCodec.encodeVerdict(verdict))
              .setIsLaterCopy(isLaterCopy)
              .setIsUnlisted(state.get(set.createExceptionKey(verdict.csn())) == null));
      removeVerdictOnlyItem(write, verdict);
      lastCsnsByOrigin.merge(stamp.originId(), verdict.csn(), Math::max);
    }
  }

  private void addWriteWithoutVerdict(Stamp stamp, Write write) {
    if (listedHashes.contains(hashWrite(write)) || listedHashes.contains(write.computeCopyHash())) {
      return;
    }
    SessionKey session = write.getSessionKey();
    ResubmittedWrite.Builder item = createItem(write);
    boolean hasExpired =
        ownVector.covers(stamp)
            && prefix.getSetReader().readLastSequence(session) >= write.getSequence()
            && isLost(prefix.getCsn());
    if (!hasExpired) {
      addItem(createKey(UNDECIDED_CSN, Rank.WITHOUT_VERDICT, 0, stamp), item);
      return;
    }
    UnpredictedVerdicts keys = new UnpredictedVerdicts(replicaSet);
    byte[] stored = state.readValue(keys.createCopyKey(write));
    Verdict unpredicted =
        UnpredictedVerdicts.decodeVerdict(
            write, stored != null ? stored : state.readValue(keys.createKey(write)));
    // Any other write was rejected exactly if that was predicted.
    boolean wasPredictedConflict = write.getPredictedOutcome() == Outcome.CONFLICT;
    item.setVerdict(VerdictCodec.encodeVerdict(unpredicted))
        .setWasRejected(unpredicted == null && wasPredictedConflict)
        .setHadCommitted(
            unpredicted == null
                && !wasPredictedConflict
                && write.getFormatVersion() >= MIN_TRACKED_WRITE_VERSION);
    OptionalLong csn = lostCsns.findCsn(write);
    // The estimate for a write whose verdict expired before the CommitOrderLog began. The log's
    // order is causal, so the write stays behind the expired ones before it.
    lastExpiredCsn =
        LongStream.of(
                lastExpiredCsn,
                csn.orElse(0),
                write.getAcceptedCsn(),
                write.getAwaitedCsn(),
                lastCsnsByOrigin.getOrDefault(stamp.originId(), 0L))
            .max()
            .orElseThrow();
    addItem(createKey(csn.orElse(lastExpiredCsn), Rank.WITHOUT_VERDICT, 0, stamp), item);
  }

  private static Verdict createReuseVerdict(Write write, Verdict first) {
    Execution rejection = Verdict.createReuseRejection(write.getSequence(), first.csn());
    return new Verdict(
        write.getSequence(),
        first.csn(),
        Outcome.CONFLICT,
        rejection.getDetail(),
        write.getContentHash(),
        List.of());
  }

  private @Nullable GapListing readListing(SessionKey session, long sequence) {
    byte[] value = state.readValue(new GapListings(replicaSet).createKey(session, sequence));
    return value == null ? null : GapListings.decodeListing(value);
  }

  /** Peer sites name the same site, so that the leader finds their items equal. */
  private Write createPlaceholder(SessionKey session, long sequence, long timeMillis) {
    List<SiteRecord> sites = prefix.getCatalog().getReplicaSetMembers(replicaSet);
    String site = sites.isEmpty() ? replicaSet : sites.getFirst().name();
    return GapListings.createPlaceholder(session, sequence, site, timeMillis);
  }

  private static long hashWrite(Write write) {
    return write.computeIdHash() ^ write.getContentHash();
  }

  private static ResubmittedWrite.Builder createItem(Write write) {
    return ResubmittedWrite.newBuilder()
        .setWrite(ByteString.copyFrom(write.getBuffer(), write.getOffset(), write.getLength()));
  }

  private static ResubmittedWrite.Builder createVerdictOnlyItem(Write write) {
    return createItem(write).setIsVerdictOnly(true);
  }

  private void addItem(byte[] key, ResubmittedWrite.Builder item) {
    itemCount++;
    output.put(key, item.build().toByteArray());
  }

  private void removeVerdictOnlyItem(Write write, Verdict verdict) {
    output.delete(
        createVerdictOnlyKey(
            Rank.FIRST_COPY, verdict.csn(), write.getSessionKey(), write.getSequence()));
  }

  private static byte[] createKey(long csn, Rank rank, long position, @Nullable Stamp stamp) {
    ByteWriter key = startKey(csn, rank, position);
    if (stamp != null) {
      key.writeLong(stamp.timestamp());
      key.writeLong(stamp.originId() ^ Long.MIN_VALUE);
      key.writeByte(stamp.index());
    }
    return key.toByteArray();
  }

  private static byte[] createVerdictOnlyKey(
      Rank rank, long csn, SessionKey session, long sequence) {
    ByteWriter key = startKey(VERDICT_ONLY_CSN, rank, csn);
    key.writeRaw(session.getEncoded());
    key.writeLong(sequence);
    return key.toByteArray();
  }

  @SuppressWarnings("EnumOrdinal") // The keys are never stored beyond one resubmission.
  private static ByteWriter startKey(long csn, Rank rank, long position) {
    ByteWriter key = new ByteWriter(64);
    key.writeLong(csn);
    key.writeByte(rank.ordinal());
    key.writeLong(position);
    return key;
  }
}
