package io.oxbow.bench.load;

import io.oxbow.api.Problem;
import io.oxbow.api.WriteReply;
import io.oxbow.bench.measure.LoadCounter;
import io.oxbow.bench.workload.WorkloadWrite;
import io.oxbow.client.core.Cancellable;
import io.oxbow.client.core.Failure;
import io.oxbow.client.core.NodePool;
import io.oxbow.client.core.OutboxRecord;
import io.oxbow.client.core.OutboxStorage;
import io.oxbow.client.core.OutgoingWrite;
import io.oxbow.client.core.Request;
import io.oxbow.client.core.SessionCore;
import io.oxbow.client.core.SessionObserver;
import io.oxbow.client.core.StoredWrite;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;

/**
 * One session of the workload, on the Java client's core. Its device never fails, so its outbox
 * needs no storage. Owned by the site's loop.
 */
final class WorkloadScanner implements SessionObserver {
  private static final double REPEATED_RATIO = 0.03;
  private static final long MAX_REPEAT_DELAY_MICROS = 30_000_000;
  private static final long REPEAT_TIMEOUT_MICROS = 10_000_000;

  private static final OutboxStorage NO_STORAGE =
      new OutboxStorage() {
        @Override
        public List<OutboxRecord> readRecords() {
          return List.of();
        }

        @Override
        public void appendRecord(OutboxRecord record) {}

        @Override
        public void replaceRecords(List<OutboxRecord> records) {}
      };

  final SessionRecorder recorder;
  final ScannerTransport transport;
  final NodePool pool;
  final ReadSender readSender;

  private final SiteContext site;
  private final SessionCore core;
  private final BulkVerdicts bulkVerdicts;
  private int nodeIndex;

  WorkloadScanner(String name, SiteContext site) {
    this.site = site;
    this.recorder = new SessionRecorder(site);
    this.transport = new ScannerTransport(site, recorder);
    this.pool = transport.createPool();
    this.readSender = new ReadSender(site, transport, pool, recorder);
    this.bulkVerdicts = new BulkVerdicts(site, pool, recorder);
    try {
      this.core = SessionCore.open(name, NO_STORAGE, pool, site.worker().random()::nextLong, this);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    core.setVerdictsFollowed(false);
  }

  void submitWrite(WorkloadWrite write, long scheduledMicros) {
    StoredWrite stored;
    try {
      stored = core.submitWrites(List.of(ApiMessages.toBody(write, write.session(), 0))).getFirst();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    recorder.addForegroundWrite(stored.session(), write, scheduledMicros);
    SplittableRandom random = site.worker().random();
    if (site.kind().isRepeatingWrites() && random.nextDouble() < REPEATED_RATIO) {
      long delayMicros = random.nextBoolean() ? 0 : random.nextLong(MAX_REPEAT_DELAY_MICROS);
      site.worker().runAfterMicros(delayMicros, () -> repeatWrite(stored));
    }
  }

  /** Gives the next sequence to a write that a {@link BulkLoader} sends. */
  void addBulkWrite(WorkloadWrite write) {
    try {
      recorder.addBulkWrite(core.reserveSequence(), write);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void acknowledgeBulkWrite(WorkloadWrite write, WriteReply reply) {
    site.recordIfVerdict(reply, /* isRetryResponse= */ true);
    recorder.acceptAcknowledgement(write.sequence(), reply);
    bulkVerdicts.fetchNextPage();
  }

  void setVerdictsFollowed(boolean isFollowed) {
    core.setVerdictsFollowed(isFollowed);
    bulkVerdicts.setEnabled(isFollowed);
  }

  @Override
  public void onAcknowledged(StoredWrite write, WriteReply reply) {
    recorder.acceptAcknowledgement(write.sequence(), reply);
    if (pool.getCurrentIndex() != nodeIndex && pool.getCurrentIndex() != 0) {
      site.worker().incrementCount(LoadCounter.FAILOVERS);
    }
    nodeIndex = pool.getCurrentIndex();
  }

  @Override
  public void onPredictionChanged(StoredWrite write, WriteReply prediction) {}

  @Override
  public void onVerdict(StoredWrite write, WriteReply verdict) {
    recorder.acceptVerdict(verdict);
    readSender.raiseCoveredCsn(Objects.requireNonNull(verdict.csn()));
    core.confirmDelivery(write);
  }

  @Override
  public void onRefusal(StoredWrite write, Problem problem) {
    throw new LoadException(write.body() + " was refused with " + problem);
  }

  @Override
  public void onOutcomeUnknown(StoredWrite write, Problem problem) {
    throw new LoadException(write.body() + " has an unknown outcome: " + problem);
  }

  @Override
  public void onError(Failure failure) {
    // The recorder has seen each refusal, and measures how long the scanner stalls.
  }

  /**
   * Sends a write again to a random node, as a copy of the outbox would. An immediate repetition
   * races the original into two logs; a late one must get the original's verdict.
   */
  private void repeatWrite(StoredWrite write) {
    ScannerTransport.Recorder repetitions =
        new ScannerTransport.Recorder() {
          @Override
          public void recordAcceptance(StoredWrite repeated, WriteReply reply) {
            site.worker().incrementCount(LoadCounter.REPEATED_WRITES);
          }

          @Override
          public void recordRefusal(int refusingIndex, StoredWrite repeated, Problem problem) {
            recorder.recordRefusal(refusingIndex, repeated, problem);
          }
        };
    Cancellable attempt =
        new ScannerTransport(site, repetitions)
            .sendRequest(
                site.worker().random().nextInt(site.nodes().size()),
                new Request.SubmitWrites(List.of(new OutgoingWrite(write, 0, null, false, 0)), 0),
                pool.fetchCredential(),
                pool.getSessionTokens(),
                _ -> {});
    site.worker().runAfterMicros(REPEAT_TIMEOUT_MICROS, attempt::cancel);
  }
}
