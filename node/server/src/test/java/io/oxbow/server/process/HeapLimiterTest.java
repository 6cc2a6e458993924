package io.oxbow.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class HeapLimiterTest {
  @ParameterizedTest
  @CsvSource({
    "20, 20, 0, 92",
    "20, 57, 0, 92",
    "20, 200, 0, 228",
    "200, 210, 0, 400",
    "200, 20, 0, 92",
    "12, 12, 300000, 40"
  })
  void onlyLastingDataDoublesTheLimit(
      long previousMegabytes, long liveMegabytes, long millis, long expectedMegabytes) {
    assertThat(HeapLimiter.computeLimitBytes(previousMegabytes << 20, liveMegabytes << 20, millis))
        .isEqualTo(expectedMegabytes << 20);
  }

  @ParameterizedTest
  @CsvSource({"1, 0, false", "32, 9900, false", "33, 0, true", "1, 10000, true", "0, 10000, false"})
  void drainPostponesACollectionWithinBounds(
      long excessMegabytes, long millisSinceDrain, boolean expected) {
    assertThat(HeapLimiter.isCollectionDue(excessMegabytes << 20, millisSinceDrain))
        .isEqualTo(expected);
  }
}
