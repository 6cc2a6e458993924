package io.oxbow.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.oxbow.api.ApiJson;
import io.oxbow.api.WriteBody;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A call of a stored procedure, with its options. Immutable. */
public final class ProcedureCall {
  private final String procedure;
  private final ObjectNode arguments;
  private final List<Long> requiredSequences;
  private final @Nullable String onPredictedConflict;
  private final boolean twoCopiesRequired;
  private final boolean orderedAfterReads;
  private final @Nullable Integer version;

  private ProcedureCall(
      String procedure,
      ObjectNode arguments,
      List<Long> requiredSequences,
      @Nullable String onPredictedConflict,
      boolean twoCopiesRequired,
      boolean orderedAfterReads,
      @Nullable Integer version) {
    this.procedure = procedure;
    this.arguments = arguments;
    this.requiredSequences = requiredSequences;
    this.onPredictedConflict = onPredictedConflict;
    this.twoCopiesRequired = twoCopiesRequired;
    this.orderedAfterReads = orderedAfterReads;
    this.version = version;
  }

  /** {@code arguments} is a map, a JSON object, or a record whose names become snake case. */
  public static ProcedureCall of(String procedure, Object arguments) {
    JsonNode tree = ApiJson.MAPPER.valueToTree(arguments);
    if (!(tree instanceof ObjectNode object)) {
      throw new IllegalArgumentException("arguments must be an object, but is " + tree);
    }
    return new ProcedureCall(procedure, object, List.of(), null, false, false, null);
  }

  /** Adds or replaces an argument, such as an optional one. */
  public ProcedureCall withArgument(String name, Object value) {
    ObjectNode changed = arguments.deepCopy().set(name, ApiJson.MAPPER.valueToTree(value));
    return new ProcedureCall(
        procedure,
        changed,
        requiredSequences,
        onPredictedConflict,
        twoCopiesRequired,
        orderedAfterReads,
        version);
  }

  /** Runs this version of the procedure, not the newest open one that accepts the arguments. */
  public ProcedureCall withVersion(int version) {
    if (version < 1) {
      throw new IllegalArgumentException("version must be at least 1, but is " + version);
    }
    return new ProcedureCall(
        procedure,
        arguments,
        requiredSequences,
        onPredictedConflict,
        twoCopiesRequired,
        orderedAfterReads,
        version);
  }

  /** Fails with {@code dependency_rejected} if the session's write {@code sequence} fails. */
  public ProcedureCall withDependency(long sequence) {
    List<Long> changed = new ArrayList<>(requiredSequences);
    changed.add(sequence);
    return new ProcedureCall(
        procedure,
        arguments,
        List.copyOf(changed),
        onPredictedConflict,
        twoCopiesRequired,
        orderedAfterReads,
        version);
  }

  /** Makes a predicted conflict final also in a fleet that is not finalized at release 0.8.0. */
  public ProcedureCall withBindingConflict() {
    return withConflictPolicy("reject");
  }

  /** Makes a predicted conflict only a prediction, so that the write may still commit. */
  public ProcedureCall withSubmissionOnConflict() {
    return withConflictPolicy("submit");
  }

  private ProcedureCall withConflictPolicy(String policy) {
    return new ProcedureCall(
        procedure,
        arguments,
        requiredSequences,
        policy,
        twoCopiesRequired,
        orderedAfterReads,
        version);
  }

  /** Keeps the write unacknowledged until two of the site's disks can hold it. */
  public ProcedureCall withTwoCopies() {
    return new ProcedureCall(
        procedure,
        arguments,
        requiredSequences,
        onPredictedConflict,
        true,
        orderedAfterReads,
        version);
  }

  /** Orders the write after every write that the client has read. */
  public ProcedureCall withWritesFollowReads() {
    return new ProcedureCall(
        procedure,
        arguments,
        requiredSequences,
        onPredictedConflict,
        twoCopiesRequired,
        true,
        version);
  }

  /** Returns the request body. {@code acknowledgedSequence} is 0 if no verdict has arrived. */
  public WriteBody toBody(String session, long sequence, long acknowledgedSequence) {
    return new WriteBody(
            session,
            sequence,
            procedure,
            arguments,
            requiredSequences.isEmpty() ? null : requiredSequences,
            onPredictedConflict,
            twoCopiesRequired ? 2 : null,
            acknowledgedSequence == 0 ? null : acknowledgedSequence,
            orderedAfterReads ? true : null)
        .withVersion(version);
  }
}
