package io.oxbow.api;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/writes} for a stored procedure.
 *
 * @param requires earlier sequences of the session whose rejection rejects this write
 * @param onPredictedConflict {@code "reject"} makes a predicted conflict binding
 * @param minCopies 2 asks a lone node to refuse
 * @param acknowledgedSequence the client has every verdict through this sequence
 * @param writesFollowReads orders the write after everything that the session token has read
 */
public record WriteBody(
    @Nullable String session,
    @Nullable Long sequence,
    String procedure,
    @Nullable JsonNode args,
    @Nullable List<Long> requires,
    @Nullable String onPredictedConflict,
    @Nullable Integer minCopies,
    @Nullable Long acknowledgedSequence,
    @Nullable Boolean writesFollowReads) {
  public static WriteBody of(String session, long sequence, String procedure, JsonNode args) {
    return new WriteBody(session, sequence, procedure, args, null, null, null, null, null);
  }
}
