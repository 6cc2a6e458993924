package io.oxbow.witness;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a witness reports about itself.
 *
 * @param isIntact false from a new, damaged or rolled-back disk until the witness has caught up
 * @param firstIndex the start of the entries that reach {@code lastIndex} without a hole, or 0
 * @param csn the last CSN that a leader has reported as executed since this process started
 * @param leader the commit node that last sent entries on a link that is still open
 */
public record WitnessStatus(
    boolean isIntact,
    boolean isFull,
    int promisedGeneration,
    long firstIndex,
    long lastIndex,
    long logBytes,
    long maxLogBytes,
    long csn,
    @Nullable String leader) {
  /** Returns whether the witness's acknowledgements count. */
  public boolean isReady() {
    return isIntact && !isFull;
  }

  /** Returns the {@code details} of the HTTP status. */
  public Map<String, Object> describe() {
    Map<String, Object> details = new LinkedHashMap<>();
    details.put("intact", isIntact);
    details.put("full", isFull);
    details.put("promised_generation", promisedGeneration);
    details.put("first_index", firstIndex);
    details.put("last_index", lastIndex);
    details.put("log_bytes", logBytes);
    details.put("max_log_bytes", maxLogBytes);
    if (leader != null) {
      details.put("leader", leader);
    }
    return details;
  }
}
