package io.oxbow.witness;

import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.Link;
import io.oxbow.runtime.LinkActivity;
import io.oxbow.runtime.LinkListener;
import io.oxbow.runtime.MalformedDataException;
import io.oxbow.runtime.Metrics;
import io.oxbow.storage.DirectoryLabel;
import io.oxbow.storage.Disk;
import io.oxbow.storage.GroupCommit;
import io.oxbow.witness.wire.Append;
import io.oxbow.witness.wire.Entries;
import io.oxbow.witness.wire.Entry;
import io.oxbow.witness.wire.IndexRange;
import io.oxbow.witness.wire.Join;
import io.oxbow.witness.wire.Metadata;
import io.oxbow.witness.wire.Promise;
import io.oxbow.witness.wire.Query;
import io.oxbow.witness.wire.Read;
import io.oxbow.witness.wire.Reply;
import io.oxbow.witness.wire.Request;
import io.oxbow.witness.wire.Status;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The witness role. It answers the commit nodes that dial it, and dials nobody. Construct and call
 * it on the main loop. Syncs run on a loop of their own, and reads and deletions on another.
 */
public final class WitnessNode implements LinkListener {
  /** The site of every witness. */
  public static final String SITE = "witness";

  private static final Logger LOG = LoggerFactory.getLogger(WitnessNode.class);
  private static final String COMMIT_SITE = "hq";
  private static final long TICK_MILLIS = 500;
  private static final int MAX_SILENT_TICKS = 20;

  /** Later heartbeats would hide from a leader that its messages no longer arrive. */
  private static final int MAX_ANSWERED_SILENT_TICKS = 2;

  private static final int MAX_READ_BYTES = 8 << 20;
  private static final int MAX_PENDING_READ_COUNT = 8;

  /**
   * The log is read again at 8 MiB/s, from ten minutes after a start and an hour after each end.
   */
  private static final int SCRUB_BYTES_PER_TICK = 4 << 20;

  private static final long FIRST_SCRUB_DELAY_MILLIS = 600_000;
  private static final long SCRUB_DELAY_MILLIS = 3_600_000;

  /** Above this, a link whose peer does not read is closed. It exceeds every reader's window. */
  private static final long MAX_QUEUED_BYTES = 4L * Link.MAX_MESSAGE_BYTES;

  /** What may be appended between two measurements of the free space, at most. */
  private static final long MAX_RESERVED_BYTES = 256 << 20;

  private record UnsyncedAppend(long lastIndex, long endPosition) {}

  /** One link. {@code branch} is null until a join is accepted, and again once it is superseded. */
  private static final class Session {
    final Link link;
    final LinkActivity activity;
    final WitnessLog.Bookmark bookmark = new WitnessLog.Bookmark();
    @Nullable Branch branch;
    boolean acceptsAppends;
    boolean hasReceived;
    long requestId;
    int pendingReadCount;

    Session(Link link) {
      this.link = link;
      this.activity = new LinkActivity(link, Messages.HEARTBEAT);
    }

    void send(Reply.Builder reply) {
      activity.sendMessage(reply.build().toByteArray());
    }
  }

  private final Disk disk;
  private final EventLoop loop;
  private final EventLoop readLoop;
  private final WitnessStore store;
  private final WitnessLog log;
  private final GroupCommit groupCommit;
  private final long maxLogBytes;
  private final long reservedBytes;
  private final Metrics.Counter appendedBytes;
  private final Metrics.Counter refusals;
  private final Map<Link, Session> sessions = new LinkedHashMap<>();
  private final Deque<UnsyncedAppend> unsyncedAppends = new ArrayDeque<>();
  private @Nullable Session leaderSession;
  private long durableIndex;
  private long backupIndex;
  private long executedCsn;
  private long freeBytes;
  private boolean isTruncating;
  private boolean wasFull;
  private long refusedConflictBytes;
  private volatile boolean closed;

