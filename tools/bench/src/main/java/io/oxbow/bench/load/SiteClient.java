package io.oxbow.bench.load;

import io.oxbow.bench.http.HttpReply;
import io.oxbow.bench.measure.LatencyKind;
import io.oxbow.bench.measure.LoadCounter;
import io.oxbow.bench.measure.WallClock;
import io.oxbow.bench.workload.SiteWorkload;
import io.oxbow.bench.workload.WorkloadRead;
import io.oxbow.bench.workload.WorkloadShape;
import io.oxbow.bench.workload.WorkloadWrite;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The scanners of one workload generator. Its state belongs to one event loop; the public methods
 * are for other threads, and wait until that loop has run them.
 */
public final class SiteClient {
  public static final int MAX_BATCH_WRITES = 1_000;

  private static final double WRITE_RATIO = 1 / (1 + SiteWorkload.READS_PER_WRITE);

  private static final double SITE_CHANGES_PER_SECOND = 0.2;

  /** Totals over the sessions. */
  public record Progress(
      long issuedCount, long acknowledgedCount, long verdictCount, boolean isBusy) {}

  private final SiteContext site;
  private final LoadWorker worker;
  private final SiteWorkload workload;
  private final List<WorkloadScanner> sessions;
  private @Nullable BulkLoader bulkLoader;

  /** Changes whenever the foreground starts or stops, which ends the previous chain of timers. */
  private int foregroundEpoch;

  SiteClient(SiteContext site, SiteWorkload workload) {
    this.site = site;
    this.worker = site.worker();
    this.workload = workload;
    this.sessions =
        IntStream.range(0, workload.getSessionCount())
            .mapToObj(index -> new WorkloadScanner(workload.getSessionName(index), site))
            .toList();
  }

  public String getSiteName() {
    return site.name();
  }

  void startInitialLoad(Function<SiteWorkload, Iterator<WorkloadWrite>> initialWrites) {
    worker.runTask(() -> startBulkLoad(initialWrites.apply(workload), MAX_BATCH_WRITES));
  }

  /**
   * Starts submitting {@code writeCount} writes in a closed loop. It ends early at the deadline.
   */
  public void startBulkLoad(
      Function<SiteWorkload, WorkloadWrite> generator,
      long writeCount,
      int batchSize,
      long deadlineMicros) {
    Iterator<WorkloadWrite> source =
        Stream.iterate(
                0L,
                index -> index < writeCount && WallClock.getMicros() < deadlineMicros,
                index -> index + 1)
            .map(_ -> generator.apply(workload))
            .iterator();
    worker.runTask(() -> startBulkLoad(source, batchSize));
  }

  /** Starts Poisson arrivals of writes, and of reads in proportion. */
  public void startForeground(double writesPerSecond) {
    if (writesPerSecond > 0) {
      double meanGapMicros = WallClock.MICROS_PER_SECOND * WRITE_RATIO / writesPerSecond;
      worker.runTask(
          () -> issueDueOperations(++foregroundEpoch, WallClock.getMicros(), meanGapMicros));
    }
  }

  public void stopForeground() {
    worker.runTask(() -> foregroundEpoch++);
  }

  /** Opens or closes the sessions' verdict streams. They start closed. */
  public void setVerdictsFollowed(boolean isFollowed) {
    worker.runTask(() -> sessions.forEach(session -> session.setVerdictsFollowed(isFollowed)));
  }

  public Progress getProgress() {
    return worker.callTask(
        () -> {
          long issuedCount = 0;
          long acknowledgedCount = 0;
          long verdictCount = 0;
          boolean isBusy = bulkLoader != null && !bulkLoader.isFinished();
          for (WorkloadScanner session : sessions) {
            issuedCount += session.recorder.getIssuedSequence();
            acknowledgedCount += session.recorder.getAcknowledgedSequence();
            verdictCount += session.recorder.getVerdictCount();
            isBusy |= !session.readSender.isIdle();
          }
          return new Progress(issuedCount, acknowledgedCount, verdictCount, isBusy);
        });
  }

