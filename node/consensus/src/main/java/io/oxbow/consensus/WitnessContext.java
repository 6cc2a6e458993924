package io.oxbow.consensus;

/** What a member needs from its node to use witnesses. Any thread calls it; it must not block. */
public interface WitnessContext {
  WitnessTopology getTopology();

  /** Returns whether the fleet is finalized at a release that reads witness policies in the log. */
  boolean permitsPolicyEntries();

  /** Returns the generation in which the group was founded or restored. */
  int getGeneration();

  /** Returns the last executed CSN, which the witnesses show in their status. */
  long getExecutedCsn();

  /**
   * Entries after {@code witnessedIndex} may now be delivered although two witnesses lack them. It
   * arrives on the listener's loop before they do, and again as {@code witnessedIndex} grows.
   */
  void onUnprotected(long witnessedIndex);

  /**
   * Two witnesses have every delivered entry, or the fleet has no witnesses. It arrives on the
   * listener's loop.
   */
  void onProtected();
}
