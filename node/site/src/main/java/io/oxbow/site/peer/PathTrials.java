package io.oxbow.site.peer;

import io.oxbow.replication.wire.PathTrial;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.Metrics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tells a node's slow path from its site's slow uplink. If no other member is faster, the node asks
 * a peer to run the same {@link LinkTrial}. On a slow uplink that fails too, so no message in
 * transit is discarded. A peer that passes takes the uplink over. Owned by the main loop.
 */
public final class PathTrials {
  /** How long the statuses repeat a request. */
  private static final long REQUEST_MILLIS = 2000;

  /** How long a node that has passed precedes its peers, which is enough to open its links. */
  private static final long PRECEDENCE_MILLIS = 10_000;

  private final Environment environment;
  private final String nodeName;
  private final List<PeerState> peers;
  private final Metrics.Counter trials;
  private final Metrics.Counter moves;
  private final Map<String, PathTrial> lastRequestsByPeer = new HashMap<>();
  private PathTrial request = PathTrial.getDefaultInstance();
  private long remainingRequestMillis;
  private int requestCount;
  private @Nullable LinkTrial trial;
  private long remainingPrecedenceMillis;

  /** {@code peers} is the live list of the site's other nodes. */
  public PathTrials(Environment environment, String nodeName, List<PeerState> peers) {
    this.environment = environment;
    this.nodeName = nodeName;
    this.peers = peers;
    Metrics metrics = environment.getMetrics();
    trials = metrics.getCounter("site_path_trials", "Trials for a peer whose link is slow");
    moves = SlowLinkDetector.getMoveCounter(metrics);
  }

  /** Returns the request for this node's statuses, or the default instance. */
  public PathTrial getRequest() {
    return remainingRequestMillis > 0 ? request : PathTrial.getDefaultInstance();
  }

  /** Returns whether this node has just proved faster than the node with the uplink. */
  public boolean hasFasterPath() {
    return remainingPrecedenceMillis > 0;
  }

  /** Asks the serving peers in turn, one for each call. */
  void requestTrial(PathTrial parameters) {
    List<PeerState> candidates = peers.stream().filter(PeerState::isServing).toList();
    if (!candidates.isEmpty() && remainingRequestMillis <= 0) {
      PeerState peer = candidates.get(Math.floorMod(requestCount++, candidates.size()));
      request = parameters.toBuilder().setNodeName(peer.getIdentity().name()).build();
      remainingRequestMillis = REQUEST_MILLIS;
    }
  }

  public void handleTick(long elapsedMillis) {
    remainingRequestMillis = Math.max(0, remainingRequestMillis - elapsedMillis);
    remainingPrecedenceMillis = Math.max(0, remainingPrecedenceMillis - elapsedMillis);
    if (trial != null && trial.checkFaster(elapsedMillis)) {
      remainingPrecedenceMillis = PRECEDENCE_MILLIS;
      moves.increment();
    }
    trial = trial == null || trial.isEnded() ? null : trial;
    for (PeerState peer : peers) {
      PathTrial requested = peer.getRequestedTrial();
      PathTrial previous = lastRequestsByPeer.put(peer.getIdentity().name(), requested);
      if (trial == null
          && requested.getNodeName().equals(nodeName)
          && !requested.equals(previous)) {
        trials.increment();
        trial = new LinkTrial(environment, requested);
      }
    }
  }
}
