package io.oxbow.site.recovery;

import com.google.protobuf.ByteString;
import io.oxbow.engine.Histories;
import io.oxbow.engine.Restores;
import io.oxbow.engine.VersionVector;
import io.oxbow.replication.Entry;
import io.oxbow.replication.KnownRestores;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.Vectors;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.Position;
import io.oxbow.replication.wire.RecoveryMessage;
import io.oxbow.replication.wire.RetainedChunk;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.site.log.AbandonedEntries;
import io.oxbow.site.log.RetainedCopy;
import io.oxbow.site.log.RetainedWrites;
import io.oxbow.site.log.TentativeLog;
import io.oxbow.site.peer.Membership;
import io.oxbow.site.peer.PeerState;
import io.oxbow.site.replica.Replica;
import io.oxbow.site.replica.RetainedScan;
import io.oxbow.site.replica.SiteStorage;
import io.oxbow.storage.Disk;
import io.oxbow.storage.LogPrefixReader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Gives a node that had an empty disk the committed writes that the site's other nodes retain, one
 * peer after another. Otherwise each replaced disk would leave fewer copies for a recovery. The
 * node serves meanwhile. Owned by the main loop.
 */
public final class RetainedCopier implements MessageLink.Handler {
  private static final long RETRY_MILLIS = 1000;
  private static final int SCAN_STEP_BYTES = 1 << 20;

  /** Names this node's own logs in {@link #copiedEntries}. */
  private static final String OWN_SOURCE_NAME = "";

  /** What both ends of a copy use of their node. */
  public record Parts(
      Disk disk, Executor storeLoop, SiteStorage storage, Replica replica, Membership membership) {
    List<PeerState> sitePeers() {
      return membership.getSitePeers();
    }

    boolean isSitePeer(String nodeName) {
      return sitePeers().stream().anyMatch(peer -> peer.getIdentity().name().equals(nodeName));
    }
  }

  /** An entry of this node's logs, with its {@link RetainedScan#getBatchCsn}. */
  private record OwnEntry(Entry entry, long batchCsn) {}

  private final Environment environment;
  private final Parts parts;
  private final CatchUp catchUp;
  private final long minFreeBytes;
  private CopiedEntries copiedEntries = new CopiedEntries();
  private CopiedBatches copiedBatches;
  private RetainedCopy progress;
  private @Nullable MessageLink link;
  private boolean isStoring;
  private boolean hasReadOwnEntries;
  private int attemptCount;

  /**
   * Blocks on the disk. Call it before the node can install a snapshot.
   *
   * @param minFreeBytes the free space below which the copy pauses
   */
  public RetainedCopier(Environment environment, Parts parts, CatchUp catchUp, long minFreeBytes) {
    this.environment = environment;
    this.parts = parts;
    this.catchUp = catchUp;
    this.minFreeBytes = minFreeBytes;
    copiedBatches = new CopiedBatches(parts.storage().getRetainedWrites());
    progress = RetainedCopy.read(parts.disk());
    if (!parts.replica().hasState()) {
      progress = progress.withPending(true);
      progress.write(parts.disk());
    }
  }

  public void start() {
    MessageLink.listen(
        environment,
        environment.getMainLoop(),
        MessageLink.Timeouts.DEFAULT,
        Channel.RECOVERY,
        _ -> new RetainedSender(environment.getMainLoop(), parts, _ -> true, this));
    scheduleAttempt();
  }

  private void scheduleAttempt() {
    if (progress.isPending()) {
      environment.getMainLoop().schedule(RETRY_MILLIS, this::startAttempt);
    }
  }

  /** Once the node has caught up, its own log gets every write that the peers' logs lack. */
  private void startAttempt() {
    scheduleAttempt();
    if (!progress.isPending() || link != null || isStoring || !catchUp.isComplete()) {
      return;
    }
    List<PeerState> remaining =
        parts.sitePeers().stream()
            .filter(peer -> progress.getNextCsn(peer.getIdentity().name()) != Long.MAX_VALUE)
            .toList();
    if (remaining.isEmpty()) {
      storeProgress(progress.withPending(false), () -> {}, () -> {});
      return;
    }
    PeerState source = remaining.get(attemptCount++ % remaining.size());
    if (source.isAlive() && hasSpace()) {
      link =
          MessageLink.connect(
              environment,
              environment.getMainLoop(),
              MessageLink.Timeouts.DEFAULT,
              source.getIdentity().name(),
              Channel.RECOVERY,
              this);
    }
  }

