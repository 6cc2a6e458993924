package io.oxbow.bench.replay;

import static io.oxbow.bench.replay.ReservationWorkload.ORIGIN_ID;
import static io.oxbow.bench.replay.ReservationWorkload.QUANTITY;

import io.oxbow.bench.replay.ReservationWorkload.Base;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Stamp;
import io.oxbow.replay.Prediction;
import io.oxbow.replay.TentativeValue;
import io.oxbow.replay.TentativeView;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Checks a published view against the arithmetic of a sequential run, which shares no code with the
 * executor or with replay. Owned by the view's thread.
 */
final class ViewChecker {
  private static final int RANDOM_SAMPLE_COUNT = 8;

  private final TentativeView view;
  private final ReservationWorkload workload;
  private final BenchmarkReport report;
  private final SplittableRandom random;
  private long hotStock;
  private int committedCount;

  ViewChecker(TentativeView view, ReservationWorkload workload, BenchmarkReport report, long seed) {
    this.view = view;
    this.workload = workload;
    this.report = report;
    random = new SplittableRandom(seed);
  }

  /** Sets the committed prefix that the view has published. */
  void setPrefix(Base base, int newCommittedCount) {
    hotStock = Objects.requireNonNull(readField(base.hotStock(), "available"));
    committedCount = newCommittedCount;
  }

  /** Checks random writes, both ends of the tail, and the writes at which the hot SKU runs out. */
  void checkSamples(int appendedCount) {
    checkEqual("write count", 0, view.getWriteCount(), (long) appendedCount - committedCount);
    for (int sample = 0; sample < RANDOM_SAMPLE_COUNT; sample++) {
      checkWrite(random.nextInt(appendedCount));
    }
    long[] boundaries = {committedCount, committedCount + hotStock / QUANTITY, appendedCount};
    for (long boundary : boundaries) {
      for (long index = boundary - 1; index <= boundary + 1; index++) {
        checkWrite(Math.clamp(index, 0, appendedCount - 1));
      }
    }
    if (workload.isHotKey() && hotStock > 0 && appendedCount > committedCount) {
      checkEqual(
          "stock",
          appendedCount - 1,
          readField(view.get(ReservationWorkload.HOT_KEY), "available"),
          workload.computeAvailableStock(hotStock, appendedCount - committedCount));
    }
  }

  void checkWholeTail(int appendedCount) {
    checkSamples(appendedCount);
    for (int index = committedCount; index < appendedCount; index++) {
      checkWrite(index);
    }
  }

  private void checkWrite(int index) {
    Outcome expectedOutcome = null;
    Long expectedQuantity = null;
    Long expectedStock = null;
    if (index >= committedCount) {
      long available = workload.computeAvailableStock(hotStock, index - committedCount);
      expectedOutcome = Outcome.CONFLICT;
      if (available > 0) {
        expectedOutcome = available >= QUANTITY ? Outcome.APPLIED : Outcome.MERGED;
        expectedQuantity = Math.min(available, QUANTITY);
        expectedStock = available - expectedQuantity;
      }
    }
    Prediction prediction = view.getPrediction(new Stamp(index + 1L, ORIGIN_ID, 0));
    checkEqual("outcome", index, prediction == null ? null : prediction.outcome(), expectedOutcome);
    byte[] result = prediction == null ? null : prediction.result();
    checkEqual("result", index, readField(result, "quantity"), expectedQuantity);
    TentativeValue reservation = view.get(workload.getReservationKey(index));
    checkEqual("reservation", index, readField(reservation, "quantity"), expectedQuantity);
    if (!workload.isHotKey()) {
      TentativeValue stock = view.get(workload.getStockKey(index));
      checkEqual("stock", index, readField(stock, "available"), expectedStock);
    }
  }

  private void checkEqual(
      String subject, int index, @Nullable Object actual, @Nullable Object expected) {
    if (!Objects.equals(actual, expected)) {
      report.addViolation(
          "%s is %s, expected %s, at write %d with %d committed"
              .formatted(subject, actual, expected, index, committedCount));
    }
  }

  private static @Nullable Long readField(@Nullable TentativeValue tentative, String name) {
    return tentative == null ? null : readField(tentative.value(), name);
  }

  private static @Nullable Long readField(byte @Nullable [] value, String name) {
    return value == null ? null : (Long) Values.toJavaMap(value).get(name);
  }
}
