package io.oxbow.fleet;

import io.oxbow.engine.acceptance.WriteValidator;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRefusedException;
import io.oxbow.engine.write.WriteRequest;

/** Validates and executes an admin's call in this process, as the commit group would. */
public final class OfflineCalls {
  private OfflineCalls() {}

  /**
   * Runs {@code request} at the time 0. It throws a {@link ClusterException} that names {@code
   * source} unless the call commits.
   */
  public static Execution executeCall(
      Catalog catalog, RecordReader reader, Caller caller, WriteRequest request, String source) {
    try {
      Write write =
          new WriteValidator().validate(catalog, request, caller, Catalog.HEADQUARTERS, 0);
      Execution execution = WriteExecutor.createForCommitGroup().execute(catalog, write, reader);
      byte[] reason = execution.getReason();
      if (reason != null) {
        throw new ClusterException(source + ": " + Values.toJavaMap(reason).get("message"));
      }
      return execution;
    } catch (WriteRefusedException e) {
      throw new ClusterException(source + ": " + e.getMessage(), e);
    }
  }
}
