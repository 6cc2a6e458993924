package io.oxbow.engine.builtin;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.MapValues;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The compensating write for one committed write, as {@code RevertPlanner} derives it.
 *
 * @param keys the records that the original changed, and the owned ones that its inverse writes
 * @param restoredKeys those of them that get their former values, and not an inverse
 * @param replicaSets those that may be relying on the original, and whose seals it waits for
 * @param marks the encoded list of the {@link RevertMarks} that are set meanwhile
 * @param operations the encoded map of the arguments {@code changes} and {@code call}
 */
public record RevertStep(
    RevertRecords records,
    String procedure,
    List<RecordKey> keys,
    List<RecordKey> restoredKeys,
    List<String> replicaSets,
    byte[] marks,
    byte[] operations) {

  /** One of the writes of a step. */
  public enum Phase {
    /** Like {@link #APPLY}, but as if the seals had ended. It must not be committed. */
    PREDICT,
    ANNOUNCE,
    APPLY,
    CANCEL
  }

  /** Returns a request that compares only the values of the records. */
  public WriteRequest createRequest(Phase phase, String session, long sequence) {
    return createRequest(phase, session, sequence, /* checkedCsn= */ 0);
  }

  /**
   * Unless {@code checkedCsn} is 0, the revert conflicts with any later write of its {@code
   * restoredKeys}. A member of release 0.7.0 rejects such a request.
   */
  public WriteRequest createRequest(Phase phase, String session, long sequence, long checkedCsn) {
    Map<String, byte[]> arguments = new HashMap<>();
    if (checkedCsn != 0) {
      arguments.put(RevertProcedures.CHECKED_CSN, Values.fromJava(checkedCsn));
    }
    arguments.put("csn", Values.fromJava(records.csn()));
    arguments.put("part", Values.fromJava(records.part()));
    arguments.put("procedure", Values.fromJava(procedure));
    arguments.put("marks", marks);
    arguments.put(
        "replica_sets", Values.fromJava(phase == Phase.PREDICT ? List.of() : replicaSets));
    String name =
        switch (phase) {
          case ANNOUNCE -> RevertProcedures.ANNOUNCE;
          case CANCEL -> RevertProcedures.CANCEL;
          case PREDICT, APPLY -> {
            arguments.putAll(MapValues.splitMap(operations));
            yield RevertProcedures.APPLY;
          }
        };
    return WriteRequest.createCall(session, sequence, name, MapValues.joinMap(arguments));
  }

  /** Returns {@code {partition, key}}. */
  public static Map<String, Object> describeKey(RecordKey key) {
    return Map.of("partition", key.getPartition(), "key", key.getKey());
  }
}
