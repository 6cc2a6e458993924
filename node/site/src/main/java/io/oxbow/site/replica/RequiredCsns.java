package io.oxbow.site.replica;

import io.oxbow.engine.Outcome;
import io.oxbow.engine.SessionKey;
import io.oxbow.engine.Stamp;
import io.oxbow.engine.VersionVector;
import io.oxbow.engine.Write;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The CSNs from which a view runs its writes. Each node that accepted a copy of a write had what
 * the write follows, so the first copy needs only the least CSN that any copy requires. Otherwise
 * it would hide a later copy that clients have read. Owned by the main loop.
 */
final class RequiredCsns {
  private record Key(SessionKey session, long sequence) {
    Key(Write write) {
      this(write.getSessionKey(), write.getSequence());
    }
  }

  /** The first copy's stamp and own required CSN, and the CSN that later copies reduce it to. */
  private record Reduction(Stamp firstStamp, long firstCsn, long reducedCsn) {}

  private final Map<Key, Reduction> published = new HashMap<>();

  /** What the running rebase adds to {@link #published}. */
  private final Map<Key, Reduction> pending = new HashMap<>();

  /** Returns the CSN that {@code write} requires in the running rebase or the published view. */
  long getCsn(Write write, boolean isInRebase) {
    long csn = write.getRequiredCsn();
    Reduction reduction = csn == 0 ? null : findReduction(new Key(write), isInRebase);
    return reduction == null ? csn : Math.min(csn, reduction.reducedCsn());
  }

  /** Returns whether {@code later} lowers the CSN that {@code first} waits for at {@code csn}. */
  boolean isLoweredBy(Write first, Write later, long csn) {
    return getCsn(first, /* isInRebase= */ true) > Math.max(csn, computeCsn(first, later));
  }

  /** Notes that the running rebase, to {@code csn}, has {@code first} in place of {@code later}. */
  void addCopy(Stamp firstStamp, Write first, Write later, long csn) {
    Key key = new Key(first);
    Reduction known = findReduction(key, /* isInRebase= */ true);
    if (known != null && firstStamp.compareTo(known.firstStamp()) < 0) {
      long inheritedCsn = Math.max(first.getAwaitedCsn(), known.reducedCsn());
      pending.put(key, new Reduction(firstStamp, first.getRequiredCsn(), inheritedCsn));
    }
    if (isLoweredBy(first, later, csn)) {
      pending.put(key, new Reduction(firstStamp, first.getRequiredCsn(), computeCsn(first, later)));
    }
  }

  boolean hasPendingReductions() {
    return !pending.isEmpty();
  }

  void finishRebase() {
    published.putAll(pending);
    pending.clear();
  }

  /** Forgets the first copies that {@code csn} has reached, or that have left the tail. */
  void retainWaiting(long csn, VersionVector held, VersionVector committed) {
    published
        .values()
        .removeIf(
            reduction ->
                reduction.firstCsn() <= csn
                    || !held.covers(reduction.firstStamp())
                    || committed.covers(reduction.firstStamp()));
  }

  int getReductionCount() {
    return published.size();
  }

  RequiredCsns copyPublished() {
    RequiredCsns copy = new RequiredCsns();
    copy.published.putAll(published);
    return copy;
  }

  /** Returns the CSN from which {@code first} may run in place of {@code later}. */
  private static long computeCsn(Write first, Write later) {
    if (!DisplacedCopies.isRunnable(later)) {
      return Long.MAX_VALUE;
    }
    // Otherwise the later copy may follow a tentative predecessor that sorts after the first copy.
    boolean needsNoPredecessor =
        TentativeRunner.isExemptFromWait(later) && later.getPredictedOutcome() != Outcome.DEFERRED;
    return Math.max(later.getRequiredCsn(), needsNoPredecessor ? 0 : first.getAwaitedCsn());
  }

  private @Nullable Reduction findReduction(Key key, boolean isInRebase) {
    Reduction reduction = isInRebase ? pending.get(key) : null;
    return reduction == null ? published.get(key) : reduction;
  }
}
