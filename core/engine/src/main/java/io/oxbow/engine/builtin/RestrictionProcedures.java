package io.oxbow.engine.builtin;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.IndexRecord;
import io.oxbow.engine.catalog.Restriction;
import io.oxbow.engine.catalog.Restrictions;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.record.ByteHashing;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.record.RecordReader;
import io.oxbow.engine.row.IndexEntries;
import io.oxbow.engine.schedule.Seal;
import io.oxbow.engine.value.InvalidFieldException;
import io.oxbow.engine.value.MapValues;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The built-in procedures with which a supervisor at headquarters changes {@link Restrictions}. */
public final class RestrictionProcedures {
  public static final String PLACE = "place_restriction";
  public static final String LIFT = "lift_restriction";

  /** Limits the encoded arguments of one call of {@link #PLACE}. */
  public static final int MAX_ARGUMENT_BYTES = 256 << 10;

  // Every node holds all restrictions on its heap.
  private static final int MAX_RESTRICTION_COUNT = 1000;
  private static final int MAX_TOTAL_BYTES = 8 << 20;

  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

  private RestrictionProcedures() {}

  abstract static class RestrictionProcedure extends BuiltInProcedure {
    RestrictionProcedure(String name, String parametersJson) {
      super(name, Role.SUPERVISOR, parametersJson);
    }

    @Override
    public final boolean changesCatalog() {
      return true;
    }

    /** Returns the deletions of the lifted restrictions that apply to no pending write. */
    static SequencedMap<RecordKey, byte @Nullable []> deleteObsoleteRecords(
        Catalog catalog, RecordReader reader) {
      Restrictions restrictions = catalog.getRestrictions();
      SequencedMap<RecordKey, byte @Nullable []> effects = new LinkedHashMap<>();
      long sealedCsn =
          catalog.getSites().stream()
              .map(SiteRecord::replicaSet)
              .distinct()
              .mapToLong(replicaSet -> Seal.readFrom(reader, replicaSet).sealedCsn())
              .min()
              .orElse(Restrictions.NOT_LIFTED - 1);
      for (Restriction restriction : restrictions.getAll()) {
        if (restrictions.getLiftedCsn(restriction) <= sealedCsn) {
          effects.put(Catalog.createKey(Restrictions.PLACED_PREFIX + restriction.id()), null);
          effects.put(Catalog.createKey(Restrictions.LIFTED_PREFIX + restriction.id()), null);
        }
      }
      return effects;
    }
  }

  /** Adds a selection to the restriction {@code name}. A repetition changes nothing. */
  static final class Place extends RestrictionProcedure {
    Place() {
      super(
          PLACE,
          """
          {"name": "name", "reason": {"type": "string", "min": 1, "max": 256},
           "keys": {"type": "list", "min": 1, "optional": true,
                    "items": {"type": "string", "min": 1, "max": %d}},
           "index": {"type": "name", "optional": true},
           "equals": {"type": "list", "min": 1, "items": "any", "optional": true}}
          """
              .formatted(RecordKey.MAX_KEY_BYTES));
    }

    @Override
    void checkArguments(Catalog catalog, Write write) {
      if (write.getArgsEnd() - write.getArgsStart() > MAX_ARGUMENT_BYTES) {
        throw new InvalidFieldException("args", "exceeds " + MAX_ARGUMENT_BYTES + " bytes");
      }
      ValueNode arguments = decodeArguments(write);
      if (!NAME.matcher(arguments.getField("name").getString()).matches()) {
        throw arguments.getField("name").createError("must match " + NAME);
      }
      boolean hasIndex = arguments.getField("index").isPresent();
      if (hasIndex == arguments.getField("keys").isPresent()
          || hasIndex != arguments.getField("equals").isPresent()) {
        throw arguments.createError("must have either keys, or index and equals");
      }
    }

