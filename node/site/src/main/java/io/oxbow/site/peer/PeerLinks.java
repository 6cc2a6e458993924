package io.oxbow.site.peer;

import io.oxbow.replication.MessageLink;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.replication.wire.SiteRetired;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.site.SiteIdentity;
import io.oxbow.site.SiteSettings;
import io.oxbow.site.replica.Replica;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one {@link AntiEntropySession} with each reachable peer. Of two nodes, the one whose name
 * sorts first connects. A node of a retired site gets only that notice. Owned by the main loop.
 */
public final class PeerLinks implements MessageLink.Handler {
  private final Environment environment;
  private final String nodeName;
  private final Membership membership;
  private final Replica replica;
  private final SnapshotHandoff handoff;
  private final SiteSettings settings;
  private final Runnable onEvent;
  private final Map<String, PeerState> peers = new LinkedHashMap<>();
  private final Map<String, AntiEntropySession> sessions = new LinkedHashMap<>();
  private final Map<String, ReconnectingLink> connections = new LinkedHashMap<>();
  private final Map<String, RetirementProbe> probes = new LinkedHashMap<>();

  /** Links from a peer that has a session. One may be an abandoned attempt that a cut delayed. */
  private final Set<MessageLink> unconfirmedLinks = new HashSet<>();

  private final SiteRouting routing;
  private final RedundantTransfers redundantTransfers;
  private boolean isSelectionDue;

  public PeerLinks(
      Environment environment,
      SiteIdentity identity,
      Membership membership,
      Replica replica,
      SnapshotHandoff handoff,
      SiteSettings settings,
      Runnable onEvent) {
    this.membership = membership;
    this.replica = replica;
    this.handoff = handoff;
    this.settings = settings;
    this.onEvent = onEvent;
    this.environment = environment;
    nodeName = identity.nodeName();
    routing = new SiteRouting(identity, peers, this::findReportingLink, environment.getMetrics());
    redundantTransfers = new RedundantTransfers(routing, handoff);
  }

  public void start() {
    MessageLink.listen(
        environment,
        environment.getMainLoop(),
        MessageLink.Timeouts.DEFAULT,
        Channel.PEER,
        _ -> this);
  }

  /** Closes the links of former peers, and connects to new ones. */
  public void setPeers(List<PeerState> peerStates) {
    for (PeerState former : List.copyOf(peers.values())) {
      if (!peerStates.contains(former)) {
        removePeer(former.getIdentity().name());
      }
    }
    for (PeerState peer : peerStates) {
      String name = peer.getIdentity().name();
      if (peers.put(name, peer) != null) {
        continue;
      }
      if (nodeName.compareTo(name) < 0) {
        ReconnectingLink connection =
            new ReconnectingLink(environment, Channel.PEER, () -> List.of(name), 0, this);
        connections.put(name, connection);
        connection.setEnabled(true);
      } else {
        probes.put(name, new RetirementProbe(environment, name, this::handleRetirement));
      }
    }
  }

  private void removePeer(String name) {
    peers.remove(name);
    ReconnectingLink connection = connections.remove(name);
    if (connection != null) {
      connection.setEnabled(false);
    }
    RetirementProbe probe = probes.remove(name);
    if (probe != null) {
      probe.close();
    }
    AntiEntropySession session = sessions.remove(name);
    if (session != null) {
      session.getLink().close();
    }
  }

  /** Returns whether this node has caught up from {@code peer} over the current link. */
  public boolean isCaughtUpFrom(PeerState peer) {
    AntiEntropySession session = sessions.get(peer.getIdentity().name());
    return session != null && session.isCaughtUp();
  }

  /** Returns whether the view has the commits that {@code peer} had when the link opened. */
  public boolean hasCommitsOf(PeerState peer) {
    AntiEntropySession session = sessions.get(peer.getIdentity().name());
    return session != null && session.hasPeerCommits();
  }

  /** Returns whether this node lacks commits that {@code peer} had when the current link opened. */
  public boolean isBehind(PeerState peer) {
    AntiEntropySession session = sessions.get(peer.getIdentity().name());
    return session != null && session.isBehind();
  }

