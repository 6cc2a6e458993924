package io.oxbow.api;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The response of {@code POST /v1/writes/batch}: one result for each write, in order. */
public record BatchReply(List<Result> results) {
  /** Holds exactly one of {@code write} and {@code error}. */
  public record Result(@Nullable WriteReply write, @Nullable Problem error) {
    @JsonCreator
    public static Result fromFields(
        @JsonProperty("session") String session,
        @JsonProperty("sequence") long sequence,
        @JsonProperty("status") WriteReply.Status status,
        @JsonProperty("csn") @Nullable Long csn,
        @JsonProperty("durability") WriteReply.@Nullable Durability durability,
        @JsonProperty("outcome") WriteReply.Outcome outcome,
        @JsonProperty("result") @Nullable JsonNode result,
        @JsonProperty("reason") @Nullable Reason reason,
        @JsonProperty("conflict_scope") WriteReply.@Nullable ConflictScope conflictScope,
        @JsonProperty("observations") @Nullable String observations,
        @JsonProperty("changed") boolean changed,
        @JsonProperty("predicted") WriteReply.@Nullable Prediction predicted,
        @JsonProperty("unprotected") boolean unprotected,
        @JsonProperty("error") @Nullable Problem error) {
      return error != null
          ? new Result(null, error)
          : new Result(
              new WriteReply(
                  session,
                  sequence,
                  status,
                  csn,
                  durability,
                  outcome,
                  result,
                  reason,
                  conflictScope,
                  observations,
                  changed,
                  predicted,
                  unprotected),
              null);
    }
  }
}
