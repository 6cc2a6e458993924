package io.oxbow.bench.workload;

import io.oxbow.checker.history.Operation;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The scanner sessions of one generator: their names, their sequences and the ids they issue. */
final class SessionSet {
  static final int MAX_REQUIRES_DISTANCE = 1_024;
  private static final double WAREHOUSE_REQUIRES_RATIO = 0.1;

  private final String idPrefix;

  /** Null in the standard workload, which has counted ids and only its chain's {@code requires}. */
  private final @Nullable RandomGenerator warehouseRandom;

  private final long[] lastExclusiveSequences;
  private final String[] names;
  private final long[] lastSequences;
  private long lastId;

  /** How many writes with {@code requires} are missing to reach the ratio. */
  private double requiresDeficit;

  SessionSet(String idPrefix, int sessionCount, @Nullable RandomGenerator warehouseRandom) {
    this.warehouseRandom = warehouseRandom;
    this.lastExclusiveSequences = new long[sessionCount];
    this.idPrefix = idPrefix;
    this.names = new String[sessionCount];
    this.lastSequences = new long[sessionCount];
    for (int index = 0; index < sessionCount; index++) {
      names[index] = String.format(Locale.ROOT, "s%s-%02d", idPrefix, index + 1);
    }
  }

  /** Returns a map, in the given order, of alternating names and values. */
  static Map<String, Object> createMap(Object... namesAndValues) {
    Map<String, Object> map = new LinkedHashMap<>(8);
    for (int index = 0; index < namesAndValues.length; index += 2) {
      map.put((String) namesAndValues[index], namesAndValues[index + 1]);
    }
    return map;
  }

  int getCount() {
    return names.length;
  }

  String getName(int sessionIndex) {
    return names[sessionIndex];
  }

  long getLastSequence(int sessionIndex) {
    return lastSequences[sessionIndex];
  }

  /** Returns a reservation or booking id that is unique in the fleet. */
  String nextId(char kind) {
    if (warehouseRandom == null) {
      return kind + idPrefix + '-' + ++lastId;
    }
    // The constants are the version and the variant of a random UUID.
    return new UUID(
            (warehouseRandom.nextLong() & ~0xf000L) | 0x4000,
            (warehouseRandom.nextLong() >>> 2) | Long.MIN_VALUE)
        .toString();
  }

  WorkloadWrite createWrite(
      int sessionIndex, String procedure, Map<String, Object> arguments, boolean isExclusive) {
    return createWrite(
        sessionIndex,
        procedure,
        arguments,
        isExclusive,
        nextRequiredSequence(sessionIndex, procedure, isExclusive));
  }

  WorkloadWrite createWrite(
      int sessionIndex,
      String procedure,
      Map<String, Object> arguments,
      boolean isExclusive,
      long requiredSequence) {
    long sequence = ++lastSequences[sessionIndex];
    if (isExclusive) {
      lastExclusiveSequences[sessionIndex] = sequence;
    }
    requiresDeficit += WAREHOUSE_REQUIRES_RATIO - Long.signum(requiredSequence);
    return new WorkloadWrite(
        sessionIndex,
        names[sessionIndex],
        sequence,
        new Operation(procedure, arguments),
        requiredSequence,
        isExclusive);
  }

  /**
   * A new receipt or reservation requires its session's previous write, which may be a shared one.
   * The generator relies on exclusive writes committing, so they require only each other.
   */
  private long nextRequiredSequence(int sessionIndex, String procedure, boolean isExclusive) {
    if (warehouseRandom == null || requiresDeficit < 1 || warehouseRandom.nextBoolean()) {
      return 0;
    }
    long previous = lastSequences[sessionIndex];
    if (isExclusive) {
      long required = lastExclusiveSequences[sessionIndex];
      return previous - required < MAX_REQUIRES_DISTANCE ? required : 0;
    }
    return procedure.equals("receive_stock") || procedure.equals("reserve_stock") ? previous : 0;
  }
}
