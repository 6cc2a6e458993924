package io.oxbow.bench.commit;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What happens once an outage ends.
 *
 * @param spread the sites reconnect evenly over this time
 * @param fault null for a drain without one
 * @param settleTime how long the members' work is still measured after the last verdict
 * @param logConsumerCount the clients that follow the write log during the drain
 */
public record DrainPlan(
    Duration spread, @Nullable MemberFault fault, Duration settleTime, int logConsumerCount) {
  public DrainPlan {
    if (logConsumerCount < 0 || spread.isNegative()) {
      throw new IllegalArgumentException(
          "logConsumerCount %d and spread %s must not be negative"
              .formatted(logConsumerCount, spread));
    }
  }
}
