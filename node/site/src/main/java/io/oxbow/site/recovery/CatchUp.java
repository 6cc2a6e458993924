package io.oxbow.site.recovery;

import io.oxbow.engine.write.VersionVector;
import io.oxbow.site.SiteSettings;
import io.oxbow.site.peer.Durability;
import io.oxbow.site.peer.PeerLinks;
import io.oxbow.site.peer.PeerState;
import io.oxbow.site.replica.Replica;
import io.oxbow.storage.Disk;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a starting site node has caught up: it has rebuilt its view, and holds what every
 * reachable peer of its site held. Owned by the main loop.
 *
 * <p>An empty disk may have held writes of which only a peer has the other copy, so such a node
 * also needs a peer. A file records that until the peer's writes are durable here.
 */
public final class CatchUp {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);

  private static final String PEER_REQUIRED_FILE = "peer-required";
  private static final int FORMAT_VERSION = 1;

  /**
   * A node passes through the states in order. One that kept its disk, or is registered again,
   * starts at the third.
   */
  private enum State {
    AWAITING_PEER,
    SYNCING_PEER_WRITES,
    AWAITING_REACHABLE_PEERS,
    COMPLETE
  }

  private final Disk disk;
  private final Replica replica;
  private final List<PeerState> sitePeers;
  private final PeerLinks peerLinks;
  private final Durability durability;
  private final long discoveryMillis;
  private State state;
  private boolean hasPeerCommits;
  private long remainingDiscoveryMillis;
  private VersionVector peerWrites = VersionVector.EMPTY;

  /** Blocks on the disk. Call it before the node can install a snapshot. */
  public CatchUp(
      Disk disk,
      Replica replica,
      List<PeerState> sitePeers,
      PeerLinks peerLinks,
      Durability durability,
      SiteSettings settings) {
    this.disk = disk;
    this.replica = replica;
    this.sitePeers = sitePeers;
    this.peerLinks = peerLinks;
    this.durability = durability;
    discoveryMillis = 2 * settings.siteFailureTimeoutMillis();
    remainingDiscoveryMillis = discoveryMillis;
    if (!replica.hasState()) {
      disk.replaceSmallFile(PEER_REQUIRED_FILE, FORMAT_VERSION, new byte[0]);
    }
    state = disk.exists(PEER_REQUIRED_FILE) ? State.AWAITING_PEER : State.AWAITING_REACHABLE_PEERS;
  }

  public boolean isComplete() {
    return state == State.COMPLETE;
  }

  /**
   * Returns whether a peer serves, and this node has had the commits of none since its start. Its
   * disk may be from before a seal, so it must not acknowledge writes that a peer can take.
   */
  public boolean checkAwaitsPeerCommits() {
    hasPeerCommits =
        hasPeerCommits
            || sitePeers.stream()
                .anyMatch(peer -> peer.isServing() && peerLinks.hasCommitsOf(peer));
    return !hasPeerCommits && sitePeers.stream().anyMatch(PeerState::isServing);
  }

  /** Says what the node waits for, while it is not {@link #isComplete complete}. */
  public String describeWait() {
    if (!replica.hasState()) {
      return "the node has no snapshot yet";
    }
    return state == State.AWAITING_PEER
        ? "the node started with an empty disk, and must catch up from another node of its site;"
            + " if their disks are lost, run `oxbow admin override-peer-wait`"
        : "the node is catching up";
  }

  /** Lets the node become ready without a peer. Returns false if it was not waiting for one. */
  public boolean overridePeerWait() {
    if (state != State.AWAITING_PEER || !replica.hasState()) {
      return false;
    }
    clearPeerRequirement();
    return true;
  }

  /** Makes the node catch up again, because its peers refuse it while the catalog excludes it. */
  public void restartDiscovery() {
    remainingDiscoveryMillis = discoveryMillis;
    if (isComplete()) {
      state = State.AWAITING_REACHABLE_PEERS;
    }
  }

  public void handleTick(long elapsedMillis) {
    remainingDiscoveryMillis -= elapsedMillis;
  }

  public void updateState() {
    peerWrites = replica.subtractCommitted(peerWrites);
    if (isComplete() || !replica.hasState() || !replica.isRecovered()) {
      return;
    }

    List<PeerState> sources = new ArrayList<>();
    for (PeerState peer : sitePeers) {
      if (peerLinks.isCaughtUpFrom(peer)) {
        sources.add(peer);
      } else if (peer.isAlive() || remainingDiscoveryMillis >= 0) {
        return;
      }
    }
    if (state == State.AWAITING_PEER
        && (sources.size() == sitePeers.size()
            || sources.stream().anyMatch(this::isSufficientSource))) {
      peerWrites = replica.getTail().getReceivedVector();
      state = State.SYNCING_PEER_WRITES;
    }
    if (state == State.SYNCING_PEER_WRITES
        && replica.getTail().getDurableVector().dominates(peerWrites)) {
      clearPeerRequirement();
    }
    if (state == State.AWAITING_REACHABLE_PEERS && durability.isCsnStable(replica.getCsn())) {
      state = State.COMPLETE;
      LOG.info(
          "ready at CSN {} with {} tentative writes",
          replica.getCsn(),
          replica.getTail().getWriteCount());
    }
  }

  /** A peer that is not ready may be empty too, which is normal only at a site without commits. */
  private boolean isSufficientSource(PeerState peer) {
    return peer.isAcknowledging() || replica.getCommittedVector().isEmpty();
  }

  private void clearPeerRequirement() {
    disk.delete(PEER_REQUIRED_FILE);
    disk.syncDirectory("");
    state = State.AWAITING_REACHABLE_PEERS;
  }
}
