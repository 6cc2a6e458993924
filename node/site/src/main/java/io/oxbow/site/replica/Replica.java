package io.oxbow.site.replica;

import io.oxbow.engine.record.Execution;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Stamp;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.engine.write.Write;
import io.oxbow.replay.Rebase;
import io.oxbow.replay.TentativeView;
import io.oxbow.replay.WriteRunner;
import io.oxbow.replay.memory.Archive;
import io.oxbow.replication.Entry;
import io.oxbow.replication.wire.Position;
import io.oxbow.site.log.CommitLog;
import io.oxbow.site.log.TentativeLog;
import io.oxbow.site.pacing.MergePolicy;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A Bayou replica: a committed prefix, a tail of tentative writes, and the published view that they
 * add up to. Owned by the main loop.
 *
 * <p>An entry that sorts after everything in the view is appended to it directly. Commits, and
 * entries that sort earlier, enter through a rebase, which runs in steps beside the published view
 * and then replaces the prefix, the verdicts and the overlay together.
 */
public final class Replica implements WriteAcceptor, AutoCloseable {
  /** What the running rebase will publish. */
  private record Pass(FrameApplier.@Nullable Batch batch, VersionVector insertedVector) {}

  private final long originId;
  private final TentativeLog tail;
  private final CommitLog commitLog;
  private final FrameApplier applier;
  private final SessionTable sessions;
  private final TentativeRunner runner;
  private final TentativeView view;
  private final int maxInsertionCount;
  private final PublicationListener listener;
  private final ViewChanges viewChanges = new ViewChanges();
  private final WritePlacement placement;
  private final PeerViews peerViews;
  private final Consumer<Write> appender = this::appendWrite;

  /** What the tail held at start-up, less what has committed, which a restore may lose again. */
  private VersionVector recoveredVector;

  /** Volatile, because any thread may ask for its catalog. */
  private volatile CommittedPrefix prefix;

  /** The uncommitted entries in the published view. */
  private VersionVector publishedVector = VersionVector.EMPTY;

  /** The last stamp given to the view, or a later one. Only later entries are appended. */
  private Stamp lastStamp = new Stamp(0, 0, 0);

  private long lastCommittedTimestamp;
  private @Nullable Pass pass;
  private final MergePolicy mergePolicy = new MergePolicy();
  private boolean cleaning;

  /**
   * Whether the next received entry waits for the running rebase, so that no step reads it again.
   */
  private boolean isAppendBlocked;

  /** Whether an own write follows one that only the running rebase has. */
  private boolean hasWriteAfterInsertion;

  /** How long the running rebase has lasted, in whole ticks. */
  private long rebaseMillis;

  /**
   * Whether the last rebase left its insertions to one of their own. A session gets no predictions
   * while a rebase inserts its writes. Commits can keep a rebase of a long tail, and its cleanup,
   * running for seconds, while insertions are usually near the tail's end.
   */
  private boolean insertionsDeferred;

  /** The entry that the node is accepting, which never outlives a task of the loop. */
  private final List<Write> openWrites = new ArrayList<>();

  /** The parts that a replica coordinates. */
  public record Parts(
      TentativeLog tail,
      CommitLog commitLog,
      FrameApplier applier,
      SessionTable sessions,
      TentativeRunner runner,
      TentativeView view) {}

  public Replica(long originId, Parts parts, int maxInsertionCount, PublicationListener listener) {
    this.originId = originId;
    this.tail = parts.tail();
    this.commitLog = parts.commitLog();
    this.applier = parts.applier();
    this.sessions = parts.sessions();
    this.runner = parts.runner();
    this.view = parts.view();
    this.maxInsertionCount = maxInsertionCount;
    this.listener = listener;
    placement = new WritePlacement(parts, this::getPrefix);
    peerViews = new PeerViews(tail, this::subtractCommitted);
    recoveredVector = tail.getReceivedVector();
    prefix = applier.getLatestPrefix();
    lastCommittedTimestamp = prefix.getVector().getMaxTimestamp();
  }

  /** Returns whether frames that continue one position also continue the other. */
  public static boolean isSameLineage(Position first, Position second) {
    return first.getHistoryId() == second.getHistoryId()
        && (first.getSubscriptionVersion() == second.getSubscriptionVersion()
            // Release 0.1.0 gave each site of a replica set a version of its own.
            || first.getPartitionsList().equals(second.getPartitionsList()));
  }

