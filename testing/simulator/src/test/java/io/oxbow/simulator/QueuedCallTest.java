package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.Refusal;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls that were written for an earlier catalog. */
class QueuedCallTest extends FreightFleetTestBase {
  private static final String NODE_B = SITE + "-b";

  @ParameterizedTest
  @ValueSource(strings = {NODE_A, "hq-1"})
  void callRunsTheNewestOpenVersionThatAcceptsIt(String node) {
    registerVersion(1, "'lot':'name'", true);
    registerVersion(2, "'lot':'name','origin':'name'", true);
    registerVersion(3, "'lot':'name','origin':'name'", true);
    registerVersion(4, "'weight':'int'", true);

    assertThat(runCall(node, "'lot':'L'")).isEqualTo(1L);
    assertThat(runCall(node, "'lot':'L','origin':'O'")).isEqualTo(3L);
    assertThat(runCall(node, "'weight':1")).isEqualTo(4L);
    submitCall("hq-1", "close_procedure_version", "'name':'receive_lot','version':1");
    runFor(2000);
    assertRefused(node, "receive_lot", "'lot':'L'", ErrorCode.INVALID);
  }

  @Test
  void refusedCallsAreRejectedAndListedAndTheirSuccessorIsPredicted() {
    registerVersion(1, "'lot':'name'", false);
    registerVersion(2, "'lot':'name','origin':'name'", false);
    cutSite();

    for (WriteRequest request : listStaleCalls()) {
      assertThat(((WriteStatus) submitDespiteRefusal(NODE_A, request)).outcome())
          .isEqualTo(Outcome.DEFERRED);
    }
    WriteStatus successor =
        fleet.submitWrite(NODE_A, createLotCall(4, "'lot':'L','origin':'O'"), 0);
    healSite();

    assertThat(successor.outcome()).isEqualTo(Outcome.APPLIED);
    assertThat(listExceptionCodes())
        .containsExactly("invalid", "version_closed", "unknown_procedure");
  }

  @Test
  void commitNodeRejectsRefusedCalls() {
    registerVersion(1, "'lot':'name'", false);
    registerVersion(2, "'lot':'name','origin':'name'", false);

    assertThat(
            listStaleCalls().stream()
                .map(request -> getCode((WriteStatus) submitDespiteRefusal("hq-1", request))))
        .containsExactly("invalid", "version_closed", "unknown_procedure");
    assertThat(listExceptionCodes("hq-1")).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {NODE_A, "hq-1"})
  void checkOfTheAcceptingNodeAloneRejectsTheCall(String node) {
    byte[] receipt = encodeArguments("'partition':'global','sku':'A100 ','quantity':1");

    submitDespiteRefusal(node, WriteRequest.createCall("device", 1, "receive_stock", receipt));
    runFor(2000);

    assertThat(listExceptionCodes(node)).containsExactly("invalid");
    assertThat(readRecord("global", "stock/A100 ")).isNull();
  }

  @Test
  void copyThatCommittedEarlierKeepsItsVerdict() {
    registerVersion(1, "'lot':'name'", false);
    WriteRequest request = createLotCall(1, "'lot':'L'");
    fleet.submitWrite("hq-1", request, 0);
    registerVersion(2, "'lot':'name','origin':'name'", false);
    cutSite();

    submitDespiteRefusal(NODE_B, request);
    healSite();

    WriteStatus verdict = fleet.submitWrite(NODE_B, request, 0);
    assertThat(verdict.isTentative()).isFalse();
    assertThat(verdict.outcome()).isEqualTo(Outcome.APPLIED);
    assertThat(listExceptionCodes()).isEmpty();
  }

  @Test
  void callThatAnotherSiteCanAcceptAndBuiltInCallStayRefused() {
    byte[] receipt = encodeArguments("'partition':'elsewhere','sku':'A','quantity':1");

    for (WriteRequest request :
        List.of(
            WriteRequest.createCall("device", 1, "receive_stock", receipt),
            WriteRequest.createCall("device", 1, "revoke", Map.of()))) {
      assertThat(submitDespiteRefusal(NODE_A, request)).isInstanceOf(Refusal.class);
    }
  }

  private static List<WriteRequest> listStaleCalls() {
    return List.of(
        createLotCall(1, "'lot':'L'"),
        createLotCall(2, "'lot':'L'").withVersion(1),
        WriteRequest.createCall("device", 3, "missing", Map.of()));
  }

  private static WriteRequest createLotCall(long sequence, String fields) {
    return WriteRequest.createCall("device", sequence, "receive_lot", encodeArguments(fields));
  }

  /** Registers a version whose result is {@code version}. */
  private void registerVersion(int version, String parameters, boolean keepsPreviousOpen) {
    String definition =
        "{'name':'receive_lot','parameters':{%s},'update':[{'result':'%d'}]}"
            .formatted(parameters, version);
    submitCall(
        "hq-1",
        "register_procedure",
        "'definition':" + definition + ",'keep_previous_open':" + keepsPreviousOpen);
    runFor(2000);
  }

  private Object runCall(String node, String fields) {
    return Values.toJava(submitCall(node, "receive_lot", fields).detail());
  }

  private WriteResult submitDespiteRefusal(String node, WriteRequest request) {
    List<WriteSubmission> submissions =
        List.of(new WriteSubmission(request).withSubmissionOnRefusal());
    return fleet
        .<List<WriteResult>>sendRequest(
            node,
            (service, responder) ->
                service.submitWrites(NodePair.CONTEXT, submissions, 0, responder))
        .getFirst();
  }
}
