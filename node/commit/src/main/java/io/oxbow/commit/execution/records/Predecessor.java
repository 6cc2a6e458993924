package io.oxbow.commit.execution.records;

/**
 * The finished speculation of an unapplied command or block, which later ones build on.
 * Thread-safe.
 */
public interface Predecessor {
  /** Sets the base value of {@code slot} and returns true, if the speculation wrote its key. */
  boolean supplyBase(Slot slot);

  /** Returns whether a budget ended the speculation inside a block of {@code replicaSet}. */
  boolean isInterrupted(String replicaSet);
}
