package io.oxbow.site.replica;

import io.oxbow.engine.Outcome;
import io.oxbow.engine.SessionKey;
import io.oxbow.engine.Stamp;
import io.oxbow.engine.VersionVector;
import io.oxbow.engine.Write;
import io.oxbow.replay.Prediction;
import io.oxbow.replay.TentativeView;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The copies of writes that other views may have run, while this one has an earlier copy that no
 * view runs. Its successors do run, so a fallback would run after them. Owned by the main loop.
 */
final class DisplacedCopies {
  private record Key(SessionKey session, long firstOriginId, long laterOriginId) {}

  /**
   * A session's first pair of copies, and the first copy of its last pair, which may commit later.
   */
  private record Pair(Stamp first, Stamp later, Stamp lastFirst) {}

  /** A vector that covers a session's later pair covers its first one, so that one suffices. */
  private final Map<Key, Pair> pairs = new LinkedHashMap<>();

  /** Notes that the view has {@code first} in place of {@code later}, a copy of the same write. */
  void addCopy(Stamp firstStamp, Write first, Stamp laterStamp, Write later) {
    if (!TentativeRunner.isRunnable(first) && TentativeRunner.isRunnable(later)) {
      pairs.merge(
          new Key(first.getSessionKey(), firstStamp.originId(), laterStamp.originId()),
          new Pair(firstStamp, laterStamp, firstStamp),
          (known, added) -> new Pair(known.first(), known.later(), added.first()));
    }
  }

  boolean isEmpty() {
    return pairs.isEmpty();
  }

  /** Returns whether a view of {@code vector} may have run a write that {@code view} defers. */
  boolean isAnyRunBy(VersionVector vector, TentativeView view) {
    for (Pair pair : pairs.values()) {
      if (vector.covers(pair.later())
          && (isDeferredUnseen(pair.first(), vector, view)
              || isDeferredUnseen(pair.lastFirst(), vector, view))) {
        return true;
      }
    }
    return false;
  }

  private static boolean isDeferredUnseen(Stamp stamp, VersionVector vector, TentativeView view) {
    Prediction prediction = vector.covers(stamp) ? null : view.getPrediction(stamp);
    return prediction != null && prediction.outcome() == Outcome.DEFERRED;
  }

  /** Forgets the pairs whose first copies have left the tail, which holds {@code held}. */
  void retainHeld(VersionVector held, VersionVector committed) {
    pairs
        .values()
        .removeIf(pair -> !held.covers(pair.lastFirst()) || committed.covers(pair.lastFirst()));
  }
}
