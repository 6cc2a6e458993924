package io.oxbow.engine.transaction;

import io.oxbow.engine.catalog.Guard;
import io.oxbow.engine.catalog.IndexRecord;
import io.oxbow.engine.catalog.Restriction;
import io.oxbow.engine.catalog.Restrictions;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.row.IndexEntries;
import io.oxbow.engine.value.Encoding;
import io.oxbow.engine.value.MapValues;
import io.oxbow.engine.value.Values;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds the restrictions that select a record. An instance belongs to one thread. */
public final class RestrictionMatcher {
  private static final RecordKey EMPTY_KEY = RecordKey.of("", "");

  /** Lists the ids of restrictions that select its record, whatever the other fields are. */
  public static final String RETAINED_FIELD = "retained_restrictions";

  private static final byte[] ENCODED_RETAINED_FIELD = Values.fromJava(RETAINED_FIELD);

  /** {@code entryPrefix} starts the index entry that a selected record has under an empty key. */
  private record ValueSelector(RecordKey entryPrefix, Restriction restriction) {}

  /** The selectors whose indexes have one definition, which is evaluated once for a record. */
  private record IndexGroup(IndexRecord index, List<ValueSelector> selectors) {}

  private final IndexMaintainer evaluator = new IndexMaintainer();
  private final Map<List<?>, IndexGroup> groupsByDefinition = new LinkedHashMap<>();
  private @Nullable Restrictions groupedRestrictions;

  /**
   * Returns the restrictions in force at {@code csn} that select {@code key} with the whole {@code
   * record}.
   */
  public static List<Restriction> listActive(
      Restrictions restrictions, RecordKey key, byte[] record, long csn) {
    return restrictions.isEmpty() || key.isInternal()
        ? List.of()
        : new RestrictionMatcher()
                .listSelecting(restrictions, key.getKey(), record, /* includesRetained= */ true)
                .stream()
                .filter(each -> each.placedCsn() <= csn && csn < restrictions.getLiftedCsn(each))
                .toList();
  }

  long getTotalCostSteps() {
    return evaluator.getTotalCostSteps();
  }

  /**
   * Returns the restrictions, lifted ones included, that select the record {@code key} with {@code
   * row}. Throws {@code BodyRequiredException} if {@code row} is a head that does not decide that.
   *
   * @param includesRetained whether to read the field {@code retained_restrictions}
   */
  List<Restriction> listSelecting(
      Restrictions restrictions, String key, byte[] row, boolean includesRetained) {
    if (!restrictions.equals(groupedRestrictions)) {
      groupSelectors(restrictions);
    }
    List<Restriction> selecting = restrictions.listByKey(key);
    for (IndexGroup group : groupsByDefinition.values()) {
      if (!key.startsWith(group.index().prefix())) {
        continue;
      }
      RecordKey entry = evaluator.evaluateFields(group.index(), EMPTY_KEY, row);
      List<?> retainedIds = includesRetained ? listRetainedIds(row) : List.of();
      for (ValueSelector selector : group.selectors()) {
        if ((entry != null && entry.startsWith(selector.entryPrefix()))
            || retainedIds.contains(selector.restriction().id())) {
          selecting = new ArrayList<>(selecting);
          selecting.add(selector.restriction());
        }
      }
    }
    return selecting;
  }

  /**
   * Returns the whole {@code record}, changed if necessary so that {@code restriction} selects it.
   */
  byte[] retainRestriction(
      Restrictions restrictions, Restriction restriction, String key, byte[] record) {
    if (listSelecting(restrictions, key, record, /* includesRetained= */ true).stream()
        .anyMatch(each -> each.id().equals(restriction.id()))) {
      return record;
    }
    List<Object> ids = new ArrayList<>(listRetainedIds(record));
    ids.add(restriction.id());
    Map<String, byte[]> fields = MapValues.splitMap(record);
    fields.put(RETAINED_FIELD, Values.fromJava(ids));
    return MapValues.joinMap(fields);
  }

  private static List<?> listRetainedIds(byte[] row) {
    byte[] ids = Guard.findField(row, 0, ENCODED_RETAINED_FIELD, Encoding.LIST);
    return ids == null ? List.of() : (List<?>) Objects.requireNonNull(Values.toJava(ids));
  }

  private void groupSelectors(Restrictions restrictions) {
    groupedRestrictions = restrictions;
    groupsByDefinition.clear();
    for (Restriction restriction : restrictions.getAll()) {
      IndexRecord index = restriction.index();
      byte[] values = restriction.values();
      if (index != null && values != null) {
        groupsByDefinition
            .computeIfAbsent(
                List.of(index.prefix(), index.fields()),
                _ -> new IndexGroup(index, new ArrayList<>()))
            .selectors()
            .add(new ValueSelector(IndexEntries.createPrefix("", index, values), restriction));
      }
    }
  }
}
