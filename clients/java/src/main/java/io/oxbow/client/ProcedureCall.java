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
  private final boolean predictedConflictBinding;
  private final boolean twoCopiesRequired;
  private final boolean orderedAfterReads;
  private final @Nullable Integer version;

  private ProcedureCall(
      String procedure,
      ObjectNode arguments,
      List<Long> requiredSequences,
      boolean predictedConflictBinding,
      boolean twoCopiesRequired,
      boolean orderedAfterReads,
      @Nullable Integer version) {
    this.procedure = procedure;
    this.arguments = arguments;
    this.requiredSequences = requiredSequences;
    this.predictedConflictBinding = predictedConflictBinding;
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
    return new ProcedureCall(procedure, object, List.of(), false, false, false, null);
  }

  /** Adds or replaces an argument, such as an optional one. */
  public ProcedureCall withArgument(String name, Object value) {
    ObjectNode changed = arguments.deepCopy().set(name, ApiJson.MAPPER.valueToTree(value));
    return new ProcedureCall(
        procedure,
        changed,
        requiredSequences,
        predictedConflictBinding,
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
        predictedConflictBinding,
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
        predictedConflictBinding,
        twoCopiesRequired,
        orderedAfterReads,
        version);
  }

  /**
   * Makes a predicted conflict final, so that the write cannot commit after the user saw it fail.
   */
  public ProcedureCall withBindingConflict() {
    return new ProcedureCall(
        procedure,
        arguments,
        requiredSequences,
        true,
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
        predictedConflictBinding,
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
        predictedConflictBinding,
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
            predictedConflictBinding ? "reject" : null,
            twoCopiesRequired ? 2 : null,
            acknowledgedSequence == 0 ? null : acknowledgedSequence,
            orderedAfterReads ? true : null)
        .withVersion(version);
  }
}
