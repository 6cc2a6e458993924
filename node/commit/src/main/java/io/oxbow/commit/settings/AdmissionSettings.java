package io.oxbow.commit.settings;

import static io.oxbow.runtime.SettingRanges.checkRange;

import io.oxbow.runtime.Setting;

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
 *     window, and those that a member is serving get the most
 * @param commandBytes small blocks are combined into commands of up to this size
 * @param commandMemoryBytes the records that one command may read and write; its remaining writes
 *     are sent again
 * @param minPipelineBytes the lower bound of the budget for proposed and not yet executed backlog
 * @param maxPipelineBytes the upper bound of that budget, and the limit of the live lane
 * @param targetLatencyMillis the delay that backlog may add to the execution of a live write
 */
public record AdmissionSettings(
    @Setting("admission.enabled") boolean enabled,
    @Setting("admission.live_window_bytes") int liveWindowBytes,
    @Setting("admission.live_max_unsent_writes") int liveMaxUnsentWrites,
    @Setting("admission.backlog_window_bytes") int backlogWindowBytes,
    @Setting("admission.backlog_total_bytes") long backlogTotalBytes,
    @Setting("admission.command_bytes") int commandBytes,
    @Setting("admission.command_memory_bytes") long commandMemoryBytes,
    @Setting("admission.min_pipeline_bytes") long minPipelineBytes,
    @Setting("admission.max_pipeline_bytes") long maxPipelineBytes,
    @Setting("admission.target_latency_millis") int targetLatencyMillis,
    PlacementSettings placement) {

  public static final AdmissionSettings DEFAULTS =
      new AdmissionSettings(
          true, 256 << 10, 2_000, 2 << 20, 96 << 20, 128 << 10, 64 << 20, 512 << 10, 16 << 20, 30);

  public AdmissionSettings {
    checkRange("admission.live_window_bytes", liveWindowBytes, 1, 64 << 20);
    checkRange("admission.live_max_unsent_writes", liveMaxUnsentWrites, 0, Integer.MAX_VALUE);
    checkRange("admission.backlog_window_bytes", backlogWindowBytes, liveWindowBytes, 1 << 30);
    checkRange("admission.backlog_total_bytes", backlogTotalBytes, 1, Long.MAX_VALUE);
    checkRange("admission.command_bytes", commandBytes, 1, 4 << 20);
    checkRange("admission.command_memory_bytes", commandMemoryBytes, 1, 512 << 20);
    checkRange("admission.min_pipeline_bytes", minPipelineBytes, 1, 1L << 32);
    checkRange("admission.max_pipeline_bytes", maxPipelineBytes, minPipelineBytes, 1L << 32);
    checkRange("admission.target_latency_millis", targetLatencyMillis, 1, 600_000);
  }

  /** Has the default {@link PlacementSettings}. */
  public AdmissionSettings(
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
    this(
        enabled,
        liveWindowBytes,
        liveMaxUnsentWrites,
        backlogWindowBytes,
        backlogTotalBytes,
        commandBytes,
        commandMemoryBytes,
        minPipelineBytes,
        maxPipelineBytes,
        targetLatencyMillis,
        PlacementSettings.DEFAULTS);
  }
}
