package io.oxbow.witness;

import io.oxbow.witness.wire.Query;
import io.oxbow.witness.wire.Request;
import io.oxbow.witness.wire.Status;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Makes a witness intact again. It may have forgotten a promise or an entry, each of which one of
 * the other two has as well. So both must be intact, and must accept this generation in an answer
 * that was requested after the loss was known. The witness must then reach the ends of their logs.
 * An object serves one connection. Owned by the shipper's loop.
 */
final class Readmission {
  private final WitnessStream stream;
  private final long connectionCount;
  private final Map<WitnessStream, Long> queryIdsByPeer = new HashMap<>();
  private long requiredIndex;
  private boolean isVouchedFor;
  private boolean isSent;

  /** {@code commitIndex} is the leader's; the witness must reach that too. */
  Readmission(WitnessStream stream, long commitIndex) {
    this.stream = stream;
    this.connectionCount = stream.getConnectionCount();
    this.requiredIndex = commitIndex;
  }

  boolean isObsolete() {
    return stream.getConnectionCount() != connectionCount || stream.isIntact();
  }

  boolean awaitsPeers() {
    return !isVouchedFor;
  }

  /** {@code isFounding} waives the answers of {@code peers}. */
  void advance(List<WitnessStream> peers, boolean isFounding) {
    if (!isVouchedFor) {
      isVouchedFor = isFounding || collectAnswers(peers);
    }
    if (isVouchedFor && !isSent && stream.getDurableIndex() >= requiredIndex) {
      isSent = true;
      var _ = stream.send(Request.newBuilder().setAdmit(true));
    }
  }

  private boolean collectAnswers(List<WitnessStream> peers) {
    boolean isComplete = !peers.isEmpty();
    long maxIndex = requiredIndex;
    for (WitnessStream peer : peers) {
      Status status = peer.getVerifiedStatus();
      long queryId =
          queryIdsByPeer.computeIfAbsent(
              peer, _ -> peer.send(Request.newBuilder().setQuery(Query.getDefaultInstance())));
      if (status == null || !status.getIsIntact() || !peer.hasAnswered(queryId)) {
        isComplete = false;
      } else {
        maxIndex = Math.max(maxIndex, Messages.getLastIndex(status));
      }
    }
    if (isComplete) {
      requiredIndex = maxIndex;
    }
    return isComplete;
  }
}
