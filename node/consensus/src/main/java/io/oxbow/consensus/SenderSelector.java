package io.oxbow.consensus;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Chooses whom to ask for a checkpoint. Members retain different ranges of changes, so every live
 * voter is asked for an incremental one before any is asked for a full copy. Owned by the Raft
 * loop.
 */
final class SenderSelector {
  /** The leader's checkpoint is the most recent one, and one failure may be the link's. */
  private static final int ATTEMPTS_PER_SENDER = 2;

  record Sender(String name, boolean isIncremental) {}

  private final PeerReports peerReports;
  private final Map<String, Integer> incrementalFailuresByPeer = new HashMap<>();
  private @Nullable String lastLeader;
  private int fullFailureCount;

  SenderSelector(PeerReports peerReports) {
    this.peerReports = peerReports;
  }

  /** Returns null if none of {@code peers} is worth asking now. */
  @Nullable Sender selectSender(
      @Nullable String leader, List<String> peers, boolean allowsIncremental, boolean allowsFull) {
    if (allowsIncremental) {
      // The leader comes last, because it is the busiest member.
      String peer =
          peers.stream()
              .filter(name -> peerReports.findRecentReport(name) != null)
              .filter(name -> countFailures(name) < ATTEMPTS_PER_SENDER)
              .min(
                  Comparator.comparingInt(this::countFailures)
                      .thenComparing(name -> name.equals(leader)))
              .orElse(null);
      if (peer != null) {
        return new Sender(peer, true);
      } else if (peers.stream().allMatch(name -> peerReports.findRecentReport(name) == null)) {
        return null;
      }
    }
    return allowsFull ? selectFullSender(leader, peers) : null;
  }

  void recordFailure(Sender sender) {
    if (sender.isIncremental()) {
      incrementalFailuresByPeer.merge(sender.name(), 1, Integer::sum);
    } else {
      fullFailureCount++;
    }
  }

  /** Records that {@code peer} cannot provide an incremental checkpoint. */
  void recordRefusal(String peer) {
    incrementalFailuresByPeer.put(peer, ATTEMPTS_PER_SENDER);
  }

  void resetFailures() {
    incrementalFailuresByPeer.clear();
    fullFailureCount = 0;
  }

  private int countFailures(String peer) {
    return incrementalFailuresByPeer.getOrDefault(peer, 0);
  }

  /** Returns the leader at first, and the other voters in turn while fetches fail. */
  private @Nullable Sender selectFullSender(@Nullable String leader, List<String> peers) {
    if (!Objects.equals(leader, lastLeader)) {
      lastLeader = leader;
      fullFailureCount = 0;
    }
    List<String> names = new ArrayList<>(peers);
    if (names.remove(leader)) {
      names.addAll(0, Collections.nCopies(ATTEMPTS_PER_SENDER, leader));
    }
    return names.isEmpty() ? null : new Sender(names.get(fullFailureCount % names.size()), false);
  }
}
