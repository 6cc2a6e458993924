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
 * The copies of writes that other views may have run, while this one has an earlier copy that was
 * accepted as deferred. Owned by the main loop.
 */
final class DisplacedCopies {
  private record Key(SessionKey session, long firstOriginId, long laterOriginId) {}

  private record Pair(Stamp first, Stamp later) {}

  /** A vector that covers a session's later pair covers its first one, so that one suffices. */
  private final Map<Key, Pair> pairs = new LinkedHashMap<>();

  /** Notes that the view has {@code first} in place of {@code later}, a copy of the same write. */
  void addCopy(Stamp firstStamp, Write first, Stamp laterStamp, Write later) {
    if (first.getPredictedOutcome() == Outcome.DEFERRED
        && (later.getPredictedOutcome() != Outcome.DEFERRED || later.getAwaitedCsn() != 0)) {
      pairs.putIfAbsent(
          new Key(first.getSessionKey(), firstStamp.originId(), laterStamp.originId()),
          new Pair(firstStamp, laterStamp));
    }
  }

  boolean isEmpty() {
    return pairs.isEmpty();
  }

  /** Returns whether a view of {@code vector} may have run a write that {@code view} defers. */
  boolean isAnyRunBy(VersionVector vector, TentativeView view) {
    for (Pair pair : pairs.values()) {
      Prediction prediction =
          vector.covers(pair.later()) && !vector.covers(pair.first())
              ? view.getPrediction(pair.first())
              : null;
      if (prediction != null && prediction.outcome() == Outcome.DEFERRED) {
        return true;
      }
    }
    return false;
  }

  /** Forgets the pairs whose first copy has left the tail, which holds {@code held}. */
  void retainHeld(VersionVector held, VersionVector committed) {
    pairs.values().removeIf(pair -> !held.covers(pair.first()) || committed.covers(pair.first()));
  }
}
