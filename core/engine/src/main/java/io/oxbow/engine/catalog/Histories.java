package io.oxbow.engine.catalog;

/**
 * How history ids and CSNs relate across restores. A restore starts a history of a higher
 * generation, whose CSNs exceed those of all earlier ones. Its id keeps the upper half of the
 * backup's history id, so all histories that descend from one founding are recognized by their ids.
 */
public final class Histories {
  /** Keeps every CSN below 2^53, the limit of exact integers in JavaScript. */
  public static final int MAX_GENERATION = 255;

  private static final int GENERATION_SHIFT = 45;
  private static final long FOUNDING_MASK = -1L << Integer.SIZE;

  private Histories() {}

  public static int getGeneration(long csn) {
    return (int) (csn >>> GENERATION_SHIFT);
  }

  /** Returns the CSN of the restored state with which {@code generation} starts. */
  public static long getStartCsn(int generation) {
    return (long) generation << GENERATION_SHIFT;
  }

  /** Returns the id of a history that is restored from a backup of {@code parentHistoryId}. */
  public static long deriveHistoryId(long parentHistoryId, long randomBits) {
    return (parentHistoryId & FOUNDING_MASK) | (randomBits & ~FOUNDING_MASK);
  }

  /** Returns whether both histories descend from one founding of a commit group. */
  public static boolean haveCommonAncestor(long firstHistoryId, long secondHistoryId) {
    return ((firstHistoryId ^ secondHistoryId) & FOUNDING_MASK) == 0;
  }
}
