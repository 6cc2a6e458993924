package io.oxbow.server.transport;

import io.oxbow.server.config.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds a topology's nodes by name. Every link is checked periodically, so a linear search would
 * cost a member time in proportion to the square of the fleet's size. Thread-safe.
 */
final class NodeIndex {
  private record Snapshot(List<Topology.Node> nodes, Map<String, Topology.Node> nodesByName) {}

  private volatile Snapshot snapshot = new Snapshot(List.of(), Map.of());

  @SuppressWarnings("ReferenceEquality") // A reloaded topology is another instance.
  Topology.@Nullable Node findNode(Topology topology, String name) {
    Snapshot current = snapshot;
    if (current.nodes() != topology.nodes()) {
      Map<String, Topology.Node> nodesByName = HashMap.newHashMap(topology.nodes().size());
      topology.nodes().forEach(node -> nodesByName.put(node.name(), node));
      current = new Snapshot(topology.nodes(), nodesByName);
      snapshot = current;
    }
    return current.nodesByName().get(name);
  }
}
