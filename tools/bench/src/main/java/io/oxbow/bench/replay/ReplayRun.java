package io.oxbow.bench.replay;

import static io.oxbow.bench.replay.ReservationWorkload.CATALOG;
import static io.oxbow.bench.replay.ReservationWorkload.ORIGIN_ID;

import io.oxbow.bench.replay.CommitFeed.Frame;
import io.oxbow.bench.replay.ReservationWorkload.Base;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.bench.report.Figure;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.engine.write.Stamp;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.engine.write.Write;
import io.oxbow.replay.PredictionListener;
import io.oxbow.replay.Rebase;
import io.oxbow.replay.ReplayCounters;
import io.oxbow.replay.ScopedView;
import io.oxbow.replay.SpaceUsage;
import io.oxbow.replay.TentativeView;
import io.oxbow.replay.TextbookView;
import io.oxbow.replay.WriteRunner;
import io.oxbow.storage.Disk;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Builds one tail and drains it, as a site's event loop would. Owned by one thread. */
final class ReplayRun implements AutoCloseable {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final int BUILD_BATCH_SIZE = 1_000;
  private static final int STEP_BUDGET = 64;
  private static final long IDLE_NANOS = 500_000;

  /** How much unused time the pacer may catch up on, which absorbs oversleeping. */
  private static final long MAX_PACING_CREDIT_NANOS = 5_000_000;

  private final ReplayOptions options;
  private final BenchmarkReport report;
  private final ReservationWorkload workload;
  private final CommitFeed feed;
  private final TentativeView view;
  private final ViewChecker checker;
  private final Histogram callNanos = new Histogram(2);
  private final Histogram acceptNanos = new Histogram(2);

  /** The frames of the running rebase as one, with the arrival time of the first. */
  private @Nullable Frame runningFrame;

  private boolean isCleaning;
  private int appendedCount;
  private int committedCount;
  private long drainCpuNanos;
  private long maxStalenessNanos;
  private long changedPredictionCount;

  ReplayRun(ReplayOptions options, Disk disk, BenchmarkReport report) {
    this.options = options;
    this.report = report;
    workload = new ReservationWorkload(options);
    feed = new CommitFeed(options);
    WriteExecutor executor = WriteExecutor.createForSite();
    WriteRunner runner = (write, reader) -> executor.execute(CATALOG, write, reader);
    PredictionListener listener = (_, _, _) -> changedPredictionCount++;
    Base base = workload.createInitialBase();
    view =
        options.isTextbook()
            ? new TextbookView(runner, base, listener)
            : new ScopedView(runner, base, listener, disk, options.settings());
    checker = new ViewChecker(view, workload, report, options.seed());
    checker.setPrefix(base, 0);
  }

  void buildTail() {
    long cpuNanos = 0;
    while (appendedCount < options.tailLength()) {
      int end = Math.min(options.tailLength(), appendedCount + BUILD_BATCH_SIZE);
      List<Write> batch =
          IntStream.range(appendedCount, end).mapToObj(workload::createWrite).toList();
      long startCpuNanos = THREADS.getCurrentThreadCpuTime();
      batch.forEach(this::appendWrite);
      cpuNanos += THREADS.getCurrentThreadCpuTime() - startCpuNanos;
    }
    report.putField("append_cpu_us", cpuNanos / 1e3 / appendedCount);
    reportSpace("initial_");
    checker.checkSamples(appendedCount);
  }

  private void appendWrite(Write write) {
    Write logged = write.withPrediction(view.predict(write));
    view.appendPredicted(new Stamp(++appendedCount, ORIGIN_ID, 0), logged);
  }

  /** Runs until the initial tail has committed. The writes accepted meanwhile stay tentative. */
  void drainTail() {
    long startNanos = System.nanoTime();
    try (ExecutorService feedThread = Executors.newSingleThreadExecutor()) {
      Future<?> feedResult = feedThread.submit(feed);
      try {
        runEventLoop(feedResult, startNanos);
      } finally {
        feedResult.cancel(true);
      }
    }
    reportDrain(System.nanoTime() - startNanos);
    checker.checkWholeTail(appendedCount);
  }

