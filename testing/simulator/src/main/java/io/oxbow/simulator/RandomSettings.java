package io.oxbow.simulator;

import io.oxbow.commit.CommitSettings;
import io.oxbow.commit.settings.AdmissionSettings;
import io.oxbow.commit.settings.BackupSettings;
import io.oxbow.commit.settings.FeedSettings;
import io.oxbow.commit.settings.LogSettings;
import io.oxbow.commit.settings.PipelineSettings;
import io.oxbow.commit.settings.PlacementSettings;
import io.oxbow.commit.settings.RequestSettings;
import io.oxbow.commit.settings.RetentionSettings;
import io.oxbow.commit.settings.WriteLogSettings;
import io.oxbow.consensus.ConsensusSettings;
import io.oxbow.consensus.GateSettings;
import io.oxbow.replay.ReplaySettings;
import io.oxbow.replication.digest.DigestSettings;
import io.oxbow.replication.snapshot.SnapshotSettings;
import io.oxbow.site.SiteSettings;
import io.oxbow.witness.WitnessSettings;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;

/**
 * Draws limits that are often tiny, so that truncation, snapshots and spilling happen constantly.
 */
final class RandomSettings {
  private final RandomGenerator random;
  private OptionalLong suspensionDelayMillis = OptionalLong.empty();

  RandomSettings(RandomGenerator random) {
    this.random = random;
  }

  SiteSettings drawSiteSettings() {
    SiteSettings defaults = SiteSettings.DEFAULTS;
    return new SiteSettings(
        drawLimit(1 << 10, defaults.logRetentionBytes()),
        drawLimit(500, defaults.logRetentionMillis()),
        drawLimit(500, defaults.logCatchUpBytes()),
        drawLimit(1000, defaults.retentionTombstoneMillis()),
        defaults.retentionVerdictMillis(),
        defaults.siteTailQuotaBytes(),
        drawLimit(1 << 12, defaults.siteRetainedWriteBytes()),
        1 << 10,
        defaults.siteFailureTimeoutMillis(),
        defaults.siteSessionWaitMillis(),
        random.nextBoolean() ? 0 : defaults.siteRebaseWaitMillis(),
        defaults.siteAcknowledgeTimeoutMillis(),
        defaults.siteHedgeDelayMillis(),
        defaults.siteMaxPendingReplies(),
        drawLimit(100, defaults.siteBlockBytes()),
        drawLimit(500, defaults.sitePeerWindowBytes()),
        drawLimit(200, defaults.siteRebaseBytes()),
        drawLimit(1, defaults.siteRebaseWrites()),
        random.nextBoolean() ? 1 : drawLimit(1, defaults.siteReplaySteps()),
        defaults.siteMaxRebaseDelayMillis(),
        drawLimit(1, defaults.siteIdleSessions()),
        "",
        drawSnapshotSettings(),
        drawReplaySettings(),
        drawDigestSettings());
  }

  private ReplaySettings drawReplaySettings() {
    ReplaySettings defaults = ReplaySettings.DEFAULTS;
    boolean isCacheSmall = random.nextBoolean();
    return new ReplaySettings(
        isCacheSmall ? 16 << 10 : defaults.minCacheBytes(),
        isCacheSmall ? 32 << 10 : defaults.maxCacheBytes(),
        1L << random.nextInt(6));
  }

  CommitSettings drawCommitSettings(RequestSettings requests, PlacementSettings placement) {
    CommitSettings defaults = CommitSettings.DEFAULTS;

    return new CommitSettings(
        new LogSettings(
            drawLimit(2 << 10, defaults.log().retentionBytes()),
            defaults.log().retentionMillis(),
            drawLimit(8 << 10, defaults.log().catchUpBytes())),
        new WriteLogSettings(
            drawLimit(2 << 10, defaults.writeLog().retentionBytes()),
            drawLimit(2_000, defaults.writeLog().retentionMillis()),
            drawLimit(16, defaults.writeLog().minRunBytes())),
        drawAdmissionSettings(placement),
        drawPipelineSettings(),
        drawFeedSettings(),
        drawSnapshotSettings(),
        drawRetentionSettings(),
        requests,
        drawConsensusSettings(),
        defaults.link(),
        drawDigestSettings(),
        new BackupSettings(
            drawLimit(1500, defaults.backup().intervalMillis()), random.nextInt(1, 4)));
  }

  RequestSettings drawRequestSettings() {
    RequestSettings defaults = RequestSettings.DEFAULTS;
    return new RequestSettings(
        defaults.tokenWaitMillis(),
        defaults.leaderWaitMillis(),
        defaults.writeTimeoutMillis(),
        defaults.maxPendingReads(),
        defaults.maxPendingWriteBytes(),
        defaults.maxRevertPlanBytes(),
        drawLimit(1, defaults.maxPinnedViews()),
        drawLimit(100, defaults.pinnedViewIdleMillis()),
        defaults.pinnedViewMaxAgeMillis(),
        drawLimit(8 << 10, defaults.maxFleetChangeBytes()));
  }

  /** Half of the draws make one backlog a storm, and keep the three sites moving. */
  PlacementSettings drawPlacementSettings() {
    return random.nextBoolean()
        ? PlacementSettings.DEFAULTS
        : new PlacementSettings(
            /* stormBacklogCount= */ 1,
            /* stormWriteFactor= */ 0,
            random.nextInt(100, 2_000),
            random.nextInt(2),
            random.nextInt(1_000, 6_000));
  }

