package io.oxbow.cluster.proxy;

import io.netty.util.NetUtil;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The modelled network: an interface for each node and an uplink for each site. Thread-safe. */
final class NetworkModel {
  private record Boundary(Hop egress, Hop ingress) {}

  private record NodePair(ProxyRoute source, ProxyRoute destination) {}

  private final Map<String, Boundary> boundariesByName = new HashMap<>();
  private final Map<String, ProxyRoute> routesByAuthority = new HashMap<>();
  private final Map<NodePair, Hop> hopsByPair = new ConcurrentHashMap<>();

  NetworkModel(List<ProxyRoute> routes) {
    for (ProxyRoute route : routes) {
      routesByAuthority.put(NetUtil.toSocketAddressString(route.host(), route.linkPort()), route);
      boundariesByName.put(route.name(), new Boundary(new Hop(), new Hop()));
      boundariesByName.putIfAbsent(route.site(), new Boundary(new Hop(), new Hop()));
    }
  }

  @Nullable ProxyRoute findRoute(String authority) {
    return routesByAuthority.get(authority);
  }

  NetworkPath createPath(ProxyRoute source, ProxyRoute destination) {
    Hop first = getBoundary(source.name()).egress();
    Hop last = getBoundary(destination.name()).ingress();
    if (source.site().equals(destination.site())) {
      return new NetworkPath(List.of(first, getPairHop(source, destination), last));
    }
    Hop uplink = getBoundary(source.site()).egress();
    Hop downlink = getBoundary(destination.site()).ingress();
    return new NetworkPath(List.of(first, uplink, getPairHop(source, destination), downlink, last));
  }

  void applyChange(ConditionChange change) {
    if (Objects.requireNonNullElse(change.bitsPerSecond(), 0L) < 0
        || Objects.requireNonNullElse(change.roundTripMicros(), 0L) < 0) {
      throw new IllegalArgumentException("a rate or round trip must not be negative: " + change);
    }
    long nowNanos = System.nanoTime();
    for (Boundary boundary : selectBoundaries(change)) {
      if (change.direction() != ConditionChange.Direction.IN) {
        boundary.egress().applyChange(change, nowNanos);
      }
      if (change.direction() != ConditionChange.Direction.OUT) {
        boundary.ingress().applyChange(change, nowNanos);
      }
    }
  }

  /** Healing a target also heals its links to particular peers. */
  private List<Boundary> selectBoundaries(ConditionChange change) {
    List<Boundary> boundaries = new ArrayList<>();
    Set<ProxyRoute> targets = selectRoutes(change.targets());
    if (change.peers() != null) {
      for (ProxyRoute peer : selectRoutes(change.peers())) {
        targets.forEach(target -> boundaries.add(getPairBoundary(target, peer)));
      }
      return boundaries;
    }
    change.targets().forEach(target -> boundaries.add(getBoundary(target)));
    if (Boolean.FALSE.equals(change.cut())) {
      for (NodePair pair : hopsByPair.keySet()) {
        if (targets.contains(pair.source())) {
          boundaries.add(getPairBoundary(pair.source(), pair.destination()));
        }
      }
    }
    return boundaries;
  }

  private Set<ProxyRoute> selectRoutes(List<String> names) {
    Set<ProxyRoute> routes = new HashSet<>(routesByAuthority.values());
    routes.removeIf(route -> !names.contains(route.name()) && !names.contains(route.site()));
    return routes;
  }

  private Boundary getPairBoundary(ProxyRoute target, ProxyRoute peer) {
    return new Boundary(getPairHop(target, peer), getPairHop(peer, target));
  }

  private Hop getPairHop(ProxyRoute source, ProxyRoute destination) {
    return hopsByPair.computeIfAbsent(new NodePair(source, destination), _ -> new Hop());
  }

  Map<String, UplinkTraffic> getUplinkTraffic() {
    Map<String, UplinkTraffic> traffic = new TreeMap<>();
    for (ProxyRoute route : routesByAuthority.values()) {
      Boundary uplink = getBoundary(route.site());
      traffic.put(
          route.site(),
          new UplinkTraffic(uplink.egress().getByteCount(), uplink.ingress().getByteCount()));
    }
    return traffic;
  }

  private Boundary getBoundary(String name) {
    Boundary boundary = boundariesByName.get(name);
    if (boundary == null) {
      throw new IllegalArgumentException("no node or site is named " + name);
    }
    return boundary;
  }
}
