package io.oxbow.engine.catalog;

import io.oxbow.engine.procedure.Procedure;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.MapValues;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/**
 * A secondary index in the {@link Catalog}. {@code IndexEntries} describes its rows.
 *
 * @param id the CSN of its registration, so an index that reuses a name has other entries
 * @param prefix the index covers the records of every partition whose keys start with this
 * @param fields the source of the expressions over {@code value}
 * @param program computes the list of the fields' values from the argument {@code value}
 * @param encoded the value of the catalog's record
 */
public record IndexRecord(
    String name,
    long id,
    State state,
    String prefix,
    List<String> fields,
    Procedure program,
    byte[] encoded) {
  /** The catalog's key of an index is this prefix and its name. */
  public static final String KEY_PREFIX = "index/";

  /** Moves from BUILDING to READY, and from either to DROPPING, which ends with the record. */
  public enum State {
    /** Writes maintain their records' entries, and {@code IndexStep}s add the others. */
    BUILDING,
    READY,
    /** Writes ignore the index, and {@code IndexStep}s delete its entries. */
    DROPPING;

    public String getCode() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public static RecordKey createKey(String name) {
    return Catalog.createKey(KEY_PREFIX + name);
  }

  /** Decodes the value of a record that was written at {@code version}. */
  public static IndexRecord decode(byte[] value, long version) {
    ValueNode record = ValueNode.decode("index", value);
    return new IndexRecord(
        record.getField("name").getString(),
        Catalog.decodeCsn(record.getField("id"), version),
        State.valueOf(record.getField("state").getString().toUpperCase(Locale.ROOT)),
        record.getField("prefix").getString(),
        record.getField("fields").getElements().stream().map(ValueNode::getString).toList(),
        Procedure.link(Values.fromJava(record.getField("program").value())),
        value);
  }

  /** Returns the value of a new index's record. */
  public static byte[] encodeRegistration(
      String name, String prefix, List<String> fields, byte[] program) {
    return Values.fromJava(
        Map.of(
            "name",
            name,
            "id",
            Catalog.OWN_CSN,
            "state",
            State.BUILDING.getCode(),
            "prefix",
            prefix,
            "fields",
            fields,
            "program",
            Values.toJavaMap(program)));
  }

  /** Returns the value of the record of a new index with this definition. */
  public byte[] encodeRegistration() {
    byte[] linked = Objects.requireNonNull(MapValues.splitMap(encoded).get("program"));
    return encodeRegistration(name, prefix, fields, linked);
  }

  public byte[] encodeDrop() {
    return encodeWithState(State.DROPPING);
  }

  public boolean hasDefinition(String otherPrefix, List<String> otherFields) {
    return prefix.equals(otherPrefix) && fields.equals(otherFields);
  }

  /** Returns the execution that stores this record. */
  public Execution createUpdate() {
    return Execution.createApplied(null, createKey(name), encoded);
  }

  public byte[] encodeWithState(State newState) {
    Map<String, byte[]> values = MapValues.splitMap(encoded);
    values.put("id", Values.fromJava(id));
    values.put("state", Values.fromJava(newState.getCode()));
    return MapValues.joinMap(values);
  }
}
