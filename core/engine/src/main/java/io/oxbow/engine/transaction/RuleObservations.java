package io.oxbow.engine.transaction;

import io.oxbow.engine.catalog.ProcedureRecord;
import io.oxbow.engine.record.ByteHashing;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Encoding;
import io.oxbow.engine.write.Write;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The observations that record rules made for one call of {@code put_records}. Which rules run can
 * differ between executions, so the write's list alternates between an id and a value. The id is a
 * hash of the rule's version, the record and the observation's index.
 */
final class RuleObservations {
  private static final int ID_BITS = 48;

  /** The positions of the stored values in the write's buffer. */
  private final Map<Long, Integer> offsetsById = new HashMap<>();

  private long runHash;
  private int nextIndex;

  /** The observed values of {@code write} are a valid list, if it has any. */
  RuleObservations(Write write) {
    byte[] buffer = write.getBuffer();
    int end = write.getObservedEnd();
    int id =
        write.getObservedStart() == end
            ? end
            : Encoding.getContentStart(buffer, write.getObservedStart());
    while (id < end && Encoding.isInt(buffer[id]) && Encoding.getEnd(buffer, id) < end) {
      int value = Encoding.getEnd(buffer, id);
      offsetsById.put(Encoding.readInt(buffer, id), value);
      id = Encoding.getEnd(buffer, value);
    }
  }

  void beginRule(ProcedureRecord rule, RecordKey key) {
    runHash =
        ByteHashing.computeHash(
            key.computeStableHash(),
            ProcedureRecord.createKey(rule.name(), rule.version()).computeStableHash());
    nextIndex = 0;
  }

  long takeNextId() {
    return ByteHashing.computeHash(runHash, nextIndex++) >>> (Long.SIZE - ID_BITS);
  }

  @Nullable Integer findOffset(long id) {
    return offsetsById.get(id);
  }
}
