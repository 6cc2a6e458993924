package io.oxbow.testkit;

import static io.oxbow.testkit.Simulation.NANOS_PER_MILLI;

import io.oxbow.runtime.Channel;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The conditions between nodes. Links behave as TCP does: a cut stalls them silently, and they go
 * on in order when it heals, unless an end has closed them meanwhile.
 */
public final class SimulatedNetwork {
  private static final long DEFAULT_DELAY_NANOS = 100_000;
  private static final long MAX_RETRANSMISSION_NANOS = 200 * NANOS_PER_MILLI;

  private final Simulation simulation;
  private final SplittableRandom random;
  private final Map<List<String>, Route> routes = new LinkedHashMap<>();
  private final Map<Channel, MessageInterceptor> interceptors = new EnumMap<>(Channel.class);

  SimulatedNetwork(Simulation simulation, SplittableRandom random) {
    this.simulation = simulation;
    this.random = random;
  }

  /** Silently drops the traffic between two nodes. */
  public void cut(String first, String second) {
    cutOneWay(first, second);
    cutOneWay(second, first);
  }

  public void cutOneWay(String source, String target) {
    getRoute(source, target).cut = true;
  }

  /** Cuts {@code nodeNames} off from all other nodes, but not from one another. */
  public void isolate(List<String> nodeNames) {
    for (SimulatedNode other : simulation.getNodes()) {
      if (!nodeNames.contains(other.getName())) {
        nodeNames.forEach(name -> cut(name, other.getName()));
      }
    }
  }

  public void heal(String first, String second) {
    getRoute(first, second).heal();
    getRoute(second, first).heal();
  }

  /** Ends all cuts. Delays and bandwidth limits stay. */
  public void healAll() {
    routes.values().forEach(Route::heal);
  }

  /** Sets the one-way delay between two nodes, in both directions. Up to a tenth is added. */
  public void setDelayMillis(String first, String second, long delayMillis) {
    long delayNanos = Math.max(DEFAULT_DELAY_NANOS, delayMillis * NANOS_PER_MILLI);
    getRoute(first, second).delayNanos = delayNanos;
    getRoute(second, first).delayNanos = delayNanos;
  }

  /**
   * Limits each direction of each link between two nodes. A {@code bytesPerSecond} of 0 removes the
   * limit, also for queued packets.
   */
  public void setBandwidth(String first, String second, long bytesPerSecond) {
    setBandwidthOneWay(first, second, bytesPerSecond);
    setBandwidthOneWay(second, first, bytesPerSecond);
  }

  public void setBandwidthOneWay(String source, String target, long bytesPerSecond) {
    getRoute(source, target).setBandwidth(bytesPerSecond, null);
  }

  /**
   * Makes all links between {@code site} and other sites share one first-in, first-out queue in
   * each direction, as at a router. A {@code bytesPerSecond} of 0 removes the queues.
   */
  public void setUplinkBandwidth(String site, long bytesPerSecond) {
    Transmitter outbound = new Transmitter();
    Transmitter inbound = new Transmitter();
    for (SimulatedNode inside : simulation.getNodes()) {
      for (SimulatedNode outside : simulation.getNodes()) {
        if (inside.getSite().equals(site) && !outside.getSite().equals(site)) {
          getRoute(inside.getName(), outside.getName()).setBandwidth(bytesPerSecond, outbound);
          getRoute(outside.getName(), inside.getName()).setBandwidth(bytesPerSecond, inbound);
        }
      }
    }
  }

  /** Closes the links between two nodes at both ends, losing the messages in flight. */
  public void resetLinks(String first, String second) {
    resetLinkEnds(first, second);
    resetLinkEnds(second, first);
  }

  /** Returns the bytes of all messages that {@code source} has sent to {@code target}. */
  public long getSentBytes(String source, String target) {
    return getRoute(source, target).sentBytes;
  }

  /**
   * Passes all later messages of {@code channel} to {@code interceptor}, in place of sending them.
   */
  public void interceptMessages(Channel channel, MessageInterceptor interceptor) {
    interceptors.put(channel, interceptor);
  }

  MessageInterceptor getInterceptor(Channel channel) {
    return interceptors.getOrDefault(channel, (message, send) -> send.accept(message));
  }

  Route getRoute(String source, String target) {
    return routes.computeIfAbsent(List.of(source, target), _ -> new Route());
  }

  private void resetLinkEnds(String nodeName, String peerName) {
    SimulatedProcess process = simulation.getNode(nodeName).getProcess();
    if (process != null) {
      process.getSockets().resetLinks(peerName);
    }
  }

  /** One direction between two nodes. */
  final class Route {
    private final List<Runnable> retransmissions = new ArrayList<>();
    private final Set<SimulatedLink> throttledLinks = new LinkedHashSet<>();
    private @Nullable Transmitter sharedTransmitter;
    private boolean cut;
    private long delayNanos = DEFAULT_DELAY_NANOS;
    private long bytesPerSecond;
    private long sentBytes;

    boolean isCut() {
      return cut;
    }

    long getDelayMillis() {
      return delayNanos / NANOS_PER_MILLI;
    }

    long drawDelayNanos() {
      return delayNanos + random.nextLong(delayNanos / 10);
    }

    /** Counts a message, and returns the time that it occupies the link. */
    long recordMessage(int byteCount) {
      sentBytes += byteCount;
      return bytesPerSecond == 0 ? 0 : byteCount * 1_000_000_000L / bytesPerSecond;
    }

    void runAfterHeal(Runnable retransmission) {
      retransmissions.add(retransmission);
    }

    void addThrottledLink(SimulatedLink link) {
      throttledLinks.add(link);
    }

    /** Returns the transmitter that the route's links share, or else {@code own}. */
    Transmitter selectTransmitter(Transmitter own) {
      return sharedTransmitter == null ? own : sharedTransmitter;
    }

    private void setBandwidth(long newBytesPerSecond, @Nullable Transmitter shared) {
      sharedTransmitter = newBytesPerSecond == 0 ? null : shared;
      bytesPerSecond = newBytesPerSecond;
      if (newBytesPerSecond == 0) {
        throttledLinks.forEach(SimulatedLink::removeTransmissionDelays);
        throttledLinks.clear();
      }
    }

    private void heal() {
      cut = false;
      for (Runnable retransmission : retransmissions) {
        simulation.scheduleNanos(random.nextLong(MAX_RETRANSMISSION_NANOS), retransmission);
      }
      retransmissions.clear();
    }
  }

  /** Sends one packet at a time. */
  static final class Transmitter {
    private long busyUntilNanos;

    /** Returns the time at which a packet that is queued at {@code nowNanos} has been sent. */
    long addPacket(long nowNanos, long transmissionNanos) {
      busyUntilNanos = Math.max(busyUntilNanos, nowNanos) + transmissionNanos;
      return busyUntilNanos;
    }
  }
}
