package io.oxbow.simulator;

import io.oxbow.commit.CommitNode;
import io.oxbow.engine.write.VersionVector;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.StateView;
import io.oxbow.service.NodeService;
import io.oxbow.service.NodeStatus;
import io.oxbow.service.SessionToken;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.testkit.SimulatedNode;

/** Decides whether a session token names a tentative entry that no disk has any more. */
final class LostEntries {
  private LostEntries() {}

  /**
   * Returns whether {@code token} names an entry that has not committed, although every site node
   * is ready and has an empty tail. It returns false while that cannot be decided.
   */
  static boolean isNamedBy(SimulatedCluster cluster, SessionToken token) {
    long highestSiteCsn = 0;
    for (SimulatedNode node : cluster.getNodes()) {
      if (!FaultActions.isMember(node)) {
        NodeService service = cluster.findService(node.getName());
        NodeStatus status = service == null ? null : service.getStatus();
        if (status == null || !status.ready() || status.tentativeCount() > 0) {
          return false;
        }
        highestSiteCsn = Math.max(highestSiteCsn, status.csn());
      }
    }
    for (String name : cluster.getMemberNames()) {
      if (cluster.findService(name) instanceof CommitNode member
          && cluster.isReady(name)
          && member.getStatus().csn() >= highestSiteCsn) {
        try {
          return !member.readState(state -> hasCommitted(cluster, state, mergeVectors(token)));
        } catch (DamagedDataException _) {
          // Another member answers.
        }
      }
    }
    return false;
  }

  private static VersionVector mergeVectors(SessionToken token) {
    VersionVector vector = token.readVector().merge(token.commitVector());
    for (SessionToken.Mark mark : token.marks()) {
      if (mark.stamp() != null) {
        vector = vector.advance(mark.stamp().originId(), mark.stamp().timestamp());
      }
    }
    return vector;
  }

  private static boolean hasCommitted(
      SimulatedCluster cluster, StateView state, VersionVector vector) {
    VersionVector committed = VersionVector.EMPTY;
    for (String site : SimulatedCluster.SITES) {
      SetRecords records = new SetRecords(cluster.getReplicaSet(site));
      for (int index = 0; index < vector.size(); index++) {
        long originId = vector.getOriginIdAt(index);
        Effect origin = state.get(records.createOriginKey(originId));
        if (origin != null && origin.value() != null) {
          committed = committed.advance(originId, SetRecords.decodeTimestamp(origin.value()));
        }
      }
    }
    return committed.dominates(vector);
  }
}
