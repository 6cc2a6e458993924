package io.oxbow.commit.state;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.schedule.ScheduledCalls.Deadline;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BinaryOperator;

/**
 * Where the scheduled calls have changed since the scheduler last asked. A change is recorded after
 * its state is published, so a view that is opened after the question has it. Thread-safe.
 */
public final class CallChanges {
  private static final BinaryOperator<RecordKey> LOWER_KEY =
      BinaryOperator.minBy(RecordKey::compareTo);

  private final Map<String, RecordKey> startKeysByQueue = new HashMap<>();
  private boolean isStoreReplaced;

  /** Lowers each queue's bound in {@code boundsByQueue} below its changed calls. */
  public synchronized void lowerBounds(Map<String, RecordKey> boundsByQueue) {
    if (isStoreReplaced) {
      boundsByQueue.clear();
    }
    startKeysByQueue.forEach(
        (queue, key) ->
            boundsByQueue.computeIfPresent(queue, (_, bound) -> LOWER_KEY.apply(bound, key)));
    startKeysByQueue.clear();
    isStoreReplaced = false;
  }

  synchronized void recordChange(RecordKey callKey) {
    Deadline deadline = Deadline.fromKey(callKey);
    startKeysByQueue.merge(deadline.queue(), deadline.createStartKey(), LOWER_KEY);
  }

  synchronized void recordStoreReplacement() {
    isStoreReplaced = true;
  }
}
