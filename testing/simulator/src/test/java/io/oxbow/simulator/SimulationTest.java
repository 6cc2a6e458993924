package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final int SEED_COUNT = 40;

  /**
   * The seeds after {@link #SEED_COUNT} run only their restore cluster, if they have one. About one
   * such cluster in three changes a verdict, so ten may miss that path.
   */
  private static final int LAST_RESTORE_SEED = 80;

  /**
   * Further seeds run only while a required path has not. Every change to the product alters the
   * draws, and the rarest paths run in one seed of 30.
   */
  private static final int LAST_EXTRA_SEED = 200;

  private static final int EXTRA_BATCH_SIZE = 8;

  /**
   * A seed holds up to 600 MB. Half of the heap is left to the other test classes, which run at the
   * same time and hold up to 3.5 GB each.
   */
  private static final int THREAD_COUNT =
      Math.clamp(
          Runtime.getRuntime().maxMemory() >> 31, 1, Runtime.getRuntime().availableProcessors());

  /** The counters that some seed must increase. */
  private static final List<String> REQUIRED_COUNTERS =
      List.of(
          "verdicts",
          "commit_installed_writes",
          "carried_site_copies",
          "commit_hinted_executions",
          "commit_spilled_hints",
          "commit_resent_hints",
          "commit_storms",
          "commit_offered_moves",
          "commit_decoded_blocks",
          "commit_previewed_commands",
          "site_frame_parts",
          "site_column_blocks",
          "commit_confirmed_passes",
          "commit_rewritten_sessions",
          "commit_audited_hints",
          "commit_refuted_hints",
          "commit_supplied_reads",
          "commit_audited_records",
          "exclusive_reads",
          "goods_totals",
          "observed_holdings",
          "kept_choices",
          "lost_choices",
          "quarantine_rejections",
          "changed_results",
          "changed_holdings",
          "oracle_predictions",
          "oracle_point_reads",
          "oracle_scans",
          "oracle_dry_runs",
          "oracle_views_after_shift",
          "oracle_fallbacks",
          "oracle_promotions",
          "resolutions",
          "tentative_resolutions",
          "copy_comparisons",
          "copy_downloads",
          "copy_resumptions",
          "watch_comparisons",
          "watch_resets",
          "latest_reads",
          "gateway_reads",
          "compacted_token_marks",
          "change_pages",
          "expired_change_cursors",
          "pinned_fleet_reads",
          "lost_fleet_views",
          "fleet_change_pages",
          "fleet_change_parts",
          "expired_fleet_cursors",
          "summed_balances",
          "range_read_reports",
          "costly_batch_reports",
          "commit_split_sections",
          "index_lookups",
          "tentative_index_lookups",
          "split_records",
          "split_record_scans",
          "split_record_change_pages",
          "sequence_reused_refusals",
          "sequence_reused_verdicts",
          "swept_member_digests",
          "swept_site_digests",
          "member_replacements",
          "excess_site_disk_losses",
          "progress_with_site_cut",
          "progress_with_poor_uplink",
          "link_resumed_bytes",
          "progress_with_peer_site_cut",
          "progress_with_blocked_leader_disk",
          "progress_with_blocked_site_disk",
          "excess_member_disk_losses",
          "expired_verdicts",
          "fault_wrong_leader_clock",
          "repeated_verdicts",
          "binding_rejections",
          "confirmed_binding_conflicts",
          "resent_binding_conflicts",
          "exclusive_predictions",
          "session_point_reads",
          "audited_stocks",
          "device_backup_and_restore",
          "device_clone",
          "device_reset",
          "device_other_principal",
          "device_other_site",
          "blocked_writes",
          "signed_deliveries",
          "refused_operations",
          "rejected_invalid_calls",
          "detected_damage",
          "topology_changes",
          "expired_holds",
          "picks_after_expiry_time",
          "site_scope_verdicts",
          "changed_fleet_scope_verdicts",
          "version_closings",
          "revocations",
          "writes_run_after_cutoff",
          "replica_digests",
          "disk_losses",
          "digest_matches",
          "restores",
          "gaps_with_lost_witnesses",
          "detected_gaps",
          "gaps_that_waited_for_every_node",
          "site_resubmitted_bytes",
          "sessions_resumed_at_headquarters",
          "reads_during_recovery",
          "forked_tokens",
          "followed_reads",
          "covered_writes_that_follow_reads",
          "writes_ahead_of_reads",
          "fault_site_node_removal",
          "fault_witness_two_power_losses",
          "witness_disk_losses",
          "commit_witness_timeouts",
          "protection_suspensions",
          "fault_outdated_topology",
          "fault_leader_without_witnesses",
          "unprotected_observations",
          "exact_restores",
          "restart_rule_overrides",
          "interrupted_restores",
          "repeated_restores",
          "replaced_running_groups",
          "synchronous_runs_with_override_and_restore",
          "restores_with_verdict_digests",
          "gap_verdict_changed",
          "gap_unknown",
          "gap_late_writes",
          "site_repairs",
          "snapshot_indexed_chunks",
          "site_prefetches",
          "site_feed_redirects",
          "site_restored_writes",
          "leader_changes",
          "killed_forwarders",
          "commit_resent_blocks",
          "consensus_checkpoints_fetched",
          "consensus_incremental_checkpoints",
          "consensus_checkpoints_resumed",
          "site_single_disk_writes",
          "site_retried_writes");

  @Test
  void fixedSeedsKeepEveryPromiseAndReachTheRarePaths() {
    List<RunResult> results = new ArrayList<>();
    Map<String, Long> totals = new TreeMap<>();
    LongStream fixedSeeds =
        LongStream.rangeClosed(1, LAST_RESTORE_SEED)
            .filter(seed -> seed <= SEED_COUNT || seed % 4 == 1);
    results.addAll(checkSeeds(fixedSeeds, SimulationTest::runFixedSeed, totals));
    for (long first = LAST_RESTORE_SEED + 1;
        first <= LAST_EXTRA_SEED && !listUnreachedPaths(totals).isEmpty();
        first += EXTRA_BATCH_SIZE) {
      LongStream extraSeeds = LongStream.range(first, first + EXTRA_BATCH_SIZE);
      results.addAll(checkSeeds(extraSeeds, SimulationTest::runSeed, totals));
    }

    assertThat(listUnreachedPaths(totals)).as("the counters that no seed increased").isEmpty();
    // Each of the nine site nodes installs one snapshot at its first start.
    assertThat(totals.get("site_installed_snapshots")).isGreaterThan(9L * results.size());
  }

  @Test
  void seedReplaysExactly() {
    RunResult result = runSeed(1001);

    assertThat(runSeed(1001)).isEqualTo(result);
    assertThat(result.traceHash()).isNotEqualTo(runSeed(1002).traceHash());
  }

  /** Requires that no seed has a violation, and adds their counters to {@code totals}. */
  private static List<RunResult> checkSeeds(
      LongStream seeds, LongFunction<RunResult> runner, Map<String, Long> totals) {
    List<RunResult> results;
    try (ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT)) {
      List<CompletableFuture<RunResult>> runs =
          seeds
              .mapToObj(seed -> CompletableFuture.supplyAsync(() -> runner.apply(seed), threads))
              .toList();
      results = runs.stream().map(CompletableFuture::join).toList();
    }
    assertThat(results)
        .flatMap(
            result ->
                result.violations().stream()
                    .map(violation -> "seed " + result.seed() + ": " + violation)
                    .toList())
        .isEmpty();
    for (RunResult result : results) {
      result.counts().forEach((name, count) -> totals.merge(name, count, Long::sum));
    }
    return results;
  }

  private static List<String> listUnreachedPaths(Map<String, Long> totals) {
    return REQUIRED_COUNTERS.stream().filter(name -> totals.getOrDefault(name, 0L) <= 0).toList();
  }

  private static RunResult runFixedSeed(long seed) {
    return seed <= SEED_COUNT
        ? runSeed(seed)
        : SimulationRun.runCluster(seed, SimulationRun.Scenario.RESTORES, _ -> {});
  }

  private static RunResult runSeed(long seed) {
    return SimulationRun.runSeed(seed, _ -> {});
  }
}
