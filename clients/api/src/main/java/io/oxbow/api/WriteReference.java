package io.oxbow.api;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import org.jspecify.annotations.Nullable;

/**
 * Names an earlier write of the same principal.
 *
 * @param session null for the session of the referring write, which in JSON is a plain sequence
 */
public record WriteReference(@Nullable String session, long sequence) {
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static WriteReference fromJson(JsonNode json) {
    return json.isIntegralNumber()
        ? new WriteReference(null, json.longValue())
        : new WriteReference(
            json.required("session").textValue(), json.required("sequence").longValue());
  }

  @JsonValue
  public JsonNode toJson() {
    JsonNodeFactory factory = JsonNodeFactory.instance;
    return session == null
        ? factory.numberNode(sequence)
        : factory.objectNode().put("session", session).put("sequence", sequence);
  }
}
