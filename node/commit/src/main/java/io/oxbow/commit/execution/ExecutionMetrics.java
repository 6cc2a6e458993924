package io.oxbow.commit.execution;

import io.oxbow.runtime.Metrics;
import io.oxbow.runtime.Metrics.Counter;

/** The counters of the execution pipeline. */
public record ExecutionMetrics(
    Counter verdicts,
    Counter duplicates,
    Counter executions,
    Counter serialExecutions,
    Counter serialVerdictLookups,
    Counter storeReads,
    Counter hintedReads,
    Counter installedWrites,
    Counter hintedExecutions,
    Counter decodedBlocks,
    Counter confirmedPasses,
    Counter rewrittenSessions,
    Counter finalPasses,
    Counter restartedPasses,
    Counter skippedBlocks,
    Counter interruptedSections,
    Counter stalls) {

  public ExecutionMetrics(Metrics metrics) {
    this(
        metrics.getCounter("commit_verdicts", "Writes that got their verdict"),
        metrics.getCounter("commit_duplicates", "Writes whose sequence already had a verdict"),
        metrics.getCounter("commit_executions", "Runs of a write, speculative ones included"),
        metrics.getCounter("commit_serial_executions", "Runs of a write on the executor loop"),
        metrics.getCounter(
            "commit_serial_verdict_lookups", "Seeks for a stored verdict on the executor loop"),
        metrics.getCounter("commit_store_reads", "Records that were read from the store"),
        metrics.getCounter("commit_hinted_reads", "Reads of a record that a hint has saved"),
        metrics.getCounter("commit_installed_writes", "Writes whose results came from a hint"),
        metrics.getCounter(
            "commit_hinted_executions", "Executions taken from a hint, to be validated"),
        metrics.getCounter("commit_decoded_blocks", "Blocks decompressed in spite of a hint"),
        metrics.getCounter("commit_confirmed_passes", "Commands whose worker wrote the verdicts"),
        metrics.getCounter("commit_rewritten_sessions", "Sessions whose verdicts then changed"),
        metrics.getCounter("commit_final_passes", "Commands that the executor loop ran in full"),
        metrics.getCounter("commit_restarted_passes", "Passes that had trusted a wrong hint"),
        metrics.getCounter("commit_skipped_blocks", "Blocks that were out of order or malformed"),
        metrics.getCounter(
            "commit_interrupted_sections", "Blocks and batches that a budget interrupted"),
        metrics.getCounter("commit_flush_stalls", "Times that execution waited for a flush"));
  }

  public void recordSection(CommandResult.SectionResult result) {
    switch (result.status()) {
      case COMPLETED -> {}
      case INTERRUPTED -> interruptedSections.increment();
      case SKIPPED -> skippedBlocks.increment();
    }
  }
}
