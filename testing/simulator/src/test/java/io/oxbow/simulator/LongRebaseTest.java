package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordResult;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteStatus;
import io.oxbow.simulator.SimulatedCluster.Answer;
import io.oxbow.site.SiteSettings;
import io.oxbow.site.node.SiteNode;
import io.oxbow.site.replica.ViewInputs;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rebase that outlasts {@code site.rebase_wait_millis} must not delay acknowledgements. */
final class LongRebaseTest extends SessionTestBase {
  private static final int COSTLY_WRITE_COUNT = 20;

  /** Takes 1,200,000 steps, after which a node pauses for 2 ms. Any receipt of A replays it. */
  private static final String REGISTRATION =
      """
      {"definition": {"name": "costly",
        "let": {"days": "utc_days('2027-01-01T00:00:00Z', '2028-10-01T00:00:00Z')",
          "stock": "read('%s', 'stock/A')"},
        "check": "days.all(a, days.all(b, b != ''))"}}
      """
          .formatted(PARTITION);

  @BeforeEach
  void startFleet() {
    startFleet(0);
  }

  private void startFleet(long rebaseWaitMillis) {
    cluster =
        ScriptedScanner.startCluster(
            SettingsRecords.replaceComponents(
                SiteSettings.DEFAULTS, Map.of("siteRebaseWaitMillis", rebaseWaitMillis)),
            CommitSettings.DEFAULTS);
    scanner = new ScriptedScanner(cluster);
    scanner.decideWrite(
        COMMIT_NODE,
        WriteRequest.createCall("setup", 1, "register_procedure", Values.fromJson(REGISTRATION)));
  }

  @Test
  void sessionWhoseWritesAreBeingInsertedGetsDeferredAcknowledgements() {
    startInsertion();

    List<WriteStatus> statuses =
        List.of(
            scanner.logWrite(NODE_A, createReceipt("s", 1, 1)),
            scanner.logWrite(NODE_A, createReceipt("s", 2, 10)));
    assertThat(readView().view().isRebasing()).isTrue();
    assertThat(statuses).extracting(WriteStatus::outcome).containsOnly(Outcome.DEFERRED);

    // The site is still cut off.
    cluster.getSimulation().runFor(1000);
    SITE_NODES.forEach(node -> assertThat(readStock(node)).isEqualTo(11L));
    assertThat(scanner.logWrite(NODE_A, createReceipt("s", 3, 100)).outcome())
        .isEqualTo(Outcome.APPLIED);
    healNetwork();
    assertThat(readStock(COMMIT_NODE)).isEqualTo(111L);
    assertThat(scanner.listExceptions(NODE_A)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 2000})
  void writeThatOnlyTheRunningRebaseHasGetsItsVerdictAndASuccessor(long rebaseWaitMillis) {
    startFleet(rebaseWaitMillis);
    isolateNodes(List.of(NODE_A));
    long csn = scanner.decideWrite(NODE_B, createReceipt("s", 1, 1)).csn();
    // Until node C has published the commit, it would also send the write as a tentative one.
    cluster
        .getSimulation()
        .runUntil(
            () -> cluster.findService(NODE_C).getStatus().csn() >= csn,
            ScriptedScanner.TIMEOUT_MILLIS);
    logCostlyWrites();
    cluster.getSimulation().getNetwork().healAll();
    cluster.getSimulation().getNetwork().isolate(SITE_NODES);
    waitUntilReplaying();

    scanner.token = SessionToken.EMPTY;
    assertThat(scanner.logWrite(NODE_A, createReceipt("s", 1, 1)).csn()).isEqualTo(csn);
    assertThat(readView().view().isRebasing()).isTrue();
    scanner.logWrite(NODE_A, createReceipt("s", 2, 10));
    cluster.getSimulation().runFor(1000);
    assertThat(readStock(NODE_A)).isEqualTo(11L);
  }

  @Test
  void tokenWithoutAMarkForAnUnexecutedWriteRequiresItsCommit() {
    startInsertion();
    WriteRequest[] batch = new WriteRequest[SessionToken.MAX_MARKS + 1];
    Arrays.setAll(batch, index -> WriteRequest.createCall("other-" + index, 1, "noop", Map.of()));
    batch[0] = createReceipt("s", 2, 10);
    scanner.token = SessionToken.EMPTY;
    scanner.submitWrites(NODE_A, 0, batch);
    assertThat(readView().view().isRebasing()).isTrue();

    Answer<RecordResult> answer =
        scanner.sendRequest(
            NODE_A,
            (service, responder) ->
                service.getRecord(
                    scanner.getContext(),
                    RecordKey.of(PARTITION, "stock/A"),
                    ReadView.TENTATIVE,
                    responder));
    assertRefused(answer.refusal(), ErrorCode.SESSION_AHEAD);
    healNetwork();
    assertThat(readStock(NODE_A)).isEqualTo(11L);
  }

  /** Lets node A of a cut site insert the first write of session s before the costly writes. */
  private void startInsertion() {
    isolateNodes(SITE_NODES);
    isolateNodes(List.of(NODE_B));
    scanner.logWrite(NODE_B, createReceipt("s", 1, 1));
    logCostlyWrites();
    cluster.getSimulation().getNetwork().healAll();
    cluster.getSimulation().getNetwork().isolate(SITE_NODES);
    waitUntilReplaying();
  }

  private void logCostlyWrites() {
    new ScriptedScanner(cluster)
        .submitWrites(
            NODE_A,
            0,
            LongStream.rangeClosed(1, COSTLY_WRITE_COUNT)
                .mapToObj(
                    sequence -> WriteRequest.createCall("batch", sequence, "costly", Map.of()))
                .toArray(WriteRequest[]::new));
  }

  private void waitUntilReplaying() {
    long replayCount = readView().view().getCounters().replayCount();
    cluster
        .getSimulation()
        .runUntil(
            () -> readView().view().getCounters().replayCount() > replayCount,
            ScriptedScanner.TIMEOUT_MILLIS);
  }

  private ViewInputs readView() {
    return ((SiteNode) cluster.findService(NODE_A)).readPublishedView();
  }
}
