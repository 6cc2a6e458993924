package io.oxbow.commit.execution;

import io.oxbow.commit.cache.Generation;
import io.oxbow.commit.execution.CommandResult.DirectResult;
import io.oxbow.engine.Catalog;
import java.util.List;

/** A command on which a worker has done all that need not be done in log order. */
interface PreparedCommand {
  /** The state after a command, and what happened in it. */
  record Summary(
      long csn,
      Catalog catalog,
      int verdictCount,
      int duplicateCount,
      int storeReadCount,
      List<CommandResult.SectionResult> sections,
      List<DirectResult> directResults) {}

  /** Adds the command's changes to the cache and to {@code generation}, on the executor loop. */
  Summary commit(Generation generation, ExecutionMetrics metrics);
}
