package io.oxbow.simulator;

import io.oxbow.engine.Caller;
import io.oxbow.engine.Role;
import io.oxbow.engine.WriteRequest;
import io.oxbow.freight.FreightPack;
import io.oxbow.service.RequestContext;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import java.util.ArrayDeque;
import java.util.List;

/** Sends the catalog's writes to the commit group, each until it has committed. */
final class Administrator {
  static final Caller CALLER = new Caller("admin", "admin-1", Role.ADMIN, Caller.ANY_SITE);

  private static final String SESSION = FreightPack.getRegistrationRequests().getFirst().session();

  private final SimulatedCluster cluster;
  private final ArrayDeque<WriteRequest> outbox = new ArrayDeque<>();
  private long lastSequence = FreightPack.getRegistrationRequests().size();
  private long lastCsn;

  /** Starts to register the freight procedures. */
  Administrator(SimulatedCluster cluster) {
    this.cluster = cluster;
    outbox.addAll(FreightPack.getRegistrationRequests());
    sendOutbox();
  }

  boolean isIdle() {
    return outbox.isEmpty();
  }

  long getLastCsn() {
    return lastCsn;
  }

  void putSite(String site, boolean holdsOptionalPartition) {
    outbox.add(
        WriteRequest.createCall(
            SESSION,
            ++lastSequence,
            "put_site",
            cluster.describeSite(site, holdsOptionalPartition)));
    if (outbox.size() == 1) {
      sendOutbox();
    }
  }

  private void sendOutbox() {
    List<WriteSubmission> submissions = outbox.stream().map(WriteSubmission::new).toList();
    List<String> names = SimulatedCluster.COMMIT_NODES;
    cluster.<List<WriteResult>>sendRequest(
        names.get(cluster.getSimulation().getRandom().nextInt(names.size())),
        2000,
        (service, responder) ->
            service.submitWrites(
                new RequestContext(CALLER, SessionToken.EMPTY), submissions, 0, responder),
        answer -> {
          for (WriteResult result :
              answer.value() == null ? List.<WriteResult>of() : answer.value()) {
            if (result instanceof WriteStatus status
                && status.sequence() == outbox.getFirst().sequence()) {
              if (status.isTentative() || status.isRejected()) {
                throw new IllegalStateException(outbox.getFirst() + " did not commit: " + status);
              }
              lastCsn = status.csn();
              outbox.removeFirst();
            }
          }
          if (!outbox.isEmpty()) {
            cluster.getSimulation().schedule(50, this::sendOutbox);
          }
        });
  }
}
