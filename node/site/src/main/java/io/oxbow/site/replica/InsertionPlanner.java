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

/**
 * Decides when a rebase inserts received entries into the view, and which. Owned by the main loop.
 */
final class InsertionPlanner {
  private final TentativeLog tail;
  private final ViewAppender appender;
  private final WritePlacement placement;
  private final int maxInsertionCount;
  private final MergePolicy mergePolicy = new MergePolicy();

  InsertionPlanner(
      TentativeLog tail, ViewAppender appender, WritePlacement placement, int maxInsertionCount) {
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

  /** Collects the received entries that sort before the view's end, and returns their vector. */
  VersionVector collectInsertions(
      VersionVector excludedVector,
      long targetCsn,
      Collection<Rebase.Insertion> insertions,
      Collection<Stamp> removals) {
    VersionVector cursor = tail.mergeHeldOrigins(appender.getPublishedVector(), excludedVector);
    VersionVector insertedVector = VersionVector.EMPTY;
    for (int writeCount = 0; writeCount < maxInsertionCount; ) {
      Entry entry = tail.readEntryAfter(cursor);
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
