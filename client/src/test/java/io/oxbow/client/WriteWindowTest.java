package io.oxbow.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.api.BatchReply.Result;
import io.oxbow.api.ErrorCode;
import io.oxbow.api.Problem;
import io.oxbow.api.WriteBody;
import io.oxbow.api.WriteReply;
import io.oxbow.api.WriteReply.Outcome;
import io.oxbow.api.WriteReply.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(30)
class WriteWindowTest implements SessionListener {
  private static final ProcedureCall CALL = new Freight("p").receiveStock("A", 1);

  private final List<String> events = new ArrayList<>();
  private Path file;
  private WriteWindow window;

  @BeforeEach
  void createWindow(@TempDir Path directory) throws IOException {
    file = directory.resolve("outbox");
    openWindow();
  }

  @AfterEach
  void closeWindow() throws IOException {
    window.close();
  }

  @Test
  void replacesRefusedWriteAndItsDependentsByNoops() throws Exception {
    window.addCalls(List.of(CALL, CALL.withDependency(1), CALL));
    answerBatch(refuse(ErrorCode.INVALID));
    window.addCalls(List.of(CALL.withDependency(2)));
    assertThat(events)
        .containsExactly("1 invalid", "2 dependency_rejected", "4 dependency_rejected");
    window.close();
    openWindow();
    assertThat(window.takeBatch(10))
        .extracting(WriteBody::procedure)
        .containsExactly("noop", "noop", "receive_stock", "noop");
  }

  @Test
  void reportsVerdictWhenEarlierAttemptBeatsNoop() throws Exception {
    startUncertainRefusal();
    answerBatch(refuse(ErrorCode.SEQUENCE_REUSED));
    assertThat(events).isEmpty();
    assertThat(window.getResolvedPrefix())
        .singleElement()
        .matches(write -> write.finalProblem == null && write.verdict != null);
  }

  @Test
  void reportsRefusalWhenNoopBeatsEarlierAttempt() throws Exception {
    startUncertainRefusal();
    answerBatch(new Result(createReply(1, Status.COMMITTED, Outcome.APPLIED), null));
    assertThat(events).containsExactly("1 forbidden");
    assertThat(window.getResolvedPrefix()).hasSize(1);
  }

  @Test
  void resendsFromSequenceThatGapNames() throws Exception {
    window.addCalls(List.of(CALL, CALL));
    answerBatch(accept(1), accept(2));
    window.addCalls(List.of(CALL));
    answerBatch(new Result(null, new Problem(409, "sequence_gap", "", null, true, 2L)));
    assertThat(window.takeBatch(10)).extracting(WriteBody::sequence).containsExactly(2L, 3L);
  }

  @Test
  void keepsWriteAfterRetryableRefusal() throws Exception {
    window.addCalls(List.of(CALL));
    assertThat(answerBatch(refuse(ErrorCode.DISK_FULL))).isNotNull();
    assertThat(window.takeBatch(10))
        .extracting(WriteBody::procedure)
        .containsExactly("receive_stock");
    assertThat(events).isEmpty();
  }

  @Test
  void doesNotTakeAnotherClientsVerdictForItsOwn() throws Exception {
    window.addCalls(List.of(CALL));
    window.applyStatus(createReply(1, Status.COMMITTED, Outcome.APPLIED));
    assertThat(window.getResolvedPrefix()).isEmpty();
    answerBatch(refuse(ErrorCode.SEQUENCE_REUSED));
    assertThat(events).containsExactly("1 sequence_reused");
  }

  @Test
  void reportsEachChangedPredictionOnce() throws Exception {
    window.addCalls(List.of(CALL));
    answerBatch(accept(1));
    window.applyStatus(createReply(1, Status.TENTATIVE, Outcome.APPLIED));
    window.applyStatus(createReply(1, Status.TENTATIVE, Outcome.CONFLICT));
    window.applyStatus(createReply(1, Status.TENTATIVE, Outcome.CONFLICT));
    assertThat(events).containsExactly("1 CONFLICT");
  }

  @Test
  void looksUpPredictionThatOvertookAcknowledgement() throws Exception {
    window.addCalls(List.of(CALL));
    window.applyStatus(createReply(1, Status.TENTATIVE, Outcome.CONFLICT));
    assertThat(window.takeDoubtfulSequences()).isEmpty();
    answerBatch(accept(1));
    assertThat(window.takeDoubtfulSequences()).containsExactly(1L);
    assertThat(window.takeDoubtfulSequences()).isEmpty();
  }

  @Override
  public void onVerdict(WriteBody write, WriteReply verdict) {
    events.add(write.sequence() + " " + verdict.status());
  }

  @Override
  public void onRefusal(WriteBody write, Problem problem) {
    events.add(write.sequence() + " " + problem.code());
  }

  @Override
  public void onPredictionChanged(WriteBody write, WriteReply prediction) {
    events.add(write.sequence() + " " + prediction.outcome());
  }

  /**
   * One node may hold the write, another refuses it and takes the noop, and one of them commits.
   */
  private void startUncertainRefusal() throws Exception {
    window.addCalls(List.of(CALL));
    window.markPossiblyAccepted(window.takeBatch(10));
    window.resendFrom(1);
    answerBatch(refuse(ErrorCode.FORBIDDEN));
    answerBatch(accept(1));
    window.applyStatus(createReply(1, Status.COMMITTED, Outcome.APPLIED));
    assertThat(window.getResolvedPrefix()).isEmpty();
    assertThat(events).isEmpty();
  }

  private void openWindow() throws IOException {
    window =
        new WriteWindow(
            "s", Outbox.open(file, "s", () -> 1), new SessionTokens(), event -> event.accept(this));
  }

  private Problem answerBatch(Result... results) throws Exception {
    return window.applyResults(window.takeBatch(10), List.of(results));
  }

  private static Result accept(long sequence) {
    return new Result(createReply(sequence, Status.TENTATIVE, Outcome.APPLIED), null);
  }

  private static Result refuse(ErrorCode code) {
    return new Result(
        null,
        new Problem(code.getHttpStatus(), code.getCode(), "", null, code.isRetrySafe(), null));
  }

  private static WriteReply createReply(long sequence, Status status, Outcome outcome) {
    return new WriteReply("s", sequence, status, null, null, outcome, null, null);
  }
}
