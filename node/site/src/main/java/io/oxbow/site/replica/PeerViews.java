package io.oxbow.site.replica;

import io.oxbow.engine.write.VersionVector;
import io.oxbow.replication.Entry;
import io.oxbow.site.log.TentativeLog;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The vectors of the views that peers publish. No write of such a view depends on one outside it,
 * so during a long merge this node can show the peer's new writes before the merged ones. Owned by
 * the main loop.
 */
final class PeerViews {
  private final TentativeLog tail;
  private final UnaryOperator<VersionVector> subtractCommitted;
  private final BooleanSupplier isMerging;
  private final Map<String, VersionVector> vectorsByPeer = new LinkedHashMap<>();

  /** The peers whose views have no entry to append, so that no step reads one again. */
  private final Set<String> blockedPeerNames = new HashSet<>();

  PeerViews(
      TentativeLog tail,
      UnaryOperator<VersionVector> subtractCommitted,
      BooleanSupplier isMerging) {
    this.isMerging = isMerging;
    this.tail = tail;
    this.subtractCommitted = subtractCommitted;
  }

  void putVector(String peerName, VersionVector vector) {
    vectorsByPeer.put(peerName, vector);
    blockedPeerNames.remove(peerName);
  }

  void finishRebase() {
    blockedPeerNames.clear();
  }

  /** Returns the uncommitted part of each view whose entries have all arrived. */
  List<VersionVector> listReceivedVectors() {
    return vectorsByPeer.values().stream()
        .map(subtractCommitted)
        .filter(tail.getReceivedVector()::dominates)
        .toList();
  }

  /**
   * Offers {@code appender} the first entry of each peer's view that {@code published} lacks, and
   * returns its first result other than 0. A view that yields 0 waits for a rebase or its next
   * vector.
   */
  int appendNextEntry(VersionVector published, ToIntFunction<Entry> appender) {
    if (blockedPeerNames.size() == vectorsByPeer.size() || !isMerging.getAsBoolean()) {
      return 0;
    }
    for (Map.Entry<String, VersionVector> view : vectorsByPeer.entrySet()) {
      if (blockedPeerNames.contains(view.getKey())) {
        continue;
      }
      VersionVector vector = subtractCommitted.apply(view.getValue());
      Entry entry =
          tail.getReceivedVector().dominates(vector) ? readFirstEntry(vector, published) : null;
      int writeCount = entry == null ? 0 : appender.applyAsInt(entry);
      if (writeCount > 0) {
        return writeCount;
      }
      blockedPeerNames.add(view.getKey());
    }
    return 0;
  }

  /** Returns the first entry of {@code vector} that {@code published} lacks. */
  @Nullable Entry readFirstEntry(VersionVector vector, VersionVector published) {
    VersionVector cursor = published;
    Entry entry;
    while ((entry = tail.readEntryAfter(cursor)) != null
        && !vector.covers(entry.originId(), entry.timestamp())) {
      cursor = cursor.advance(entry.originId(), tail.getLastTimestamp());
    }
    return entry;
  }
}
