package io.oxbow.replay;

import io.oxbow.engine.record.RecordKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds a key that most recent appends write, by a majority vote with a bounded score. Owned by the
 * view's thread.
 */
final class HotKeyDetector {
  private static final int MIN_HOT_SCORE = 2;
  private static final int MAX_SCORE = 64;

  private @Nullable RecordKey candidate;
  private int score;

  @Nullable RecordKey getHotKey() {
    return score >= MIN_HOT_SCORE ? candidate : null;
  }

  void recordAppend(List<KeyAccess> accesses) {
    RecordKey updatedKey = null;
    for (KeyAccess access : accesses) {
      RecordKey key = access.key;
      if (key != null && access.isRead && access.input != null && access.output != null) {
        if (candidate != null && key.equals(candidate)) {
          score = Math.min(score + 1, MAX_SCORE);
          return;
        }
        updatedKey = updatedKey == null ? key : updatedKey;
      }
    }
    if (score > 0) {
      score--;
    } else {
      candidate = updatedKey;
    }
  }
}
