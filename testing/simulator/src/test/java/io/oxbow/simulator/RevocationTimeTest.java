package io.oxbow.simulator;

import static io.oxbow.simulator.RecoveryCluster.NODE_A;
import static io.oxbow.simulator.RecoveryCluster.OTHER_SITE;
import static io.oxbow.simulator.RecoveryCluster.SITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.acceptance.FirstAcceptance;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.AcceptanceKey;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.ExceptionRecord;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordResult;
import io.oxbow.service.RequestContext;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.testkit.ExpectedFailure;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A scanner is stolen with a pending receipt, and revoked since the time of the theft. */
final class RevocationTimeTest {
  private static final RequestContext CONTEXT =
      new RequestContext(RunContext.createCaller("ana"), SessionToken.EMPTY);

  private final RecoveryCluster fleet = new RecoveryCluster(1, SITE, OTHER_SITE);

  @Test
  void writeFromBeforeTheTimeCommits() {
    assertThat(readStockAfterRevocation(_ -> {})).isEqualTo(5);
  }

  @Test
  void writeFromBeforeTheTimeCommitsAlthoughItWasResentAtAnotherSite() {
    assertThat(readStockAfterRevocation(first -> resendReceipt("s", 1, 5, first))).isEqualTo(5);
  }

  /** The thief's write with the same id takes that id, so the first one is rejected too. */
  @ParameterizedTest
  @CsvSource({"s, 500, 0", "thief, 5, 5"})
  void proofOfOneWriteBackdatesNoOther(String session, int quantity, long expectedStock) {
    assertThat(readStockAfterRevocation(first -> resendReceipt(session, 1, quantity, first)))
        .isEqualTo(expectedStock);
  }

  @Test
  void proofWithAnEarlierTimeIsIgnored() {
    long stock =
        readStockAfterRevocation(
            _ -> {
              FirstAcceptance stolen =
                  submitReceipt(
                      NODE_A, new WriteSubmission(RecoveryCluster.createReceipt("thief", 1, 500)));
              ByteBuffer.wrap(stolen.proof()).putLong(0);
              resendReceipt("thief", 1, 500, stolen);
            });

    assertThat(stock).isEqualTo(5);
  }

