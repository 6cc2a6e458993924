package io.oxbow.api;

import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;

/**
 * A committed record in a read across partitions. {@code version} is the CSN that last wrote it.
 *
 * @param restriction set only in a read of one key
 */
public record FleetRecord(
    String partition,
    String key,
    JsonNode value,
    long version,
    @Nullable RecordRestriction restriction) {
  public FleetRecord(String partition, String key, JsonNode value, long version) {
    this(partition, key, value, version, null);
  }
}
