package io.oxbow.site.replica;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Stamp;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.engine.write.Write;
import io.oxbow.replay.Prediction;
import io.oxbow.replay.TentativeValue;
import io.oxbow.replication.wire.Frame;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a request may see of a replica: the committed prefix and the tentative writes of the last
 * publication, and of a running rebase only its inputs. Main loop only.
 */
public final class PublishedView {
  private final Replica replica;

  /** The catalog for which {@link #maySuspendWrites} was computed. */
  private Catalog checkedCatalog = Catalog.EMPTY;

  private boolean maySuspendWrites;

  public PublishedView(Replica replica) {
    this.replica = replica;
  }

  public CommittedPrefix getPrefix() {
    return replica.getPrefix();
  }

  public long getCsn() {
    return replica.getCsn();
  }

  /** Returns the vector of the view's uncommitted entries. */
  public VersionVector getPublishedVector() {
    return replica.getPublishedVector();
  }

  /** Returns the timestamp of this node's last uncommitted entry, or 0. */
  public long getOwnTimestamp() {
    return replica.getPublishedVector().getTimestamp(replica.getOriginId());
  }

  /** Returns whether the view includes every write that {@code vector} covers. */
  public boolean isPublished(VersionVector vector) {
    return replica.isPublished(vector);
  }

  /** Returns the uncommitted elements of {@code vector}. */
  public VersionVector subtractCommitted(VersionVector vector) {
    return replica.subtractCommitted(vector);
  }

  public boolean hasSessions(String principal) {
    return replica.hasSessions(principal);
  }

  public SessionState getSession(SessionKey key) {
    return replica.getSession(key);
  }

  /** Returns the CSN for which some write of {@code session} waits, or 0. */
  public long readAwaitedCsn(SessionKey session) {
    return replica.getPlacement().mayAwaitCommits()
        ? VirtualRecords.readAwaitedCsn(replica.getView(), session)
        : 0;
  }

  /** Returns the same if the view defers the write with {@code sequence}, and otherwise 0. */
  public long readAwaitedCsn(SessionKey session, long sequence) {
    long csn = readAwaitedCsn(session);
    Stamp stamp = csn == 0 ? null : getSession(session).findStamp(sequence);
    Prediction prediction = stamp == null ? null : replica.getView().getPrediction(stamp);
    boolean isDeferred = prediction != null && prediction.outcome() == Outcome.DEFERRED;
    return isDeferred && findFallbackPrediction(session, sequence) == null ? csn : 0;
  }

  /**
   * Returns the view's subscription version if the view defers a write that may have run under an
   * earlier one, and otherwise 0.
   */
  public long findSuspensionVersion() {
    long version = getPrefix().getPosition().getSubscriptionVersion();
    return VirtualRecords.hasSuspendedWriteBefore(replica.getView(), version) ? version : 0;
  }

  /** Returns whether {@link FollowerSuspension} hides the write. */
  public boolean isSuspendedFollower(SessionKey session, long sequence) {
    Catalog catalog = getPrefix().getCatalog();
    if (!catalog.equals(checkedCatalog)) {
      checkedCatalog = catalog;
      maySuspendWrites = FollowerSuspension.maySuspendWrites(catalog);
    }
    return maySuspendWrites
        && replica.getView().get(VirtualRecords.createSuspendedFollowerKey(session, sequence))
            != null;
  }

  public boolean hasDeferredWrite(SessionKey session) {
    return VirtualRecords.hasDeferredWrite(replica.getView(), session);
  }

  /** Returns whether a view that lacks a later copy defers some write of {@code session}. */
  public boolean hasDeferredOrPromotedWrite(SessionKey session) {
    return replica.getView().get(VirtualRecords.createDeferredKey(session)) != null;
  }

  /** Returns whether only this replica set can change the prediction of a write in the view. */
  public boolean hasSiteScope(Write write) {
    Catalog catalog = getPrefix().getCatalog();
    return !ConflictScopes.getOwnedPartitions(catalog, write).isEmpty()
        && ConflictScopes.haveSameRules(catalog, getTargetPrefix().getCatalog())
        && replica
                .getView()
                .get(VirtualRecords.createSiteScopeKey(write.getSessionKey(), write.getSequence()))
            != null;
  }

  /** Returns null if no tentative write changes the record. */
  public @Nullable TentativeValue findTentativeValue(RecordKey key) {
    return replica.getView().get(key);
  }

  public Iterator<TentativeValue> scanTentativeValues(RecordKey from) {
    return replica.getView().scan(from);
  }

  public @Nullable Prediction findPrediction(Stamp stamp) {
    return replica.getView().getPrediction(stamp);
  }

  /** Returns the prediction of a write that ran as, or after, a fallback, and otherwise null. */
  public @Nullable Prediction findFallbackPrediction(SessionKey session, long sequence) {
    TentativeValue state =
        replica.getView().get(VirtualRecords.createWriteStateKey(session, sequence));
    return VirtualRecords.decodeWriteState(state == null ? null : state.value());
  }

  /** Returns the tail's copies of a write that has its verdict. */
  public List<Write> listUncommittedCopies(SessionKey session, long sequence) {
    return replica.getPlacement().listUncommittedCopies(session, sequence);
  }

  /** Returns whether the log has a refused call at {@code stamp}. It lacks the open entry. */
  public boolean isLoggedRefusedCall(Stamp stamp) {
    return replica.getTail().holdsWrite(stamp) && readWrite(stamp).isRefusedCall();
  }

  public Write readWrite(Stamp stamp) {
    return replica.getTail().readWrite(stamp);
  }

  /** Returns how many writes have run again since the start, in a running rebase too. */
  public long getReplayCount() {
    return replica.getView().getCounters().replayCount();
  }

  /** Returns the committed prefix that follows the running rebase. Two disks hold it. */
  public CommittedPrefix getTargetPrefix() {
    return replica.getTargetPrefix();
  }

  /** Returns the vector of the view's entries and of those that the running rebase inserts. */
  public VersionVector getTargetVector() {
    return replica.getTargetVector();
  }

  /** Returns about how long the running rebase has lasted. */
  public long getRebaseMillis() {
    return replica.getRebaseMillis();
  }

  public boolean isRebasing() {
    return replica.getView().isRebasing();
  }

  /** Returns the published frame that continues from {@code csn}, or null if none is retained. */
  public @Nullable Frame readFrameAfter(long csn) {
    return csn < getCsn() ? replica.getCommitLog().readFrameAfter(csn) : null;
  }
}