  /** Returns each session's last acknowledged sequence, by its server-side name. */
  public Map<String, Long> getAcknowledgedSequences() {
    return worker.callTask(
        () -> {
          Map<String, Long> sequences = new LinkedHashMap<>();
          sessions.forEach(
              session ->
                  sequences.put(
                      session.recorder.getSession(), session.recorder.getAcknowledgedSequence()));
          return sequences;
        });
  }

  WorkloadShape getShape() {
    return workload.getShape();
  }

  List<Fleet.Node> getNodes() {
    return site.nodes();
  }

  /** Sends a GET with the scanners' credential and no session token, and waits for the reply. */
  HttpReply fetchPath(int nodeIndex, String path, long timeoutMillis) {
    return site.endpoints().get(nodeIndex).fetchPath(path, timeoutMillis);
  }

  void closeIdleConnections(int nodeIndex) {
    worker.runTask(site.endpoints().get(nodeIndex)::closeIdleConnections);
  }

  /** Moves some scanners to a random node of any site, now and once a second. */
  void moveScanners() {
    worker.runAfterMicros(WallClock.MICROS_PER_SECOND, this::moveScanners);
    for (WorkloadScanner session : sessions) {
      if (worker.random().nextDouble() < SITE_CHANGES_PER_SECOND) {
        worker.incrementCount(LoadCounter.SITE_CHANGES);
        session.transport.moveToNode(worker.random().nextInt(site.nodes().size()));
      }
    }
  }

  void recordUnfinishedWrites(long nowMicros) {
    worker.runTask(
        () -> sessions.forEach(session -> session.recorder.recordUnfinishedWrites(nowMicros)));
  }

  void recordStalls() {
    worker.runTask(() -> sessions.forEach(session -> session.recorder.recordStall()));
  }

  private void startBulkLoad(Iterator<WorkloadWrite> source, int batchSize) {
    bulkLoader = new BulkLoader(site, sessions, source, batchSize);
    bulkLoader.startLoading();
  }

  /** The schedule never depends on a response, or on when a timer actually ran. */
  private void issueDueOperations(int epoch, long firstDueMicros, double meanGapMicros) {
    if (epoch != foregroundEpoch) {
      return;
    }
    long nowMicros = WallClock.getMicros();
    long dueMicros = firstDueMicros;
    while (dueMicros <= nowMicros) {
      issueOperation(dueMicros);
      dueMicros += (long) Math.ceil(worker.random().nextExponential() * meanGapMicros);
    }
    long nextDueMicros = dueMicros;
    worker.runAfterMicros(
        nextDueMicros - WallClock.getMicros(),
        () -> issueDueOperations(epoch, nextDueMicros, meanGapMicros));
  }

  private void issueOperation(long scheduledMicros) {
    site.recordLatency(LatencyKind.DRIVER_LAG, scheduledMicros);
    if (worker.random().nextDouble() < WRITE_RATIO) {
      WorkloadWrite write = workload.nextWrite();
      sessions.get(write.sessionIndex()).submitWrite(write, scheduledMicros);
    } else {
      WorkloadRead read = workload.nextRead();
      sessions
          .get(read.sessionIndex())
          .readSender
          .submitRead(read, nextReadMode(), scheduledMicros);
    }
  }

  /**
   * One read in ten is committed. The modes that wait for the commit group run only under faults.
   */
  private ReadSender.Mode nextReadMode() {
    int percentile = worker.random().nextInt(100);
    if (percentile < 4 && site.kind().isRepeatingWrites()) {
      return percentile < 2 ? ReadSender.Mode.LATEST : ReadSender.Mode.COMMITTED_IN_SESSION;
    }
    return percentile < 10 ? ReadSender.Mode.COMMITTED : ReadSender.Mode.TENTATIVE;
  }
}
