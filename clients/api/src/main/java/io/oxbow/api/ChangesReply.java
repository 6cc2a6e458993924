package io.oxbow.api;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The changes of CSNs ({@code fromCsn}, {@code toCsn}], to be applied together and in order. */
public record ChangesReply(long fromCsn, long toCsn, List<Change> changes) {
  /** A record's after-image. A deletion has no {@code value}. */
  public record Change(
      String partition, String key, long version, boolean deleted, @Nullable JsonNode value) {}
}
