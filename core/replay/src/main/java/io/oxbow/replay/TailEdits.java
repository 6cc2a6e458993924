package io.oxbow.replay;

import io.oxbow.engine.write.Stamp;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The insertions and removals of one rebase that its pass has not taken yet. */
final class TailEdits {
  private final Queue<Rebase.Insertion> insertions;
  private final Queue<Stamp> removals;
  private Rebase.@Nullable Continuation continuation;
  private Stamp greatestStamp = new Stamp(0, 0, 0);

  TailEdits(Rebase rebase) {
    insertions = new ArrayDeque<>(rebase.insertions());
    removals = new ArrayDeque<>(rebase.removals());
    continuation = rebase.continuation();
  }

  void refill() {
    if (continuation != null
        && insertions.isEmpty()
        && !continuation.addEdits(insertions, removals)) {
      continuation = null;
    }
  }

  /** Returns whether {@link #refill} will add nothing more. */
  boolean isComplete() {
    return continuation == null;
  }

  Rebase.@Nullable Insertion pollInsertion() {
    Rebase.Insertion insertion = insertions.poll();
    if (insertion != null && insertion.stamp().compareTo(greatestStamp) > 0) {
      greatestStamp = insertion.stamp();
    }
    return insertion;
  }

  /** Returns the greatest stamp that {@link #pollInsertion} has returned. */
  Stamp getGreatestStamp() {
    return greatestStamp;
  }

  @Nullable Stamp pollRemoval() {
    return removals.poll();
  }
}