  public long getOriginId() {
    return originId;
  }

  public TentativeLog getTail() {
    return tail;
  }

  public CommitLog getCommitLog() {
    return commitLog;
  }

  public TentativeView getView() {
    return view;
  }

  public ViewChanges getViewChanges() {
    return viewChanges;
  }

  public CommittedPrefix getPrefix() {
    return prefix;
  }

  /** Returns the prefix of the running rebase, if any. */
  CommittedPrefix getTargetPrefix() {
    FrameApplier.Batch batch = pass == null ? null : pass.batch();
    return batch == null ? prefix : batch.prefix();
  }

  /** Returns the published entries, with those that the running rebase inserts. */
  public VersionVector getTargetVector() {
    return pass == null || pass.insertedVector().isEmpty()
        ? publishedVector
        : publishedVector.merge(pass.insertedVector());
  }

  long getRebaseMillis() {
    return rebaseMillis;
  }

  public boolean hasSessions(String principal) {
    return sessions.hasSessions(principal);
  }

  public SessionState getSession(SessionKey key) {
    return sessions.getSession(key);
  }

  WritePlacement getPlacement() {
    return placement;
  }

  /** Returns whether a first snapshot has been published. */
  public boolean hasState() {
    return prefix.getPosition().getHistoryId() != 0;
  }

  /** Returns whether the view has been rebuilt from the tail that was on the disk. */
  public boolean isRecovered() {
    return isPublished(recoveredVector);
  }

  public long getCsn() {
    return prefix.getCsn();
  }

  /** Returns the CSN of the store, which may be ahead of the published one. */
  public long getAppliedCsn() {
    return applier.getLatestPrefix().getCsn();
  }

  /** Returns the committed vector of the recent origins. */
  public VersionVector getCommittedVector() {
    return prefix.getVector();
  }

  /** Returns the uncommitted elements of {@code vector}, however old their origins are. */
  public VersionVector subtractCommitted(VersionVector vector) {
    return vector.subtract(prefix.readVector(vector));
  }

  public VersionVector getPublishedVector() {
    return publishedVector;
  }

  public ViewInputs readPublishedView() {
    List<Entry> entries = new ArrayList<>();
    VersionVector cursor = getCommittedVector();
    for (Entry entry; (entry = tail.readEntryAfter(cursor)) != null; ) {
      if (publishedVector.covers(entry.originId(), entry.timestamp())) {
        entries.add(entry);
      }
      cursor = cursor.advance(entry.originId(), entry.timestamp());
    }
    return new ViewInputs(
        prefix.getState(),
        prefix,
        entries,
        new TentativeRunner(prefix.getCatalog()),
        view,
        this::isOnlyInRebase);
  }

  private boolean isOnlyInRebase(Write write) {
    SessionState session = getSession(write.getSessionKey());
    Stamp first = session.findStamp(write.getSequence());
    return session.isDecidedInRebase(write.getSequence())
        || (session.isInserting() && first != null && !publishedVector.covers(first));
  }

  /** Returns whether the published view includes every write that {@code vector} covers. */
  public boolean isPublished(VersionVector vector) {
    return publishedVector.dominates(subtractCommitted(vector));
  }

  /** Returns whether this replica holds the causal past of entries that build on {@code base}. */
  public boolean canReceiveEntries(VersionVector base) {
    return hasState() && tail.getReceivedVector().dominates(subtractCommitted(base));
  }

  /** Logs the entries that are new. {@link #step} brings them into the view. */
  public void receiveEntries(List<Entry> entries) {

    for (Entry entry : entries) {
      if (tail.getReceivedVector().covers(entry.originId(), entry.timestamp())
          || entry.timestamp() <= prefix.readTimestamp(entry.originId())) {
        continue;
      }
      // Throws for a malformed write, which must not reach the log.
      watchAwaitedCsns(entry);
      tail.appendEntry(entry);
    }
  }

  /** Returns whether so many received writes await their insertion that it may take long. */
  public boolean isMerging() {
    return MergePolicy.isLongMerge(tail.countWritesAfter(publishedVector), maxInsertionCount);
  }

  /**
   * Returns a vector for {@link #addPeerView} at the peers: during a merge, that of the published
   * view if it holds the causal past of all its writes, and otherwise null.
   */
  public @Nullable VersionVector findMergingViewVector() {
    return publishedVector.dominates(tail.getReceivedVector())
            || hasWriteAfterInsertion
            || !isMerging()
        ? null
        : publishedVector.merge(getCommittedVector());
  }

