package io.oxbow.api;

import com.fasterxml.jackson.databind.JsonNode;

/**
 * One record.
 *
 * @param version the CSN that last wrote the committed record, or 0 if there is none
 * @param tentative whether a tentative write produced the value
 * @param csn the view's committed prefix
 */
public record RecordReply(String key, JsonNode value, long version, boolean tentative, long csn) {}
