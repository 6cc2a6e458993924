package io.oxbow.api;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a write would do on the node's view. Nothing was written.
 *
 * @param reason present if the outcome is a conflict
 * @param csn the view's committed prefix
 */
public record DryRunReply(
    WriteReply.Outcome outcome,
    @Nullable JsonNode result,
    @Nullable Reason reason,
    List<Change> changes,
    long csn) {
  /** A record as the write would leave it. */
  public record Change(String partition, String key, boolean deleted, @Nullable JsonNode value) {}
}
