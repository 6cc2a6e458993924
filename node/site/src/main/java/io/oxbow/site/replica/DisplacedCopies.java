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
  /** With {@code hasUnknownCopies}, any origin may have a copy that sorts after the later one. */
  private record Key(
      SessionKey session, long firstOriginId, long laterOriginId, boolean hasUnknownCopies) {}

  /**
   * A session's first pair of copies, and the first copy of its last pair, which may commit later.
   */
  private record Pair(Stamp first, Stamp later, Stamp lastFirst) {}

  /** A vector that covers a session's later pair covers its first one, so that one suffices. */
  private final Map<Key, Pair> pairs = new LinkedHashMap<>();

  /** Notes that the view has {@code first} in place of {@code later}, a copy of the same write. */
  void addCopy(Stamp firstStamp, Write first, Stamp laterStamp, Write later) {
    if (!TentativeRunner.isRunnable(first) && TentativeRunner.isRunnable(later)) {
      addPair(first.getSessionKey(), firstStamp, laterStamp, /* hasUnknownCopies= */ false);
    }
  }

  /**
   * Notes that the view has {@code first} in place of the copy at {@code laterStamp}, and of copies
   * after that one whose stamps it has not kept.
   */
  void addCopiesFrom(Stamp firstStamp, Write first, Stamp laterStamp) {
    if (!TentativeRunner.isRunnable(first)) {
      addPair(first.getSessionKey(), firstStamp, laterStamp, /* hasUnknownCopies= */ true);
    }
  }

  private void addPair(SessionKey session, Stamp first, Stamp later, boolean hasUnknownCopies) {
    pairs.merge(
        new Key(session, first.originId(), later.originId(), hasUnknownCopies),
        new Pair(first, later, first),
        (known, added) -> new Pair(known.first(), known.later(), added.first()));
  }

  boolean isEmpty() {
    return pairs.isEmpty();
  }

  /** Returns whether a view of {@code vector} may have run a write that {@code view} defers. */
  boolean isAnyRunBy(VersionVector vector, TentativeView view) {
    for (Map.Entry<Key, Pair> entry : pairs.entrySet()) {
      Pair pair = entry.getValue();
      boolean mayCoverLaterCopy =
          entry.getKey().hasUnknownCopies()
              ? vector.getMaxTimestamp() >= pair.later().timestamp()
              : vector.covers(pair.later());
      if (mayCoverLaterCopy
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
