package io.oxbow.bench.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Reservations, claims or bookings that await their release, pick or cancellation. */
final class FollowUpPool<T> {
  private final int targetSize;
  private final List<T> items = new ArrayList<>();

  FollowUpPool(int targetSize) {
    this.targetSize = targetSize;
  }

  void addItem(T item) {
    items.add(item);
  }

  /**
   * Removes a random item, or returns null if the caller should open a new one. Removal gets more
   * likely as the pool grows, so its size stays near {@code targetSize} and never exceeds twice it.
   */
  @Nullable T pollItem(RandomGenerator random) {
    int index = random.nextInt(2 * targetSize);
    if (index >= items.size()) {
      return null;
    }
    T item = items.get(index);
    items.set(index, items.getLast());
    items.removeLast();
    return item;
  }
}