  private void runEventLoop(Future<?> feedResult, long startNanos) {
    long resumeNanos = startNanos;
    while (committedCount < options.tailLength() || isCleaning) {
      if (feedResult.state() == Future.State.FAILED) {
        throw new IllegalStateException("the commit feed failed", feedResult.exceptionNow());
      }
      long nowNanos = System.nanoTime();
      if (appendedCount - options.tailLength()
          < options.acceptRate() * ((nowNanos - startNanos) / 1e9)) {
        Write write = workload.createWrite(appendedCount);
        measureCall(() -> appendWrite(write), acceptNanos);
      }
      if (nowNanos - resumeNanos < 0 || !prepareWork()) {
        LockSupport.parkNanos(IDLE_NANOS);
        continue;
      }
      long cpuNanos = measureCall(this::stepView, callNanos);
      resumeNanos =
          Math.max(resumeNanos, nowNanos - MAX_PACING_CREDIT_NANOS)
              + (long) (cpuNanos / options.cpuShare());
      if (runningFrame != null && !view.isRebasing()) {
        recordPublication(runningFrame);
      }
    }
  }

  /** Begins a rebase if none runs and frames are waiting, and returns whether there is work. */
  private boolean prepareWork() {
    Frame first = runningFrame == null ? feed.pollFrame() : null;
    if (first != null) {
      List<Rebase.Change> changes = new ArrayList<>();
      Frame last = first;
      for (Frame next = first;
          next != null;
          next = options.isCoalescing() ? feed.pollFrame() : null) {
        changes.addAll(next.changes());
        last = next;
      }
      runningFrame = new Frame(first.arrivalNanos(), last.committedCount(), last.base(), changes);
      VersionVector vector = VersionVector.EMPTY.advance(ORIGIN_ID, last.committedCount());
      view.beginRebase(
          new Rebase(
              last.base(), changes, /* isFullReplay= */ false, vector, List.of(), List.of()));
    }
    return runningFrame != null || isCleaning;
  }

  private void stepView() {
    isCleaning = view.isRebasing() ? view.stepRebase(STEP_BUDGET) : !view.stepCleanup(STEP_BUDGET);
  }

  private void recordPublication(Frame frame) {
    maxStalenessNanos = Math.max(maxStalenessNanos, System.nanoTime() - frame.arrivalNanos());
    committedCount = frame.committedCount();
    runningFrame = null;
    checker.setPrefix(frame.base(), committedCount);
    checker.checkSamples(appendedCount);
  }

  /** Records the wall time of {@code call} in {@code histogram}, and returns its CPU time. */
  private long measureCall(Runnable call, Histogram histogram) {
    long startCpuNanos = THREADS.getCurrentThreadCpuTime();
    long startNanos = System.nanoTime();
    call.run();
    histogram.recordValue(System.nanoTime() - startNanos);
    long cpuNanos = THREADS.getCurrentThreadCpuTime() - startCpuNanos;
    drainCpuNanos += cpuNanos;
    return cpuNanos;
  }

  private void reportDrain(long elapsedNanos) {
    ReplayCounters counters = view.getCounters();
    report.putField("drain_seconds", elapsedNanos / 1e9);
    report.putFigure(Figure.CPU_SECONDS, drainCpuNanos / 1e9);
    report.putFigure(Figure.EXECUTIONS, counters.executionCount());
    report.putField("replays", counters.replayCount());
    report.putField("rebases", counters.rebaseCount());
    report.putField("changed_predictions", changedPredictionCount);
    report.putField("max_staleness_seconds", maxStalenessNanos / 1e9);
    report.putField("step_call_p99_ms", callNanos.getValueAtPercentile(99) / 1e6);
    report.putField("step_call_max_ms", callNanos.getMaxValue() / 1e6);
    report.putField("accept_p99_ms", acceptNanos.getValueAtPercentile(99) / 1e6);
    report.putField("final_tail", view.getWriteCount());
    reportSpace("final_");
    if (view instanceof ScopedView scoped) {
      report.putField("page_loads", scoped.getSpaceUsage().pageLoadCount());
      if (!workload.isHotKey() && counters.replayCount() > 0) {
        report.addViolation(counters.replayCount() + " replays although nothing conflicts");
      }
    }
  }

  private void reportSpace(String fieldPrefix) {
    if (view instanceof ScopedView scoped) {
      SpaceUsage usage = scoped.getSpaceUsage();
      report.putField(fieldPrefix + "tail_bytes", usage.tailBytes());
      report.putField(fieldPrefix + "cache_bytes", usage.memoryBytes());
      report.putField(fieldPrefix + "scratch_bytes", usage.scratchBytes());
    }
  }

  @Override
  public void close() {
    view.close();
  }
}
