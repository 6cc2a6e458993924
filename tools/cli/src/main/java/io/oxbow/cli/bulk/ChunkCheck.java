package io.oxbow.cli.bulk;

import io.oxbow.bench.load.ParallelTasks;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.MapValues;
import io.oxbow.engine.value.Values;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Executes an import's chunks on a copy of the stored records, in the order in which they will be
 * sent. So a row that a record rule or an existing record would reject stops the import before its
 * first write.
 */
record ChunkCheck(RecordImportPlan plan, RecordSource source, StoredRecordCache records) {
  private static final int PARALLEL_CHUNK_COUNT = 64;

  /** {@code keys} are those of the chunk's rows. */
  private record Result(
      Chunk chunk,
      String partition,
      Set<String> keys,
      List<RecordKey> readKeys,
      Execution execution) {}

  /** Throws {@link InputException} for the first chunk that is rejected. */
  void checkChunks(ChunkSpool spool) throws IOException {
    List<Chunk> batch = new ArrayList<>();
    for (boolean isDependent : new boolean[] {false, true}) {
      spool.readChunks(
          chunk -> {
            if (chunk.isDependent() == isDependent) {
              batch.add(chunk);
            }
            if (batch.size() == PARALLEL_CHUNK_COUNT) {
              executeBatch(batch);
            }
          });
      executeBatch(batch);
    }
  }

  /** Empties {@code batch}. A chunk runs again if an earlier one has changed what it read. */
  private void executeBatch(List<Chunk> batch) {
    Set<RecordKey> changedKeys = new HashSet<>();
    List<Execution> unapplied = new ArrayList<>();
    for (Result speculative : ParallelTasks.mapAll(batch, this::executeChunk)) {
      Result result = speculative;
      if (result.readKeys().stream().anyMatch(changedKeys::contains)) {
        applyExecutions(unapplied);
        result = executeChunk(result.chunk());
      }
      Execution execution = result.execution();
      byte[] reason = execution.getReason();
      if (reason != null) {
        throw createError(result, Values.toJavaMap(reason));
      }
      for (int index = 0; index < execution.getEffectCount(); index++) {
        if (!changedKeys.add(execution.getEffectKey(index))) {
          applyExecutions(unapplied);
        }
      }
      unapplied.add(execution);
    }
    applyExecutions(unapplied);
    batch.clear();
  }

  /** Empties {@code executions}, no two of which change one key. */
  private void applyExecutions(List<Execution> executions) {
    ParallelTasks.runAll(executions, records::applyEffects);
    executions.clear();
  }

  private Result executeChunk(Chunk chunk) {
    byte[] arguments = Values.fromJson(plan.formatArguments(chunk));
    Map<String, byte[]> fields = MapValues.splitMap(arguments);
    String partition =
        (String)
            Objects.requireNonNull(Values.toJava(Objects.requireNonNull(fields.get("partition"))));
    Set<String> keys = MapValues.splitMap(Objects.requireNonNull(fields.get("records"))).keySet();
    records.prefetchRecords(
        keys.stream().map(key -> RecordKey.of(partition, key)).sorted().toList());
    CallValidator validator = plan.validator();
    List<RecordKey> readKeys = new ArrayList<>();
    Execution execution =
        WriteExecutor.createForOnePartition()
            .execute(
                validator.getCatalog(),
                validator.createWrite(chunk.lineNumber(), plan.getProcedure(), arguments),
                key -> {
                  readKeys.add(key);
                  return records.read(key);
                });
    return new Result(chunk, partition, keys, readKeys, execution);
  }

  private InputException createError(Result rejection, Map<String, ?> reason) {
    String cause =
        reason.get("message") + RecordImportPlan.getAdvice(String.valueOf(reason.get("code")));
    return reason.get("details") instanceof Map<?, ?> details
            && details.get("key") instanceof String key
            && rejection.keys().contains(key)
        ? new InputException(source.findLine(rejection.partition(), key), cause)
        : new InputException(
            rejection.chunk().lineNumber(),
            "a write of %d rows from here on would be rejected: %s"
                .formatted(rejection.keys().size(), cause));
  }
}
