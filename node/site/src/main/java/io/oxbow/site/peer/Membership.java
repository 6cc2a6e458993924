package io.oxbow.site.peer;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.site.SiteIdentity;
import io.oxbow.site.SiteIdentity.Peer;
import io.oxbow.site.replica.CommittedPrefix;
import io.oxbow.storage.Disk;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the catalog says about this node: whether it may serve, and which nodes are its peers. The
 * commit group judges writes by the same catalog, so the two cannot disagree. Owned by the main
 * loop.
 */
public final class Membership {
  /** The file in a data directory whose site was retired. */
  public static final String RETIRED_FILE = "retired";

  private static final int RETIRED_FILE_VERSION = 1;
  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);

  private final Disk disk;
  private final SiteIdentity identity;
  private final String principal;
  private final List<PeerState> peers = new ArrayList<>();
  private final List<PeerState> sitePeers = new ArrayList<>();
  private @Nullable Catalog catalog;
  private boolean isRetired;
  private boolean isRegistered = true;

  public Membership(Disk disk, SiteIdentity identity) {
    this.disk = disk;
    this.identity = identity;
    principal = Catalog.NODE_PRINCIPAL_PREFIX + identity.nodeName();
    isRetired = disk.exists(RETIRED_FILE);
  }

  /** Returns a live list of the replica set's other nodes. */
  public List<PeerState> getPeers() {
    return peers;
  }

  /** Returns a live list of the site's other nodes. */
  public List<PeerState> getSitePeers() {
    return sitePeers;
  }

  public boolean isRetired() {
    return isRetired;
  }

  /** Returns whether the catalog omits this node, so that its peers exchange no entries with it. */
  public boolean isRemoved() {
    return !isRegistered;
  }

  public String getSiteName() {
    return identity.siteName();
  }

  /** Returns whether this node knows that {@code site}, its own or another, was retired. */
  boolean isSiteRetired(String site) {
    return site.equals(identity.siteName())
        ? isRetired
        : catalog != null && catalog.getRetiredSite(site) != null;
  }

  /** Returns why this node must not serve clients, or null if it may. */
  public @Nullable String findExclusion() {
    if (isRetired) {
      return "site " + identity.siteName() + " was retired";
    }
    if (isRevoked()) {
      return "node %s or its certificate is revoked, so its writes could not commit"
          .formatted(identity.nodeName());
    }
    return isRegistered
        ? null
        : "the catalog does not list node %s at site %s; see `oxbow admin apply-topology`"
            .formatted(identity.nodeName(), identity.siteName());
  }

  private boolean isRevoked() {
    SiteIdentity.Credential credential = identity.credential().get();
    return (credential.isReportedRevoked() && peers.stream().noneMatch(PeerState::hasUplink))
        || (catalog != null
            && (catalog.isPrincipalRevoked(principal)
                || catalog.isCredentialRevoked(credential.id())));
  }

  /** Follows the catalog of {@code prefix}, and returns whether the peers have changed. */
  public boolean followCatalog(CommittedPrefix prefix) {
    if (isRetired) {
      return replacePeers(List.of());
    }
    Catalog latest = prefix.getCatalog();
    if (latest.equals(catalog)) {
      return false;
    }
    catalog = latest;
    if (prefix.getPosition().getHistoryId() == 0) {
      // An empty node has nothing to send, and a node with a catalog refuses it if this is wrong.
      return replacePeers(identity.peers());
    }
    if (latest.getRetiredSite(identity.siteName()) != null) {
      markRetired();
    }
    SiteRecord site = latest.getSite(identity.siteName());
    isRegistered =
        site != null && (site.nodes().isEmpty() || site.nodes().contains(identity.nodeName()));
    return replacePeers(site == null ? List.of() : listPeers(latest, site.replicaSet()));
  }

  /** Records the retirement durably, so that a restart without an uplink does not undo it. */
  public void markRetired() {
    if (!isRetired) {
      isRetired = true;
      disk.replaceSmallFile(RETIRED_FILE, RETIRED_FILE_VERSION, new byte[0]);
      LOG.error(
          "site {} was retired: this node serves no clients, and its tentative writes never commit",
          identity.siteName());
    }
  }

  private List<Peer> listPeers(Catalog latest, String replicaSet) {
    List<Peer> listed = new ArrayList<>();
    for (SiteRecord member : latest.getReplicaSetMembers(replicaSet)) {
      member.nodes().forEach(node -> listed.add(new Peer(node, member.name())));
      if (member.nodes().isEmpty()) {
        identity.peers().stream()
            .filter(peer -> peer.site().equals(member.name()))
            .forEach(listed::add);
      }
    }
    listed.removeIf(peer -> peer.name().equals(identity.nodeName()));
    return listed;
  }

  private boolean replacePeers(List<Peer> listed) {
    boolean isChanged = peers.removeIf(peer -> !listed.contains(peer.getIdentity()));
    for (Peer peer : listed) {
      if (peers.stream().noneMatch(known -> known.getIdentity().equals(peer))) {
        peers.add(new PeerState(peer, peer.site().equals(identity.siteName())));
        isChanged = true;
      }
    }
    sitePeers.clear();
    peers.stream().filter(PeerState::isSameSite).forEach(sitePeers::add);
    return isChanged;
  }
}