  /** A repair keeps the retained writes, and a restart keeps those that were already copied. */
  @Override
  public void onOpen(MessageLink opened) {
    if (hasReadOwnEntries) {
      requestChunk(opened);
    } else {
      readOwnEntries(() -> requestChunk(opened));
    }
  }

  @Override
  public void onMessage(MessageLink source, Envelope message) {
    if (!message.getRecovery().hasRetained() || isStoring) {
      throw new MalformedDataException(
          "unexpected " + message.getRecovery().getBodyCase() + " in a copy of retained writes");
    }
    RetainedChunk chunk = message.getRecovery().getRetained();
    storeChunk(
        source,
        chunk,
        computeNextCsn(source, chunk),
        () -> {
          if (chunk.getLast() || !hasSpace()) {
            source.close();
          } else {
            requestChunk(source);
          }
        });
  }

  /**
   * Answers a removed node, which sends all of its writes, since this node may have missed any. It
   * has the only link meanwhile. The entries that this node holds are omitted, so it reads them
   * first.
   */
  void handleRemovedNode(MessageLink source, long drainedCsn) {
    if (link != null || isStoring || !hasSpace() || lacksCommits(drainedCsn)) {
      source.close();
      return;
    }
    link = source;
    readOwnEntries(() -> requestChunk(source, 0));
  }

  /**
   * Retains the records of a log that {@link TailSalvage} has imported, like those of a peer's live
   * log. Returns false, and does nothing, while another copy runs.
   *
   * @param discarded the vector that was stored beside the log in {@code directory}
   */
  boolean tryRetainSalvagedLog(String directory, VersionVector discarded, Runnable onRetained) {
    if (link != null || isStoring) {
      return false;
    }
    ByteWriter vector = new ByteWriter(64);
    Vectors.writeVector(vector, discarded);
    RetainedChunk emptyChunk =
        RetainedChunk.newBuilder()
            .setDiscardedVector(ByteString.copyFrom(vector.toByteArray()))
            .build();
    readOwnEntries(
        () ->
            storeSalvagedChunk(
                new LogPrefixReader(parts.disk(), directory), emptyChunk, onRetained));
    return true;
  }

  private void storeSalvagedChunk(
      LogPrefixReader reader, RetainedChunk emptyChunk, Runnable onRetained) {
    RetainedChunk.Builder chunk = emptyChunk.toBuilder();
    long bytes = 0;
    for (byte[] record; bytes < SCAN_STEP_BYTES && (record = reader.readNext()) != null; ) {
      chunk.addRecords(ByteString.copyFrom(record));
      bytes += record.length;
    }
    if (bytes == 0) {
      reader.close();
      // A later copy from a peer must omit these entries too.
      hasReadOwnEntries = false;
      onRetained.run();
      return;
    }
    if (!hasSpace()) {
      chunk.clearRecords().setDroppedCsn(parts.replica().getCsn());
    }
    storeChunk(
        OWN_SOURCE_NAME,
        /* isFullCopy= */ false,
        chunk.build(),
        0,
        () -> storeSalvagedChunk(reader, emptyChunk, onRetained));
  }

  /** Starts afresh, since the quota may have dropped entries of an earlier copy. */
  private void readOwnEntries(Runnable onFinished) {
    copiedEntries = new CopiedEntries();
    copiedBatches = new CopiedBatches(parts.storage().getRetainedWrites());
    isStoring = true;
    parts
        .storeLoop()
        .execute(
            () ->
                readOwnEntries(
                    new RetainedScan(parts.disk(), parts.storage(), _ -> true), onFinished));
  }

