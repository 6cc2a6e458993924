package io.oxbow.commit.execution;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.state.Effect;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Verifies what a second derivation of a hint cannot: that installing it equals executing its
 * block. All members audit the same hints, and each keeps the result of its own execution.
 */
final class HintAudit {
  private HintAudit() {}

  /**
   * Compares all records that a command writes with its hints and without, verdicts included, and
   * returns a key on which they differ. It prefers a client's record.
   */
  static Optional<RecordKey> findDifference(
      Map<RecordKey, Effect> hinted, Map<RecordKey, Effect> executed) {
    return Stream.concat(hinted.keySet().stream(), executed.keySet().stream())
        .filter(
            key -> {
              Effect left = hinted.get(key);
              Effect right = executed.get(key);
              return left == null
                  || right == null
                  || left.version() != right.version()
                  || !Arrays.equals(left.value(), right.value());
            })
        .min(Comparator.comparing(RecordKey::isInternal).thenComparing(key -> key));
  }
}
