package io.oxbow.commit.state;

import io.oxbow.runtime.Clock;
import io.oxbow.runtime.Metrics;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/**
 * Counts the time that a stage spends in each of its states, in the counters {@code
 * PREFIX_STATE_micros}. One thread owns it.
 */
public final class StateDurations<S extends Enum<S>> {
  private final Clock clock;
  private final Map<S, Metrics.Counter> countersByState;
  private S state;
  private long startMicros;

  public StateDurations(
      Clock clock, Metrics metrics, String prefix, String description, S initialState) {
    this.clock = clock;
    state = initialState;
    startMicros = clock.getMonotonicNanos() / 1_000;
    countersByState = new EnumMap<>(initialState.getDeclaringClass());
    for (S each : initialState.getDeclaringClass().getEnumConstants()) {
      String name = each.name().toLowerCase(Locale.ROOT);
      countersByState.put(
          each, metrics.getCounter(prefix + "_" + name + "_micros", description + ": " + name));
    }
  }

  /** Adds the time since the previous call to the previous state. */
  public void enterState(S nextState) {
    long nowMicros = clock.getMonotonicNanos() / 1_000;
    Objects.requireNonNull(countersByState.get(state)).add(nowMicros - startMicros);
    state = nextState;
    startMicros = nowMicros;
  }
}
