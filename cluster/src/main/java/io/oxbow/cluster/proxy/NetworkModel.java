package io.oxbow.cluster.proxy;

import io.netty.util.NetUtil;
import io.oxbow.cluster.UplinkTraffic;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The modelled network: an interface for each node and an uplink for each site. Thread-safe. */
final class NetworkModel {
  private record Boundary(Hop egress, Hop ingress) {}

  private final Map<String, Boundary> boundariesByName = new HashMap<>();
  private final Map<String, ProxyRoute> routesByAuthority = new HashMap<>();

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
      return new NetworkPath(List.of(first, last));
    }
    Hop uplink = getBoundary(source.site()).egress();
    Hop downlink = getBoundary(destination.site()).ingress();
    return new NetworkPath(List.of(first, uplink, downlink, last));
  }

  void applyChange(ConditionChange change) {
    if (Objects.requireNonNullElse(change.bitsPerSecond(), 0L) < 0
        || Objects.requireNonNullElse(change.roundTripMicros(), 0L) < 0) {
      throw new IllegalArgumentException("a rate or round trip must not be negative: " + change);
    }
    List<Boundary> boundaries = change.targets().stream().map(this::getBoundary).toList();
    long nowNanos = System.nanoTime();
    for (Boundary boundary : boundaries) {
      boundary.egress().applyChange(change, nowNanos);
      boundary.ingress().applyChange(change, nowNanos);
    }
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
