package io.oxbow.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/writes} for a stored procedure.
 *
 * @param dependencies the field {@code requires}: earlier writes whose rejection rejects this write
 * @param onPredictedConflict {@code "reject"} makes a predicted conflict binding
 * @param minCopies 2 asks a lone node to refuse
 * @param acknowledgedSequence the client has every verdict through this sequence
 * @param writesFollowReads orders the write after everything that the session token has read
 * @param first true if no write precedes this one, whatever its sequence
 * @param previous the preceding write; by default, the session's previous sequence
 * @param skip the refused writes between the preceding write and this one
 * @param observations in a retry, those of the write's first acknowledgement
 * @param version the procedure's version; by default, the newest open one that accepts {@code args}
 */
public record WriteBody(
    @Nullable String session,
    @Nullable Long sequence,
    String procedure,
    @Nullable JsonNode args,
    @JsonProperty("requires") @Nullable List<WriteReference> dependencies,
    @Nullable String onPredictedConflict,
    @Nullable Integer minCopies,
    @Nullable Long acknowledgedSequence,
    @Nullable Boolean writesFollowReads,
    @Nullable Boolean first,
    @Nullable WriteReference previous,
    @Nullable List<WriteReference> skip,
    @Nullable String observations,
    @Nullable Integer version) {
  /** Creates a write that names no version. */
  public WriteBody(
      @Nullable String session,
      @Nullable Long sequence,
      String procedure,
      @Nullable JsonNode args,
      @Nullable List<WriteReference> dependencies,
      @Nullable String onPredictedConflict,
      @Nullable Integer minCopies,
      @Nullable Long acknowledgedSequence,
      @Nullable Boolean writesFollowReads,
      @Nullable Boolean first,
      @Nullable WriteReference previous,
      @Nullable List<WriteReference> skip,
      @Nullable String observations) {
    this(
        session,
        sequence,
        procedure,
        args,
        dependencies,
        onPredictedConflict,
        minCopies,
        acknowledgedSequence,
        writesFollowReads,
        first,
        previous,
        skip,
        observations,
        null);
  }

  /** Creates a write that has not been acknowledged. */
  public WriteBody(
      @Nullable String session,
      @Nullable Long sequence,
      String procedure,
      @Nullable JsonNode args,
      @Nullable List<WriteReference> dependencies,
      @Nullable String onPredictedConflict,
      @Nullable Integer minCopies,
      @Nullable Long acknowledgedSequence,
      @Nullable Boolean writesFollowReads,
      @Nullable Boolean first,
      @Nullable WriteReference previous,
      @Nullable List<WriteReference> skip) {
    this(
        session,
        sequence,
        procedure,
        args,
        dependencies,
        onPredictedConflict,
        minCopies,
        acknowledgedSequence,
        writesFollowReads,
        first,
        previous,
        skip,
        null);
  }

  /** Creates a write that names no other session. */
  public WriteBody(
      @Nullable String session,
      @Nullable Long sequence,
      String procedure,
      @Nullable JsonNode args,
      @Nullable List<Long> requires,
      @Nullable String onPredictedConflict,
      @Nullable Integer minCopies,
      @Nullable Long acknowledgedSequence,
      @Nullable Boolean writesFollowReads) {
    this(
        session,
        sequence,
        procedure,
        args,
        requires == null
            ? null
            : requires.stream()
                .map(required -> new WriteReference(null, required))
                .collect(Collectors.toList()),
        onPredictedConflict,
        minCopies,
        acknowledgedSequence,
        writesFollowReads,
        null,
        null,
        null);
  }

  public static WriteBody of(String session, long sequence, String procedure, JsonNode args) {
    return new WriteBody(session, sequence, procedure, args, null, null, null, null, null);
  }

  /** Returns this write with {@code newVersion} as its {@link #version}. */
  public WriteBody withVersion(@Nullable Integer newVersion) {
    return new WriteBody(
        session,
        sequence,
        procedure,
        args,
        dependencies,
        onPredictedConflict,
        minCopies,
        acknowledgedSequence,
        writesFollowReads,
        first,
        previous,
        skip,
        observations,
        newVersion);
  }

  /** Returns the sequences of {@link #dependencies}. */
  public @Nullable List<Long> requires() {
    return dependencies == null
        ? null
        : dependencies.stream().map(WriteReference::sequence).collect(Collectors.toList());
  }
}
