package io.oxbow.site.replica;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.transaction.CatalogImpact;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Stamp;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.engine.write.Write;
import io.oxbow.replay.Rebase;
import io.oxbow.replay.TentativeView;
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
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A Bayou replica: a committed prefix, a tail of tentative writes, and the published view that they
 * add up to. Owned by the main loop.
 *
 * <p>An entry that sorts after everything in the view is appended to it directly, by {@link
 * ViewAppender}. Commits, and entries that sort earlier, enter through a rebase, which runs in
 * steps beside the published view and then replaces the prefix, the verdicts and the overlay
 * together.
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
  private final ViewAppender appender;
  private final InsertionPlanner planner;

  /** What the tail held at start-up, less what has committed, which a restore may lose again. */
  private VersionVector recoveredVector;

  /** Volatile, because any thread may ask for its catalog. */
  private volatile CommittedPrefix prefix;

  private @Nullable Pass pass;
  private boolean cleaning;

  /** The catalog for which {@link #replayRatio} was estimated since the last publication. */
  private @Nullable Catalog estimatedCatalog;

  private double replayRatio;

  /** How long the running rebase has lasted, in whole ticks. */
  private long rebaseMillis;

  /**
   * Whether the last rebase left its insertions to one of their own. A session gets no predictions
   * while a rebase inserts its writes. Commits can keep a rebase of a long tail, and its cleanup,
   * running for seconds, while insertions are usually near the tail's end.
   */
  private boolean insertionsDeferred;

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
    peerViews = new PeerViews(tail, this::subtractCommitted, this::isMerging);
    appender =
        new ViewAppender(
            originId,
            parts,
            viewChanges,
            placement,
            peerViews,
            () -> pass == null ? null : pass.insertedVector());
    planner = new InsertionPlanner(tail, appender, placement, peerViews, maxInsertionCount);
    recoveredVector = tail.getReceivedVector();
    prefix = applier.getLatestPrefix();
    appender.recordCommits(prefix.getVector());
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
        ? getPublishedVector()
        : getPublishedVector().merge(pass.insertedVector());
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

  /** Returns the prefix of the store. Its state may be closed, but not its catalog and vector. */
  public CommittedPrefix getAppliedPrefix() {
    return applier.getLatestPrefix();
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
    return appender.getPublishedVector();
  }

  public ViewInputs readPublishedView() {
    List<Entry> entries = new ArrayList<>();
    VersionVector cursor = getCommittedVector();
    for (Entry entry; (entry = tail.readEntryAfter(cursor)) != null; ) {
      if (getPublishedVector().covers(entry.originId(), entry.timestamp())) {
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
        || (session.isInserting() && first != null && !getPublishedVector().covers(first));
  }

  /** Returns whether the published view includes every write that {@code vector} covers. */
  public boolean isPublished(VersionVector vector) {
    return getPublishedVector().dominates(subtractCommitted(vector));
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
    return MergePolicy.isLongMerge(tail.countWritesAfter(getPublishedVector()), maxInsertionCount);
  }

  /**
   * Returns a vector for {@link #addPeerView} at the peers: that of the published view if it holds
   * the causal past of all its writes, and otherwise null.
   */
  public @Nullable VersionVector findViewVector() {
    return appender.hasWriteAfterInsertion()
        ? null
        : getPublishedVector().merge(getCommittedVector());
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
    return appender.acceptWrite(session, write, execution, followsInsertion);
  }

  @Override
  public void closeEntry() {
    appender.closeEntry();
  }

  /**
   * Does about {@code stepBudget} steps of bringing received entries and commits into the view.
   *
   * @param isRebaseDue whether a rebase onto commits may start, which then takes all stable ones
   * @return whether there may be more to do
   */
  public boolean step(int stepBudget, LongPredicate isCsnStable, BooleanSupplier isRebaseDue) {
    sessions.evictSessions();
    if (pass == null
        && insertionsDeferred
        && !getPublishedVector().dominates(tail.getReceivedVector())) {
      // The rebase would start by finishing the cleanup, with its sessions already blocked.
      if (cleaning) {
        var _ = appendReceivedEntries(stepBudget);
        cleaning = !view.stepCleanup(stepBudget);
        return true;
      }
      beginRebase(null);
    }
    // Commits go first, so that entries which they cover are not executed at all.
    if (pass == null && applier.hasStableBatch(isCsnStable) && isRebaseDue.getAsBoolean()) {
      beginRebase(applier.takeBatches(isCsnStable));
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

  /**
   * Returns about the share of the tail that the next rebase runs again although its records have
   * not changed. No rebase may be running.
   */
  public double estimateReplayRatio() {
    CommittedPrefix target = applier.getLatestPrefix();
    if (!CommittedPrefix.isSameLineage(prefix.getPosition(), target.getPosition())) {
      return 1;
    }
    if (!target.getCatalog().equals(estimatedCatalog)) {
      estimatedCatalog = target.getCatalog();
      CatalogImpact impact = prefix.findCatalogImpact(target);
      if (impact == null) {
        replayRatio = 0;
      } else {
        replayRatio = impact.affectsAllWrites() ? 1 : view.estimateReplayRatio(impact);
      }
    }
    return replayRatio;
  }

  public void handleTick(long elapsedMillis) {
    planner.handleTick(elapsedMillis);
    rebaseMillis += elapsedMillis;
    sessions.getOtherCopies().sweepCopies(tail::holdsWrite);
  }

  /** Appends about {@code writeBudget} received writes to the view. Returns whether it had any. */
  public boolean appendReceivedEntries(int writeBudget) {
    boolean hasAppended = appender.appendReceivedEntries(writeBudget);
    if (hasAppended) {
      listener.onEntriesPublished();
    }
    return hasAppended;
  }

  /** Returns false during a rebase or its scans. */
  boolean canTransferState() {
    return pass == null && sessions.stepScans(1);
  }

  /** Saves or loads the state that goes with a view of the entries in {@code vector}. */
  void transferState(Archive archive, VersionVector vector) {
    appender.transferState(archive, vector);
    cleaning |= archive.isLoading();
    sessions.transferState(archive);
    runner.transferState(archive);
  }

  /** Does for the entries that follow a restored view what their arrival did. */
  void watchUnpublishedEntries() {
    VersionVector cursor = getPublishedVector();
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

  private void beginRebase(FrameApplier.@Nullable Batch batch) {
    CommittedPrefix target = batch == null ? prefix : batch.prefix();
    if (batch == null && getPublishedVector().dominates(tail.getReceivedVector())) {
      return;
    }
    VersionVector peerView = null;
    if (batch == null && !planner.checkInsertionDue()) {
      peerView = planner.findShortInsertion();
      if (peerView == null) {
        return;
      }
    }
    VersionVector committed = target.readVector(tail.getReceivedVector());
    List<Stamp> removals = new ArrayList<>();
    if (batch != null) {
      sessions.beginRebase(target, batch.verdictSequences(), removals);
      runner.beginRebase(target, batch.changes());
    }
    List<Rebase.Insertion> insertions = new ArrayList<>();
    boolean isFullReplay = prefix.needsFullReplay(target);
    CatalogImpact impact = isFullReplay ? null : prefix.findCatalogImpact(target);
    boolean defersInsertions =
        batch != null
            && (isFullReplay || impact != null || tail.getWriteCount() > maxInsertionCount);
    VersionVector insertedVector =
        defersInsertions
            ? VersionVector.EMPTY
            : planner.collectInsertions(committed, peerView, target.getCsn(), insertions, removals);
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
                  : null,
              impact,
              batch == null ? _ -> false : batch::mayChangeKey));
    }
  }

  /** Extends the running rebase by the next received entries. */
  private boolean continueInsertions(
      Collection<Rebase.Insertion> insertions, Collection<Stamp> removals) {
    VersionVector inserted = Objects.requireNonNull(pass).insertedVector();
    pass =
        new Pass(
            null,
            inserted.merge(
                planner.collectInsertions(inserted, null, getCsn(), insertions, removals)));
    return insertions.size() >= maxInsertionCount;
  }

  /** Returns what {@code batch} changes in the published prefix, or null if that is not known. */
  private @Nullable List<Rebase.Change> getCommittedChanges(FrameApplier.@Nullable Batch batch) {
    if (batch == null) {
      return List.of();
    }
    // A batch of another history has changes only if that history contains the published prefix.
    Position next = batch.prefix().getPosition();
    Position published = prefix.getPosition().toBuilder().setHistoryId(next.getHistoryId()).build();
    return CommittedPrefix.isSameLineage(published, next) ? batch.changes() : null;
  }

  private void publishRebase(Pass finished) {
    pass = null;
    cleaning = true;
    estimatedCatalog = null;
    FrameApplier.Batch batch = finished.batch();
    viewChanges.publishRebase(getCommittedChanges(batch));
    if (batch != null) {
      prefix.close();
      prefix = batch.prefix();
      tail.removeCommitted(prefix.readVector(tail.getReceivedVector()));
      recoveredVector = recoveredVector.subtract(prefix.getVector());
      appender.recordCommits(prefix.getVector());
    }
    appender.finishRebase(subtractCommitted(getPublishedVector().merge(finished.insertedVector())));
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