  /** Returns whether a peer of this site would wait in vain for this node's disk. */
  public boolean isStalled() {
    for (PeerState peer : peers.values()) {
      AntiEntropySession session = sessions.get(peer.getIdentity().name());
      if (peer.isSameSite() && session != null && session.isStalled()) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether another site is sending this node a snapshot. */
  public boolean isReceivingFromOtherSite() {
    return handoff.isReceiving()
        && peers.values().stream()
            .filter(peer -> !peer.isSameSite())
            .map(this::findReportingLink)
            .anyMatch(link -> link != null && handoff.isSource(link));
  }

  /** See {@link RedundantTransfers#isSnapshotAtPeer}. */
  public boolean isSnapshotAtPeer() {
    return redundantTransfers.isSnapshotAtPeer();
  }

  public boolean hasHeldBlocks() {
    for (AntiEntropySession session : sessions.values()) {
      if (session.hasHeldBlocks()) {
        return true;
      }
    }
    return false;
  }

  public void consumeBlocks() {
    sessions.values().forEach(AntiEntropySession::consumeBlocks);
  }

  public void exchange(AntiEntropySession.Flags flags, boolean hasFeed, FanOut fanOut) {
    if (isSelectionDue) {
      isSelectionDue = false;
      routing.selectLinks(flags.ready() && !flags.diskStalled() && !flags.lacksSpace());
    }
    for (AntiEntropySession session : sessions.values()) {
      if (session.takeRelayRequest()) {
        fanOut.requestRelay();
      }
    }
    fanOut.beginRound();
    for (AntiEntropySession session : sessions.values()) {
      session.exchange(flags, hasFeed, fanOut);
    }
  }

  private @Nullable MessageLink findReportingLink(PeerState peer) {
    AntiEntropySession session = sessions.get(peer.getIdentity().name());
    return session != null && session.hasStatus() ? session.getLink() : null;
  }

  /** Takes the rate of this node's uplink if it is slow and data waits for it, and otherwise 0. */
  public void setBackloggedBytesPerSecond(long bytesPerSecond) {
    routing.setOwnBackloggedBytesPerSecond(bytesPerSecond);
  }

  public void handleTick(long elapsedMillis, boolean siteHasFeed) {
    routing.handleTick(elapsedMillis, siteHasFeed);
    isSelectionDue = true;
    peers.values().forEach(peer -> peer.handleTick(elapsedMillis, replica.getCommittedVector()));
    sessions.values().forEach(session -> session.handleTick(elapsedMillis));
    probes.forEach((name, probe) -> probe.handleTick(elapsedMillis, sessions.containsKey(name)));
    Map<PeerState, MessageLink> linksByPeer = new LinkedHashMap<>();
    for (PeerState peer : peers.values()) {
      MessageLink link = findReportingLink(peer);
      if (link != null) {
        linksByPeer.put(peer, link);
      }
    }
    redundantTransfers.handleTick(elapsedMillis, linksByPeer, replica.getCommitLog().getPosition());
  }

  /** Restarts every exchange, because what the links have agreed on no longer holds. */
  public void closeAll() {
    sessions.values().forEach(session -> session.getLink().close());
  }

  @Override
  public void onOpen(MessageLink link) {
    if (membership.isSiteRetired(link.getPeerSite())) {
      // The other node closes the link, since closing it here could discard the message.
      link.send(Envelope.newBuilder().setSiteRetired(SiteRetired.getDefaultInstance()));
    } else if (sessions.containsKey(link.getPeerName())
        && !connections.containsKey(link.getPeerName())) {
      unconfirmedLinks.add(link);
    } else {
      startSession(link);
    }
  }

  private void startSession(MessageLink link) {
    PeerState peer = peers.get(link.getPeerName());
    ReconnectingLink connection = connections.get(link.getPeerName());
    boolean isProbe = connection != null && !link.equals(connection.getOpenLink());
    if (peer == null || isProbe || !peer.getIdentity().site().equals(link.getPeerSite())) {
      link.close();
      return;
    }
    AntiEntropySession replaced =
        sessions.put(
            link.getPeerName(),
            new AntiEntropySession(link, peer, replica, handoff, routing, settings));
    if (replaced != null) {
      replaced.getLink().close();
    }
    onEvent.run();
  }

  @Override
  public void onMessage(MessageLink link, Envelope message) {
    if (!unconfirmedLinks.isEmpty() && unconfirmedLinks.remove(link)) {
      startSession(link);
    }
    AntiEntropySession session = findSession(link);
    if (session != null && message.hasSiteRetired()) {
      handleRetirement();
    } else if (session != null) {
      session.handleMessage(message);
      onEvent.run();
    }
  }

  private void handleRetirement() {
    membership.markRetired();
    onEvent.run();
  }

  @Override
  public void onClose(MessageLink link) {
    unconfirmedLinks.remove(link);
    if (findSession(link) != null) {
      sessions.remove(link.getPeerName());
    }
    handoff.handleLinkClosed(link);
    onEvent.run();
  }

  private @Nullable AntiEntropySession findSession(MessageLink link) {
    AntiEntropySession session = sessions.get(link.getPeerName());
    return session != null && session.getLink().equals(link) ? session : null;
  }
}
