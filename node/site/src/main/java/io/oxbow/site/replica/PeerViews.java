package io.oxbow.site.replica;

import io.oxbow.engine.write.VersionVector;
import io.oxbow.replication.Entry;
import io.oxbow.site.log.TentativeLog;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The vectors of the views that peers publish while a long merge runs. No write of such a view
 * depends on one outside it, so this node can show the peer's new writes before the merged ones.
 * Owned by the main loop.
 */
final class PeerViews {
  private final TentativeLog tail;
  private final UnaryOperator<VersionVector> subtractCommitted;
  private final Map<String, VersionVector> vectorsByPeer = new LinkedHashMap<>();

  PeerViews(TentativeLog tail, UnaryOperator<VersionVector> subtractCommitted) {
    this.tail = tail;
    this.subtractCommitted = subtractCommitted;
  }

  void putVector(String peerName, VersionVector vector) {
    vectorsByPeer.put(peerName, vector);
  }

  /**
   * Offers {@code appender} the first entry of each peer's view that {@code published} lacks, and
   * returns its first result other than 0. A view that yields 0 is discarded.
   */
  int appendNextEntry(VersionVector published, ToIntFunction<Entry> appender) {
    for (Iterator<VersionVector> vectors = vectorsByPeer.values().iterator(); vectors.hasNext(); ) {
      VersionVector vector = subtractCommitted.apply(vectors.next());
      Entry entry =
          tail.getReceivedVector().dominates(vector) ? readFirstEntry(vector, published) : null;
      int writeCount = entry == null ? 0 : appender.applyAsInt(entry);
      if (writeCount > 0) {
        return writeCount;
      }
      vectors.remove();
    }
    return 0;
  }

  private @Nullable Entry readFirstEntry(VersionVector vector, VersionVector published) {
    VersionVector cursor = published;
    Entry entry;
    while ((entry = tail.readEntryAfter(cursor)) != null
        && !vector.covers(entry.originId(), entry.timestamp())) {
      cursor = cursor.advance(entry.originId(), tail.getLastTimestamp());
    }
    return entry;
  }
}
