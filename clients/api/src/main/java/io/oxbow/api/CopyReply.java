package io.oxbow.api;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a local copy: the next edits of its committed and its tentative layer.
 *
 * @param reset the layers to empty first
 * @param entries each replaces both layers of its key
 * @param current whether the copy then equals the node's views
 * @param next the following request's {@code after}
 */
public record CopyReply(Reset reset, List<Entry> entries, boolean current, String next, long csn) {
  /** The layers that a page empties. */
  public enum Reset {
    NONE,
    TENTATIVE,
    ALL
  }

  /**
   * Both layers of one key.
   *
   * @param committed null if there is no committed record
   * @param tentative null if no tentative write changes the record
   */
  public record Entry(String key, @Nullable Committed committed, @Nullable Tentative tentative) {}

  /** A committed record, and the CSN that last wrote it. */
  public record Committed(JsonNode value, long version) {}

  /** What the tentative writes leave of a record. */
  public record Tentative(boolean deleted, @Nullable JsonNode value) {}
}
