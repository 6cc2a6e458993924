package io.oxbow.fleet;

import io.oxbow.engine.Caller;
import io.oxbow.engine.Catalog;
import io.oxbow.engine.Execution;
import io.oxbow.engine.RecordReader;
import io.oxbow.engine.Write;
import io.oxbow.engine.WriteExecutor;
import io.oxbow.engine.WriteRefusedException;
import io.oxbow.engine.WriteRequest;
import io.oxbow.engine.WriteValidator;
import io.oxbow.engine.value.Values;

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
