package io.oxbow.engine.catalog;

import io.oxbow.engine.value.MapValues;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One committed call of {@code place_restriction}. It selects records of every partition, by key or
 * by the leading fields of an index. Several calls can share a name, and are lifted together.
 *
 * @param id the catalog's key without {@link Restrictions#PLACED_PREFIX}
 * @param keys empty if {@code index} is not null
 * @param index a copy of the index's definition, so that dropping the index changes nothing
 * @param values the encoded list of the leading fields' values, or null if {@code index} is
 * @param encoded the value of the catalog's record
 */
public record Restriction(
    String id,
    String name,
    String reason,
    long placedCsn,
    List<String> keys,
    @Nullable IndexRecord index,
    byte @Nullable [] values,
    byte[] encoded) {

  /** Decodes the value of a record that was written at {@code version}. */
  static Restriction decode(String id, byte[] value, long version) {
    ValueNode record = ValueNode.decode("restriction", value);
    Map<String, byte[]> fields = MapValues.splitMap(value);
    byte[] index = fields.get("index");
    return new Restriction(
        id,
        record.getField("name").getString(),
        record.getField("reason").getString(),
        version,
        record.getField("keys").getElements().stream().map(ValueNode::getString).toList(),
        index == null ? null : IndexRecord.decode(index, /* version= */ 0),
        fields.get("equals"),
        value);
  }

  /** Describes the restriction for a node's status, without its keys. */
  public Map<String, Object> describe() {
    Map<String, Object> fields =
        new TreeMap<>(Map.of("name", name, "reason", reason, "csn", placedCsn));
    if (index != null && values != null) {
      fields.put("id", id);
      fields.put("index", index.name());
      fields.put("fields", index.fields());
      fields.put("equals", Objects.requireNonNull(Values.toJava(values)));
    } else {
      fields.put("key_count", keys.size());
    }
    return fields;
  }

  /**
   * Returns the value of {@code find_restriction} for a record that {@code restrictions} select.
   */
  public static byte[] encodeDescription(List<Restriction> restrictions) {
    Restriction first = restrictions.getFirst();
    List<String> names = restrictions.stream().map(Restriction::name).distinct().toList();
    return Values.fromJava(Map.of("name", first.name(), "reason", first.reason(), "names", names));
  }
}
