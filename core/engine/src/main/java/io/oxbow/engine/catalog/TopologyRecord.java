package io.oxbow.engine.catalog;

import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import java.util.Map;
import java.util.TreeMap;

/**
 * The {@link Catalog}'s description of the topology as a whole.
 *
 * @param revision grows with every change of a site or a host; 0 before the first
 * @param hosts each node's host in the last topology file that was applied. No node connects by it:
 *     it makes moving or removing any node, a commit node included, a change of the revision
 */
public record TopologyRecord(long revision, Map<String, String> hosts) {
  static final TopologyRecord EMPTY = new TopologyRecord(0, Map.of());

  byte[] encode() {
    return Values.fromJava(Map.of("revision", revision, "hosts", hosts));
  }

  /** Reads the catalog record, or the same fields of the arguments of {@code apply_topology}. */
  public static TopologyRecord decode(ValueNode fields) {
    Map<String, String> hosts = new TreeMap<>();
    fields.getField("hosts").getFields().forEach((node, host) -> hosts.put(node, host.getString()));
    return new TopologyRecord(fields.getField("revision").getLong(0, Long.MAX_VALUE), hosts);
  }
}