  /** Opens the witness's log, and starts to accept links. It blocks on the disk. */
  public WitnessNode(
      Environment environment, Disk disk, String nodeName, WitnessSettings settings) {
    String owner = DirectoryLabel.formatNode(nodeName, SITE);
    if (!DirectoryLabel.NODE.checkOwner(disk, owner)) {
      DirectoryLabel.NODE.writeOwner(disk, owner);
    }
    Metrics metrics = environment.getMetrics();
    this.disk = disk;
    loop = environment.getMainLoop();
    readLoop = environment.createLoop("witness-read");
    store = new WitnessStore(disk, settings.getSegmentBytes(disk), metrics);
    log = store.getLog();
    durableIndex = log.getLastIndex();
    groupCommit =
        new GroupCommit(
            log.getSegments(), environment.createLoop("witness-sync"), loop, this::handleSync);
    maxLogBytes = settings.getMaxLogBytes(disk);
    reservedBytes = Math.min(MAX_RESERVED_BYTES, disk.getCapacityBytes() / 20);
    appendedBytes = metrics.getCounter("witness_appended_bytes", "Commands that were stored");
    refusals = metrics.getCounter("witness_refusals", "Joins of a fenced or foreign group");
    registerGauges(metrics);
    runTick();
    scheduleScrub(FIRST_SCRUB_DELAY_MILLIS, new WitnessLog.Bookmark());
    environment.getNetwork().listen(Channel.WITNESS, loop, this);
  }

  public WitnessStatus getStatus() {
    List<IndexRange> ranges = store.listRanges(durableIndex);
    return new WitnessStatus(
        store.getMetadata().getIsIntact(),
        isFull(),
        store.getMetadata().getPromise().getGeneration(),
        ranges.isEmpty() ? 0 : ranges.getLast().getFirstIndex(),
        durableIndex,
        log.getSegments().getSizeBytes(),
        maxLogBytes,
        executedCsn,
        leaderSession == null ? null : leaderSession.link.getPeerName());
  }

  public void close() {
    closed = true;
    List.copyOf(sessions.keySet()).forEach(this::closeLink);
    synchronized (log) {
      log.getSegments().close();
      store.closeSetAsideLogs();
    }
  }

  @Override
  public void onOpen(Link link) {
    if (closed || !COMMIT_SITE.equals(link.getPeerSite())) {
      link.close();
    } else {
      sessions.put(link, new Session(link));
    }
  }

  @Override
  public void onMessage(Link link, byte[] message) {
    Session session = sessions.get(link);
    if (session == null) {
      return;
    }
    session.activity.resetSilence();
    session.hasReceived = true;
    try {
      handleRequest(session, Messages.parse(Request.parser(), message));
    } catch (MalformedDataException e) {
      LOG.warn("closing the link to {}: {}", link.getPeerName(), e.getMessage());
      closeLink(link);
    }
  }

  @Override
  public void onClose(Link link) {
    sessions.remove(link);
    if (leaderSession != null && leaderSession.link.equals(link)) {
      leaderSession = null;
    }
  }

  private void closeLink(Link link) {
    onClose(link);
    link.close();
  }

  private void handleRequest(Session session, Request request) {
    session.requestId = Math.max(session.requestId, request.getId());
    switch (request.getBodyCase()) {
      case APPEND -> handleAppend(session, request.getAppend());
      case QUERY -> handleQuery(session, request.getQuery());
      case JOIN -> handleJoin(session, request.getJoin());
      case CLAIM -> handleClaim(session, request.getClaim());
      case READ -> handleRead(session, request.getId(), request.getRead());
      case ADMIT -> handleAdmission(session);
      case BODY_NOT_SET -> {}
    }
  }

