package io.oxbow.engine.transaction;

import io.oxbow.engine.expression.Frame;
import io.oxbow.engine.procedure.PinnedVariable;
import io.oxbow.engine.procedure.Procedure;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.MapValues;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteFeature;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The records that one execution's range reads returned. Values have no provenance in a frame, so
 * it infers from the execution's effects and result which of them were selected.
 */
public final class RangeCandidates {
  /** A part of a key that can be a name has at most this many words. */
  private static final int MAX_NAME_WORD_COUNT = 8;

  /** Each costs one more execution. */
  private static final int MAX_PINNED_VARIABLE_COUNT = 4;

  /** {@code value} is a reference into the frame. */
  private record Candidate(String id, int value) {}

  private final Frame frame;
  private final SequencedMap<RecordKey, Candidate> candidates = new LinkedHashMap<>();
  private boolean isTruncated;

  RangeCandidates(Frame frame) {
    this.frame = frame;
  }

  void reset() {
    if (!candidates.isEmpty()) {
      candidates.clear();
    }
    isTruncated = false;
  }

  void addRecord(RecordKey key, String id, int value) {
    candidates.putIfAbsent(key, new Candidate(id, value));
  }

  /** Notes that a range read has reached its limit. */
  void markTruncated() {
    isTruncated = true;
  }

  /**
   * Returns what {@code execution} of {@code write} selected, or null if it failed or had no
   * candidate. That is the records which it changes; or else those with a name in a changed key; or
   * else those with a name in its result; or else the changed keys that {@code procedure} computes
   * from them.
   */
  public @Nullable RangeChoice findChoice(Write write, Procedure procedure, Execution execution) {
    if (candidates.isEmpty() || !execution.isSuccess()) {
      return null;
    }
    Set<RecordKey> changedKeys = execution.copyEffects().keySet();
    SequencedSet<RecordKey> keys = selectKeys(changedKeys::contains);
    if (keys.isEmpty() && !changedKeys.isEmpty()) {
      Map<RecordKey, Set<String>> namesByKey = listNames(write);
      Set<String> keyParts = new HashSet<>();
      changedKeys.forEach(key -> addKeyParts(key.getKey(), keyParts));
      keys = selectKeys(key -> hasAny(namesByKey.get(key), keyParts));
      if (keys.isEmpty()) {
        Set<String> results = new HashSet<>();
        listScalars(execution.getResult()).forEach(value -> results.add(String.valueOf(value)));
        keys = selectKeys(key -> hasAny(namesByKey.get(key), results));
      }
    }
    SequencedSet<RecordKey> derivedKeys = new LinkedHashSet<>();
    if (keys.isEmpty() && write.hasFeature(WriteFeature.DERIVED_CHOICES)) {
      changedKeys.stream()
          .filter(key -> procedure.mayDeriveKey(key.getKey()))
          .forEach(derivedKeys::add);
      keys = selectKeys(_ -> !derivedKeys.isEmpty());
    }
    return new RangeChoice(
        keys,
        !isTruncated && keys.size() == candidates.size(),
        derivedKeys,
        /* createdKeys= */ new LinkedHashSet<>());
  }

  /**
   * Returns the variables of the current execution of {@code procedure} that hold nothing but one
   * record of {@code choice}, or a list of them: as the range read returned it, or its id, key or
   * value.
   */
  public List<PinnedVariable> listSelectingVariables(Procedure procedure, RangeChoice choice) {
    Set<ByteBuffer> forms = new HashSet<>();
    candidates.forEach(
        (key, candidate) -> {
          if (choice.keys().contains(key)) {
            Map<String, byte[]> fields =
                Map.of(
                    "id", Values.fromJava(candidate.id()),
                    "key", Values.fromJava(key.getKey()),
                    "value", frame.copyValue(candidate.value()));
            fields.values().forEach(field -> forms.add(ByteBuffer.wrap(field)));
            forms.add(ByteBuffer.wrap(MapValues.joinMap(fields)));
          }
        });
    return procedure.listPinnableSlots().stream()
        .map(slot -> new PinnedVariable(slot, frame.copyValue(frame.getSlot(slot))))
        .filter(variable -> hasOnlyForms(variable.value(), forms, choice))
        .toList();
  }

  /**
   * Returns the first selecting variables of the current execution that select as many records in
   * {@code completeVariables}, those of the execution on the true range. A list of another length
   * would falsify a count.
   */
  public List<PinnedVariable> listVariablesToPin(
      Procedure procedure, RangeChoice choice, List<PinnedVariable> completeVariables) {
    return listSelectingVariables(procedure, choice).stream()
        .filter(
            variable ->
                completeVariables.stream()
                    .anyMatch(
                        complete ->
                            complete.slot() == variable.slot()
                                && countRecords(complete) == countRecords(variable)))
        .limit(MAX_PINNED_VARIABLE_COUNT)
        .toList();
  }

