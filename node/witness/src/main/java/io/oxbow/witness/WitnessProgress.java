package io.oxbow.witness;

/**
 * The leader's view of one witness.
 *
 * @param firstIndex the start of its entries that reach {@code lastIndex} without a hole, or 0
 * @param lastIndex the last entry that it has acknowledged
 * @param hasBackup whether any leader has reported a scheduled backup to it
 */
public record WitnessProgress(
    String name,
    State state,
    long firstIndex,
    long lastIndex,
    boolean isNearlyFull,
    boolean hasBackup) {
  /** Only the acknowledgements of an active witness count. */
  public enum State {
    UNREACHABLE,
    /** It holds the log of another group, or entries that this leader lacks. */
    CONFLICTING,
    FULL,
    /** Its disk is new, damaged or rolled back, and it copies the log. */
    CATCHING_UP,
    /** Its disk is new, damaged or rolled back, and another witness is not intact or reachable. */
    AWAITING_PEERS,
    ACTIVE
  }
}