  private void handleAppend(Session session, Append append) {
    long index = append.getFirstIndex();
    Messages.checkIndex("first_index", index);
    if (!session.acceptsAppends || append.getEntriesCount() == 0) {
      return;
    }
    boolean skipsEntries = index > log.getLastIndex() + 1;
    if (isFull() || (skipsEntries && !append.getLeavesHole())) {
      session.acceptsAppends = false;
      sendStatus(session, Status.newBuilder());
      return;
    }
    if (skipsEntries) {
      syncLog();
      store.recordHole(index);
    }
    long startPosition = log.getSegments().getEndPosition();
    // A deposed leader and its successor may both send an entry, which is equal since committed.
    for (Entry entry : append.getEntriesList()) {
      if (index > log.getLastIndex()) {
        log.append(index, entry);
      }
      index++;
    }
    long endPosition = log.getSegments().getEndPosition();
    if (endPosition > startPosition) {
      appendedBytes.add(endPosition - startPosition);
      freeBytes -= endPosition - startPosition;
      unsyncedAppends.addLast(new UnsyncedAppend(log.getLastIndex(), endPosition));
      groupCommit.requestSync();
    }
    leaderSession = session;
  }

  private void handleSync(long durablePosition) {
    long previousIndex = durableIndex;
    while (!unsyncedAppends.isEmpty()
        && unsyncedAppends.getFirst().endPosition() <= durablePosition) {
      durableIndex = unsyncedAppends.removeFirst().lastIndex();
    }
    for (Session session : sessions.values()) {
      if (durableIndex > previousIndex && session.branch != null) {
        session.send(Reply.newBuilder().setDurableIndex(durableIndex));
      }
    }
  }

  private void syncLog() {
    if (!unsyncedAppends.isEmpty()) {
      log.getSegments().sync();
      handleSync(log.getSegments().getDurablePosition());
    }
  }

  private void handleQuery(Session session, Query query) {
    if (session.branch != null) {
      executedCsn = Math.max(executedCsn, query.getExecutedCsn());
      backupIndex = Math.clamp(query.getBackupIndex(), 0, durableIndex);
      if (query.getBackupIndex() > 0) {
        store.recordBackup();
      }
    }
    sendStatus(session, Status.newBuilder());
  }

  private void handleJoin(Session session, Join join) {
    Lineage lineage = Lineage.fromRecord(join.getLineage());
    Branch branch = lineage.getLast();
    Status.Builder status = Status.newBuilder();
    if (!permitsJoin(branch)) {
      refusals.increment();
      sendStatus(session, status);
      return;
    }
    raisePromise(
        Promise.newBuilder()
            .setGeneration(branch.generation())
            .setHistoryId(branch.historyId())
            .build());
    if (durableIndex < join.getAcknowledgedIndex() && store.getMetadata().getIsIntact()) {
      LOG.error(
          "the disk is rolled back: the log ends at entry {}, but entry {} was acknowledged",
          durableIndex,
          join.getAcknowledgedIndex());
      store.setIntact(false);
    }
    long conflictBytes = store.measureConflictBytes(lineage);
    if (conflictBytes > 0 && conflictBytes > disk.getFreeBytes() - reservedBytes / 2) {
      if (conflictBytes != refusedConflictBytes) {
        refusedConflictBytes = conflictBytes;
        LOG.error(
            "the disk has no room to set aside the {} bytes that generation {} replaces; enlarge it",
            conflictBytes,
            branch.generation());
      }
      sendStatus(session, status);
      return;
    }
    store.adoptLineage(lineage);
    durableIndex = log.getLastIndex();
    session.branch = branch;
    session.acceptsAppends = !isFull();
    leaderSession = session;
    Entry lastEntry = log.getLastEntry();
    if (lastEntry != null) {
      status.setLastTerm(lastEntry.getTerm());
      status.setLastChecksum(Messages.computeChecksum(lastEntry.getCommand()));
    }
    sendStatus(session, status);
  }

