package io.oxbow.api;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The response of {@code POST /v1/writes/batch}: one result for each write, in order. */
public record BatchReply(List<Result> results) {
  /** Holds exactly one of {@code write} and {@code error}. */
  public record Result(@Nullable WriteReply write, @Nullable Problem error) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static Result fromJson(JsonNode json) throws JsonProcessingException {
      return json.has("error")
          ? new Result(null, ApiJson.MAPPER.treeToValue(json.get("error"), Problem.class))
          : new Result(ApiJson.MAPPER.treeToValue(json, WriteReply.class), null);
    }
  }
}
