package io.oxbow.engine.transaction;

import io.oxbow.engine.expression.AbortException;
import io.oxbow.engine.expression.ExecutionLimits;
import io.oxbow.engine.procedure.Procedure;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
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
 * @param derivedKeys the changed keys that the call computed from its records, if no effect names
 *     one of those. {@code keys} then has all records that the range reads returned
 * @param createdKeys the changed keys that may be computed from its records, and had no record at
 *     the prediction. Only a stored choice has them
 */
public record RangeChoice(
    SequencedSet<RecordKey> keys,
    boolean isExhaustive,
    SequencedSet<RecordKey> derivedKeys,
    SequencedSet<RecordKey> createdKeys) {
  static final String UNAVAILABLE = "choice_unavailable";

  /** Decodes a write's untrusted extension, or throws {@link AbortException}. */
  public static RangeChoice decode(byte[] encoded, boolean hasDerivedKeys) {
    try {
      ByteReader input = new ByteReader(encoded);
      boolean isExhaustive = input.readByte() != 0;
      SequencedSet<RecordKey> keys = new LinkedHashSet<>();
      SequencedSet<RecordKey> derivedKeys = new LinkedHashSet<>();
      SequencedSet<RecordKey> createdKeys = new LinkedHashSet<>();
      SequencedSet<RecordKey> section = keys;
      int separatorCount = 0;
      do {
        RecordKey key = RecordKey.wrap(input.readBytes());
        if (key.isInternal() || SplitRecords.isHiddenKey(key)) {
          throw new MalformedDataException("the choice has the key of no record");
        }
        if (hasDerivedKeys && !keys.isEmpty() && key.equals(keys.getFirst())) {
          section = ++separatorCount == 1 ? derivedKeys : createdKeys;
        } else {
          section.add(key);
        }
      } while (input.hasRemaining());
      return new RangeChoice(keys, isExhaustive, derivedKeys, createdKeys);
    } catch (MalformedDataException e) {
      throw AbortException.createMalformedWrite(e);
    }
  }

  /** Returns null if the choice is empty, or too large to be stored with a write. */
  public byte @Nullable [] encode() {
    ByteWriter output = new ByteWriter(64);
    output.writeByte(isExhaustive ? 1 : 0);
    keys.forEach(key -> output.writeBytes(key.getEncoded()));
    if (!keys.isEmpty() && !(derivedKeys.isEmpty() && createdKeys.isEmpty())) {
      // A repeated key separates the lists, so a write of an older format can still carry them.
      for (SequencedSet<RecordKey> section : List.of(derivedKeys, createdKeys)) {
        output.writeBytes(keys.getFirst().getEncoded());
        section.forEach(key -> output.writeBytes(key.getEncoded()));
      }
    }
    return keys.isEmpty() || output.getLength() > ExecutionLimits.MAX_RESULT_BYTES
        ? null
        : output.toByteArray();
  }

  /**
   * Returns whether a call that predicted this choice may make {@code later}. One that acts on a
   * whole range selects nothing, so it also takes new records, unless they replace all of its own.
   */
  public boolean allows(RangeChoice later) {
    if (!derivedKeys.isEmpty() && !later.derivedKeys.isEmpty()) {
      return keys.equals(later.keys)
          || derivedKeys.containsAll(later.derivedKeys)
          || (isExhaustive
              && later.isExhaustive
              && !Collections.disjoint(derivedKeys, later.derivedKeys));
    }
    return keys.containsAll(later.keys)
        || (isExhaustive && later.isExhaustive && !Collections.disjoint(keys, later.keys));
  }

  /** Returns whether {@code later} is allowed, and selects something. */
  public boolean isKeptBy(RangeChoice later) {
    return !later.keys.isEmpty() && allows(later);
  }

  /**
   * Returns this choice of {@code prediction}, which ran on {@code reader}, with its created keys.
   */
  public RangeChoice withCreatedKeys(
      Procedure procedure, Execution prediction, RecordReader reader) {
    SequencedSet<RecordKey> created = new LinkedHashSet<>(prediction.copyEffects().keySet());
    created.removeIf(
        key ->
            keys.contains(key)
                || !procedure.mayDeriveKey(key.getKey())
                || reader.read(key) != null);
    return new RangeChoice(keys, isExhaustive, derivedKeys, created);
  }

  /**
   * Returns whether {@code repeated} changes a created key that has a record now, and that {@code
   * complete}, the execution on the true range, does not change. Another write has taken that key.
   */
  public boolean hasTakenKey(Execution repeated, Execution complete, RecordReader reader) {
    Set<RecordKey> changedKeys = repeated.copyEffects().keySet();
    changedKeys.removeAll(complete.copyEffects().keySet());
    return createdKeys.stream()
        .anyMatch(key -> changedKeys.contains(key) && reader.read(key) != null);
  }

  /** Returns the rejection of a call that could only make the choice {@code later}. */
  public Execution createRejection(RangeChoice later) {
    RecordKey lostKey =
        keys.stream().filter(key -> !later.keys.contains(key)).findFirst().orElse(keys.getLast());
    return Execution.createConflict(
        UNAVAILABLE,
        "the call had selected %s in %s, which is no longer available to it"
            .formatted(lostKey.getKey(), lostKey.getPartition()),
        Map.of("partition", lostKey.getPartition(), "key", lostKey.getKey()));
  }
}