  /** Lets the view take the entries of {@code vector} ahead of those that await a merge. */
  public void addPeerView(String peerName, VersionVector vector) {
    peerViews.putVector(peerName, vector);
  }

  @Override
  public long getTotalCostSteps() {
    return runner.getTotalCostSteps();
  }

  @Override
  public Execution predictWrite(Write write) {
    return view.predict(write);
  }

  @Override
  public int acceptWrite(
      SessionState session, Write write, Execution execution, boolean followsInsertion) {
    long timestamp = Math.max(tail.getLastTimestamp(), lastCommittedTimestamp) + 1;
    lastStamp = new Stamp(timestamp, originId, openWrites.size());
    hasWriteAfterInsertion |= followsInsertion;
    Write accepted = write.getBindingReason() == null ? write.withPrediction(execution) : write;
    // As at the peers, a copy of a write that is in the view or looks decided is only logged.
    if (session.findStamp(write.getSequence()) != null) {
      session.markOtherCopy(write.getSequence());
      placement.addOtherCopy(write, lastStamp);
    } else if (write.getSequence() <= session.getVerdictSequence()
        || session.isDecidedInRebase(write.getSequence())) {
      placement.addOtherCopy(write, lastStamp);
    } else {
      if (followsInsertion) {
        view.appendUnexecuted(lastStamp, accepted);
        session.markInserting();
      } else {
        view.appendPredicted(lastStamp, accepted);
        viewChanges.addExecution(execution);
      }
      session.putStamp(write.getSequence(), lastStamp);
    }
    openWrites.add(accepted);
    return openWrites.size();
  }

  @Override
  public void closeEntry() {
    if (!openWrites.isEmpty()) {
      tail.appendEntry(Entry.fromWrites(originId, lastStamp.timestamp(), openWrites));
      publishedVector = publishedVector.advance(originId, lastStamp.timestamp());
      openWrites.clear();
    }
  }

  /**
   * Does about {@code stepBudget} steps of bringing received entries and commits into the view.
   *
   * @return whether there may be more to do
   */
  public boolean step(int stepBudget, LongPredicate mayPublishCsn) {
    sessions.evictSessions();
    if (pass == null
        && insertionsDeferred
        && !publishedVector.dominates(tail.getReceivedVector())) {
      // The rebase would start by finishing the cleanup, with its sessions already blocked.
      if (cleaning) {
        var _ = appendReceivedEntries(stepBudget);
        cleaning = !view.stepCleanup(stepBudget);
        return true;
      }
      beginRebase(null);
    }
    // Commits go first, so that entries which they cover are not executed at all.
    FrameApplier.Batch batch = pass == null ? applier.takeBatches(mayPublishCsn) : null;
    if (batch != null) {
      beginRebase(batch);
    }
    boolean appended = appendReceivedEntries(stepBudget);
    if (pass == null) {
      beginRebase(null);
    }
    if (pass != null) {
      // The scans complete the rebase's removals, which the view reads only from its first step on.
      if (sessions.stepScans(stepBudget) && view.stepRebase(stepBudget)) {
        publishRebase(pass);
      }
      return true;
    }
    cleaning = cleaning && !view.stepCleanup(stepBudget);
    return !sessions.stepScans(stepBudget) || appended || cleaning;
  }

  public void handleTick(long elapsedMillis) {
    mergePolicy.handleTick(elapsedMillis);
    rebaseMillis += elapsedMillis;
    sessions.getOtherCopies().sweepCopies(tail::holdsWrite);
  }

  /** Appends about {@code writeBudget} received writes to the view. Returns whether it had any. */
  public boolean appendReceivedEntries(int writeBudget) {
    int writeCount = 0;
    long endCostSteps = getTotalCostSteps() + WriteRunner.SLICE_COST_STEPS;
    while (writeCount < writeBudget
        && getTotalCostSteps() < endCostSteps
        && !publishedVector.dominates(tail.getReceivedVector())) {
      int appendedCount = appendNextEntry();
      if (appendedCount == 0) {
        appendedCount = peerViews.appendNextEntry(publishedVector, this::tryAppendEntry);
      }
      if (appendedCount == 0) {
        break;
      }
      writeCount += appendedCount;
    }
    if (writeCount > 0) {
      listener.onEntriesPublished();
    }
    return writeCount > 0;
  }

