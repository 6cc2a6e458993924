package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.ExceptionRecord;
import io.oxbow.service.NodeService;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordResult;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responder;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.simulator.SimulatedCluster.Answer;
import io.oxbow.site.SiteSettings;
import io.oxbow.testkit.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** A client whose calls run the simulation until they are answered. It sends its latest token. */
final class ScriptedScanner {
  static final long TIMEOUT_MILLIS = 60_000;

  SessionToken token = SessionToken.EMPTY;
  Caller caller = Administrator.CALLER;
  WriteSubmission.Attempt attempt = WriteSubmission.Attempt.UNKNOWN;
  private final SimulatedCluster cluster;

  ScriptedScanner(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** Starts the commit group and the first two sites. */
  static SimulatedCluster startCluster(SiteSettings siteSettings, CommitSettings commitSettings) {
    Simulation simulation = new Simulation(1);
    SimulatedCluster cluster =
        new SimulatedCluster(simulation, siteSettings, commitSettings, false);
    SimulatedCluster.COMMIT_NODES.forEach(cluster::startNode);
    Administrator administrator = new Administrator(cluster);
    List<String> nodes = new ArrayList<>();
    for (String site : SimulatedCluster.SITES.subList(0, 2)) {
      administrator.putSite(site, false);
      nodes.addAll(SimulatedCluster.getNodeNames(site));
    }
    simulation.runUntil(administrator::isIdle, TIMEOUT_MILLIS);
    nodes.forEach(cluster::startNode);
    simulation.runUntil(() -> nodes.stream().allMatch(cluster::isReady), TIMEOUT_MILLIS);
    simulation.runFor(1000);
    return cluster;
  }

  List<WriteResult> submitWrites(String node, long waitMillis, WriteRequest... requests) {
    List<WriteSubmission> submissions =
        Stream.of(requests)
            .map(request -> new WriteSubmission(request).withAttempt(attempt))
            .toList();
    return requestValue(
        node,
        (service, responder) ->
            service.submitWrites(getContext(), submissions, waitMillis, responder));
  }

  WriteResult submitWrite(String node, WriteRequest request) {
    return submitWrites(node, 0, request).getFirst();
  }

  WriteResult submitWrite(String node, WriteSubmission submission) {
    List<WriteResult> results =
        requestValue(
            node,
            (service, responder) ->
                service.submitWrites(getContext(), List.of(submission), 0, responder));
    return results.getFirst();
  }

  WriteStatus logWrite(String node, WriteSubmission submission) {
    WriteResult result = submitWrite(node, submission);
    assertThat(result).isInstanceOf(WriteStatus.class);
    return (WriteStatus) result;
  }

  /** Submits a write that must be accepted. */
  WriteStatus logWrite(String node, WriteRequest request) {
    WriteResult result = submitWrite(node, request);
    assertThat(result).isInstanceOf(WriteStatus.class);
    return (WriteStatus) result;
  }

  /** Submits a write, and returns its verdict. */
  WriteStatus decideWrite(String node, WriteRequest request) {
    logWrite(node, request);
    return awaitVerdict(node, request);
  }

  WriteStatus awaitVerdict(String node, WriteRequest request) {
    WriteResult result = lookUpWrite(node, request, TIMEOUT_MILLIS / 2);
    assertThat(result).matches(_ -> result instanceof WriteStatus status && !status.isTentative());
    return (WriteStatus) result;
  }

  WriteResult lookUpWrite(String node, WriteRequest request, long waitMillis) {
    Answer<WriteStatus> answer =
        sendRequest(
            node,
            (service, responder) ->
                service.getWrite(
                    getContext(), request.session(), request.sequence(), waitMillis, responder));
    return answer.refusal() != null ? answer.refusal() : answer.value();
  }

  /** Returns the record's tentative value, or null. */
  Map<String, Object> readRecord(String node, String partition, String key) {
    RecordResult record =
        requestValue(
            node,
            (service, responder) ->
                service.getRecord(
                    getContext(), RecordKey.of(partition, key), ReadView.TENTATIVE, responder));
    return record.value() == null ? null : Values.toJavaMap(record.value());
  }

  List<ExceptionRecord> listExceptions(String node) {
    return requestValue(
        node, (service, responder) -> service.listExceptions(getContext(), 0, 100, responder));
  }

  RequestContext getContext() {
    return new RequestContext(caller, token);
  }

  <T> T requestValue(String node, BiConsumer<NodeService, Responder<T>> request) {
    Answer<T> answer = sendRequest(node, request);
    assertThat(answer.refusal()).isNull();
    return answer.value();
  }

  <T> Answer<T> sendRequest(String node, BiConsumer<NodeService, Responder<T>> request) {
    List<Answer<T>> answers = new ArrayList<>();
    cluster.sendRequest(node, TIMEOUT_MILLIS, request, answers::add);
    cluster.getSimulation().runUntil(() -> !answers.isEmpty(), 2 * TIMEOUT_MILLIS);
    if (answers.getFirst().value() != null) {
      token = answers.getFirst().token();
    }
    return answers.getFirst();
  }
}
