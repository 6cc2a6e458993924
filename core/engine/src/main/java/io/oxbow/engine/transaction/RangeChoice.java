package io.oxbow.engine.transaction;

import io.oxbow.engine.expression.AbortException;
import io.oxbow.engine.expression.ExecutionLimits;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.row.SplitRecords;
import io.oxbow.runtime.ByteReader;
import io.oxbow.runtime.ByteWriter;
import io.oxbow.runtime.MalformedDataException;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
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
public record RangeChoice(SequencedSet<RecordKey> keys, boolean isExhaustive) {
  static final String UNAVAILABLE = "choice_unavailable";

  /** Decodes a write's untrusted extension, or throws {@link AbortException}. */
  public static RangeChoice decode(byte[] encoded) {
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
      throw AbortException.createMalformedWrite(e);
    }
  }

  /** Returns null if the choice is empty, or too large to be stored with a write. */
  public byte @Nullable [] encode() {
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
  public boolean allows(RangeChoice later) {
    return keys.containsAll(later.keys)
        || (isExhaustive && later.isExhaustive && !Collections.disjoint(keys, later.keys));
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
