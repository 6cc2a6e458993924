package io.oxbow.site.replica;

import io.oxbow.engine.write.Stamp;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.engine.write.Write;
import io.oxbow.replay.Rebase;
import io.oxbow.replication.Entry;
import io.oxbow.site.log.TentativeLog;
import io.oxbow.site.pacing.MergePolicy;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a rebase inserts received entries into the view, and which. Owned by the main loop.
 */
final class InsertionPlanner {
  private final TentativeLog tail;
  private final ViewAppender appender;
  private final WritePlacement placement;
  private final PeerViews peerViews;
  private final int maxInsertionCount;
  private final MergePolicy mergePolicy = new MergePolicy();

  InsertionPlanner(
      TentativeLog tail,
      ViewAppender appender,
      WritePlacement placement,
      PeerViews peerViews,
      int maxInsertionCount) {
    this.peerViews = peerViews;
    this.tail = tail;
    this.appender = appender;
    this.placement = placement;
    this.maxInsertionCount = maxInsertionCount;
  }

  void handleTick(long elapsedMillis) {
    mergePolicy.handleTick(elapsedMillis);
  }

  /** Returns whether a rebase should start now for the received entries alone. */
  boolean checkInsertionDue() {
    VersionVector publishedVector = appender.getPublishedVector();
    Entry first =
        tail.getWriteCount() > maxInsertionCount ? tail.readEntryAfter(publishedVector) : null;
    if (first == null) {
      return true;
    }
    return mergePolicy.checkInsertionDue(
        tail.countWritesAfter(publishedVector), countPublishedWritesAfter(first));
  }

  /**
   * Returns a peer's view whose missing writes are few and sort near the end of this node's view,
   * or null. A rebase can insert those while a merge waits, without replaying the long tail.
   */
  @Nullable VersionVector findShortInsertion() {
    VersionVector published = appender.getPublishedVector();
    for (VersionVector vector : peerViews.listReceivedVectors()) {
      long missingCount =
          tail.countWritesAfter(published) - tail.countWritesAfter(published.merge(vector));
      Entry first =
          missingCount > 0 && missingCount < maxInsertionCount
              ? peerViews.readFirstEntry(vector, published)
              : null;
      if (first != null
          && first.getStamp(0).compareTo(appender.getLastStamp()) <= 0
          && countPublishedWritesAfter(first) < maxInsertionCount) {
        return vector;
      }
    }
    return null;
  }

  private long countPublishedWritesAfter(Entry entry) {
    VersionVector publishedVector = appender.getPublishedVector();
    VersionVector preceding = VersionVector.EMPTY;
    for (int index = 0; index < publishedVector.size(); index++) {
      preceding =
          preceding.advance(
              publishedVector.getOriginIdAt(index),
              Math.min(publishedVector.getTimestampAt(index), entry.timestamp()));
    }
    return tail.countWritesAfter(preceding) - tail.countWritesAfter(publishedVector);
  }

  /**
   * Collects the received entries that sort before the view's end, and returns their vector.
   *
   * @param peerView if not null, only its entries are collected
   */
  VersionVector collectInsertions(
      VersionVector excludedVector,
      @Nullable VersionVector peerView,
      long targetCsn,
      Collection<Rebase.Insertion> insertions,
      Collection<Stamp> removals) {
    VersionVector cursor = tail.mergeHeldOrigins(appender.getPublishedVector(), excludedVector);
    VersionVector insertedVector = VersionVector.EMPTY;
    for (int writeCount = 0; writeCount < maxInsertionCount; ) {
      Entry entry =
          peerView == null
              ? tail.readEntryAfter(cursor)
              : peerViews.readFirstEntry(peerView, cursor);
      if (entry == null || entry.getStamp(0).compareTo(appender.getLastStamp()) > 0) {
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
}
