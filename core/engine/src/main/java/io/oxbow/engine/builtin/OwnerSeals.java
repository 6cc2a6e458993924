package io.oxbow.engine.builtin;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.schedule.ScheduledCalls;
import io.oxbow.engine.schedule.Seal;
import io.oxbow.engine.value.MapValues;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Lets a scheduled call change records that another replica set has come to own, and keeps that
 * owner's predictions of site scope. As a revert does, the call first sets {@link RevertMarks} on
 * those records, and runs again after the owner's seal. Its record lists the marks meanwhile.
 */
final class OwnerSeals {
  private static final String MARKS = "marks";

  private final RecordKey callKey;
  private final byte[] callRecord;
  private final ValueNode storedMarks;
  private final RecordReader reader;

  OwnerSeals(RecordKey callKey, byte[] callRecord, RecordReader reader) {
    this.callKey = callKey;
    this.callRecord = callRecord;
    this.reader = reader;
    storedMarks = ValueNode.decode("call", callRecord).getField(MARKS);
  }

  /**
   * Returns the effects that queue the call for the seal of one owner, or null if every record that
   * {@code execution} changes is marked, or has no owner but {@code replicaSet}.
   */
  @Nullable SequencedMap<RecordKey, byte @Nullable []> tryPostponeCall(
      Catalog catalog, String replicaSet, Execution execution) {
    List<@Nullable Object> allMarks = new ArrayList<>();
    storedMarks.getElements().forEach(mark -> allMarks.add(mark.value()));
    List<@Nullable Object> newMarks = new ArrayList<>();
    String awaitedOwner = null;
    for (int index = 0; index < execution.getEffectCount(); index++) {
      RecordKey key = execution.getEffectKey(index);
      String owner = catalog.getOwners().findOwner(key.getPartition());
      if (owner != null
          && !owner.equals(replicaSet)
          && (awaitedOwner == null || awaitedOwner.equals(owner))) {
        Map<String, Object> mark = RevertMarks.describeMark(key, /* field= */ null, owner);
        if (!allMarks.contains(mark)) {
          awaitedOwner = owner;
          newMarks.add(mark);
        }
      }
    }
    if (awaitedOwner == null) {
      return null;
    }
    RevertMarks marks = new RevertMarks(reader);
    marks.changeCounts(ValueNode.decode(MARKS, Values.fromJava(newMarks)), 1);
    SequencedMap<RecordKey, byte @Nullable []> effects = marks.getEffects();
    Seal seal = Seal.readFrom(reader, awaitedOwner).withRequest();
    effects.put(Seal.createKey(awaitedOwner), seal.encode());
    allMarks.addAll(newMarks);
    Map<String, byte[]> fields = MapValues.splitMap(callRecord);
    fields.put(MARKS, Values.fromJava(allMarks));
    effects.put(callKey, null);
    effects.put(
        new ScheduledCalls.Deadline(awaitedOwner, seal.requestedRound()).moveKey(callKey),
        MapValues.joinMap(fields));
    return effects;
  }

  /** Returns the effects that remove the marks of a call that ends. */
  Map<RecordKey, byte @Nullable []> removeMarks() {
    RevertMarks marks = new RevertMarks(reader);
    marks.changeCounts(storedMarks, -1);
    return marks.getEffects();
  }
}
