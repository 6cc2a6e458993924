package io.oxbow.consensus;

/** The end of a log, ordered as Raft orders logs in elections. */
record LogPosition(int term, long index) implements Comparable<LogPosition> {
  static final LogPosition ZERO = new LogPosition(0, 0);

  @Override
  public int compareTo(LogPosition other) {
    return term != other.term
        ? Integer.compare(term, other.term)
        : Long.compare(index, other.index);
  }
}
