package io.oxbow.testkit;

import io.oxbow.runtime.Channel;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.Link;
import io.oxbow.runtime.LinkListener;
import io.oxbow.runtime.Network;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The listeners and the open link ends of one process. */
final class SimulatedSockets implements Network {
  private final Simulation simulation;
  private final SimulatedNode node;
  private final Map<Channel, Binding> listeners = new EnumMap<>(Channel.class);
  private final List<SimulatedLink> links = new ArrayList<>();
  private boolean aborted;

  SimulatedSockets(Simulation simulation, SimulatedNode node) {
    this.simulation = simulation;
    this.node = node;
  }

  @Override
  public void listen(Channel channel, EventLoop loop, LinkListener listener) {
    listeners.put(channel, new Binding(this, loop, listener));
  }

  @Override
  public Link connect(String nodeName, Channel channel, EventLoop loop, LinkListener listener) {
    SimulatedLink link = new SimulatedLink(simulation, node.getName(), nodeName, channel);
    link.bindTo(new Binding(this, loop, listener));
    if (aborted || !simulation.hasNode(nodeName)) {
      link.abort();
    } else {
      link.startHandshake();
    }
    return link;
  }

  @Nullable Binding getListener(Channel channel) {
    return listeners.get(channel);
  }

  void addLink(SimulatedLink link) {
    links.add(link);
  }

  void removeLink(SimulatedLink link) {
    links.remove(link);
  }

  void resetLinks(String peerName) {
    for (SimulatedLink link : List.copyOf(links)) {
      if (link.getPeerName().equals(peerName)) {
        link.abort();
      }
    }
  }

  /** Ends every link. Only a machine that stays up can tell the other ends. */
  void abortLinks(boolean machineStaysUp) {
    aborted = true;
    for (SimulatedLink link : List.copyOf(links)) {
      link.abort();
      if (machineStaysUp) {
        link.sendClose();
      }
    }
  }

  /** Where a link's events go. */
  record Binding(SimulatedSockets sockets, EventLoop loop, LinkListener listener) {}
}
