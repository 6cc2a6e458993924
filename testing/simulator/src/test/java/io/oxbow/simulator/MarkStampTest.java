package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordResult;
import io.oxbow.service.SessionToken;
import io.oxbow.service.SessionToken.Mark;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The stamp of a mark stands for its write, as another principal's request needs it to. */
final class MarkStampTest extends SessionTestBase {
  @BeforeEach
  void startDefaultCluster() {
    startCluster(CommitSettings.DEFAULTS);
  }

  @Test
  void onlyAViewWithTheWriteCoversItsStamp() {
    blockUploads();
    isolateNodes(List.of(NODE_C));
    scanner.logWrite(NODE_A, createReceipt("s", 1, 2));
    scanner.logWrite(NODE_B, createReceipt("s", 2, 3));
    replaceMarkByStamp();

    assertReadIsRefused(NODE_C);
    assertReadIsRefused(OTHER_SITE_NODE);
    assertThat(readStock(NODE_A)).isEqualTo(5L);
    healNetwork();
    unblockUploads();
    assertThat(readStock(OTHER_SITE_NODE)).isEqualTo(5L);
  }

  @Test
  void onlyItsCommitCoversTheStampOfADeferredWrite() {
    isolateNodes(SITE_NODES);
    scanner.decideWrite(OTHER_SITE_NODE, createReceipt("s", 1, 2));
    assertThat(scanner.logWrite(NODE_A, createReceipt("s", 2, 3)).outcome())
        .isEqualTo(Outcome.DEFERRED);
    scanner.token = SessionToken.EMPTY.withMarks(scanner.token.marks());
    replaceMarkByStamp();

    assertReadIsRefused(NODE_A);
    healNetwork();
    assertThat(readStock(NODE_A)).isEqualTo(5L);
  }

  @Test
  void writersReadUpdatesTheStampOfADeferredWriteThatHasRun() {
    isolateNodes(List.of(NODE_C));
    scanner.decideWrite(NODE_A, createReceipt("s", 1, 2));
    isolateNodes(SITE_NODES);
    assertThat(scanner.logWrite(NODE_C, createReceipt("s", 2, 3)).outcome())
        .isEqualTo(Outcome.DEFERRED);
    SessionToken acknowledged = scanner.token;
    cluster.getSimulation().getNetwork().heal(NODE_B, NODE_C);
    cluster.getSimulation().runFor(5000);
    assertThat(readStock(NODE_B)).isEqualTo(5L);
    scanner.token = scanner.token.merge(acknowledged);

    replaceMarkByStamp();

    assertThat(readStock(NODE_B)).isEqualTo(5L);
  }

  /** Node c lacks write 1, whose verdict the scanner has. Node b has it as a tentative write. */
  @Test
  void stampOfAWaitingCopyIsDeferredAlthoughAFallbackHasRun() {
    isolateNodes(List.of(NODE_C));
    cluster.getSimulation().getNetwork().isolate(SITE_NODES);
    scanner.logWrite(NODE_A, createReceipt("s", 1, 1));
    isolateNodes(List.of(NODE_B));
    SimulatedCluster.COMMIT_NODES.forEach(
        member -> cluster.getSimulation().getNetwork().heal(NODE_A, member));
    scanner.awaitVerdict(NODE_A, createReceipt("s", 1, 1));
    scanner.logWrite(NODE_C, createReceipt("s", 2, 10));
    scanner = new ScriptedScanner(cluster);
    scanner.logWrite(NODE_B, createReceipt("s", 2, 10));
    SessionToken fallbackToken = scanner.token;
    cluster.getSimulation().getNetwork().heal(NODE_B, NODE_C);
    cluster.getSimulation().runFor(5000);

    scanner.token = SessionToken.EMPTY;
    assertThat(scanner.logWrite(NODE_B, createReceipt("s", 2, 10)).outcome())
        .isEqualTo(Outcome.APPLIED);

    assertThat(scanner.token.marks().getFirst().stamp().isDeferred()).isTrue();
    assertThat(fallbackToken.merge(scanner.token).marks().getFirst().stamp())
        .isEqualTo(fallbackToken.marks().getFirst().stamp());
  }

  @Test
  void verdictEndsTheStamp() {
    scanner.decideWrite(NODE_A, createReceipt("s", 1, 2));

    assertThat(scanner.token.marks()).singleElement().extracting(Mark::stamp).isNull();
  }

  private void replaceMarkByStamp() {
    SessionToken token = SessionToken.decode(scanner.token.encode());
    scanner.token = token.marks().getFirst().stamp().addTo(token.withMarks(List.of()));
  }

  private void assertReadIsRefused(String node) {
    RecordKey key = RecordKey.of(PARTITION, "stock/A");
    assertRefused(
        scanner
            .<RecordResult>sendRequest(
                node,
                (service, responder) ->
                    service.getRecord(scanner.getContext(), key, ReadView.TENTATIVE, responder))
            .refusal(),
        ErrorCode.SESSION_AHEAD);
  }
}
