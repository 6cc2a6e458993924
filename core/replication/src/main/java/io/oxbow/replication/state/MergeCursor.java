package io.oxbow.replication.state;

import org.jspecify.annotations.Nullable;

/** Merges two cursors, which it owns, in key order. Of equal keys it returns the first cursor's. */
final class MergeCursor implements StateCursor {
  private final StateCursor first;
  private final StateCursor second;
  private final int orderSign;
  private @Nullable Effect nextOfFirst;
  private @Nullable Effect nextOfSecond;

  MergeCursor(StateCursor first, StateCursor second, Direction direction) {
    this.first = first;
    this.second = second;
    orderSign = direction == Direction.ASCENDING ? 1 : -1;
  }

  @Override
  public @Nullable Effect readNext() {
    Effect ofFirst = nextOfFirst == null ? first.readNext() : nextOfFirst;
    Effect ofSecond = nextOfSecond == null ? second.readNext() : nextOfSecond;
    int order;
    if (ofFirst == null || ofSecond == null) {
      order = ofSecond == null ? -1 : 1;
    } else {
      order = orderSign * Integer.signum(ofFirst.key().compareTo(ofSecond.key()));
    }
    nextOfFirst = order > 0 ? ofFirst : null;
    nextOfSecond = order < 0 ? ofSecond : null;
    return order > 0 ? ofSecond : ofFirst;
  }

  @Override
  public void close() {
    first.close();
    second.close();
  }
}