    @Override
    public Execution execute(Catalog catalog, Write write, RecordReader reader) {
      ValueNode arguments = decodeArguments(write);
      Map<String, byte[]> fields = MapValues.splitMap(write.getArgs());
      fields.keySet().removeIf(field -> !arguments.getField(field).isPresent());
      List<String> keyPrefixes =
          arguments.getField("keys").getElements().stream().map(ValueNode::getString).toList();
      if (keyPrefixes.isEmpty()) {
        String indexName = arguments.getField("index").getString();
        IndexRecord index = catalog.getIndex(indexName);
        if (index == null || index.state() == IndexRecord.State.DROPPING) {
          return Execution.createConflict(
              Execution.UNKNOWN_INDEX,
              "index '" + indexName + "' is not registered",
              Map.of("index", indexName));
        }
        try {
          var _ =
              IndexEntries.createPrefix("", index, Objects.requireNonNull(fields.get("equals")));
        } catch (InvalidFieldException e) {
          throw e.withParent("args.equals");
        }
        fields.put("index", index.encodeRegistration());
        keyPrefixes = List.of(index.prefix());
      }
      for (String keyPrefix : keyPrefixes) {
        if (catalog.getGuards().stream().noneMatch(guard -> guard.coversKey(keyPrefix))) {
          return Execution.createConflict(
              "unguarded_key",
              "no registered guard has a prefix of '%s', so the restriction would have no effect"
                  .formatted(keyPrefix),
              Map.of("key", keyPrefix));
        }
      }
      return addRecord(
          catalog, arguments.getField("name").getString(), MapValues.joinMap(fields), reader);
    }

    private static Execution addRecord(
        Catalog catalog, String name, byte[] value, RecordReader reader) {
      Restrictions restrictions = catalog.getRestrictions();
      if (restrictions.listActive().stream()
          .anyMatch(each -> Arrays.equals(each.encoded(), value))) {
        return Execution.NO_CHANGE;
      }
      SequencedMap<RecordKey, byte @Nullable []> effects = deleteObsoleteRecords(catalog, reader);
      List<Restriction> kept =
          restrictions.getAll().stream()
              .filter(
                  each ->
                      !effects.containsKey(
                          Catalog.createKey(Restrictions.PLACED_PREFIX + each.id())))
              .toList();
      long byteCount = value.length + kept.stream().mapToLong(each -> each.encoded().length).sum();
      if (kept.size() >= MAX_RESTRICTION_COUNT || byteCount > MAX_TOTAL_BYTES) {
        return Execution.createConflict(
            "limit_exceeded",
            ("the catalog would exceed %d restrictions or %d bytes of them; a lifted restriction"
                    + " counts until every site has learned of its lifting")
                .formatted(MAX_RESTRICTION_COUNT, MAX_TOTAL_BYTES),
            Map.of());
      }
      // The id follows from the arguments, so a call that repeats a lost one has the same key.
      List<String> usedIds = restrictions.getAll().stream().map(Restriction::id).toList();
      long hash = ByteHashing.computeHash(value, 0, value.length);
      while (usedIds.contains(formatId(name, hash))) {
        hash++;
      }
      effects.put(Catalog.createKey(Restrictions.PLACED_PREFIX + formatId(name, hash)), value);
      return Execution.createSuccess(Outcome.APPLIED, null, effects);
    }

    private static String formatId(String name, long hash) {
      return name + "/" + HexFormat.of().toHexDigits(hash);
    }
  }

  /** Lifts all selections of the restriction {@code name}. */
  static final class Lift extends RestrictionProcedure {
    Lift() {
      super(LIFT, "{\"name\": \"name\"}");
    }

    @Override
    public Execution execute(Catalog catalog, Write write, RecordReader reader) {
      String name = decodeArguments(write).getField("name").getString();
      List<Restriction> selections =
          catalog.getRestrictions().listActive().stream()
              .filter(each -> each.name().equals(name))
              .toList();
      if (selections.isEmpty()) {
        return Execution.createConflict(
            "unknown_restriction",
            "no restriction named '" + name + "' is in force",
            Map.of("name", name));
      }
      SequencedMap<RecordKey, byte @Nullable []> effects = deleteObsoleteRecords(catalog, reader);
      for (Restriction selection : selections) {
        effects.put(
            Catalog.createKey(Restrictions.LIFTED_PREFIX + selection.id()),
            Restrictions.encodeLifting());
      }
      return Execution.createSuccess(Outcome.APPLIED, null, effects);
    }
  }
}
