package io.oxbow.api;

import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;

/**
 * One record.
 *
 * @param version the CSN that last wrote the committed record, or 0 if there is none
 * @param tentative whether a tentative write produced the value
 * @param csn the view's committed prefix
 * @param restriction set only in a node's reply to a read of one key
 */
public record RecordReply(
    String key,
    JsonNode value,
    long version,
    boolean tentative,
    long csn,
    @Nullable RecordRestriction restriction) {
  public RecordReply(String key, JsonNode value, long version, boolean tentative, long csn) {
    this(key, value, version, tentative, csn, null);
  }
}
