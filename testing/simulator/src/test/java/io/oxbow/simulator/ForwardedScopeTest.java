package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.RequestContext;
import io.oxbow.service.ValidationScope;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A slow node forwards writes while it replays its tail for a new catalog, which its peers have
 * published. Its clients name its own validation scope.
 */
final class ForwardedScopeTest extends SessionTestBase {
  private static final int TAIL_WRITE_COUNT = 4_000;
  private static final int BATCH_WRITE_COUNT = 1_000;
  private static final WriteRequest PEER_WRITE = createReceipt("earlier", 1, 1);

  @BeforeEach
  void startSlowRebase() {
    startCluster(CommitSettings.DEFAULTS);
    blockUploads();
    acceptWrites(NODE_A, "tail", TAIL_WRITE_COUNT);
    cluster.getSimulation().getNode(NODE_A).setYieldMillis(2000);
    Map<String, ?> rule = Map.of("prefix", "stock/", "guard", Map.of("exception_code", "held"));
    Map<String, ?> definition =
        Map.of("name", "stock_guard", "rule", rule, "parameters", Map.of(), "check", "true");
    commitAtHeadquarters("register_procedure", Map.of("definition", definition));
    // This write sorts among the peer's, so node A can append none of them.
    List<WriteSubmission> batch = List.of(new WriteSubmission(createReceipt("concurrent", 1, 1)));
    cluster.getSimulation().getNetwork().setDelayMillis(NODE_A, NODE_B, 20);
    for (String node : List.of(NODE_B, NODE_A)) {
      cluster.<List<WriteResult>>sendRequest(
          node,
          NodePair.TIMEOUT_MILLIS,
          (service, responder) -> service.submitWrites(NodePair.CONTEXT, batch, 0, responder),
          _ -> {});
    }
    acceptWrites(NODE_B, "peer", 2 * BATCH_WRITE_COUNT);
    scanner.logWrite(NODE_B, PEER_WRITE);
    cluster.getSimulation().runFor(500);
    assertThat(getScope(NODE_A)).isNotEqualTo(getScope(NODE_B));
  }

  @Test
  void nodeAcceptsAWriteThatItsPeersRefuseForTheScope() {
    assertThat(submitInScopeOfSlowNode(createReceipt("new", 1, 1)))
        .hasOnlyElementsOfType(WriteStatus.class);
    assertThat(cluster.getSimulation().getCounterTotal("site_unanswered_forwards")).isZero();
  }

  @Test
  void batchThatAPeerHoldsInPartCountsAsASecondCopy() {
    assertThat(submitInScopeOfSlowNode(PEER_WRITE, createReceipt("new", 1, 1)))
        .hasOnlyElementsOfType(WriteStatus.class);
    assertThat(cluster.getSimulation().getCounterTotal("site_unanswered_forwards")).isOne();
  }

  private List<WriteResult> submitInScopeOfSlowNode(WriteRequest... requests) {
    RequestContext context = new RequestContext(scanner.caller, scanner.token, getScope(NODE_A));
    List<WriteSubmission> batch = Stream.of(requests).map(WriteSubmission::new).toList();
    return scanner.requestValue(
        NODE_A, (service, responder) -> service.submitWrites(context, batch, 0, responder));
  }

  private String getScope(String node) {
    return ValidationScope.format(
        cluster.findService(node).getCatalog(), "site-001", scanner.caller);
  }

  private void acceptWrites(String node, String session, int writeCount) {
    for (long first = 1; first <= writeCount; first += BATCH_WRITE_COUNT) {
      WriteRequest[] requests =
          LongStream.range(first, first + BATCH_WRITE_COUNT)
              .mapToObj(sequence -> createReceipt(session, sequence, 1))
              .toArray(WriteRequest[]::new);
      assertThat(new ScriptedScanner(cluster).submitWrites(node, 0, requests))
          .hasOnlyElementsOfType(WriteStatus.class);
    }
  }
}