  /**
   * A promise of the same generation to another history is an interrupted claim. Only a log of that
   * history shows that a second group runs.
   */
  private boolean permitsJoin(Branch branch) {
    Lineage lineage = store.getLineage();
    return branch.generation() >= store.getMetadata().getPromise().getGeneration()
        && (lineage == null
            || lineage.getLast().generation() < branch.generation()
            || lineage.getLast().isSameHistory(branch));
  }

  private void handleClaim(Session session, Promise claim) {
    raisePromise(claim);
    sendStatus(session, Status.newBuilder());
  }

  /** Afterwards the log is synced, and no lower generation can extend it. */
  private void raisePromise(Promise promise) {
    syncLog();
    store.raisePromise(promise);
    int generation = store.getMetadata().getPromise().getGeneration();
    for (Session session : sessions.values()) {
      if (session.branch != null && session.branch.generation() < generation) {
        LOG.warn("generation {} fences {}", generation, session.link.getPeerName());
        session.branch = null;
        session.acceptsAppends = false;
        backupIndex = 0;
        sendStatus(session, Status.newBuilder());
      }
    }
  }

  private void handleAdmission(Session session) {
    if (session.branch != null && !store.getMetadata().getIsIntact()) {
      LOG.info("the witness has caught up at entry {}, and counts from now on", durableIndex);
      store.setIntact(true);
    }
    sendStatus(session, Status.newBuilder());
  }

  private void handleRead(Session session, long requestId, Read read) {
    long firstIndex = read.getFirstIndex();
    Messages.checkIndex("first_index", firstIndex);
    if (++session.pendingReadCount > MAX_PENDING_READ_COUNT) {
      throw new MalformedDataException("more than " + MAX_PENDING_READ_COUNT + " reads wait");
    }
    Lineage lineage = store.getLineage();
    Entries.Builder entries = Entries.newBuilder();
    WitnessStore.BranchSource source =
        store.findSource(read.getHistoryId(), firstIndex, durableIndex);
    int maxBytes = Math.clamp(read.getMaxBytes(), 1, MAX_READ_BYTES);
    runOnReadLoop(
        () -> {
          if (source != null) {
            long lastIndex = Math.min(read.getMaxIndex(), source.endIndex());
            entries.setHistoryId(source.historyId());
            entries.addAllEntries(
                source.log().read(firstIndex, lastIndex, maxBytes, session.bookmark));
          }
          Reply.Builder reply = Reply.newBuilder().setRequestId(requestId);
          byte[] encoded = reply.setEntries(entries).build().toByteArray();
          loop.execute(() -> finishRead(session, lineage, encoded));
        });
  }

  /** Another lineage may have replaced the entries during the read; the reader then repeats it. */
  private void finishRead(Session session, @Nullable Lineage lineage, byte[] reply) {
    session.pendingReadCount--;
    if (lineage == null || lineage.equals(store.getLineage())) {
      session.activity.sendMessage(reply);
    } else {
      closeLink(session.link);
    }
  }

  private void runOnReadLoop(Runnable task) {
    readLoop.execute(
        () -> {
          synchronized (log) {
            if (!closed) {
              task.run();
            }
          }
        });
  }

  private void sendStatus(Session session, Status.Builder status) {
    Metadata metadata = store.getMetadata();
    if (metadata.hasLineage()) {
      status.setLineage(metadata.getLineage());
    }
    status
        .setPromise(metadata.getPromise())
        .setIsIntact(metadata.getIsIntact())
        .addAllRanges(store.listRanges(durableIndex))
        .setAcceptsAppends(session.acceptsAppends)
        .setHasBackup(metadata.getHasBackup())
        .addAllSetAsideLogs(metadata.getSetAsideLogsList())
        .setIsFull(isFull())
        .setIsNearlyFull(log.getSegments().getSizeBytes() >= getUsableBytes() / 4 * 3);
    session.send(Reply.newBuilder().setRequestId(session.requestId).setStatus(status));
  }

