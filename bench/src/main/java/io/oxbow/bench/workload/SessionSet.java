package io.oxbow.bench.workload;

import io.oxbow.checker.history.Operation;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/** The scanner sessions of one generator: their names, their sequences and the ids they issue. */
final class SessionSet {
  private final String idPrefix;
  private final String[] names;
  private final long[] lastSequences;
  private long lastId;

  SessionSet(String idPrefix, int sessionCount) {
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
    return kind + idPrefix + '-' + ++lastId;
  }

  WorkloadWrite createWrite(
      int sessionIndex, String procedure, Map<String, Object> arguments, boolean isExclusive) {
    return createWrite(sessionIndex, procedure, arguments, isExclusive, 0);
  }

  WorkloadWrite createWrite(
      int sessionIndex,
      String procedure,
      Map<String, Object> arguments,
      boolean isExclusive,
      long requiredSequence) {
    return new WorkloadWrite(
        sessionIndex,
        names[sessionIndex],
        ++lastSequences[sessionIndex],
        new Operation(procedure, arguments),
        requiredSequence,
        isExclusive);
  }
}
