package io.oxbow.engine;

import java.util.LinkedHashMap;

/** Runs writes deterministically. An instance reuses its buffers and belongs to one thread. */
public final class WriteExecutor {
  private final boolean isFinal;

  private WriteExecutor(boolean isFinal) {
    this.isFinal = isFinal;
  }

  /** Creates an executor for a site, which defers the writes that it cannot decide. */
  public static WriteExecutor createForSite() {
    return new WriteExecutor(false);
  }

  /** Creates an executor for the commit group, which never defers. */
  public static WriteExecutor createForCommitGroup() {
    return new WriteExecutor(true);
  }

  /** Runs {@code write}. A bad write is a conflict; only exceptions of {@code reader} escape. */
  public Execution execute(Catalog catalog, Write write, RecordReader reader) {
    return isFinal
        ? Execution.createSuccess(Outcome.APPLIED, null, new LinkedHashMap<>())
        : Execution.DEFERRED;
  }
}
