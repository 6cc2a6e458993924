package io.oxbow.client.core;

import static io.oxbow.client.core.ScriptedDevice.createCall;
import static io.oxbow.client.core.ScriptedSite.createProblem;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.Problem;
import io.oxbow.api.WriteBody;
import io.oxbow.api.WriteReply;
import io.oxbow.client.http.HttpCall;
import io.oxbow.client.http.HttpCodec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DeliveryTest {
  private static final long NANOS_PER_BYTE_AT_256_KBIT = 31_250;

  private final ScriptedSite site = new ScriptedSite();
  private final ScriptedDevice device = new ScriptedDevice(site, 1);

  DeliveryTest() throws IOException {}

  @Test
  void unauthorizedAtOneNodeFailsOver() throws IOException {
    site.requestRefusals =
        (node, request) -> node == 0 ? createProblem(ErrorCode.UNAUTHORIZED, null) : null;
    device.submitWrite("receive");
    site.commitLog();

    assertThat(device.events).containsExactly("1 COMMITTED");
    assertThat(device.errors).isEmpty();
  }

  @Test
  void writesWithUnreachableVerdictsDoNotBlockNewOnes() throws IOException {
    int decidedCount = 500;
    for (int index = 0; index < decidedCount; index++) {
      device.submitWrite("receive");
    }
    site.unreachableSequence = decidedCount;
    site.sentWriteCount = 0;
    device.restartWith(device.outbox);
    device.submitWrite("receive");
    site.runMillis(100);
    assertThat(site.log).hasSize(decidedCount + 1);
    assertThat(site.sentWriteCount).isLessThan(decidedCount);

    site.unreachableSequence = 0;
    site.commitLog();
    site.runMillis(5000);
    assertThat(device.events)
        .hasSize(decidedCount + 1)
        .allMatch(event -> event.endsWith("COMMITTED"));
  }

  @Test
  void unauthorizedAtAllNodesKeepsWrite() throws IOException {
    site.requestRefusals = (node, request) -> createProblem(ErrorCode.UNAUTHORIZED, null);
    device.submitWrite("receive");
    assertThat(device.errors).containsExactly("unauthorized");

    site.requestRefusals = (node, request) -> null;
    site.runMillis(100);

    assertThat(site.log).hasSize(1);
  }

  @Test
  void answerThatArrivesAfterEveryNodeWasAskedCounts() throws IOException {
    device.learnValidationScopes();
    site.nanosPerByte = 10_000_000;
    device.submitWrite("receive");
    site.runMillis(3000);
    site.commitLog();

    assertThat(site.sentWriteCount).isEqualTo(3);
    assertThat(device.events).containsExactly("1 COMMITTED");
  }

  @Test
  void refusingNodeIsAskedAgainWhileOthersAreSilent() throws IOException {
    site.pausedNodes.addAll(List.of(0, 1));
    site.requestRefusals = (node, request) -> createProblem(ErrorCode.NOT_READY, null);
    device.submitWrite("receive");
    site.runMillis(500);
    site.requestRefusals = (node, request) -> null;
    site.runMillis(500);

    assertThat(site.log).hasSize(1);
    assertThat(device.errors).isEmpty();
  }

  @Test
  void clientReturnsToFirstNodeOnceItIsReady() throws IOException {
    site.pausedNodes.add(0);
    device.submitWrite("receive");
    site.runMillis(300);
    assertThat(device.pool.getCurrentIndex()).isEqualTo(1);

    site.pausedNodes.clear();
    site.runMillis(10_000);

    assertThat(device.pool.getCurrentIndex()).isZero();
  }

  @Test
  void slowScanLeavesPausedNodeAndWaitsAtReadyOne() {
    site.pausedNodes.add(0);
    List<Integer> scanningNodes = new ArrayList<>();
    site.requestRefusals =
        (node, request) -> {
          if (request.mayAwaitUplink()) {
            scanningNodes.add(node);
          }
          return null;
        };
    List<Object> values = new ArrayList<>();
    device.pool.sendRequest(
        HttpCall.create(Object.class, "GET", "/v1/records/p").withUplinkWait(),
        result -> values.add(result.value()));
    site.runMillis(60_000);

    assertThat(values).singleElement().isNotNull();
    assertThat(scanningNodes).containsExactly(1);
  }

  @Test
  void fullDiskKeepsWrite() throws IOException {
    site.writeRefusals = write -> createProblem(ErrorCode.DISK_FULL, null);
    device.submitWrite("receive");
    site.writeRefusals = write -> null;
    site.runMillis(100);

    assertThat(device.errors).containsExactly("disk_full");
    assertThat(site.log).hasSize(1);
  }

  @Test
  void eachRefusedWriteOfUnansweredBatchStartsWithMinimumBackoff() throws IOException {
    int refusedCount = 30;
    List<WriteBody> calls = new ArrayList<>();
    for (int index = 0; index < refusedCount; index++) {
      calls.addAll(List.of(createCall("forbidden"), createCall("receive")));
    }
    site.writeRefusals =
        write ->
            write.procedure().equals("forbidden") ? createProblem(ErrorCode.FORBIDDEN, null) : null;
    // Node 0 may hold the whole batch, so it has to confirm each refusal of node 1.
    device.learnValidationScopes();
    site.pausedNodes.add(0);
    device.core.submitWrites(calls);
    site.pausedNodes.clear();
    site.runMillis(2000);

    assertThat(device.events)
        .hasSize(refusedCount)
        .allMatch(event -> event.endsWith("refused forbidden"));
    assertThat(site.log).hasSize(refusedCount);
  }

  @Test
  void backoffGrowsForOneWriteAndIsResetForItsSuccessor() throws IOException {
    Problem diskFull = createProblem(ErrorCode.DISK_FULL, null);
    site.writeRefusals = write -> diskFull;
    device.core.submitWrites(Collections.nCopies(2, createCall("receive")));
    site.runMillis(2000);
    // The attempts follow delays of 0, 25, 50, 100, 200, 400 and 800 ms.
    assertThat(device.errors).hasSize(7);

    site.writeRefusals = write -> write.sequence() == 2 ? diskFull : null;
    site.runMillis(600);
    assertThat(site.log).hasSize(1);
    site.writeRefusals = write -> null;
    site.runMillis(30);

    assertThat(site.log).hasSize(2);
  }

  @Test
  void acceptingResentWriteDoesNotResetBackoffOfPersistentGap() throws IOException {
    device.submitWrite("receive");
    site.writeRefusals = write -> createProblem(ErrorCode.SEQUENCE_GAP, null);
    site.sentWriteCount = 0;
    device.submitWrite("receive");
    site.runMillis(2000);

    // The first attempt has only the new write, and the six retries have both.
    assertThat(site.sentWriteCount).isEqualTo(1 + 6 * 2);
  }

  @Test
  void proxyLimitSplitsBatchAndRefusesOnlyOversizedWrite() throws IOException {
    Problem proxyRefusal =
        HttpCodec.decodeResponse(
                Object.class,
                413,
                Map.of("Content-Type", "text/html")::get,
                "<html>".getBytes(UTF_8))
            .problem();
    site.requestRefusals =
        (node, request) ->
            HttpCodec.encodeRequest(request).body().length > 2000 ? proxyRefusal : null;
    List<WriteBody> calls = new ArrayList<>(Collections.nCopies(100, createCall("receive")));
    calls.set(49, createCall("x".repeat(3000)));
    device.core.submitWrites(calls);
    site.runMillis(1000);

    assertThat(device.events).containsExactly("50 refused too_large");
    assertThat(site.log).hasSize(99);
  }

  @Test
  void slowLinkCarriesEachWriteOnce() throws IOException {
    site.nanosPerByte = NANOS_PER_BYTE_AT_256_KBIT;
    device.core.submitWrites(Collections.nCopies(1000, createCall("receive")));
    site.runMillis(10_000);

    assertThat(site.log).hasSize(1000);
    assertThat(site.sentWriteCount).isEqualTo(1000);
  }

  @Test
  void batchThatTimesOutShrinks() throws IOException {
    site.nanosPerByte = 32 * NANOS_PER_BYTE_AT_256_KBIT;
    device.core.submitWrites(Collections.nCopies(200, createCall("receive")));
    site.runMillis(600_000);

    assertThat(device.errors).isNotEmpty();
    assertThat(site.log).hasSize(200);
  }

  @Test
  void attemptThatTransfersBytesIsNeitherHedgedNorAborted() throws IOException {
    site.nanosPerByte = NANOS_PER_BYTE_AT_256_KBIT;
    site.reportsProgress = true;
    device.submitWrite("x".repeat(2 << 20));
    site.runMillis(70_000);

    assertThat(site.log).hasSize(1);
    assertThat(site.sentWriteCount).isEqualTo(1);
  }

  @Test
  void lostWritesAreResentWithAndWithoutNewWrite() throws IOException {
    device.submitWrite("receive");
    site.log.clear();
    device.submitWrite("receive");
    site.runMillis(100);
    assertThat(site.log).hasSize(2);

    site.log.values().removeIf(write -> write.sequence() == 2);
    site.runMillis(5000);

    assertThat(site.log).hasSize(2);
  }

  @Test
  void writeThatFollowsReadsCarriesTheTokenOfItsSubmission() throws IOException {
    device.pool.addSessionToken("before");
    device.core.submitWrites(
        List.of(new WriteBody(null, null, "receive", null, null, null, null, null, true)));
    site.runMillis(10);
    site.log.clear();
    device.restartWith(device.outbox);
    site.runMillis(10);

    assertThat(site.receivedWrites)
        .hasSize(2)
        .allMatch(sent -> sent.write().body().endsWith(",\"read_token\":\"before\"}"));
  }

  @Test
  void outboxThatCannotGrowStillSendsAndFinishesItsWrites() throws IOException {
    site.isReachable = false;
    device.core.submitWrites(Collections.nCopies(300, createCall("receive")));
    MemoryOutbox records = device.outbox.copy();
    device.core.close();
    OutboxStorage fullDisk =
        new OutboxStorage() {
          @Override
          public List<OutboxRecord> readRecords() {
            return records.readRecords();
          }

          @Override
          public void appendRecord(OutboxRecord record) throws IOException {
            throw new IOException("No space left on device");
          }

          @Override
          public void replaceRecords(List<OutboxRecord> replacement) {
            records.replaceRecords(replacement);
          }
        };
    device.core = SessionCore.open("scanner", fullDisk, device.pool, () -> 1, device);
    assertThatThrownBy(() -> device.submitWrite("receive")).isInstanceOf(IOException.class);

    site.isReachable = true;
    site.runMillis(2000);
    site.commitLog();
    site.runMillis(10);
    device.restartWith(records);

    assertThat(site.log).hasSize(300);
    assertThat(device.core.listPendingWrites()).isEmpty();
  }

  @Test
  void changedPredictionIsReportedOnceAndMissedOneIsFetched() throws IOException {
    StoredWrite write = device.submitWrite("receive");
    WriteReply conflict =
        new WriteReply(
            write.session(),
            1,
            WriteReply.Status.TENTATIVE,
            null,
            null,
            WriteReply.Outcome.CONFLICT,
            null,
            null,
            null);
    site.changePrediction(conflict);
    site.changePrediction(conflict);
    site.runMillis(5000);

    assertThat(device.events).containsExactly("1 predicted CONFLICT", "1 predicted APPLIED");
  }

  @Test
  void forkedTokenFailsOneReadAndThenRecovers() {
    site.isTokenForked = true;
    List<Boolean> failures = new ArrayList<>();
    for (int index = 0; index < 2; index++) {
      device.pool.sendRequest(
          HttpCall.create(Object.class, "GET", "/v1/records/p/k"),
          result -> failures.add(result.hasCode(ErrorCode.HISTORY_FORKED)));
      site.runMillis(10);
    }

    assertThat(failures).containsExactly(true, false);
  }
}
