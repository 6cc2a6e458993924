package io.oxbow.site.replica;

import io.oxbow.engine.record.Execution;
import io.oxbow.engine.write.Stamp;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.engine.write.Write;
import io.oxbow.replay.TentativeView;
import io.oxbow.replay.WriteRunner;
import io.oxbow.replay.memory.Archive;
import io.oxbow.replication.Entry;
import io.oxbow.site.log.TentativeLog;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Extends the published view at its end, by the node's own writes and by received entries that sort
 * after all of the view. Owned by the main loop.
 */
final class ViewAppender {
  private final long originId;
  private final TentativeLog tail;
  private final SessionTable sessions;
  private final TentativeRunner runner;
  private final TentativeView view;
  private final ViewChanges viewChanges;
  private final WritePlacement placement;
  private final PeerViews peerViews;
  private final Consumer<Write> writeSink = this::appendWrite;

  /** The entries that the running rebase inserts, or null if no rebase runs. */
  private final Supplier<@Nullable VersionVector> insertedVector;

  /** The uncommitted entries in the published view. */
  private VersionVector publishedVector = VersionVector.EMPTY;

  /** The last stamp given to the view, or a later one. Only later entries are appended. */
  private Stamp lastStamp = new Stamp(0, 0, 0);

  private long lastCommittedTimestamp;

  /**
   * Whether the next received entry waits for the running rebase, so that no step reads it again.
   */
  private boolean isAppendBlocked;

  /** Whether an own write follows one that only the running rebase has. */
  private boolean hasWriteAfterInsertion;

  /** The entry that the node is accepting, which never outlives a task of the loop. */
  private final List<Write> openWrites = new ArrayList<>();

  ViewAppender(
      long originId,
      Replica.Parts parts,
      ViewChanges viewChanges,
      WritePlacement placement,
      PeerViews peerViews,
      Supplier<@Nullable VersionVector> insertedVector) {
    this.originId = originId;
    this.tail = parts.tail();
    this.sessions = parts.sessions();
    this.runner = parts.runner();
    this.view = parts.view();
    this.viewChanges = viewChanges;
    this.placement = placement;
    this.peerViews = peerViews;
    this.insertedVector = insertedVector;
  }

  VersionVector getPublishedVector() {
    return publishedVector;
  }

  Stamp getLastStamp() {
    return lastStamp;
  }

  boolean hasWriteAfterInsertion() {
    return hasWriteAfterInsertion;
  }

  /** Makes the node's next writes sort after every write that {@code committedVector} covers. */
  void recordCommits(VersionVector committedVector) {
    lastCommittedTimestamp = Math.max(lastCommittedTimestamp, committedVector.getMaxTimestamp());
  }

  /** Continues from the view of a finished rebase, which has the entries of {@code vector}. */
  void finishRebase(VersionVector vector) {
    publishedVector = vector;
    isAppendBlocked = false;
    hasWriteAfterInsertion = false;
    peerViews.finishRebase();
  }

  /** Saves or loads the state that goes with a view of the entries in {@code vector}. */
  void transferState(Archive archive, VersionVector vector) {
    publishedVector = vector;
    lastStamp = archive.transferStamp(lastStamp);
    // The last write of the view may have committed, from an origin that is no longer recent.
    lastCommittedTimestamp = archive.transferLong(lastCommittedTimestamp);
  }

  /** See {@link WriteAcceptor#acceptWrite}. */
  int acceptWrite(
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

  void closeEntry() {
    if (!openWrites.isEmpty()) {
      tail.appendEntry(Entry.fromWrites(originId, lastStamp.timestamp(), openWrites));
      publishedVector = publishedVector.advance(originId, lastStamp.timestamp());
      openWrites.clear();
    }
  }

  /** Appends about {@code writeBudget} received writes to the view. Returns whether it had any. */
  boolean appendReceivedEntries(int writeBudget) {
    int writeCount = 0;
    long endCostSteps = runner.getTotalCostSteps() + WriteRunner.SLICE_COST_STEPS;
    while (writeCount < writeBudget
        && runner.getTotalCostSteps() < endCostSteps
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
    return writeCount > 0;
  }

  /** Appends the first entry that the view lacks, and returns its write count, or 0. */
  private int appendNextEntry() {
    VersionVector inserted = insertedVector.get();
    // Entries that a rebase inserts may be in the causal past of the next one.
    if (inserted != null && (isAppendBlocked || !inserted.isEmpty())) {
      return 0;
    }
    Entry entry = tail.readEntryAfter(publishedVector);
    int writeCount = entry == null ? 0 : tryAppendEntry(entry);
    isAppendBlocked = entry != null && writeCount == 0 && inserted != null;
    return writeCount;
  }

  /** Returns the write count of {@code entry}, or 0 if only a rebase can take it. */
  private int tryAppendEntry(Entry entry) {
    if (entry.getStamp(0).compareTo(lastStamp) <= 0) {
      return 0;
    }
    List<Write> writes = entry.decodeWrites();
    if (insertedVector.get() != null && !writes.stream().allMatch(this::isSettled)) {
      return 0;
    }
    if (placement.promotesFirstCopy(writes)) {
      // One rebase inserts all received entries, since each promotion replays a suffix.
      lastStamp = new Stamp(tail.getLastTimestamp(), Long.MAX_VALUE, Stamp.MAX_ENTRY_WRITES - 1);
      return 0;
    }
    for (int index = 0; index < writes.size(); index++) {
      lastStamp = entry.getStamp(index);
      placement.appendReceivedWrite(lastStamp, writes.get(index), writeSink);
    }
    publishedVector = publishedVector.advance(entry.originId(), entry.timestamp());
    return writes.size();
  }

  private void appendWrite(Write write) {
    viewChanges.addExecution(view.predict(write));
    view.appendPredicted(lastStamp, write);
  }

  private boolean isSettled(Write write) {
    return sessions.getSession(write.getSessionKey()).isSettled(write.getSequence());
  }
}