  /** Runs on the store's loop, for {@link #SCAN_STEP_BYTES} at a time. */
  private void readOwnEntries(RetainedScan scan, Runnable onFinished) {
    List<OwnEntry> entries = new ArrayList<>();
    long bytes = 0;
    for (byte[] record; bytes < SCAN_STEP_BYTES && (record = scan.readRecord()) != null; ) {
      Entry entry = TentativeLog.decodeEntry(record);
      entries.add(new OwnEntry(entry, scan.getBatchCsn()));
      if (scan.getBatchCsn() != Long.MAX_VALUE) {
        copiedBatches.addEntry(scan.getBatchIndex(), entry);
      }
      bytes += record.length;
    }
    if (entries.isEmpty()) {
      scan.close();
    }
    environment.getMainLoop().execute(() -> addOwnEntries(scan, entries, onFinished));
  }

  private void addOwnEntries(RetainedScan scan, List<OwnEntry> entries, Runnable onFinished) {
    if (entries.isEmpty()) {
      copiedEntries.finishCopy(OWN_SOURCE_NAME);
      hasReadOwnEntries = true;
      isStoring = false;
      onFinished.run();
    } else {
      entries.forEach(own -> addCommittedEntry(OWN_SOURCE_NAME, own.entry(), own.batchCsn()));
      parts.storeLoop().execute(() -> readOwnEntries(scan, onFinished));
    }
  }

  /**
   * The committed vector lacks a recovered entry. That counts only in a batch of a former history:
   * a later {@code batchCsn} may precede the entry's recovery, and a backup may lie between them.
   */
  private void addCommittedEntry(String sourceName, Entry entry, long batchCsn) {
    VersionVector vector = VersionVector.EMPTY.advance(entry.originId(), entry.timestamp());
    if (isInFormerHistory(batchCsn) || parts.replica().subtractCommitted(vector).isEmpty()) {
      copiedEntries.addEntry(sourceName, entry);
    }
  }

  /** Returns false for a live log, whose {@code batchCsn} is 0 or {@code Long.MAX_VALUE}. */
  private boolean isInFormerHistory(long batchCsn) {
    return parts.replica().getPrefix().getCatalog().getRestores().findFork(batchCsn) != null;
  }

  /** Takes a chunk of a peer's {@link SingleDiskCopier}, which tries again if the link closes. */
  void storeSingleDiskChunk(MessageLink source, RetainedChunk chunk) {
    if (source.equals(link) && !isStoring && hasSpace()) {
      storeChunk(source, chunk, computeNextCsn(source, chunk), () -> acknowledgeChunk(source));
      return;
    }
    if (link != null
        || isStoring
        || !hasSpace()
        || (!parts.isSitePeer(source.getPeerName()) && lacksCommits(chunk.getCsn()))) {
      source.close();
      return;
    }
    storeChunk(
        source,
        chunk.toBuilder().clearDroppedCsn().build(),
        progress.getNextCsn(source.getPeerName()),
        () -> acknowledgeChunk(source));
  }

  /** A removed node sends no status, so its messages show where in which history it is. */
  private boolean lacksCommits(long csn) {
    long ownCsn = parts.replica().getCsn();
    return csn == 0
        || csn > ownCsn
        || Histories.getGeneration(csn) != Histories.getGeneration(ownCsn);
  }

  private long computeNextCsn(MessageLink source, RetainedChunk chunk) {
    return chunk.getLast()
        ? Long.MAX_VALUE
        : Math.max(progress.getNextCsn(source.getPeerName()), chunk.getCsn());
  }

  private static void acknowledgeChunk(MessageLink source) {
    source.send(
        Envelope.newBuilder().setRecovery(RecoveryMessage.newBuilder().setChunkAcknowledged(true)));
  }

  private void storeChunk(
      MessageLink source, RetainedChunk chunk, long nextCsn, Runnable onStored) {
    parts.storage().addKnownRestores(KnownRestores.fromWire(chunk.getKnownRestores()));
    parts
        .storage()
        .addAbandonedEntries(AbandonedEntries.decode(chunk.getAbandonedEntries().toByteArray()));
    storeChunk(source.getPeerName(), source.equals(link), chunk, nextCsn, onStored);
  }

