package io.oxbow.commit.settings;

import static io.oxbow.runtime.SettingRanges.checkRange;

/**
 * The limits of admission control. Bytes are those of blocks after decompression.
 *
 * @param enabled false grants unlimited credit and proposes blocks in arrival order. That gains no
 *     throughput, and lets a backlog delay live writes and exhaust the leader's memory, so it
 *     serves only as a comparison (journal/admission.md).
 * @param liveWindowBytes the standing credit of a link in the live lane
 * @param liveMaxUnsentWrites a link that reports more unsent writes is in the backlog lane
 * @param backlogWindowBytes the most credit of a link in the backlog lane
 * @param backlogTotalBytes the credit that all backlog links share; each gets at least the live
 *     window
 * @param commandBytes small blocks are combined into commands of up to this size
 * @param commandMemoryBytes the records that one command may read and write; its remaining writes
 *     are sent again
 * @param minPipelineBytes the lower bound of the budget for proposed and not yet executed backlog
 * @param maxPipelineBytes the upper bound of that budget, and the limit of the live lane
 * @param targetLatencyMillis the delay that backlog may add to the execution of a live write
 */
public record AdmissionSettings(
    boolean enabled,
    int liveWindowBytes,
    int liveMaxUnsentWrites,
    int backlogWindowBytes,
    long backlogTotalBytes,
    int commandBytes,
    long commandMemoryBytes,
    long minPipelineBytes,
    long maxPipelineBytes,
    int targetLatencyMillis) {

  public static final AdmissionSettings DEFAULTS =
      new AdmissionSettings(
          true, 256 << 10, 2_000, 2 << 20, 96 << 20, 128 << 10, 64 << 20, 512 << 10, 16 << 20, 20);

  public AdmissionSettings {
    checkRange("liveWindowBytes", liveWindowBytes, 1, 64 << 20);
    checkRange("liveMaxUnsentWrites", liveMaxUnsentWrites, 0, Integer.MAX_VALUE);
    checkRange("backlogWindowBytes", backlogWindowBytes, liveWindowBytes, 1 << 30);
    checkRange("backlogTotalBytes", backlogTotalBytes, 1, Long.MAX_VALUE);
    checkRange("commandBytes", commandBytes, 1, 4 << 20);
    checkRange("commandMemoryBytes", commandMemoryBytes, 1, 512 << 20);
    checkRange("minPipelineBytes", minPipelineBytes, 1, 1L << 32);
    checkRange("maxPipelineBytes", maxPipelineBytes, minPipelineBytes, 1L << 32);
    checkRange("targetLatencyMillis", targetLatencyMillis, 1, 600_000);
  }
}
