package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.ErrorCode;
import io.oxbow.commit.CommitSettings;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.wire.Envelope;
import io.oxbow.runtime.Channel;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordResult;
import io.oxbow.service.RequestContext;
import io.oxbow.service.SessionToken;
import io.oxbow.service.ValidationScope;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.testkit.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a site node does with the scope and the tokens that the client libraries send. */
final class ResentWriteTest extends SessionTestBase {
  private static final WriteRequest RECEIPT = createReceipt("s", 1, 5);

  @BeforeEach
  void startCluster() {
    startCluster(CommitSettings.DEFAULTS);
  }

  @Test
  void writeThatFollowsReadsIsAcceptedIfTheTokenOfItsSubmissionIsCovered() {
    SessionToken submissionToken = scanner.token;
    isolateNodes(List.of(NODE_A));
    scanner.logWrite(NODE_A, RECEIPT);
    readStock(NODE_A);

    assertRefused(resendFollowingReads(scanner.token), ErrorCode.SESSION_AHEAD);
    assertThat(resendFollowingReads(submissionToken)).isInstanceOf(WriteStatus.class);
  }

  @Test
  void writeThatFollowsReadsOfAnotherSiteIsAcceptedOnceThoseHaveCommitted() {
    isolateNodes(OTHER_SITE_NODES);
    new ScriptedScanner(cluster).logWrite(OTHER_SITE_NODE, createReceipt("other", 1, 1));
    readStock(OTHER_SITE_NODE);
    SessionToken readToken = scanner.token;
    assertRefused(resendFollowingReads(readToken), ErrorCode.SESSION_AHEAD);

    healNetwork();

    assertThat(resendFollowingReads(readToken)).isInstanceOf(WriteStatus.class);
    assertThat(scanner.token.readVector().isEmpty()).isTrue();
  }

  @Test
  void lostWriteThatFollowsReadsOfAnotherSiteCanBeResent() {
    isolateNodes(OTHER_SITE_NODES);
    new ScriptedScanner(cluster).logWrite(OTHER_SITE_NODE, createReceipt("other", 1, 1));
    readStock(OTHER_SITE_NODE);
    SessionToken readToken = scanner.token;
    healNetwork();
    isolateNodes(List.of(NODE_A));
    scanner.logWrite(NODE_A, RECEIPT);

    assertThat(resendFollowingReads(readToken)).isInstanceOf(WriteStatus.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void tokenOfAnotherSiteIsServedWhileTheFeedLagsSteadily(boolean isWrite) {
    isolateNodes(OTHER_SITE_NODES);
    new ScriptedScanner(cluster).logWrite(OTHER_SITE_NODE, createReceipt("other", 1, 1));
    readStock(OTHER_SITE_NODE);
    SessionToken readToken = scanner.token;
    healNetwork();
    delayFrames(3000);

    boolean isServed = false;
    for (int attempt = 1; attempt <= 5 && !isServed; attempt++) {
      new ScriptedScanner(cluster).logWrite(findLeader(), createReceipt("load", attempt, 1));
      isServed = isWrite ? resendFollowingReads(readToken) instanceof WriteStatus : tryRead();
    }

    assertThat(isServed).isTrue();
  }

  @Test
  void resendsResolveMoreReadTokensThanOneRequestAsksAbout() {
    isolateNodes(OTHER_SITE_NODES);
    List<SessionToken> readTokens = new ArrayList<>();
    for (int sequence = 1; sequence <= 70; sequence++) {
      new ScriptedScanner(cluster).logWrite(OTHER_SITE_NODE, createReceipt("other", sequence, 1));
      readStock(OTHER_SITE_NODE);
      readTokens.add(scanner.token);
    }
    scanner.token = SessionToken.EMPTY;
    healNetwork();
    isolateNodes(List.of(NODE_A));
    scanner.logWrite(NODE_A, RECEIPT);
    readStock(NODE_A);
    WriteSubmission submission =
        new WriteSubmission(RECEIPT, 1, true, WriteSubmission.Attempt.UNKNOWN, readTokens);

    assertRefused(submit(NODE_B, scanner.getContext(), submission), ErrorCode.SESSION_AHEAD);
    assertThat(submit(NODE_B, scanner.getContext(), submission)).isInstanceOf(WriteStatus.class);
  }

  @Test
  void siteAcceptsNoWriteForAnotherSitesScope() {
    String scope =
        ValidationScope.format(
            cluster.findService(NODE_A).getCatalog(), "site-001", scanner.caller);
    RequestContext context = new RequestContext(scanner.caller, SessionToken.EMPTY, scope);
    WriteSubmission submission = new WriteSubmission(RECEIPT);

    assertRefused(submit(OTHER_SITE_NODE, context, submission), ErrorCode.SCOPE_CHANGED);
    assertThat(submit(NODE_B, context, submission)).isInstanceOf(WriteStatus.class);
  }

  @Test
  void mergedTokenOfManySessionsIsCompactedAndStillCoversTheirWrites() {
    isolateNodes(List.of(NODE_A));
    SessionToken merged = SessionToken.EMPTY;
    for (int index = 0; index < 100; index++) {
      scanner.token = SessionToken.EMPTY;
      scanner.logWrite(NODE_A, createReceipt("session-" + index, 1, 1));
      merged = merged.merge(scanner.token);
    }

    scanner.token = cluster.findService(NODE_A).compactToken(merged);

    assertThat(scanner.token.marks()).hasSize(SessionToken.MAX_MARKS);
    assertThat(scanner.token.readVector().isEmpty()).isFalse();
    assertThat(cluster.findService(NODE_B).compactToken(merged).marks()).hasSize(100);
    assertThat(readStock(NODE_A)).isEqualTo(100L);
  }

  private void delayFrames(long delayMillis) {
    Simulation simulation = cluster.getSimulation();
    simulation
        .getNetwork()
        .interceptMessages(
            Channel.FEED,
            (message, send) -> {
              if (isFrame(message)) {
                simulation.schedule(delayMillis, () -> send.accept(message));
              } else {
                send.accept(message);
              }
            });
  }

  static boolean isFrame(byte[] message) {
    try {
      return Envelope.parseFrom(message).hasFrame();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean tryRead() {
    RecordKey key = RecordKey.of(PARTITION, "stock/A");
    SimulatedCluster.Answer<RecordResult> answer =
        scanner.sendRequest(
            NODE_B,
            (service, responder) ->
                service.getRecord(scanner.getContext(), key, ReadView.TENTATIVE, responder));
    return answer.refusal() == null;
  }

  private WriteResult resendFollowingReads(SessionToken readToken) {
    return submit(
        NODE_B,
        scanner.getContext(),
        new WriteSubmission(RECEIPT, 1, true, WriteSubmission.Attempt.UNKNOWN, List.of(readToken)));
  }

  private WriteResult submit(String node, RequestContext context, WriteSubmission submission) {
    List<WriteResult> results =
        scanner.requestValue(
            node,
            (service, responder) ->
                service.submitWrites(context, List.of(submission), 0, responder));
    return results.getFirst();
  }
}
