package io.oxbow.simulator;

import io.oxbow.api.ErrorCode;
import io.oxbow.checker.Check;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.WriteId;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordResult;
import io.oxbow.service.Refusal;
import io.oxbow.service.RequestContext;
import io.oxbow.service.Responders;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.simulator.SimulatedCluster.Answer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends the clients' requests about writes, and shows each request and answer to the ledger. */
final class WriteApi {
  static final long TIMEOUT_MILLIS = 12_000;

  private final SimulatedCluster cluster;
  private final Recorder recorder;
  private final WriteLedger ledger;
  private final Set<Map.Entry<String, WriteId>> heldWrites = new HashSet<>();
  private int openSubmissionCount;

  WriteApi(SimulatedCluster cluster, Recorder recorder, WriteLedger ledger) {
    this.cluster = cluster;
    this.recorder = recorder;
    this.ledger = ledger;
  }

  /** Returns whether no submission is in flight. */
  boolean isIdle() {
    return openSubmissionCount == 0;
  }

  /** Returns whether some node has answered that it holds that write of {@code principal}. */
  boolean isHeld(String principal, WriteId id) {
    return heldWrites.contains(Map.entry(principal, id));
  }

  void submitWrites(
      String node,
      RequestContext context,
      List<WriteRequest> requests,
      long waitMillis,
      Consumer<Answer<List<WriteResult>>> onAnswer) {
    List<WriteSubmission> submissions = requests.stream().map(WriteSubmission::new).toList();
    sendSubmissions(node, context, submissions, waitMillis, onAnswer);
  }

  void sendSubmissions(
      String node,
      RequestContext context,
      List<WriteSubmission> submissions,
      long waitMillis,
      Consumer<Answer<List<WriteResult>>> onAnswer) {
    List<SentWrite> writes =
        submissions.stream()
            .map(submission -> ledger.recordSubmission(node, context.caller(), submission))
            .toList();
    BooleanSupplier wasCovered =
        submissions.getFirst().writesFollowReads() ? probeCoverage(node, context) : () -> false;
    openSubmissionCount++;
    long unansweredForwardCount = countUnansweredForwards(node);
    cluster.<List<WriteResult>>sendRequest(
        node,
        TIMEOUT_MILLIS,
        (service, responder) -> service.submitWrites(context, submissions, waitMillis, responder),
        answer -> {
          openSubmissionCount--;
          if (countUnansweredForwards(node) > unansweredForwardCount) {
            writes.forEach(ledger::recordSending);
          }
          List<WriteResult> results = answer.value();
          if (wasCovered.getAsBoolean()) {
            recorder.incrementCount("covered_writes_that_follow_reads");
          }
          if (wasCovered.getAsBoolean() && isSessionAhead(answer)) {
            recorder.addViolation(
                Check.ALWAYS_WRITABLE,
                "%s answered session_ahead for %s, after it had served a read with its token"
                    .formatted(node, writes.getFirst()));
          }
          if (results != null) {
            for (int index = 0; index < writes.size(); index++) {
              ledger.recordResult(node, writes.get(index), results.get(index));
              if (results.get(index).isHeld()) {
                heldWrites.add(
                    Map.entry(
                        context.caller().principal(), submissions.get(index).request().getId()));
              }
            }
          } else if (answer.refusal() != null) {
            ledger.recordResult(node, writes.getFirst(), answer.refusal());
          }
          onAnswer.accept(answer);
        });
  }

  /** Each is a further sending of a batch, by {@code node} to a peer, whose reply was lost. */
  private long countUnansweredForwards(String node) {
    return cluster.getSimulation().getNode(node).getMetrics().getCount("site_unanswered_forwards");
  }

  /**
   * Reads with the token. The result shows whether the node has answered at once, and so from its
   * own view. A later response may be a peer's.
   */
  private BooleanSupplier probeCoverage(String node, RequestContext context) {
    AtomicBoolean isServed = new AtomicBoolean();
    AtomicBoolean isCovered = new AtomicBoolean();
    RecordKey key = RecordKey.of(SimulatedCluster.SHARED_PARTITION, "probe");
    cluster.<RecordResult>sendRequest(
        node,
        TIMEOUT_MILLIS,
        (service, _) -> {
          service.getRecord(
              context,
              key,
              ReadView.TENTATIVE,
              Responders.create((_, _) -> isServed.set(true), _ -> {}));
          isCovered.set(isServed.get());
        },
        _ -> {});
    return isCovered::get;
  }

