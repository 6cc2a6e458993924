package io.oxbow.commit;

import io.oxbow.commit.settings.AdmissionSettings;
import io.oxbow.commit.settings.BackupSettings;
import io.oxbow.commit.settings.FeedSettings;
import io.oxbow.commit.settings.LogSettings;
import io.oxbow.commit.settings.PipelineSettings;
import io.oxbow.commit.settings.RequestSettings;
import io.oxbow.commit.settings.RetentionSettings;
import io.oxbow.commit.settings.WriteLogSettings;
import io.oxbow.consensus.ConsensusSettings;
import io.oxbow.replication.MessageLink;
import io.oxbow.replication.digest.DigestSettings;
import io.oxbow.replication.snapshot.SnapshotSettings;
import java.util.random.RandomGenerator;

/** Small limits, so that eviction, flushes and stalls happen constantly. */
final class TestSettings {
  LogSettings log = LogSettings.DEFAULTS;
  WriteLogSettings writeLog = new WriteLogSettings(Long.MAX_VALUE, Long.MAX_VALUE, 0);
  AdmissionSettings admission =
      new AdmissionSettings(
          true, 4 << 10, 50, 16 << 10, 64 << 10, 2 << 10, 64 << 20, 4 << 10, 32 << 10, 40);
  int maxFrameBytes = FeedSettings.DEFAULTS.maxFrameBytes();
  int maxPreparedBlockBytes = Integer.MAX_VALUE;
  int hintAuditInterval = 4;
  RetentionSettings retention = RetentionSettings.DEFAULTS;
  ConsensusSettings consensus = ConsensusSettings.DEFAULTS;

  /** Each start draws other pipeline limits, on which no result may depend. */
  CommitSettings drawSettings(RandomGenerator random) {
    int workerThreadCount = random.nextInt(1, 5);
    PipelineSettings pipeline =
        new PipelineSettings(
            workerThreadCount,
            /* fetchThreadCount= */ 2 * workerThreadCount - 1,
            random.nextInt(1, 4),
            1L << random.nextInt(12, 20),
            0,
            1L << random.nextInt(10, 18),
            1L << random.nextInt(10, 18),
            random.nextInt(20, 1000),
            1L << random.nextInt(8, 16),
            random.nextInt(100, 2000),
            1L << 30,
            1_000,
            random.nextInt(3),
            20,
            1 << random.nextInt(10),
            Math.min(maxPreparedBlockBytes, 1 << random.nextInt(11)),
            hintAuditInterval,
            /* usesDirectReads= */ false);
    FeedSettings feed =
        new FeedSettings(2 << 10, maxFrameBytes, 8 << 10, 50, 1000, random.nextInt(500), 2);
    return new CommitSettings(
        log,
        writeLog,
        admission,
        pipeline,
        feed,
        SnapshotSettings.DEFAULTS,
        retention,
        RequestSettings.DEFAULTS,
        consensus,
        MessageLink.Timeouts.DEFAULT,
        DigestSettings.DEFAULTS,
        BackupSettings.DEFAULTS);
  }

  /** Makes the Raft log so short that a member that was down needs a checkpoint. */
  TestSettings withShortRaftLog() {
    ConsensusSettings defaults = ConsensusSettings.DEFAULTS;
    consensus =
        new ConsensusSettings(
            defaults.leaderTimeoutMillis(),
            8 << 10,
            defaults.retentionMillis(),
            4 << 10,
            4 << 10,
            defaults.maxBatchBytes(),
            16 << 10,
            64,
            16,
            defaults.checkpointChunkBytes(),
            defaults.checkpointBytesPerSecond());
    return this;
  }
}
