package io.oxbow.client.core;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.ApiJson;
import io.oxbow.api.Problem;
import io.oxbow.api.WriteBody;
import io.oxbow.api.WriteReply;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** A device that runs the core against a {@link ScriptedSite}, and lists what it is told. */
final class ScriptedDevice implements SessionObserver {
  final List<String> events = new ArrayList<>();
  final List<String> errors = new ArrayList<>();
  final List<WriteReply.Outcome> acknowledgedOutcomes = new ArrayList<>();
  final List<WriteReply> verdicts = new ArrayList<>();
  MemoryOutbox outbox = new MemoryOutbox();
  String principal = "ana";

  /** If null, the token is the principal's name. */
  String bearerToken;

  NodePool pool;
  SessionCore core;

  private final ScriptedSite site;
  private final Random random;

  ScriptedDevice(ScriptedSite site, long seed) throws IOException {
    this.site = site;
    this.random = new Random(seed);
    restartWith(outbox);
  }

  /** Crashes, and opens a copy of {@code stored}. */
  void restartWith(MemoryOutbox stored) throws IOException {
    outbox = stored.copy();
    if (core != null) {
      core.close();
    }
    pool =
        new NodePool(
            List.of("a", "b", "c"),
            site,
            site,
            () -> new BearerCredential(principal, bearerToken == null ? principal : bearerToken),
            NodePool.DEFAULT_FAILOVER_TIMEOUT,
            NodePool.DEFAULT_REQUEST_TIMEOUT);
    core = SessionCore.open("scanner", outbox, pool, random::nextLong, this);
  }

  static WriteBody createCall(String procedure, Long... requires) {
    JsonNode arguments = ApiJson.MAPPER.createObjectNode().put("partition", "site-001");
    return new WriteBody(
        null, null, procedure, arguments, List.of(requires), null, null, null, null);
  }

  /** Makes the next attempt at any node send its writes at once, as after an earlier contact. */
  void learnValidationScopes() {
    for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
      pool.setScope(nodeIndex, site.validationScope);
    }
  }

  StoredWrite submitWrite(String procedure, Long... requires) throws IOException {
    StoredWrite write = core.submitWrites(List.of(createCall(procedure, requires))).get(0);
    site.runMillis(10);
    return write;
  }

  @Override
  public void onAcknowledged(StoredWrite write, WriteReply reply) {
    acknowledgedOutcomes.add(reply.outcome());
  }

  @Override
  public void onPredictionChanged(StoredWrite write, WriteReply prediction) {
    events.add(write.sequence() + " predicted " + prediction.outcome());
  }

  @Override
  public void onVerdict(StoredWrite write, WriteReply verdict) {
    verdicts.add(verdict);
    finishWrite(write, verdict.status().name());
  }

  @Override
  public void onRefusal(StoredWrite write, Problem problem) {
    finishWrite(write, "refused " + problem.code());
  }

  @Override
  public void onOutcomeUnknown(StoredWrite write, Problem problem) {
    finishWrite(write, "unknown " + problem.code());
  }

  @Override
  public void onError(Failure failure) {
    errors.add(failure.problem() == null ? failure.message() : failure.problem().code());
  }

  private void finishWrite(StoredWrite write, String outcome) {
    events.add(write.sequence() + " " + outcome);
    core.confirmDelivery(write);
  }
}
