package io.oxbow.bench.commit;

import io.oxbow.bench.workload.WorkloadWrite;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Recorder;

/**
 * Accepts one site's writes as Poisson arrivals, and times each from its scheduled arrival to its
 * verdict. Owned by the site's loop.
 */
final class LiveLoad {
  private record PendingWrite(WorkloadWrite write, long timestamp, long scheduledNanos) {}

  private final RunningSite site;
  private final double meanGapNanos;
  private final Recorder latencyMicros;
  private final SplittableRandom random;
  private final Queue<PendingWrite> pending = new ArrayDeque<>();
  private long nextArrivalNanos;
  private boolean stopped;

  LiveLoad(RunningSite site, int writesPerSecond, Recorder latencyMicros) {
    this.site = site;
    this.meanGapNanos = 1e9 / writesPerSecond;
    this.latencyMicros = latencyMicros;
    this.random = new SplittableRandom(site.index());
  }

  void start() {
    site.loop()
        .execute(
            () -> {
              site.standIn().setCommitListener(this::recordVerdicts);
              nextArrivalNanos = System.nanoTime();
              acceptDueWrites();
            });
  }

  /** Returns after the last write. Other threads call this and {@link #start}. */
  void stop() {
    CompletableFuture.runAsync(() -> stopped = true, site.loop()).join();
  }

  private void acceptDueWrites() {
    if (stopped) {
      return;
    }
    long nowNanos = System.nanoTime();
    while (nextArrivalNanos - nowNanos <= 0) {
      WorkloadWrite write = site.writes().laterWrites().next();
      site.standIn().addEntry(site.source().buildEntry(write, site.getCsn()));
      pending.add(new PendingWrite(write, site.source().getTimestamp(), nextArrivalNanos));
      nextArrivalNanos += (long) (random.nextExponential() * meanGapNanos);
    }
    site.loop()
        .schedule(
            1 + TimeUnit.NANOSECONDS.toMillis(nextArrivalNanos - nowNanos), this::acceptDueWrites);
  }

  private void recordVerdicts(long committedTimestamp) {
    while (!pending.isEmpty() && pending.peek().timestamp() <= committedTimestamp) {
      PendingWrite decided = pending.remove();
      site.source().acknowledgeVerdict(decided.write());
      latencyMicros.recordValue(
          TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - decided.scheduledNanos()));
    }
  }
}
