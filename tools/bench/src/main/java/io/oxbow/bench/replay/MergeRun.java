package io.oxbow.bench.replay;

import static io.oxbow.bench.replay.ReservationWorkload.CATALOG;
import static io.oxbow.bench.replay.ReservationWorkload.ORIGIN_ID;
import static io.oxbow.bench.replay.ReservationWorkload.QUANTITY;

import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.bench.report.Figure;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.write.Stamp;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.engine.write.Write;
import io.oxbow.replay.Rebase;
import io.oxbow.replay.ScopedView;
import io.oxbow.replay.TentativeValue;
import io.oxbow.replay.TentativeView;
import io.oxbow.replay.TextbookView;
import io.oxbow.replay.WriteRunner;
import io.oxbow.storage.Disk;
import java.lang.management.ManagementFactory;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Builds one tail, and merges another whose writes alternate with it. Owned by one thread. */
final class MergeRun implements AutoCloseable {
  private static final int STEP_BUDGET = 64;
  private static final int BATCH_WRITE_COUNT = 8192;

  private final ReplayOptions options;
  private final BenchmarkReport report;
  private final ReservationWorkload workload;
  private final ReservationWorkload.Base base;
  private final TentativeView view;
  private int insertedCount;

  MergeRun(ReplayOptions options, Disk disk, BenchmarkReport report) {
    this.options = options;
    this.report = report;
    workload = new ReservationWorkload(options);
    base = workload.createInitialBase();
    WriteExecutor executor = WriteExecutor.createForSite();
    WriteRunner runner = (write, reader) -> executor.execute(CATALOG, write, reader);
    view =
        options.isTextbook()
            ? new TextbookView(runner, base, (_, _, _) -> {})
            : new ScopedView(runner, base, (_, _, _) -> {}, disk, options.settings());
  }

  void mergeTails() {
    for (int index = 0; index < options.tailLength(); index++) {
      Write write = workload.createWrite(index);
      Write logged = write.withPrediction(view.predict(write));
      view.appendPredicted(new Stamp(index + 2L, ORIGIN_ID, 0), logged);
    }
    long startCpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    while (insertedCount < options.tailLength()) {
      view.beginRebase(
          new Rebase(
              base,
              List.of(),
              /* isFullReplay= */ false,
              VersionVector.EMPTY,
              List.of(),
              List.of(),
              (insertions, _) -> addBatch(insertions) && options.isCoalescing(),
              null,
              _ -> true));
      while (!view.stepRebase(STEP_BUDGET)) {
        // A site serves requests between the steps.
      }
    }
    long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startCpuNanos;
    report.putFigure(Figure.CPU_SECONDS, cpuNanos / 1e9);
    report.putFigure(Figure.EXECUTIONS, view.getCounters().executionCount());
    report.putField("replays", view.getCounters().replayCount());
    report.putField("rebases", view.getCounters().rebaseCount());
    checkStock();
  }

  /** Returns whether the other tail has more writes. */
  private boolean addBatch(Collection<Rebase.Insertion> insertions) {
    int endCount = Math.min(options.tailLength(), insertedCount + BATCH_WRITE_COUNT);
    while (insertedCount < endCount) {
      Write write = workload.createWrite(options.tailLength() + insertedCount++);
      insertions.add(new Rebase.Insertion(new Stamp(insertedCount, ORIGIN_ID + 1, 0), write));
    }
    return insertedCount < options.tailLength();
  }

  private void checkStock() {
    Map<RecordKey, Long> expectedStock = new HashMap<>();
    long initialStock = readAvailable(base.hotStock());
    for (int index = 0; index < 2 * options.tailLength(); index++) {
      RecordKey key = workload.getStockKey(index);
      expectedStock.put(key, Math.max(0, expectedStock.getOrDefault(key, initialStock) - QUANTITY));
    }
    expectedStock.forEach(
        (key, expected) -> {
          TentativeValue actual = view.get(key);
          if (actual == null
              || actual.value() == null
              || readAvailable(actual.value()) != expected) {
            report.addViolation(key + " does not have " + expected + " units available");
          }
        });
  }

  private static long readAvailable(byte[] stock) {
    return ValueNode.decode("stock", stock).getField("available").getLong(0, Long.MAX_VALUE);
  }

  @Override
  public void close() {
    view.close();
  }
}
