package io.oxbow.consensus;

import io.oxbow.runtime.Channel;
import io.oxbow.runtime.EventLoop;
import io.oxbow.runtime.Link;
import io.oxbow.runtime.LinkActivity;
import io.oxbow.runtime.LinkListener;
import io.oxbow.runtime.MalformedDataException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Links of one channel to other commit nodes, with heartbeats and reconnection. A message goes over
 * the link that this node dialed or else over one that it accepted, so a node can answer a peer
 * that it does not know yet. Messages may be lost. Owned by the loop that it is given.
 */
final class GroupLinks implements LinkListener {
  private static final Logger LOG = LoggerFactory.getLogger(GroupLinks.class);
  private static final String COMMIT_SITE = "hq";
  private static final byte[] HEARTBEAT = new byte[0];
  private static final int MAX_SILENT_TICKS = 2 * MemberContext.HEARTBEATS_PER_LEADER_TIMEOUT;
  private static final int MAX_RECONNECT_DELAY_TICKS = 3;

  /** Above this, a link whose peer does not read is closed. It exceeds every sender's window. */
  private static final long MAX_QUEUED_BYTES = 4L * Link.MAX_MESSAGE_BYTES;

  private static final class Connection {
    final Link link;
    final String peer;
    final boolean dialed;
    final LinkActivity activity;
    boolean open;

    Connection(Link link, String peer, boolean dialed) {
      this.link = link;
      this.peer = peer;
      this.dialed = dialed;
      this.activity = new LinkActivity(link, HEARTBEAT);
    }
  }

  private final MemberContext context;
  private final Channel channel;
  private final EventLoop loop;
  private final BiConsumer<String, byte[]> receiver;
  private final Map<Link, Connection> connections = new LinkedHashMap<>();
  private final Map<String, Long> reconnectTicks = new HashMap<>();
  private final Map<String, Long> receivedBytesByPeer = new HashMap<>();
  private final SortedSet<String> targets = new TreeSet<>();
  private long tickCount;
  private boolean closed;

  /**
   * Creates the links, which do nothing before {@link #start}.
   *
   * @param receiver gets the peer and the message; a MalformedDataException closes the link
   */
  GroupLinks(
      MemberContext context, Channel channel, EventLoop loop, BiConsumer<String, byte[]> receiver) {
    this.context = context;
    this.channel = channel;
    this.loop = loop;
    this.receiver = receiver;
  }

  void start() {
    context.environment().getNetwork().listen(channel, loop, this);
    runTick();
  }

  /** Sets the peers to keep dialing. */
  void setTargets(Collection<String> peers) {
    targets.clear();
    targets.addAll(peers);
    targets.remove(context.name());
    dialTargets();
  }

  SortedSet<String> getConnectedPeers() {
    SortedSet<String> peers = new TreeSet<>();
    for (Connection connection : connections.values()) {
      if (connection.open) {
        peers.add(connection.peer);
      }
    }
    return peers;
  }

  boolean isConnected(String peer) {
    return findConnection(peer) != null;
  }

  /** Returns whether an incomplete message from {@code peer} grew during the last tick. */
  boolean isReceiving(String peer) {
    return connections.values().stream()
        .anyMatch(connection -> connection.activity.isReceiving() && connection.peer.equals(peer));
  }

  /** Returns the bytes that have arrived from {@code peer}, with those of incomplete messages. */
  long getReceivedBytes(String peer) {
    return receivedBytesByPeer.getOrDefault(peer, 0L)
        + connections.values().stream()
            .filter(connection -> connection.peer.equals(peer))
            .mapToLong(connection -> connection.link.getPartialMessageBytes())
            .sum();
  }

  void send(String peer, byte[] message) {
    Connection connection = findConnection(peer);
    if (connection != null) {
      connection.activity.sendMessage(message);
    }
  }

  void close() {
    closed = true;
    List.copyOf(connections.values()).forEach(this::closeConnection);
  }

  @Override
  public void onOpen(Link link) {
    if (closed || !COMMIT_SITE.equals(link.getPeerSite())) {
      link.close();
      return;
    }
    connections.computeIfAbsent(link, _ -> new Connection(link, link.getPeerName(), false)).open =
        true;
  }

  @Override
  public void onMessage(Link link, byte[] message) {
    Connection connection = connections.get(link);
    if (connection == null || !connection.open) {
      return;
    }
    connection.activity.resetSilence();
    receivedBytesByPeer.merge(connection.peer, (long) message.length, Long::sum);
    try {
      if (message.length > 0) {
        receiver.accept(connection.peer, message);
      }
    } catch (MalformedDataException e) {
      LOG.warn("closing the {} link to {}: {}", channel, connection.peer, e.getMessage());
      closeConnection(connection);
    }
  }

  @Override
  public void onClose(Link link) {
    Connection connection = connections.get(link);
    if (connection != null) {
      closeConnection(connection);
    }
  }

  private @Nullable Connection findConnection(String peer) {
    Connection accepted = null;
    for (Connection connection : connections.values()) {
      if (connection.open && connection.peer.equals(peer)) {
        if (connection.dialed) {
          return connection;
        }
        accepted = connection;
      }
    }
    return accepted;
  }

  private void runTick() {
    if (closed) {
      return;
    }
    tickCount++;
    for (Connection connection : new ArrayList<>(connections.values())) {
      checkLiveness(connection);
    }
    dialTargets();
    loop.schedule(context.getHeartbeatMillis(), this::runTick);
  }

  private void checkLiveness(Connection connection) {
    if (connection.activity.recordTick() > MAX_SILENT_TICKS
        || connection.link.getQueuedBytes() > MAX_QUEUED_BYTES
        || (connection.dialed && !targets.contains(connection.peer))) {
      closeConnection(connection);
    } else if (connection.open) {
      connection.activity.sendHeartbeatIfIdle();
    }
  }

  private void dialTargets() {
    for (String peer : targets) {
      if (!closed && tickCount >= reconnectTicks.getOrDefault(peer, 0L)) {
        reconnectTicks.put(peer, Long.MAX_VALUE);
        Link link = context.environment().getNetwork().connect(peer, channel, loop, this);
        connections.put(link, new Connection(link, peer, true));
      }
    }
  }

  private void closeConnection(Connection connection) {
    connections.remove(connection.link);
    connection.link.close();
    if (connection.dialed) {
      int delayTicks = 1 + context.environment().getRandom().nextInt(MAX_RECONNECT_DELAY_TICKS);
      reconnectTicks.put(connection.peer, tickCount + delayTicks);
    }
  }
}
