package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.NODE_B;
import static io.oxbow.simulator.RecoveryCluster.NODE_C;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordResult;
import io.oxbow.service.RequestContext;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteSubmission;
import io.oxbow.simulator.SimulatedCluster.Answer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A tentative read waits for a second disk only if a write that is on one disk affects it. */
final class ReadDurabilityTest {
  private static final long STEP_MILLIS = 50;

  private final RecoveryCluster fleet = new RecoveryCluster(1, SITE);

  @BeforeEach
  void leaveTwoWritesOnOneNode() {
    fleet.startSite(SITE);
    fleet.cutSite(SITE);
    fleet.submitWrite(NODE_A, createReceipt(1, "bolt"), 0);
    fleet.simulation.getNetwork().isolate(List.of(NODE_A));
    for (WriteRequest request : List.of(createReceipt(2, "nut"), createReceipt(3, "washer"))) {
      fleet.cluster.<List<WriteResult>>sendRequest(
          NODE_A,
          RecoveryCluster.TIMEOUT_MILLIS,
          (service, responder) ->
              service.submitWrites(
                  NodePair.CONTEXT, List.of(new WriteSubmission(request)), 0, responder),
          _ -> {});
      fleet.simulation.runFor(STEP_MILLIS);
    }
  }

  @Test
  void unaffectedReadIsAnsweredWithTokenThatOutlivesTheNode() {
    List<Answer<RecordResult>> answers = readStock(NODE_A, "bolt", SessionToken.EMPTY);
    assertThat(answers).hasSize(1);
    SessionToken token = answers.getFirst().token();
    assertThat(token.readVector().isEmpty()).isFalse();

    fleet.wipeNode(NODE_A);
    fleet.simulation.runFor(2000);

    for (String node : List.of(NODE_B, NODE_C)) {
      RecordResult record = readStock(node, "bolt", token).getFirst().value();
      assertThat(Values.toJavaMap(record.value())).containsEntry("available", 1L);
    }
  }

  @Test
  void affectedReadsWait() {
    assertThat(readStock(NODE_A, "nut", SessionToken.EMPTY)).isEmpty();
    assertThat(readStock(NODE_A, "washer", SessionToken.EMPTY)).isEmpty();
  }

  private List<Answer<RecordResult>> readStock(String node, String sku, SessionToken token) {
    List<Answer<RecordResult>> answers = new ArrayList<>();
    RequestContext context = new RequestContext(NodePair.CONTEXT.caller(), token);
    RecordKey key = RecordKey.of("global", "stock/" + sku);
    fleet.cluster.<RecordResult>sendRequest(
        node,
        RecoveryCluster.TIMEOUT_MILLIS,
        (service, responder) -> service.getRecord(context, key, ReadView.TENTATIVE, responder),
        answers::add);
    fleet.simulation.runFor(STEP_MILLIS);
    return answers;
  }

  private static WriteRequest createReceipt(long sequence, String sku) {
    return WriteRequest.createCall(
        "scanner",
        sequence,
        "receive_stock",
        Map.of("partition", "global", "sku", sku, "quantity", 1L));
  }
}