  private void storeChunk(
      String sourceName, boolean isFullCopy, RetainedChunk chunk, long nextCsn, Runnable onStored) {
    VersionVector discarded =
        Vectors.readVector(new ByteReader(chunk.getDiscardedVector().toByteArray()));
    List<byte[]> records = new ArrayList<>();
    List<Entry> omitted = new ArrayList<>();
    splitRecords(sourceName, isFullCopy, chunk, records, omitted);
    Position own = parts.replica().getCommitLog().getPosition();
    // An entry of the peer's live log may have committed at any node of the site.
    long csn =
        chunk.getCsn() != 0
            ? chunk.getCsn()
            : parts.sitePeers().stream()
                .map(PeerState::getPosition)
                .filter(position -> position.getHistoryId() == own.getHistoryId())
                .mapToLong(Position::getCsn)
                .reduce(own.getCsn(), Math::max);
    long previousCsn = progress.getNextCsn(sourceName);
    RetainedCopy withVector = progress.withProgress(sourceName, previousCsn, discarded);
    RetainedWrites retained = parts.storage().getRetainedWrites();
    Restores restores = parts.replica().getPrefix().getCatalog().getRestores();
    storeProgress(
        progress.withProgress(sourceName, nextCsn, discarded),
        () -> {
          if (!records.isEmpty()) {
            // Without its vector, an entry of a former history would count as tentative.
            withVector.write(parts.disk());
            long batchIndex = retained.addCopiedRecords(records, csn);
            records.forEach(
                record -> copiedBatches.addEntry(batchIndex, TentativeLog.decodeEntry(record)));
          }
          copiedBatches.raiseCsns(omitted, csn, restores);
          retained.advanceDroppedCsn(chunk.getDroppedCsn());
        },
        onStored);
  }

  /** Omits what this node holds, since duplicates would use up the quota. */
  private void splitRecords(
      String sourceName,
      boolean isFullCopy,
      RetainedChunk chunk,
      List<byte[]> newRecords,
      List<Entry> omitted) {
    // No batch may take a CSN of a history to which this node has yet to report.
    boolean isOfLaterHistory =
        Histories.getGeneration(chunk.getCsn()) > Histories.getGeneration(parts.replica().getCsn());
    for (ByteString encoded : chunk.getRecordsList()) {
      byte[] record = encoded.toByteArray();
      Entry entry = TentativeLog.decodeEntry(record);
      if (isDurableInTail(entry)) {
        // Its segment is retained under a CSN that follows its commit.
        continue;
      }
      if (!isOfLaterHistory && copiedEntries.isInFinishedCopy(entry)) {
        omitted.add(entry);
        continue;
      }
      newRecords.add(record);
      if (isFullCopy) {
        addCommittedEntry(sourceName, entry, chunk.getCsn());
      }
    }
    if (isFullCopy && chunk.getLast()) {
      copiedEntries.finishCopy(sourceName);
    }
  }

  /** The vector alone would also cover an earlier entry of the origin that this log never had. */
  private boolean isDurableInTail(Entry entry) {
    TentativeLog tail = parts.replica().getTail();
    VersionVector before = VersionVector.EMPTY.advance(entry.originId(), entry.timestamp() - 1);
    VersionVector through = before.advance(entry.originId(), entry.timestamp());
    return tail.getDurableVector().dominates(through)
        && tail.countWritesAfter(before) > tail.countWritesAfter(through);
  }

  @Override
  public void onClose(MessageLink closed) {
    if (closed.equals(link)) {
      link = null;
    }
  }

  private boolean hasSpace() {
    return parts.storage().getFreeBytes() >= minFreeBytes;
  }

  private void requestChunk(MessageLink source) {
    requestChunk(source, progress.getNextCsn(source.getPeerName()));
  }

  private static void requestChunk(MessageLink source, long csn) {
    source.send(
        Envelope.newBuilder().setRecovery(RecoveryMessage.newBuilder().setCopyFromCsn(csn)));
  }

  /** Runs {@code storeChunk} on the store's loop, before the progress that depends on it. */
  private void storeProgress(RetainedCopy next, Runnable storeChunk, Runnable onStored) {
    isStoring = true;
    parts
        .storeLoop()
        .execute(
            () -> {
              storeChunk.run();
              next.write(parts.disk());
              environment
                  .getMainLoop()
                  .execute(
                      () -> {
                        progress = next;
                        isStoring = false;
                        onStored.run();
                      });
            });
  }
}
