package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.Outcome;
import io.oxbow.engine.WriteRequest;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteHashes;
import io.oxbow.service.WriteStatus;
import io.oxbow.testkit.ExpectedFailure;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two clients use one id for different writes, and each asks with its own token. */
final class ReusedIdTest extends SessionTestBase {
  private final WriteRequest first = createReceipt("s", 1, 5);
  private final WriteRequest second = createReceipt("s", 1, 7);
  private ScriptedScanner owner;

  @BeforeEach
  void startDefaultCluster() {
    startCluster(CommitSettings.DEFAULTS);
    owner = new ScriptedScanner(cluster);
  }

  @Test
  void secondWriteIsRejectedAtEveryNodeBeforeAndAfterItsUpload() {
    isolateNodes(List.of(NODE_C));
    owner.decideWrite(NODE_A, first);
    scanner.logWrite(NODE_C, second);
    scanner.token = SessionToken.decode(scanner.token.encode());

    assertSequenceReused(NODE_A);
    healNetwork();

    List.of(NODE_C, OTHER_SITE_NODE, COMMIT_NODE).forEach(this::assertSequenceReused);
    assertThat(owner.awaitVerdict(NODE_C, first).outcome()).isEqualTo(Outcome.APPLIED);
  }

  @Test
  void predictionOfTheOtherWriteIsNotReported() {
    blockUploads();
    isolateNodes(List.of(NODE_C));
    owner.logWrite(NODE_A, first);
    scanner.logWrite(NODE_C, second);

    WriteStatus status = (WriteStatus) scanner.lookUpWrite(NODE_A, second, 0);

    assertThat(status.outcome()).isEqualTo(Outcome.DEFERRED);
  }

  @Test
  void ownerIsNotToldTheRejectionThatAnotherSiteHolds() {
    isolateNodes(SITE_NODES);
    owner.decideWrite(OTHER_SITE_NODE, first);
    scanner.logWrite(NODE_A, second);
    healNetwork();

    assertSequenceReused(NODE_A);
    assertThat(owner.awaitVerdict(NODE_A, first).outcome()).isEqualTo(Outcome.APPLIED);
  }

  @Test
  void writeBeyondTheTokensHashesIsNotToldTheOtherVerdict() {
    isolateNodes(List.of(NODE_C));
    owner.decideWrite(NODE_A, first);
    scanner.submitWrites(
        NODE_C,
        0,
        LongStream.rangeClosed(1, WriteHashes.MAX_COUNT + 1)
            .mapToObj(sequence -> createReceipt("s", sequence, 7))
            .toArray(WriteRequest[]::new));
    healNetwork();

    WriteStatus verdict = scanner.awaitVerdict(NODE_C, second);

    ExpectedFailure.expectFailure(
        "reused-id-gets-other-verdict", () -> assertThat(verdict.isRejected()).isTrue());
  }

  private void assertSequenceReused(String node) {
    List<WriteStatus> listed =
        scanner.requestValue(
            node,
            (service, responder) ->
                service.listVerdicts(scanner.getContext(), "s", 0, 10, 0, responder));
    assertThat(List.of(listed.getFirst(), scanner.awaitVerdict(node, second)))
        .allMatch(WriteStatus::isRejected)
        .allMatch(verdict -> "sequence_reused".equals(getCode(verdict.detail())));
  }
}