  @Test
  void keyFromAStolenDiskBackdatesNoWrite() {
    long stock = readStockAfterForgery(() -> {});

    ExpectedFailure.expectFailure(
        "stolen-node-passes-revocation", () -> assertThat(stock).isEqualTo(5));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keyOfARevokedNodeBackdatesNoWrite(boolean isKnownAtOtherSite) {
    long stock =
        readStockAfterForgery(
            () -> {
              Map<String, ?> arguments = Map.of("principal", "node:stolen");
              fleet.commitWrite("hq-1", WriteRequest.createCall("nodes", 1, "revoke", arguments));
              if (isKnownAtOtherSite) {
                reconnectOtherSite();
              }
            });

    assertThat(stock).isEqualTo(5);
  }

  @Test
  void keyThatAnAdminHasReplacedBackdatesNoWriteAtACutSite() {
    assertThat(readStockAfterForgery(this::replaceKey)).isEqualTo(5);
  }

  private long readStockAfterForgery(Runnable beforeForgery) {
    fleet.waitUntil(() -> fleet.cluster.isReady("hq-1"));
    RecordKey key = RecordKey.of(Catalog.SYSTEM_PARTITION, AcceptanceKey.RECORD_NAME);
    RecordResult stolenKey =
        fleet.sendRequest(
            "hq-1",
            (service, responder) ->
                service.getRecord(NodePair.CONTEXT, key, ReadView.LATEST, responder));

    return readStockAfterRevocation(
        _ -> {
          beforeForgery.run();
          WriteRequest request = RecoveryCluster.createReceipt("thief", 1, 500);
          FirstAcceptance forged = submitReceipt(NODE_A, new WriteSubmission(request));
          byte[] proof =
              AcceptanceKey.decodeRecord(stolenKey.value(), 0)
                  .createProof(Write.create(request, CONTEXT.caller(), SITE, 1));
          ByteBuffer.wrap(forged.proof()).put(proof);
          resendReceipt("thief", 1, 500, forged);
        });
  }

  @Test
  void pendingWriteOfARevokedNodeIsListed() {
    List<ExceptionRecord> exceptions = listExceptionsAfterRevoking(RecoveryCluster.NODE_C);

    assertThat(exceptions).hasSize(1);
    assertThat(Values.toJson(exceptions.getFirst().causes().getFirst())).contains("node_revoked");
    assertThat(fleet.readStock("hq-1", ReadView.LATEST)).isEqualTo(501);
  }

  @Test
  void revocationOfAnotherSitesNodeListsNoWrite() {
    assertThat(listExceptionsAfterRevoking(OTHER_SITE + "-c")).isEmpty();
  }

  /** One receipt is pending at the revocation, and another follows it. */
  private List<ExceptionRecord> listExceptionsAfterRevoking(String node) {
    fleet.startSite(SITE);
    fleet.cutSite(SITE);
    fleet.submitWrite(RecoveryCluster.NODE_C, RecoveryCluster.createReceipt("thief", 1, 500), 0);
    Map<String, ?> revocation = Map.of("principal", "node:" + node);
    fleet.commitWrite("hq-1", WriteRequest.createCall("admin", 1, "revoke", revocation));
    fleet.simulation.getNetwork().healAll();
    fleet.waitUntil(() -> fleet.getStatus(NODE_A).tentativeCount() == 0);
    fleet.commitWrite(NODE_A, RecoveryCluster.createReceipt("s", 1, 1));

    return fleet.sendRequest(
        NODE_A, (service, responder) -> service.listExceptions(NodePair.CONTEXT, 0, 10, responder));
  }

  @Test
  void proofUnderAReplacedKeyIsIgnored() {
    long stock =
        readStockAfterRevocation(
            first -> {
              replaceKey();
              reconnectOtherSite();
              resendReceipt("s", 1, 5, first);
            });

    assertThat(stock).isZero();
  }

  private void replaceKey() {
    Map<String, ?> arguments = Map.of("feature_version", 2, "rotate_acceptance_key", true);
    fleet.commitWrite("hq-1", WriteRequest.createCall("keys", 1, "finalize_upgrade", arguments));
  }

  private void reconnectOtherSite() {
    fleet.simulation.getNetwork().healAll();
    fleet.cutSite(SITE);
    fleet.simulation.runFor(8000);
    fleet.cutSite(OTHER_SITE);
  }

  /** {@code afterTheft} gets the first acknowledgement of a receipt of 5. */
  private long readStockAfterRevocation(Consumer<FirstAcceptance> afterTheft) {
    for (String site : List.of(SITE, OTHER_SITE)) {
      fleet.startSite(site);
      fleet.cutSite(site);
    }
    FirstAcceptance first =
        submitReceipt(NODE_A, new WriteSubmission(RecoveryCluster.createReceipt("s", 1, 5)));
    fleet.simulation.runFor(2000);
    long theftMillis =
        fleet.simulation.getNode(NODE_A).getEnvironment().getClock().getWallClockMillis();
    fleet.simulation.runFor(2000);
    afterTheft.accept(first);
    String since = Instant.ofEpochSecond(theftMillis / 1000).toString();
    fleet.commitWrite(
        "hq-1",
        WriteRequest.createCall("admin", 1, "revoke", Map.of("principal", "ana", "since", since)));
    fleet.simulation.getNetwork().healAll();
    fleet.cutSite(SITE);
    fleet.simulation.runFor(15_000);
    fleet.simulation.getNetwork().healAll();
    fleet.waitUntil(() -> fleet.getStatus(NODE_A).tentativeCount() == 0);
    return fleet.readStock("hq-1", ReadView.LATEST);
  }

  private void resendReceipt(String session, long sequence, int quantity, FirstAcceptance first) {
    WriteRequest request = RecoveryCluster.createReceipt(session, sequence, quantity);
    var _ =
        submitReceipt(OTHER_SITE + "-a", new WriteSubmission(request).withFirstAcceptance(first));
  }

  private FirstAcceptance submitReceipt(String node, WriteSubmission receipt) {
    List<WriteResult> results =
        fleet.sendRequest(
            node,
            (service, responder) -> service.submitWrites(CONTEXT, List.of(receipt), 0, responder));
    assertThat(results).singleElement().isInstanceOf(WriteStatus.class);
    return FirstAcceptance.decode(((WriteStatus) results.getFirst()).firstAcceptance().encode());
  }
}