  private RetentionSettings drawRetentionSettings() {
    RetentionSettings defaults = RetentionSettings.DEFAULTS;
    boolean verdictsExpire = random.nextInt(3) == 0;
    return new RetentionSettings(
        verdictsExpire ? random.nextLong(1000, 3000) : defaults.acknowledgedVerdictMillis(),
        verdictsExpire ? random.nextLong(3000, 10_000) : defaults.verdictMillis(),
        defaults.resolvedExceptionMillis(),
        drawLimit(500, defaults.tombstoneMillis()),
        drawLimit(50, defaults.sweepMillis()),
        drawLimit(8, defaults.sweepRecordCount()));
  }

  private DigestSettings drawDigestSettings() {
    DigestSettings defaults = DigestSettings.DEFAULTS;
    return new DigestSettings(
        drawLimit(100, defaults.intervalMillis()), drawLimit(200, defaults.rangeBytes()));
  }

  private SnapshotSettings drawSnapshotSettings() {
    SnapshotSettings defaults = SnapshotSettings.DEFAULTS;
    return defaults.withChunkBytes(drawLimit(256, defaults.chunkBytes()));
  }

  private AdmissionSettings drawAdmissionSettings(PlacementSettings placement) {
    AdmissionSettings defaults = AdmissionSettings.DEFAULTS;
    int liveWindowBytes = drawLimit(500, defaults.liveWindowBytes());
    int minPipelineBytes = drawLimit(500, (int) defaults.minPipelineBytes());
    return new AdmissionSettings(
        true,
        liveWindowBytes,
        drawLimit(2, defaults.liveMaxUnsentWrites()),
        4 * liveWindowBytes,
        drawLimit(1000, defaults.backlogTotalBytes()),
        drawLimit(200, defaults.commandBytes()),
        // The lower range splits single entries, while the site's next blocks are in flight.
        drawLimit(random.nextBoolean() ? 2 << 10 : 16 << 10, defaults.commandMemoryBytes()),
        minPipelineBytes,
        16L * minPipelineBytes,
        defaults.targetLatencyMillis(),
        placement);
  }

  private PipelineSettings drawPipelineSettings() {
    PipelineSettings defaults = PipelineSettings.DEFAULTS;
    int workerThreadCount = random.nextInt(1, 5);
    return new PipelineSettings(
        workerThreadCount,
        /* fetchThreadCount= */ 2 * workerThreadCount - 1,
        random.nextInt(1, 3),
        drawLimit(8 << 10, 1L << 20),
        defaults.storeMemoryBytes(),
        drawLimit(1 << 10, defaults.flushUnitBytes()),
        drawLimit(1 << 10, defaults.flushUnitPartitionBytes()),
        drawLimit(100, defaults.flushUnitMillis()),
        drawLimit(500, defaults.ingestBytes()),
        drawLimit(200, defaults.durableMillis()),
        defaults.maxCompactionDebtBytes(),
        defaults.compactionDeferralMillis(),
        defaults.minEpochMillis(),
        defaults.maxEpochMillis(),
        drawLimit(1, defaults.smallSectionBytes()),
        drawLimit(1, defaults.preparedBlockBytes()),
        drawLimit(2, defaults.hintAuditInterval()),
        defaults.usesDirectReads());
  }

  private FeedSettings drawFeedSettings() {
    FeedSettings defaults = FeedSettings.DEFAULTS;
    int frameBytes = drawLimit(200, defaults.frameBytes());
    return new FeedSettings(
        frameBytes,
        drawLimit(4 * frameBytes, defaults.maxFrameBytes()),
        drawLimit(1000, defaults.windowBytes()),
        defaults.pacingMillis(),
        defaults.idleMillis(),
        drawLimit(10, defaults.recentMillis()),
        random.nextInt(1, 3));
  }

  private ConsensusSettings drawConsensusSettings() {
    ConsensusSettings defaults = ConsensusSettings.DEFAULTS;
    return new ConsensusSettings(
        defaults.leaderTimeoutMillis(),
        drawLimit(4 << 10, defaults.retentionBytes()),
        defaults.retentionMillis(),
        drawLimit(2 << 10, defaults.segmentBytes()),
        drawLimit(1 << 10, defaults.cacheBytes()),
        drawLimit(1 << 10, defaults.maxBatchBytes()),
        drawLimit(2 << 10, defaults.maxUnacknowledgedBytes()),
        drawLimit(16, defaults.maxPendingEntries()),
        drawLimit(8, defaults.markerIntervalEntries()),
        drawLimit(2 << 10, defaults.checkpointChunkBytes()),
        drawLimit(256 << 10, defaults.checkpointBytesPerSecond()),
        drawGateSettings());
  }

  private GateSettings drawGateSettings() {
    GateSettings defaults = GateSettings.DEFAULTS;
    suspensionDelayMillis =
        random.nextInt(4) == 0 ? OptionalLong.empty() : OptionalLong.of(drawLimit(100, 1_000));
    return new GateSettings(
        defaults.maxWaitMillis(), drawLimit(1 << 10, defaults.maxRetainedBytes()));
  }

  /**
   * Returns how long the operator may take to suspend protection, or nothing if the operator never
   * does. It is drawn with the commit settings.
   */
  OptionalLong getSuspensionDelayMillis() {
    return suspensionDelayMillis;
  }

  WitnessSettings drawWitnessSettings() {
    WitnessSettings defaults = WitnessSettings.DEFAULTS;
    return new WitnessSettings(defaults.maxLogBytes(), drawLimit(4 << 10, defaults.segmentBytes()));
  }

  /** Returns the default a third of the time, and otherwise up to eight times the minimum. */
  private long drawLimit(long minimum, long defaultValue) {
    return random.nextInt(3) == 0 ? defaultValue : random.nextLong(minimum, 8 * minimum + 1);
  }

  private int drawLimit(int minimum, int defaultValue) {
    return (int) drawLimit((long) minimum, (long) defaultValue);
  }
}
