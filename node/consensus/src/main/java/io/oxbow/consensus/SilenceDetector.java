package io.oxbow.consensus;

import static io.oxbow.consensus.MemberContext.HEARTBEATS_PER_LEADER_TIMEOUT;

import io.oxbow.consensus.wire.Membership;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Finds the members from which a quorum of the voters receives nothing. Every member reports at
 * each tick, and the bytes of an incomplete message count, so a slow link is not silent. A stall of
 * this process or a cut of one link makes nobody silent. Owned by the Raft loop.
 */
final class SilenceDetector {
  private static final int MIN_SILENT_TICKS = HEARTBEATS_PER_LEADER_TIMEOUT / 2;

  private record Activity(long receivedBytes, long tick) {}

  private final String name;
  private final GroupLinks links;
  private final PeerReports reports;
  private final Map<String, Activity> activitiesByPeer = new HashMap<>();
  private List<String> unheardPeers = List.of();
  private List<String> silentMembers = List.of();

  SilenceDetector(String name, GroupLinks links, PeerReports reports) {
    this.name = name;
    this.links = links;
    this.reports = reports;
  }

  /** Runs once per heartbeat interval, with the other members of {@code membership}. */
  void runTick(Membership membership, List<String> peers) {
    activitiesByPeer.keySet().retainAll(peers);
    for (String peer : peers) {
      Activity previous = activitiesByPeer.get(peer);
      long receivedBytes = links.getReceivedBytes(peer);
      if (previous == null || receivedBytes != previous.receivedBytes()) {
        activitiesByPeer.put(peer, new Activity(receivedBytes, reports.getTickCount()));
      }
    }
    unheardPeers =
        peers.stream().filter(peer -> countUnheardTicks(peer) >= MIN_SILENT_TICKS).toList();
    silentMembers =
        unheardPeers.stream().filter(peer -> isUnheardByQuorum(peer, membership)).toList();
  }

  /** Returns this member's own observation, for its reports. */
  List<String> getUnheardPeers() {
    return unheardPeers;
  }

  List<String> getSilentMembers() {
    return silentMembers;
  }

  private long countUnheardTicks(String peer) {
    return reports.getTickCount() - Objects.requireNonNull(activitiesByPeer.get(peer)).tick();
  }

  /** The last report of a voter that is unheard itself is outdated. */
  private boolean isUnheardByQuorum(String peer, Membership membership) {
    return Quorums.isQuorum(
        membership,
        voter ->
            voter.equals(name)
                || (!unheardPeers.contains(voter)
                    && reports.hasRecentReport(
                        voter, report -> report.getUnheardPeersList().contains(peer))));
  }
}
