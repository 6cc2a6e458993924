package io.oxbow.engine.builtin;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.value.MapValues;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells sites which records an announced revert, or a call of {@link OwnerSeals}, is about to
 * change. A seal covers only the writes that a site accepted before it saw the announcement, so the
 * marks must last until the revert ends.
 *
 * <p>A holding is marked by a field of its own. An owned record is marked in its owner's internal
 * partition, which takes site scope from the predictions that use it. Several reverts can await one
 * record, and one of them may delete or restore it, so each mark counts its announcements.
 *
 * <p>An instance collects the effects of one write. As a reader it is the state with those.
 */
public final class RevertMarks implements RecordReader {
  /** In a replica set's partition. The key without a suffix counts all of the set's marks. */
  private static final String OWNED_PREFIX = "announced_reverts/";

  private static final String HOLDING_PREFIX = "mark/";
  private static final String COUNT = "count";
  private static final String FIELD = "field";
  private static final String OWNER = "owner";

  private final RecordReader reader;
  private final SequencedMap<RecordKey, byte @Nullable []> effects = new LinkedHashMap<>();

  RevertMarks(RecordReader reader) {
    this.reader = reader;
  }

  /**
   * Returns whether an announced revert awaits one of {@code keys}, which {@code replicaSet} owns.
   * An empty key stands for a whole partition.
   */
  public static boolean isAnyAwaited(RecordReader reader, String replicaSet, List<RecordKey> keys) {
    return reader.read(createOwnedKey(replicaSet, "")) != null
        && keys.stream()
            .anyMatch(
                key ->
                    key.getKey().isEmpty()
                        || reader.read(createOwnedKey(replicaSet, formatHash(key))) != null);
  }

  /** Returns the element of a step's {@code marks}, or null if {@code key} needs none. */
  public static @Nullable Map<String, Object> describeMark(
      RecordKey key, @Nullable String field, @Nullable String owner) {
    Map<String, Object> mark = new LinkedHashMap<>(RevertStep.describeKey(key));
    mark.compute(FIELD, (_, _) -> field);
    mark.compute(OWNER, (_, _) -> owner);
    return field == null && owner == null ? null : mark;
  }

  @Override
  public byte @Nullable [] read(RecordKey key) {
    return effects.containsKey(key) ? effects.get(key) : reader.read(key);
  }

  SequencedMap<RecordKey, byte @Nullable []> getEffects() {
    return effects;
  }

  /** Adds {@code change} announcements to each of {@code marks}. */
  void changeCounts(ValueNode marks, int change) {
    for (ValueNode mark : marks.getElements()) {
      RecordKey key = RevertProcedures.parseKey(mark);
      if (mark.hasField(OWNER)) {
        String owner = mark.getField(OWNER).getString();
        changeCount(createOwnedKey(owner, ""), change, "");
        changeCount(createOwnedKey(owner, formatHash(key)), change, "");
      }
      if (mark.hasField(FIELD)) {
        String field = mark.getField(FIELD).getString();
        setField(key, field, changeCount(createHoldingKey(key), change, field) > 0);
      }
    }
  }

  /** Adds or removes the field of the record {@code key}, if an announcement still awaits it. */
  void setFieldIfAwaited(RecordKey key, boolean isPresent) {
    byte[] counter = read(createHoldingKey(key));
    if (counter != null) {
      setField(key, ValueNode.decode("mark", counter).getField(FIELD).getString(), isPresent);
    }
  }

  private long changeCount(RecordKey counterKey, int change, String field) {
    byte[] counter = read(counterKey);
    long count = change;
    if (counter != null) {
      count += ValueNode.decode("mark", counter).getField(COUNT).getLong(1, Long.MAX_VALUE);
    }
    effects.put(
        counterKey, count <= 0 ? null : Values.fromJava(Map.of(COUNT, count, FIELD, field)));
    return count;
  }

  private void setField(RecordKey key, String field, boolean isPresent) {
    byte[] record = read(key);
    if (record == null) {
      return;
    }
    Map<String, byte[]> fields = MapValues.splitMap(record);
    if (fields.containsKey(field) != isPresent) {
      fields.compute(field, (_, _) -> isPresent ? Values.fromJava(true) : null);
      effects.put(key, MapValues.joinMap(fields));
    }
  }

  private static RecordKey createOwnedKey(String replicaSet, String suffix) {
    return RecordKey.of(Catalog.getSetPartition(replicaSet), OWNED_PREFIX + suffix);
  }

  private static RecordKey createHoldingKey(RecordKey key) {
    return RecordKey.of(RevertRecords.PARTITION, HOLDING_PREFIX + formatHash(key));
  }

  private static String formatHash(RecordKey key) {
    return HexFormat.of().toHexDigits(key.computeStableHash());
  }
}
