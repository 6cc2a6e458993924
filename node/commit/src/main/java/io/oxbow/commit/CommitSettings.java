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

/** The settings of a commit node. None affects a verdict, so members may differ in them. */
public record CommitSettings(
    LogSettings log,
    WriteLogSettings writeLog,
    AdmissionSettings admission,
    PipelineSettings pipeline,
    FeedSettings feed,
    SnapshotSettings snapshot,
    RetentionSettings retention,
    RequestSettings requests,
    ConsensusSettings consensus,
    MessageLink.Timeouts link,
    DigestSettings digest,
    BackupSettings backup) {

  public static final CommitSettings DEFAULTS =
      new CommitSettings(
          LogSettings.DEFAULTS,
          WriteLogSettings.DEFAULTS,
          AdmissionSettings.DEFAULTS,
          PipelineSettings.DEFAULTS,
          FeedSettings.DEFAULTS,
          SnapshotSettings.DEFAULTS,
          RetentionSettings.DEFAULTS,
          RequestSettings.DEFAULTS,
          ConsensusSettings.DEFAULTS,
          MessageLink.Timeouts.DEFAULT,
          DigestSettings.DEFAULTS,
          BackupSettings.DEFAULTS);

  public CommitSettings withPipeline(PipelineSettings pipeline) {
    return new CommitSettings(
        log, writeLog, admission, pipeline, feed, snapshot, retention, requests, consensus, link,
        digest, backup);
  }
}