  /** Appends the first entry that the view lacks, and returns its write count, or 0. */
  private int appendNextEntry() {
    // Entries that a rebase inserts may be in the causal past of the next one.
    if (pass != null && (isAppendBlocked || !pass.insertedVector().isEmpty())) {
      return 0;
    }
    Entry entry = tail.readEntryAfter(publishedVector);
    int writeCount = entry == null ? 0 : tryAppendEntry(entry);
    isAppendBlocked = entry != null && writeCount == 0 && pass != null;
    return writeCount;
  }

  /** Returns the write count of {@code entry}, or 0 if only a rebase can take it. */
  private int tryAppendEntry(Entry entry) {
    if (entry.getStamp(0).compareTo(lastStamp) <= 0) {
      return 0;
    }
    List<Write> writes = entry.decodeWrites();
    if (pass != null && !writes.stream().allMatch(this::isSettled)) {
      return 0;
    }
    if (placement.promotesFirstCopy(writes)) {
      // One rebase inserts all received entries, since each promotion replays a suffix.
      lastStamp = new Stamp(tail.getLastTimestamp(), Long.MAX_VALUE, Stamp.MAX_ENTRY_WRITES - 1);
      return 0;
    }
    for (int index = 0; index < writes.size(); index++) {
      lastStamp = entry.getStamp(index);
      placement.appendReceivedWrite(lastStamp, writes.get(index), appender);
    }
    publishedVector = publishedVector.advance(entry.originId(), entry.timestamp());
    return writes.size();
  }

  private void appendWrite(Write write) {
    viewChanges.addExecution(view.predict(write));
    view.appendPredicted(lastStamp, write);
  }

  /** Returns false during a rebase or its scans. */
  boolean canTransferState() {
    return pass == null && sessions.stepScans(1);
  }

  /** Saves or loads the state that goes with a view of the entries in {@code vector}. */
  void transferState(Archive archive, VersionVector vector) {
    publishedVector = vector;
    lastStamp = archive.transferStamp(lastStamp);
    // The last write of the view may have committed, from an origin that is no longer recent.
    lastCommittedTimestamp = archive.transferLong(lastCommittedTimestamp);
    cleaning |= archive.isLoading();
    sessions.transferState(archive);
    runner.transferState(archive);
  }

  /** Does for the entries that follow a restored view what their arrival did. */
  void watchUnpublishedEntries() {
    VersionVector cursor = publishedVector;
    for (Entry entry; (entry = tail.readEntryAfter(cursor)) != null; ) {
      watchAwaitedCsns(entry);
      cursor = cursor.advance(entry.originId(), entry.timestamp());
    }
  }

  private void watchAwaitedCsns(Entry entry) {
    for (Write write : entry.decodeWrites()) {
      if (write.getRequiredCsn() > getCsn()) {
        runner.watchCsn(write.getRequiredCsn());
      }
    }
  }

  private boolean isSettled(Write write) {
    return sessions.getSession(write.getSessionKey()).isSettled(write.getSequence());
  }

  /** Returns whether a rebase onto {@code target} runs every write of the tail again. */
  public boolean needsFullReplay(CommittedPrefix target) {
    // Another lineage may hold other partitions, which decides what is deferred.
    return !isSameLineage(prefix.getPosition(), target.getPosition())
        // No read set shows which versions, rules, rights and indexes a write depends on.
        || !prefix.getCatalog().hasSameRecords(target.getCatalog());
  }

  private void beginRebase(FrameApplier.@Nullable Batch batch) {
    CommittedPrefix target = batch == null ? prefix : batch.prefix();
    if (batch == null
        && (publishedVector.dominates(tail.getReceivedVector()) || !checkInsertionDue())) {
      return;
    }
    VersionVector committed = target.readVector(tail.getReceivedVector());
    List<Stamp> removals = new ArrayList<>();
    if (batch != null) {
      sessions.beginRebase(target, batch.verdictSequences(), removals);
      runner.beginRebase(target, batch.changes());
    }
    List<Rebase.Insertion> insertions = new ArrayList<>();
    boolean isFullReplay = needsFullReplay(target);
    boolean defersInsertions =
        batch != null && (isFullReplay || tail.getWriteCount() > maxInsertionCount);
    VersionVector insertedVector =
        defersInsertions
            ? VersionVector.EMPTY
            : collectInsertions(committed, target.getCsn(), insertions, removals);
    if (batch != null || !insertedVector.isEmpty()) {
      insertionsDeferred = defersInsertions;
      pass = new Pass(batch, insertedVector);
      rebaseMillis = 0;
      viewChanges.beginRebase();
      view.beginRebase(
          new Rebase(
              target,
              batch == null ? List.of() : batch.changes(),
              isFullReplay,
              committed,
              removals,
              insertions,
              batch == null && insertions.size() >= maxInsertionCount
                  ? this::continueInsertions
                  : null));
    }
  }