  private boolean isFull() {
    return log.getSegments().getSizeBytes() >= getUsableBytes();
  }

  /** Returns the size that the log may reach, which is lower if other files fill the disk. */
  private long getUsableBytes() {
    long sizeBytes = log.getSegments().getSizeBytes();
    return sizeBytes + Math.min(maxLogBytes - sizeBytes, freeBytes - reservedBytes);
  }

  private void runTick() {
    if (closed) {
      return;
    }
    for (Session session : List.copyOf(sessions.values())) {
      long silentTicks = session.activity.recordTick();
      if (silentTicks > MAX_SILENT_TICKS || session.link.getQueuedBytes() > MAX_QUEUED_BYTES) {
        closeLink(session.link);
      } else if (!session.hasReceived || silentTicks <= MAX_ANSWERED_SILENT_TICKS) {
        session.activity.sendHeartbeatIfIdle();
      }
    }
    // A leader has every commit, so the damaged log is not the last copy, and the new one needs
    // room.
    if (isFull() && leaderSession != null && !store.getMetadata().getIsIntact()) {
      store.deleteDamagedLogs();
    }
    freeBytes = disk.getFreeBytes();
    if (isFull() && !wasFull) {
      LOG.error(
          "the witness is full, with a log of {} bytes and {} free bytes; it acknowledges nothing"
              + " until the oldest backup is pruned or its disk grows",
          log.getSegments().getSizeBytes(),
          freeBytes);
    }
    wasFull = isFull();
    truncateBehindBackup();
    loop.schedule(TICK_MILLIS, this::runTick);
  }

  /** Finds damage while the other witnesses can still replace the entries, not at a restore. */
  private void scheduleScrub(long delayMillis, WitnessLog.Bookmark bookmark) {
    loop.schedule(delayMillis, () -> runOnReadLoop(() -> scrubLog(bookmark)));
  }

  private void scrubLog(WitnessLog.Bookmark bookmark) {
    if (log.verifyRecords(SCRUB_BYTES_PER_TICK, bookmark)) {
      loop.execute(() -> scheduleScrub(TICK_MILLIS, bookmark));
    } else {
      loop.execute(() -> scheduleScrub(SCRUB_DELAY_MILLIS, new WitnessLog.Bookmark()));
    }
  }

  /** Half of the space stays in use, so that an operator's older backups can be restored too. */
  private void truncateBehindBackup() {
    long index = backupIndex;
    long keptBytes = getUsableBytes() / 2;
    backupIndex = 0;
    Lineage lineage = store.getLineage();
    long setAsideBytes = store.getSetAsideBytes();
    if (setAsideBytes > 0
        && lineage != null
        && index > lineage.getLast().baseIndex()
        && log.getSegments().getSizeBytes() + setAsideBytes > keptBytes) {
      runOnReadLoop(store.removeSetAsideLogs());
    }
    if (index > 0 && !isTruncating && log.getSegments().getSizeBytes() > keptBytes) {
      isTruncating = true;
      runOnReadLoop(
          () -> {
            log.truncateThrough(index, keptBytes);
            loop.execute(() -> isTruncating = false);
          });
    }
  }

  private void registerGauges(Metrics metrics) {
    metrics.registerGauge(
        "witness_intact",
        "1 if the witness has caught up since its disk was new",
        () -> store.getMetadata().getIsIntact() ? 1 : 0);
    metrics.registerGauge(
        "witness_full",
        "1 if the witness acknowledges nothing for lack of space",
        () -> isFull() ? 1 : 0);
    metrics.registerGauge("witness_last_index", "The last synced entry", () -> durableIndex);
    metrics.registerGauge(
        "witness_log_bytes", "The size of the log", () -> log.getSegments().getSizeBytes());
    metrics.registerGauge("witness_max_log_bytes", "The limit on that size", () -> maxLogBytes);
  }
}
