package io.oxbow.simulator;

import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.RequestContext;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteSubmission;
import java.util.List;
import java.util.Map;

/** Sends calls that the history checker has no model for, each once and in a session of its own. */
final class UnrecordedWrites {
  private final SimulatedCluster cluster;
  private final RequestContext context;
  private final String sessionPrefix;
  private int sentCount;
  private int unansweredCount;

  UnrecordedWrites(SimulatedCluster cluster, RequestContext context, String sessionPrefix) {
    this.cluster = cluster;
    this.context = context;
    this.sessionPrefix = sessionPrefix;
  }

  void submitCall(String node, String procedure, Map<String, Object> arguments) {
    WriteRequest request =
        WriteRequest.createCall(sessionPrefix + sentCount++, 1, procedure, arguments);
    unansweredCount++;
    cluster.<List<WriteResult>>sendRequest(
        node,
        WriteApi.TIMEOUT_MILLIS,
        (service, responder) ->
            service.submitWrites(context, List.of(new WriteSubmission(request)), 0, responder),
        _ -> unansweredCount--);
  }

  boolean isIdle() {
    return unansweredCount == 0;
  }
}
