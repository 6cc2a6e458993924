package io.oxbow.bench.workload;

import java.util.random.RandomGenerator;

/**
 * Draws ranks from a Zipf distribution with exponent 0.99, in constant time and memory, by
 * inverting the continuous distribution. Immutable.
 */
public final class ZipfSampler {
  private static final double EXPONENT_COMPLEMENT = 1 - 0.99;

  /** Integrating from this bound, not from 0.5, gives the first rank its exact discrete weight. */
  private static final double LOWER_BOUND = 0.552;

  private final int rankCount;
  private final double lowerIntegral = StrictMath.pow(LOWER_BOUND, EXPONENT_COMPLEMENT);
  private final double upperIntegral;

  public ZipfSampler(int rankCount) {
    this.rankCount = rankCount;
    this.upperIntegral = StrictMath.pow(rankCount + 0.5, EXPONENT_COMPLEMENT);
  }

  /** Returns a rank from 0, the most frequent, to {@code rankCount - 1}. */
  public int nextRank(RandomGenerator random) {
    double base = random.nextDouble(lowerIntegral, upperIntegral);
    // base^100 by squaring, which is faster than pow and gives the same bits on every JVM.
    double power4 = square(square(base));
    double power32 = square(square(square(power4)));
    return Math.clamp((long) (square(power32) * power32 * power4 - 0.5), 0, rankCount - 1);
  }

  private static double square(double value) {
    return value * value;
  }
}
