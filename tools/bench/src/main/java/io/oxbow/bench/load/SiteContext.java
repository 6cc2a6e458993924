package io.oxbow.bench.load;

import io.oxbow.api.Problem;
import io.oxbow.api.WriteReply;
import io.oxbow.bench.http.HttpEndpoint;
import io.oxbow.bench.http.HttpReply;
import io.oxbow.bench.measure.LatencyKind;
import io.oxbow.bench.measure.LoadCounter;
import io.oxbow.bench.measure.WallClock;
import io.oxbow.checker.history.HistoryEvent;
import io.oxbow.client.core.OutgoingWrite;
import java.util.List;

/**
 * What the scanners of one principal at one site share.
 *
 * @param endpoints one for each of {@code nodes}
 */
record SiteContext(
    String name,
    String principal,
    ClientKind kind,
    List<Fleet.Node> nodes,
    List<HttpEndpoint> endpoints,
    LoadWorker worker) {
  void recordLatency(LatencyKind latencyKind, long scheduledMicros) {
    worker.latency().recordSample(name, latencyKind, scheduledMicros, WallClock.getMicros());
  }

  void recordEvent(HistoryEvent event) {
    worker.history().accept(event);
  }

  void recordIfVerdict(WriteReply reply, boolean isRetryResponse) {
    if (reply.hasVerdict()) {
      recordEvent(toVerdict(reply, isRetryResponse));
    }
  }

  HistoryEvent.Verdict toVerdict(WriteReply reply, boolean isRetryResponse) {
    HistoryEvent.Verdict verdict = ApiMessages.toVerdict(reply, isRetryResponse);
    return principal.equals(DeviceFaults.SINGLE_SITE_PRINCIPAL) && verdict.isWithheld()
        ? verdict.markUnreadable()
        : verdict;
  }

  /** Records a node's refusal, and ends the run if no retry of the write can succeed. */
  void recordRefusal(int nodeIndex, String session, long sequence, Problem problem) {
    if (OutgoingWrite.isOptionalFieldRefusal(problem)) {
      // The client sends the write again without the field.
      return;
    }
    String node = nodes.get(nodeIndex).name();
    worker.incrementCount(LoadCounter.REFUSED_WRITES);
    recordEvent(new HistoryEvent.Refusal(node, session, sequence, problem.code()));
    if (!problem.retrySafe()) {
      throw new LoadException(
          "%s refused %s/%d with %s".formatted(node, session, sequence, problem));
    }
  }

  /** Ends the run unless {@code reply} is a failure that a healthy fleet may have. */
  void checkReadFailure(int nodeIndex, String path, HttpReply reply) {
    if (reply.hasResponse() && reply.status() != 429 && reply.status() != 503) {
      throw new LoadException(
          nodes.get(nodeIndex).name() + " answered " + path + " with " + reply.getBodyText());
    }
  }
}