  private boolean checkInsertionDue() {
    Entry first =
        tail.getWriteCount() > maxInsertionCount ? tail.readEntryAfter(publishedVector) : null;
    if (first == null) {
      return true;
    }
    VersionVector preceding = VersionVector.EMPTY;
    for (int index = 0; index < publishedVector.size(); index++) {
      preceding =
          preceding.advance(
              publishedVector.getOriginIdAt(index),
              Math.min(publishedVector.getTimestampAt(index), first.timestamp()));
    }
    long receivedCount = tail.countWritesAfter(publishedVector);
    return mergePolicy.checkInsertionDue(
        receivedCount, tail.countWritesAfter(preceding) - receivedCount);
  }

  /** Extends the running rebase by the next received entries. */
  private boolean continueInsertions(
      Collection<Rebase.Insertion> insertions, Collection<Stamp> removals) {
    VersionVector inserted = Objects.requireNonNull(pass).insertedVector();
    pass =
        new Pass(null, inserted.merge(collectInsertions(inserted, getCsn(), insertions, removals)));
    return insertions.size() >= maxInsertionCount;
  }

  /** Collects the received entries that sort before the view's end, and returns their vector. */
  private VersionVector collectInsertions(
      VersionVector excludedVector,
      long targetCsn,
      Collection<Rebase.Insertion> insertions,
      Collection<Stamp> removals) {
    VersionVector cursor = tail.mergeHeldOrigins(publishedVector, excludedVector);
    VersionVector insertedVector = VersionVector.EMPTY;
    for (int writeCount = 0; writeCount < maxInsertionCount; ) {
      Entry entry = tail.readEntryAfter(cursor);
      if (entry == null || entry.getStamp(0).compareTo(lastStamp) > 0) {
        break;
      }
      List<Write> writes = entry.decodeWrites();
      for (int index = 0; index < writes.size(); index++) {
        placement.collectInsertion(
            entry.getStamp(index), writes.get(index), targetCsn, insertions, removals);
      }
      cursor = cursor.advance(entry.originId(), entry.timestamp());
      insertedVector = insertedVector.advance(entry.originId(), entry.timestamp());
      writeCount += writes.size();
    }
    return insertedVector;
  }

  /** Returns what {@code batch} changes in the published prefix, or null if that is not known. */
  private @Nullable List<Rebase.Change> getCommittedChanges(FrameApplier.@Nullable Batch batch) {
    if (batch == null) {
      return List.of();
    }
    // A batch of another history has changes only if that history contains the published prefix.
    Position next = batch.prefix().getPosition();
    Position published = prefix.getPosition().toBuilder().setHistoryId(next.getHistoryId()).build();
    return isSameLineage(published, next) ? batch.changes() : null;
  }

  private void publishRebase(Pass finished) {
    pass = null;
    isAppendBlocked = false;
    hasWriteAfterInsertion = false;
    cleaning = true;
    FrameApplier.Batch batch = finished.batch();
    viewChanges.publishRebase(getCommittedChanges(batch));
    if (batch != null) {
      prefix.close();
      prefix = batch.prefix();
      tail.removeCommitted(prefix.readVector(tail.getReceivedVector()));
      recoveredVector = recoveredVector.subtract(prefix.getVector());
      lastCommittedTimestamp =
          Math.max(lastCommittedTimestamp, prefix.getVector().getMaxTimestamp());
    }
    publishedVector = subtractCommitted(publishedVector.merge(finished.insertedVector()));
    sessions.finishRebase();
    runner.finishRebase();
    // The watches' queue reads the changes later.
    if (batch != null && batch.changes() != null && viewChanges.isEmpty()) {
      batch.changes().releaseSegments();
    }
    if (batch != null) {
      listener.onCommitsPublished(
          batch.verdictSequences() == null ? null : batch.verdictSequences().keySet());
    }
    listener.onEntriesPublished();
  }

  @Override
  public void close() {
    view.close();
    prefix.close();
  }
}