  private static int countRecords(PinnedVariable variable) {
    return Values.toJava(variable.value()) instanceof List<?> elements ? elements.size() : 1;
  }

  private static boolean hasOnlyForms(byte[] value, Set<ByteBuffer> forms, RangeChoice choice) {
    // A choice with derived keys has the whole range, whose list is no selection.
    return forms.contains(ByteBuffer.wrap(value))
        || (choice.derivedKeys().isEmpty()
            && Values.toJava(value) instanceof List<?> elements
            && elements.stream()
                .allMatch(element -> forms.contains(ByteBuffer.wrap(Values.fromJava(element)))));
  }

  /**
   * Returns whether {@code restricted}, the current execution, which saw only {@code choice} of its
   * range, differs from {@code complete} by nothing but the selected records. Otherwise it depends
   * on the hidden ones, as a count does.
   */
  public boolean differsOnlyByChoice(Execution restricted, RangeChoice choice, Execution complete) {
    Set<Object> chosenValues = new HashSet<>();
    candidates.forEach(
        (key, candidate) -> {
          if (choice.keys().contains(key)) {
            chosenValues.addAll(List.of(candidate.id(), key.getKey()));
            chosenValues.addAll(listScalars(frame.copyValue(candidate.value())));
          }
        });
    Map<RecordKey, byte @Nullable []> completeEffects = complete.copyEffects();
    for (int index = 0; index < restricted.getEffectCount(); index++) {
      RecordKey key = restricted.getEffectKey(index);
      if (completeEffects.containsKey(key) && !choice.keys().contains(key)) {
        Set<Object> newValues = listScalars(restricted.getEffectValue(index));
        newValues.removeAll(listScalars(completeEffects.get(key)));
        if (!chosenValues.containsAll(newValues)) {
          return false;
        }
      }
    }
    return restricted.getEffectCount() == complete.getEffectCount();
  }

  private SequencedSet<RecordKey> selectKeys(Predicate<RecordKey> isSelected) {
    SequencedSet<RecordKey> keys = new LinkedHashSet<>(candidates.keySet());
    keys.removeIf(isSelected.negate());
    return keys;
  }

  /** A record's names are its id, its key, and each text that no other and no argument has. */
  private Map<RecordKey, Set<String>> listNames(Write write) {
    Map<Object, List<RecordKey>> keysByValue = new HashMap<>();
    Map<RecordKey, Set<String>> namesByKey = new HashMap<>();
    candidates.forEach(
        (key, candidate) -> {
          namesByKey.put(key, new HashSet<>(List.of(candidate.id(), key.getKey())));
          for (Object value : listScalars(frame.copyValue(candidate.value()))) {
            keysByValue.computeIfAbsent(value, _ -> new ArrayList<>()).add(key);
          }
        });
    keysByValue.keySet().removeAll(listScalars(write.getArgs()));
    keysByValue.forEach(
        (value, keys) -> {
          if (value instanceof String text && keys.size() == 1) {
            namesByKey.computeIfAbsent(keys.getFirst(), _ -> new HashSet<>()).add(text);
          }
        });
    return namesByKey;
  }

  private static boolean hasAny(@Nullable Set<String> names, Set<String> texts) {
    return names != null && names.stream().anyMatch(texts::contains);
  }

  /** Adds the runs of words of {@code key}, such as {@code P-7} of {@code use/P-7/2027}. */
  private static void addKeyParts(String key, Set<String> parts) {
    List<Integer> separatorIndexes = new ArrayList<>(List.of(-1));
    for (int index = 0; index <= key.length(); index++) {
      if (index == key.length() || isSeparator(key.charAt(index))) {
        int count = separatorIndexes.size();
        for (int start :
            separatorIndexes.subList(Math.max(0, count - MAX_NAME_WORD_COUNT), count)) {
          parts.add(key.substring(start + 1, index));
        }
        separatorIndexes.add(index);
      }
    }
    parts.add(key.substring(key.indexOf('/') + 1));
  }

  /** Only ASCII counts, since the classes of other characters depend on the JDK release. */
  private static boolean isSeparator(char character) {
    return character < 0x80 && !Character.isLetterOrDigit(character);
  }

  private static Set<Object> listScalars(byte @Nullable [] encoded) {
    Set<Object> scalars = new HashSet<>();
    addScalars(encoded == null ? null : Values.toJava(encoded), scalars);
    return scalars;
  }

  private static void addScalars(@Nullable Object value, Set<Object> scalars) {
    if (value instanceof Map<?, ?> map) {
      addScalars(map.values(), scalars);
    } else if (value instanceof Collection<?> elements) {
      elements.forEach(element -> addScalars(element, scalars));
    } else if (value != null) {
      scalars.add(value);
    }
  }
}
