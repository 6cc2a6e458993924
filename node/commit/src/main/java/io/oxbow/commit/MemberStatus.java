package io.oxbow.commit;

import io.oxbow.commit.admission.Admission;
import io.oxbow.commit.archive.Archiver;
import io.oxbow.commit.execution.pipeline.ExecutionPipeline;
import io.oxbow.commit.feed.FeedLog;
import io.oxbow.commit.feed.FeedServer;
import io.oxbow.commit.state.AppliedState;
import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.MemberReadiness;
import io.oxbow.consensus.MemberHealth;
import io.oxbow.consensus.ReplicatedLog;
import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Metrics;
import io.oxbow.service.NodeStatus;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reports the state of a member's parts, as its status and as gauges. */
record MemberStatus(
    Clock clock,
    CommitState state,
    FeedLog feedLog,
    FeedServer feed,
    ReplicatedLog log,
    MemberReadiness readiness,
    ExecutionPipeline pipeline,
    Admission admission,
    @Nullable Archiver archiver,
    SealMonitor seals,
    BackupSchedule backups,
    MemberTransfers transfers) {
  NodeStatus getStatus() {
    AppliedState applied = state.getApplied();
    Map<String, Object> details = new LinkedHashMap<>();
    details.put(
        "group",
        FleetStatus.describeGroup(
            log.getStatus(), log.getHealth(), readiness.getHistoryId(applied), applied.index()));
    details.put("protection", MemberProtection.describeProtection(log.getProtection(), state));
    details.put("upgrade", FleetStatus.describeUpgrade(applied.catalog()));
    details.put("restrictions", FleetStatus.describeRestrictions(applied.catalog()));
    details.put("log_start_csn", feedLog.getStartCsn());
    details.put("log_bytes", feedLog.getSizeBytes());
    details.put("log_retention_bytes", feedLog.getRetentionBytes());
    details.put("log_covered_hours", feedLog.getCoveredMillis() / 3.6e6);
    backups.describe(details);
    details.put("operations", transfers.describeOperations());
    if (archiver != null) {
      details.put("archived_csn", archiver.getArchivedCsn());
    }
    details.put(
        "sites",
        FleetStatus.describeSites(
            clock, applied.catalog(), admission.getReports(), feed.getSiteFeeds(), seals));
    // A blocked member cannot learn that its term has ended.
    boolean isLeader =
        (admission.isLeader() || log.getProtection().isWaitingLeader())
            && log.getHealth() != MemberHealth.BLOCKED;
    return new NodeStatus(readiness.isReady(), isLeader, applied.csn(), 0, details);
  }

  void registerGauges(Metrics metrics) {
    FleetStatus.registerSiteGauges(
        metrics, () -> state.getApplied().catalog(), admission.getReports());
    metrics.registerGauge("commit_csn", "The last executed CSN", () -> state.getApplied().csn());
    metrics.registerGauge(
        "commit_unflushed_bytes",
        "Cached changes that the store lacks",
        pipeline::getUnflushedBytes);
    metrics.registerGauge(
        "commit_compaction_debt_bytes",
        "Bytes that compaction has to rewrite",
        pipeline::getCompactionDebtBytes);
    metrics.registerGauge("commit_feed_log_bytes", "The retained log", feedLog::getSizeBytes);
    metrics.registerGauge(
        "commit_feed_log_covered_seconds",
        "The outage that the retained log currently covers",
        () -> feedLog.getCoveredMillis() / 1e3);
    metrics.registerGauge(
        "commit_write_log_bytes", "The write log", () -> state.getWriteLog().getSizeBytes());
    metrics.registerGauge(
        "commit_pipeline_bytes", "Blocks proposed and not executed", admission::getInFlightBytes);
    metrics.registerGauge(
        "commit_pipeline_budget_bytes", "The limit on their backlog", admission::getBudgetBytes);
    metrics.registerGauge(
        "commit_base_latency_millis",
        "Proposal to execution, without backlog",
        admission::getBaseLatencyMillis);
    metrics.registerGauge(
        "commit_upload_links", "Uploads at this member", admission::getUploadCount);
    metrics.registerGauge(
        "commit_backlog_links", "Uploads in the backlog lane", admission::getBacklogLinkCount);
    MemberProtection.registerGauges(metrics, log);
  }
}
