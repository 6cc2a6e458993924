package io.oxbow.replay;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.transaction.ExecutionFilter;
import io.oxbow.engine.write.Promotion;
import io.oxbow.engine.write.Stamp;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.engine.write.Write;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One atomic change to the base and the tail of a {@link TentativeView}. The lists have random
 * access, and must not change until the rebase is published. The exception is that {@code changes}
 * may gain a key before the first write that reads it is appended.
 *
 * @param base the new committed prefix, which may be the current one
 * @param changes every key whose committed value may differ from the current base, where a key's
 *     last change wins; or null if they are unknown, which reads the tail's keys that pass {@code
 *     mayChangeKey} from {@code base}
 * @param isFullReplay whether every write must run again, because something other than records has
 *     changed
 * @param committedVector the writes that it covers leave the tail
 * @param removals further writes that leave the tail, in any order, possibly among {@code
 *     insertions}; unknown stamps are ignored
 * @param insertions new writes in ascending order, none covered by {@code committedVector}
 * @param continuation supplies further insertions and removals, so that a long tail is merged in
 *     one pass without being on the heap
 * @param filter selects further writes that must run again, unless {@code isFullReplay}
 * @param mayChangeKey used if {@code changes} is null; false only for a key whose committed value
 *     equals that of the current base
 */
public record Rebase(
    RecordReader base,
    @Nullable List<Change> changes,
    boolean isFullReplay,
    VersionVector committedVector,
    List<Stamp> removals,
    List<Insertion> insertions,
    @Nullable Continuation continuation,
    @Nullable ExecutionFilter filter,
    Predicate<RecordKey> mayChangeKey) {

  public Rebase(
      RecordReader base,
      @Nullable List<Change> changes,
      boolean isFullReplay,
      VersionVector committedVector,
      List<Stamp> removals,
      List<Insertion> insertions) {
    this(base, changes, isFullReplay, committedVector, removals, insertions, null, null, _ -> true);
  }

  /** Called only within {@link TentativeView#stepRebase}. */
  public interface Continuation {
    /** Adds the next insertions and their removals, and returns whether more may follow. */
    boolean addEdits(Collection<Insertion> insertions, Collection<Stamp> removals);
  }

  /** A record's new committed value, which is null if it was deleted. */
  public record Change(RecordKey key, byte @Nullable [] value) {}

  /**
   * Promotes the write at {@code stamp}, which is in the tail or an earlier insertion, unless it is
   * promoted already. It and all later writes run again.
   */
  public record PromotedCopy(Stamp stamp, Promotion promotion) {}

  /**
   * A write that enters the tail at any position.
   *
   * @param replaysLaterWrites whether it can affect later writes in a way that their reads do not
   *     show, so that all of them must run again
   * @param displacedStamp a later write of the tail that becomes a {@linkplain Write#isFallback
   *     fallback}, or null. It requires {@code replaysLaterWrites}.
   * @param promotedCopy a copy of the same write, which may be this one, or null
   */
  public record Insertion(
      Stamp stamp,
      Write write,
      boolean replaysLaterWrites,
      @Nullable Stamp displacedStamp,
      @Nullable PromotedCopy promotedCopy) {
    public Insertion(Stamp stamp, Write write, boolean replaysLaterWrites) {
      this(stamp, write, replaysLaterWrites, null, null);
    }

    public Insertion(Stamp stamp, Write write) {
      this(stamp, write, false);
    }
  }
}
