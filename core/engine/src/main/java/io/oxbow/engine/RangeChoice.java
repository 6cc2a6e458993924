package io.oxbow.engine;

import io.oxbow.engine.expression.AbortException;
import io.oxbow.engine.expression.ExecutionLimits;
import io.oxbow.engine.value.Values;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The records that one execution selected from its range reads. A call stores the choice of its
 * prediction, and no later execution may select another record: that one is probably the choice of
 * the site's next call, whose own replacement would displace the call after it, and so on.
 *
 * @param keys in the order in which the range reads returned them
 * @param isExhaustive whether they are all the records of the ranges, as when a call deletes every
 *     line of an order
 */
record RangeChoice(SequencedSet<RecordKey> keys, boolean isExhaustive) {
  static final String UNAVAILABLE = "choice_unavailable";

  /**
   * Returns the choice of the successful {@code execution}. It has each record that the write
   * changes, or whose id ends a changed key, as in {@code hold/ID}. If there is none, it has those
   * whose id or key is in the result.
   *
   * @param idsByKey the records that the range reads returned
   * @param isTruncated whether a range read reached its limit
   */
  static RangeChoice fromExecution(
      Execution execution, SequencedMap<RecordKey, String> idsByKey, boolean isTruncated) {
    Set<RecordKey> changedKeys = new HashSet<>();
    Set<String> names = new HashSet<>();
    for (int index = 0; index < execution.getEffectCount(); index++) {
      changedKeys.add(execution.getEffectKey(index));
      String key = execution.getEffectKey(index).getKey();
      if (!idsByKey.containsKey(execution.getEffectKey(index))) {
        names.add(key.substring(key.indexOf('/') + 1));
        names.add(key.substring(key.lastIndexOf('/') + 1));
      }
    }
    SequencedSet<RecordKey> keys = selectKeys(idsByKey, changedKeys, names);
    byte[] result = execution.getResult();
    if (keys.isEmpty() && result != null && !changedKeys.isEmpty()) {
      names.clear();
      collectStrings(Values.toJava(result), names);
      keys = selectKeys(idsByKey, changedKeys, names);
    }
    return new RangeChoice(keys, !isTruncated && keys.size() == idsByKey.size());
  }

  /** Decodes a write's untrusted extension, or throws {@link AbortException}. */
  static RangeChoice decode(byte[] encoded) {
    try {
      ByteReader input = new ByteReader(encoded);
      boolean isExhaustive = input.readByte() != 0;
      SequencedSet<RecordKey> keys = new LinkedHashSet<>();
      do {
        RecordKey key = RecordKey.wrap(input.readBytes());
        if (key.isInternal() || SplitRecords.isHiddenKey(key)) {
          throw new MalformedDataException("the choice has the key of no record");
        }
        keys.add(key);
      } while (input.hasRemaining());
      return new RangeChoice(keys, isExhaustive);
    } catch (MalformedDataException e) {
      throw WriteExecutor.createMalformedError(e);
    }
  }

  /** Returns null if the choice is empty, or too large to be stored with a write. */
  byte @Nullable [] encode() {
    ByteWriter output = new ByteWriter(64);
    output.writeByte(isExhaustive ? 1 : 0);
    keys.forEach(key -> output.writeBytes(key.getEncoded()));
    return keys.isEmpty() || output.getLength() > ExecutionLimits.MAX_RESULT_BYTES
        ? null
        : output.toByteArray();
  }

  /**
   * Returns whether a call that predicted this choice may make {@code later}. One that acts on a
   * whole range selects nothing, so it also takes new records, unless they replace all of its own.
   */
  boolean allows(RangeChoice later) {
    return keys.containsAll(later.keys)
        || (isExhaustive && later.isExhaustive && !Collections.disjoint(keys, later.keys));
  }

  /** Returns the rejection of a call that could only make the choice {@code later}. */
  Execution createRejection(RangeChoice later) {
    RecordKey lostKey =
        keys.stream().filter(key -> !later.keys.contains(key)).findFirst().orElse(keys.getLast());
    return Execution.createConflict(
        UNAVAILABLE,
        "the call had selected %s in %s, which is no longer available to it"
            .formatted(lostKey.getKey(), lostKey.getPartition()),
        Map.of("partition", lostKey.getPartition(), "key", lostKey.getKey()));
  }

  private static SequencedSet<RecordKey> selectKeys(
      SequencedMap<RecordKey, String> idsByKey, Set<RecordKey> changedKeys, Set<String> names) {
    SequencedSet<RecordKey> keys = new LinkedHashSet<>();
    idsByKey.forEach(
        (key, id) -> {
          if (changedKeys.contains(key) || names.contains(id) || names.contains(key.getKey())) {
            keys.add(key);
          }
        });
    return keys;
  }

  private static void collectStrings(@Nullable Object value, Set<String> strings) {
    if (value instanceof String text) {
      strings.add(text);
    }
    Collection<?> elements =
        value instanceof Map<?, ?> map
            ? map.values()
            : value instanceof List<?> list ? list : List.of();
    elements.forEach(element -> collectStrings(element, strings));
  }
}