  private static boolean isSessionAhead(Answer<List<WriteResult>> answer) {
    List<WriteResult> results = answer.value();
    return results == null
        ? hasCode(answer, ErrorCode.SESSION_AHEAD)
        : results.getFirst() instanceof Refusal refusal
            && refusal.code() == ErrorCode.SESSION_AHEAD;
  }

  void getWrite(
      String node,
      RequestContext context,
      WriteId id,
      long waitMillis,
      Consumer<Answer<WriteStatus>> onAnswer) {
    cluster.<WriteStatus>sendRequest(
        node,
        TIMEOUT_MILLIS,
        (service, responder) ->
            service.getWrite(context, id.session(), id.sequence(), waitMillis, responder),
        answer -> {
          if (answer.value() != null) {
            ledger.recordStatus(answer.value());
          } else if (hasCode(answer, ErrorCode.EXPIRED)) {
            ledger.recordExpiry(node, id);
          }
          onAnswer.accept(answer);
        });
  }

  /** Lists the verdicts that follow {@code after} in its session. */
  void listVerdicts(
      String node,
      RequestContext context,
      WriteId after,
      long waitMillis,
      Consumer<Answer<List<WriteStatus>>> onAnswer) {
    int limit = cluster.getSimulation().getRandom().nextInt(1, 200);
    cluster.<List<WriteStatus>>sendRequest(
        node,
        TIMEOUT_MILLIS,
        (service, responder) ->
            service.listVerdicts(
                context, after.session(), after.sequence(), limit, waitMillis, responder),
        answer -> {
          if (answer.value() != null) {
            recordVerdictList(node, after, answer.value());
          }
          onAnswer.accept(answer);
        });
  }

  /**
   * Looks up or retries a write whose verdict the holder of {@code token} has seen. The node may
   * refuse, but must not call the write tentative or unknown.
   */
  void checkStatusStaysFinal(String node, SessionToken token, SentWrite write) {

    RequestContext context = new RequestContext(write.caller, token);
    Consumer<@Nullable WriteResult> checkResult =
        result -> {
          if ((result instanceof WriteStatus status && status.isTentative())
              || (result instanceof Refusal refusal && refusal.code() == ErrorCode.NOT_FOUND)) {
            recorder.addViolation(
                Check.EXACTLY_ONE_VERDICT,
                "%s was final, but %s answered %s to the token %s"
                    .formatted(write.getId(), node, result, token));
          } else if (result instanceof WriteStatus) {
            recorder.incrementCount("repeated_verdicts");
          }
        };
    if (cluster.getSimulation().getRandom().nextBoolean()) {
      getWrite(
          node,
          context,
          write.getId(),
          0,
          answer -> checkResult.accept(answer.value() == null ? answer.refusal() : answer.value()));
    } else {
      submitWrites(
          node,
          context,
          List.of(write.request),
          0,
          answer -> checkResult.accept(answer.value() == null ? null : answer.value().getFirst()));
    }
  }

  static boolean hasCode(Answer<?> answer, ErrorCode code) {
    return answer.refusal() != null && answer.refusal().code() == code;
  }

  /** A list may omit only skipped writes and expired verdicts. */
  private void recordVerdictList(String node, WriteId after, List<WriteStatus> statuses) {
    long sequence = after.sequence() + 1;
    for (WriteStatus status : statuses) {
      if (status.sequence() < sequence) {
        recorder.addViolation(
            Check.EXACTLY_ONE_VERDICT,
            "%s listed %s in place of sequence %d".formatted(node, status, sequence));
      }
      for (; sequence < status.sequence(); sequence++) {
        WriteId omitted = new WriteId(after.session(), sequence);
        if (!ledger.isSkipped(omitted)) {
          ledger.recordExpiry(node, omitted);
        }
      }
      sequence++;
      ledger.recordStatus(status);
    }
  }
}
