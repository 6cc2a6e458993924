package io.oxbow.cli.bulk;

import io.oxbow.bench.load.ParallelTasks;
import io.oxbow.engine.Execution;
import io.oxbow.engine.RecordKey;
import io.oxbow.engine.WriteExecutor;
import io.oxbow.engine.value.MapValues;
import io.oxbow.engine.value.Values;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Executes an import's chunks on a copy of the stored records, in the order in which they will be
 * sent. So a row that a record rule or an existing record would reject stops the import before its
 * first write.
 */
record ChunkCheck(RecordImportPlan plan, RecordSource source, StoredRecordCache records) {
  private static final int PARALLEL_CHUNK_COUNT = 64;

  /** {@code keys} are those of the chunk's rows. */
  private record Rejection(
      Chunk chunk, String partition, Set<String> keys, Map<String, ?> reason) {}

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

  /** Empties {@code batch}. The import's sessions give its chunks no order either. */
  private void executeBatch(List<Chunk> batch) {
    for (Optional<Rejection> rejection : ParallelTasks.mapAll(batch, this::executeChunk)) {
      if (rejection.isPresent()) {
        throw createError(rejection.get());
      }
    }
    batch.clear();
  }

  private Optional<Rejection> executeChunk(Chunk chunk) {
    byte[] arguments = Values.fromJson(plan.formatArguments(chunk));
    Map<String, byte[]> fields = MapValues.splitMap(arguments);
    String partition =
        (String)
            Objects.requireNonNull(Values.toJava(Objects.requireNonNull(fields.get("partition"))));
    Set<String> keys = MapValues.splitMap(Objects.requireNonNull(fields.get("records"))).keySet();
    records.prefetchRecords(
        keys.stream().map(key -> RecordKey.of(partition, key)).sorted().toList());
    CallValidator validator = plan.validator();
    Execution execution =
        WriteExecutor.createForCommitGroup()
            .execute(
                validator.getCatalog(),
                validator.createWrite(chunk.lineNumber(), plan.getProcedure(), arguments),
                records);
    byte[] reason = execution.getReason();
    if (reason != null) {
      return Optional.of(new Rejection(chunk, partition, keys, Values.toJavaMap(reason)));
    }
    records.applyEffects(execution);
    return Optional.empty();
  }

  private InputException createError(Rejection rejection) {
    Map<String, ?> reason = rejection.reason();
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
