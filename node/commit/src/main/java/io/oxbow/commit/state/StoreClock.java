package io.oxbow.commit.state;

import io.oxbow.replication.state.CommittedStore;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.RetentionClock;
import java.util.List;

/**
 * The {@link RetentionClock} of a member's current store. It starts anew when a checkpoint replaces
 * the store, whose samples then have another member's times. Thread-safe.
 */
public final class StoreClock {
  private final Clock clock;
  private CommittedStore store;
  private RetentionClock retentionClock;

  public StoreClock(Clock clock, CommittedStore store) {
    this.clock = clock;
    this.store = store;
    retentionClock = createRetentionClock(clock, store);
  }

  /** Returns the time to compare with the {@link StoreMetadata} of {@code currentStore}. */
  public synchronized long getMillis(CommittedStore currentStore) {
    if (!currentStore.equals(store)) {
      store = currentStore;
      retentionClock = createRetentionClock(clock, store);
    }
    return retentionClock.getMillis();
  }

  private static RetentionClock createRetentionClock(Clock clock, CommittedStore store) {
    List<StoreMetadata.Sample> samples = StoreMetadata.decode(store.getMetadata()).samples();
    return new RetentionClock(clock, samples.isEmpty() ? 0 : samples.getLast().timeMillis());
  }
}
