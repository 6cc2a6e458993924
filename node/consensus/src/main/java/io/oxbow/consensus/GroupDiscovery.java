package io.oxbow.consensus;

import io.oxbow.consensus.LogStatus.Phase;
import io.oxbow.consensus.wire.Envelope;
import io.oxbow.consensus.wire.Group;
import io.oxbow.consensus.wire.JoinRequest;
import io.oxbow.consensus.wire.Report;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which history a node joins, and records that in its metadata. Owned by the Raft loop.
 *
 * <p>The node on whose disk a group was created completes the founding once every other founder has
 * an empty directory. It names those directories, which cannot have forgotten anything, so they
 * join as intact. Any other empty directory joins with {@code log_lost}, and only a history that
 * has a quorum of intact voters. A group that is created beside a running one thus gains no member.
 */
final class GroupDiscovery {
  private static final Logger LOG = LoggerFactory.getLogger(GroupDiscovery.class);
  private static final int WARNING_INTERVAL_TICKS =
      30 * MemberContext.HEARTBEATS_PER_LEADER_TIMEOUT;

  private final String name;
  private final MetadataFile metadata;
  private final GroupLinks links;
  private final boolean hasState;

  /** The latest report or join request of each connected peer. */
  private final SortedMap<String, Envelope> latestMessages = new TreeMap<>();

  private long tickCount;

  /**
   * Completes the founding of a group of one at once.
   *
   * @param hasState whether the disk holds a restored state, which fits no other history
   */
  GroupDiscovery(String name, MetadataFile metadata, GroupLinks links, boolean hasState) {
    this.name = name;
    this.metadata = metadata;
    this.links = links;
    this.hasState = hasState;
    completeFoundingIfPossible();
  }

  Phase getPhase() {
    if (isFounding()) {
      return Phase.FOUNDING;
    }
    boolean hasReport = latestMessages.values().stream().anyMatch(Envelope::hasReport);
    return hasReport ? Phase.AWAITING_REPORTS : Phase.AWAITING_GROUP;
  }

  /** Runs once per heartbeat interval, until the node has joined. */
  void runTick() {
    latestMessages.keySet().retainAll(links.getConnectedPeers());
    JoinRequest.Builder request =
        JoinRequest.newBuilder().setDirectoryId(metadata.getContent().getDirectoryId());
    byte[] message =
        WireFormat.encodeMessage(
            Envelope.newBuilder().setHistoryId(getOwnHistoryId()).setJoinRequest(request).build());
    links.getConnectedPeers().forEach(peer -> links.send(peer, message));
    if (++tickCount % WARNING_INTERVAL_TICKS == 0 && isFounding()) {
      LOG.warn(
          "{} cannot found the group until {} run with empty data directories",
          name,
          listMissingFounders());
    }
  }

  void handleMessage(String sender, Envelope message) {
    if (!message.hasReport() && !message.hasJoinRequest()) {
      return;
    }
    latestMessages.put(sender, message);
    if (isFounding() && message.getHistoryId() == getOwnHistoryId()) {
      // The group was created on every founder's disk, so no directory needs to be named.
      metadata.completeFounding(metadata.getContent().getGroup());
    } else if (message.hasJoinRequest()) {
      completeFoundingIfPossible();
    } else if (!hasState) {
      joinIfPossible(message.getReport());
    }
  }

  private void joinIfPossible(Report report) {
    Group group = report.getGroup();
    String history = HexFormat.of().toHexDigits(group.getHistoryId());
    if (isNamedFounder(group)) {
      LOG.info("{} joins history {} as a founder", name, history);
      metadata.joinGroup(group, true);
    } else if (Quorums.intersectsEveryQuorum(
        report.getLatestMembership(), name, voter -> isIntactMember(voter, group))) {
      if (isFounding()) {
        LOG.warn("{} discards the group that was created on its disk: one exists already", name);
      }
      LOG.info("{} has an empty disk, and joins history {}", name, history);
      metadata.joinGroup(group, false);
    }
  }

  private void completeFoundingIfPossible() {
    if (!isFounding() || !listMissingFounders().isEmpty()) {
      return;
    }
    Group.Builder group = metadata.getContent().getGroup().toBuilder();
    for (String founder : group.getFoundersList()) {
      group.addDirectoryIds(getLatestMessage(founder).getJoinRequest().getDirectoryId());
    }
    metadata.completeFounding(group.build());
  }

  private List<String> listMissingFounders() {
    return metadata.getContent().getGroup().getFoundersList().stream()
        .filter(founder -> !founder.equals(name) && !hasEmptyDirectory(founder))
        .toList();
  }

  private boolean hasEmptyDirectory(String peer) {
    Envelope message = getLatestMessage(peer);
    return message.hasJoinRequest() && message.getHistoryId() == 0;
  }

  private boolean isIntactMember(String peer, Group group) {
    Report report = getLatestMessage(peer).getReport();
    return report.getGroup().getHistoryId() == group.getHistoryId() && !report.getLogLost();
  }

  private boolean isNamedFounder(Group group) {
    int index = group.getFoundersList().indexOf(name);
    return !isFounding()
        && index >= 0
        && index < group.getDirectoryIdsCount()
        && group.getDirectoryIds(index) == metadata.getContent().getDirectoryId();
  }

  private boolean isFounding() {
    return getOwnHistoryId() != 0 && !metadata.hasJoined();
  }

  private long getOwnHistoryId() {
    return metadata.getContent().getGroup().getHistoryId();
  }

  private Envelope getLatestMessage(String peer) {
    return latestMessages.getOrDefault(peer, Envelope.getDefaultInstance());
  }
}
