package io.oxbow.engine.acceptance;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.engine.record.CounterReader;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.transaction.WriteContext;
import io.oxbow.engine.write.Write;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a site node observes for a write that it defers although it may hold the write's records,
 * because its view lacks a predecessor. Only a procedure with {@code observe_when_deferred} gets
 * such observations, since they can be older than what the client has seen.
 */
public final class DeferredObservations {
  private DeferredObservations() {}

  /** Returns a deferral, with the observations of {@code write} if this is its first execution. */
  public static Execution observeView(
      WriteExecutor executor, Catalog catalog, Write write, RecordReader reader) {
    return write.getPredictedOutcome() == null && WriteContext.observesWhenDeferred(catalog, write)
        ? deferExecution(catalog, write, executor.execute(catalog, write, new PlainReader(reader)))
        : Execution.DEFERRED;
  }

  /** Returns the deferral that replaces {@code execution}, the first one of {@code write}. */
  public static Execution deferExecution(Catalog catalog, Write write, Execution execution) {
    byte[] observed = execution.getObserved();
    return observed != null && WriteContext.observesWhenDeferred(catalog, write)
        ? Execution.DEFERRED.withObserved(observed)
        : Execution.DEFERRED;
  }

  /** Hides a {@link CounterReader}, which must not get the range of a discarded execution. */
  private record PlainReader(RecordReader reader) implements RecordReader {
    @Override
    public byte @Nullable [] read(RecordKey key) {
      return reader.read(key);
    }

    @Override
    public List<RecordKey> listKeys(RecordKey start, RecordKey end, int limit) {
      return reader.listKeys(start, end, limit);
    }

    @Override
    public boolean holdsPartition(RecordKey key) {
      return reader.holdsPartition(key);
    }
  }
}
