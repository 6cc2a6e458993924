package io.oxbow.witness;

/**
 * The part of the log that one generation of the commit group has written.
 *
 * @param baseIndex the last entry before the branch. A restore's start record follows it.
 */
public record Branch(int generation, long historyId, long baseIndex) {
  boolean isSameHistory(Branch other) {
    return generation == other.generation && historyId == other.historyId;
  }
}
