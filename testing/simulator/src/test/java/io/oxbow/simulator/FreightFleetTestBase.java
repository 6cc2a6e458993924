package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.ExceptionRecord;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordResult;
import io.oxbow.service.Refusal;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;

/** One site and an admin whose writes each have their own session. JSON uses single quotes. */
abstract class FreightFleetTestBase {
  static final String SITE = RecoveryCluster.SITE;
  static final String NODE_A = RecoveryCluster.NODE_A;

  final RecoveryCluster fleet = new RecoveryCluster(1, SITE);
  private int sessionCount;

  @BeforeEach
  void startSite() {
    fleet.startSite(SITE);
  }

  void runFor(long millis) {
    fleet.simulation.runFor(millis);
  }

  void cutSite() {
    runFor(1000);
    fleet.cutSite(SITE);
  }

  void healSite() {
    fleet.simulation.getNetwork().healAll();
    runFor(15_000);
  }

  WriteStatus submitCall(String node, String procedure, String fields) {
    return fleet.submitWrite(node, createCall(procedure, fields), 0);
  }

  WriteStatus submitCall(String node, String procedure, Map<String, ?> arguments) {
    return fleet.submitWrite(
        node, WriteRequest.createCall("s" + sessionCount++, 1, procedure, arguments), 0);
  }

  void assertRefused(String node, String procedure, String fields, ErrorCode code) {
    List<WriteSubmission> submissions = List.of(new WriteSubmission(createCall(procedure, fields)));
    List<WriteResult> results =
        fleet.sendRequest(
            node,
            (service, responder) ->
                service.submitWrites(NodePair.CONTEXT, submissions, 0, responder));
    assertThat(results.getFirst())
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.code()).isEqualTo(code));
  }

  /** Returns the commit group's record, or null. */
  Map<String, Object> readRecord(String partition, String key) {
    RecordResult record =
        fleet.sendRequest(
            "hq-1",
            (service, responder) ->
                service.getRecord(
                    NodePair.CONTEXT, RecordKey.of(partition, key), ReadView.LATEST, responder));
    return record.value() == null ? null : Values.toJavaMap(record.value());
  }

  /** Returns the first cause of each of the site's exceptions, or else the rejection's code. */
  List<Object> listExceptionCodes() {
    return listExceptionCodes(NODE_A);
  }

  List<Object> listExceptionCodes(String node) {
    List<ExceptionRecord> exceptions =
        fleet.sendRequest(
            node,
            (service, responder) -> service.listExceptions(NodePair.CONTEXT, 0, 10, responder));
    return exceptions.stream()
        .map(each -> each.causes().isEmpty() ? each.verdict().detail() : each.causes().getFirst())
        .map(reason -> Values.toJavaMap(reason).get("code"))
        .toList();
  }

  static Object getCode(WriteStatus status) {
    return Values.toJavaMap(status.detail()).get("code");
  }

  static byte[] encodeArguments(String fields) {
    return Values.fromJson(("{" + fields + "}").replace('\'', '"'));
  }

  WriteRequest createCall(String procedure, String fields) {
    return WriteRequest.createCall("s" + sessionCount++, 1, procedure, encodeArguments(fields));
  }
}
