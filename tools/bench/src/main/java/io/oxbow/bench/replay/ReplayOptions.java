package io.oxbow.bench.replay;

import io.oxbow.replay.ReplaySettings;
import java.time.Duration;

/**
 * The parameters of a {@link ReplayBenchmark}. Rates are per second.
 *
 * @param tailLength how many writes are tentative when the drain starts
 * @param isTextbook whether to measure textbook replay in place of scoped replay
 * @param isCoalescing whether one rebase takes all waiting frames, or only the first
 * @param commitRate how fast the tail commits
 * @param throttleDuration how long it first commits at a hundredth of {@code commitRate}
 * @param foreignRate how fast the writes of other sites commit
 * @param acceptRate how fast new writes join the tail during the drain
 * @param cpuShare the share of a core to which rebases are paced
 */
public record ReplayOptions(
    int tailLength,
    Shape shape,
    boolean isTextbook,
    boolean isCoalescing,
    int commitRate,
    Duration throttleDuration,
    int foreignRate,
    int acceptRate,
    double cpuShare,
    ReplaySettings settings,
    long seed) {

  /** How the writes of the tail depend on one another. */
  public enum Shape {
    /** Each reserves its own SKU, and other sites change other SKUs. */
    DISJOINT("disjoint"),
    /** All reserve one SKU, which other sites change too. */
    HOT_KEY("hot-key"),
    /** They reserve 1,000 SKUs, and so does a peer's tail that is merged with them. */
    MERGE("merge");

    private final String optionValue;

    Shape(String optionValue) {
      this.optionValue = optionValue;
    }

    @Override
    public String toString() {
      return optionValue;
    }
  }

  public ReplayOptions {
    if (tailLength < 1 || commitRate < 1) {
      throw new IllegalArgumentException(
          "tail " + tailLength + " and commit rate " + commitRate + " must be positive");
    }
    if (foreignRate < 0 || acceptRate < 0) {
      throw new IllegalArgumentException(
          "foreign rate " + foreignRate + " and accept rate " + acceptRate + " must be at least 0");
    }
    if (!(cpuShare > 0 && cpuShare <= 1)) {
      throw new IllegalArgumentException(
          "CPU share " + cpuShare + " must be above 0 and at most 1");
    }
  }

  /** Returns the options of a short run on the same code paths. */
  ReplayOptions createWarmupOptions(int warmupTailLength) {
    return new ReplayOptions(
        warmupTailLength,
        shape,
        isTextbook,
        true,
        Math.max(1, warmupTailLength / 2),
        Duration.ZERO,
        foreignRate,
        acceptRate,
        1,
        settings,
        seed + 1);
  }
}
