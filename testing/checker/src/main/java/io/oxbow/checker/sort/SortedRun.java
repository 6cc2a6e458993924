package io.oxbow.checker.sort;

/** A cursor over records in key order. It starts before the first one. */
interface SortedRun {
  /** Moves to the next record, and returns false after the last. */
  boolean advanceCursor();

  long getKey();

  byte[] getPayload();
}
