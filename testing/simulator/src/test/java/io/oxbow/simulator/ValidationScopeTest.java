package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.Refusal;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteSubmission;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ValidationScopeTest extends FreightFleetTestBase {
  private static final String DEFINITION =
      """
      {"name": "route", "parameters": {}, "update": [{"put":
        {"partition": "read('global', 'target').name", "key": "'routed'", "value": {"count": 1}}}]}
      """;

  /** The catalog and the role do not change between the attempts, so neither does the scope. */
  @Test
  void refusalOfAComputedPartitionSaysThatADelayedAttemptCanBeAccepted() {
    Map<String, ?> definition = Values.toJavaMap(Values.fromJson(DEFINITION));
    submitCall("hq-1", "register_procedure", Map.of("definition", definition));
    setTargetPartition("forbidden");
    assertThat(submitAttempt())
        .isInstanceOfSatisfying(
            Refusal.class,
            refusal -> {
              assertThat(refusal.code()).isEqualTo(ErrorCode.FORBIDDEN);
              assertThat(refusal.field()).isEqualTo("records");
            });
    setTargetPartition(SITE);

    assertThat(submitAttempt()).isNotInstanceOf(Refusal.class);
  }

  private void setTargetPartition(String name) {
    submitCall(
        "hq-1", "put_records", "'partition':'global','records':{'target':{'name':'" + name + "'}}");
    runFor(2000);
  }

  private WriteResult submitAttempt() {
    List<WriteSubmission> submissions =
        List.of(new WriteSubmission(WriteRequest.createCall("scanner", 1, "route", Map.of())));
    return fleet
        .<List<WriteResult>>sendRequest(
            NODE_A,
            (service, responder) ->
                service.submitWrites(NodePair.CONTEXT, submissions, 0, responder))
        .getFirst();
  }
}
