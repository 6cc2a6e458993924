package io.oxbow.site.trace;

import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Metrics;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Times acknowledgements, reads and a sample of verdicts. It derives the stages from the node's
 * watermarks, so that no write or frame carries a time. Owned by the main loop.
 */
public final class SiteTracer {
  private static final int MAX_SAMPLED_WRITES = 32;
  private static final long SAMPLE_INTERVAL_NANOS = 20_000_000;

  /** How far this node's own writes have got, as timestamps of its origin. */
  public record WriteProgress(long accepted, long synced, long applied, long published) {}

  /** How far the commits have got, as CSNs. */
  public record CommitProgress(long received, long synced, long applied) {}

  private static final class SampledWrite {
    final long timestamp;
    final long acceptedNanos;
    long uploadedNanos;

    /** The CSN of the first applied state that held the write, or 0 before there is one. */
    long csn;

    long appliedNanos;

    SampledWrite(long timestamp, long acceptedNanos) {
      this.timestamp = timestamp;
      this.acceptedNanos = acceptedNanos;
      uploadedNanos = acceptedNanos;
    }
  }

  private final Clock clock;
  private final StageRecorder acknowledgements;
  private final StageRecorder reads;
  private final StageRecorder verdicts;
  private final Metrics.Histogram loopDelay;
  private final WatermarkHistory syncedWrites = new WatermarkHistory();
  private final WatermarkHistory receivedCommits = new WatermarkHistory();
  private final WatermarkHistory syncedCommits = new WatermarkHistory();
  private final ArrayDeque<SampledWrite> samples = new ArrayDeque<>();
  private long acceptedTimestamp;
  private long uploadedTimestamp;
  private long lastSampleNanos;
  private long uploadDelayNanos;

  public SiteTracer(Clock clock, Metrics metrics) {
    this.clock = clock;
    lastSampleNanos = clock.getMonotonicNanos();
    acknowledgements = new StageRecorder(metrics, "ack", List.of("accept", "sync", "peer"));
    reads = new StageRecorder(metrics, "read", List.of("view", "execute", "durability"));
    verdicts =
        new StageRecorder(
            metrics, "verdict", List.of("upload", "commit", "sync", "apply", "publish"));
    loopDelay = metrics.getHistogram("site_loop_delay", "Lateness of the main loop's tick");
  }

  public long getNowNanos() {
    return clock.getMonotonicNanos();
  }

  /** Records how late a timer runs, which is about how long a request waits to be read. */
  public void recordLoopDelay(long deadlineNanos) {
    loopDelay.recordNanos(Math.max(0, getNowNanos() - deadlineNanos));
  }

  /** Records an acknowledgement that ends now, and that needed the entry at {@code timestamp}. */
  public void recordAcknowledgement(long startNanos, long acceptedNanos, long timestamp) {
    long nowNanos = getNowNanos();
    acknowledgements.recordStages(
        startNanos, acceptedNanos, syncedWrites.findNanos(timestamp, nowNanos), nowNanos);
  }

  /** Records a read that ends now. */
  public void recordRead(long startNanos, long coveredNanos, long executedNanos) {
    reads.recordStages(startNanos, coveredNanos, executedNanos, getNowNanos());
  }

  /** Takes the watermarks at the start of a round. */
  public void recordProgress(WriteProgress writes, CommitProgress commits) {
    long nowNanos = getNowNanos();
    syncedWrites.recordValue(writes.synced(), nowNanos);
    receivedCommits.recordValue(commits.received(), nowNanos);
    syncedCommits.recordValue(commits.synced(), nowNanos);
    if (writes.accepted() > acceptedTimestamp
        && samples.size() < MAX_SAMPLED_WRITES
        && nowNanos - lastSampleNanos >= SAMPLE_INTERVAL_NANOS) {
      samples.add(new SampledWrite(writes.accepted(), nowNanos));
      lastSampleNanos = nowNanos;
    }
    acceptedTimestamp = writes.accepted();
    for (SampledWrite sample : samples) {
      if (sample.timestamp > writes.applied()) {
        break;
      }
      if (sample.csn == 0) {
        sample.csn = commits.applied();
        sample.appliedNanos = nowNanos;
      }
    }
    while (!samples.isEmpty() && samples.getFirst().timestamp <= writes.published()) {
      SampledWrite sample = samples.removeFirst();
      // If a peer uploaded the write, the commit stage includes its wait at that peer.
      verdicts.recordStages(
          sample.acceptedNanos,
          sample.uploadedNanos + uploadDelayNanos,
          receivedCommits.findNanos(sample.csn, sample.appliedNanos),
          syncedCommits.findNanos(sample.csn, sample.appliedNanos),
          sample.appliedNanos,
          nowNanos);
    }
  }

  /** Sets how long the site's blocks wait after they are sent, which is part of the upload. */
  public void setUploadDelayMillis(long delayMillis) {
    uploadDelayNanos = TimeUnit.MILLISECONDS.toNanos(delayMillis);
  }

  /** Notes that the entries after {@code timestamp} will be sent again, on a new link. */
  public void restartUpload(long timestamp) {
    uploadedTimestamp = timestamp;
  }

  /** Notes that this node has sent its entries through {@code timestamp} to the commit group. */
  public void recordUpload(long timestamp) {
    for (SampledWrite sample : samples) {
      if (sample.timestamp > uploadedTimestamp && sample.timestamp <= timestamp) {
        sample.uploadedNanos = getNowNanos();
      }
    }
    uploadedTimestamp = Math.max(uploadedTimestamp, timestamp);
  }
}
