package io.oxbow.simulator;

import io.oxbow.api.ErrorCode;
import io.oxbow.api.Problem;
import io.oxbow.api.WriteReply;
import io.oxbow.checker.Check;
import io.oxbow.checker.history.Operation;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.WriteId;
import io.oxbow.service.ReadView;
import io.oxbow.service.RecordResult;
import io.oxbow.service.RequestContext;
import io.oxbow.service.SessionToken;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * Checks that each operation that an application submitted takes effect exactly once. It knows no
 * write ids, so it also finds a client that gives one operation two ids, or two operations one.
 */
final class OperationAudit implements Participant {
  /** One call of the client's submit, and what the application has heard of it since. */
  static final class Submission {
    final Operation operation;
    boolean isAcknowledged;
    boolean isRefused;
    boolean hasVerdict;

    /**
     * Whether two outboxes have held it, so that a refusal of one copy says nothing of the other.
     */
    boolean isCopied;

    /** Whether an outbox that held it was erased. */
    boolean isErased;

    /** The tentative writes that the application had read, if this one must follow them. */
    List<WriteId> followedIds = List.of();

    long verdictCsn;

    private Submission(Operation operation) {
      this.operation = operation;
    }

    String getPartition() {
      return String.valueOf(operation.arguments().get("partition"));
    }
  }

  private static final String SKU_PREFIX = "audit-";

  /** Its quantity is below the procedure's minimum. */
  static final Operation INVALID_CALL =
      new Operation(
          "receive_stock",
          Map.of("partition", SimulatedCluster.SHARED_PARTITION, "sku", "invalid", "quantity", 0L));

  private static final int SUBMISSIONS_PER_INVALID_CALL = 25;

  private final RunContext run;

  /** Separate from the run's stream, so that it takes none of the other participants' draws. */
  private final RandomGenerator invalidCallRandom;

  private final Recorder recorder;
  private final List<Submission> submissions = new ArrayList<>();
  private final Map<Long, Submission> submissionsByCsn = new HashMap<>();
  private final Map<String, Integer> skuNumbers = new HashMap<>();

  OperationAudit(RunContext run) {
    this.run = run;
    this.recorder = run.recorder();
    invalidCallRandom = new SplittableRandom(31 * run.cluster().getSimulation().getSeed());
  }

  /** Returns whether a scanner should submit {@link #INVALID_CALL} before its next operation. */
  boolean drawInvalidCall() {
    return run.hasInvalidCalls() && invalidCallRandom.nextInt(SUBMISSIONS_PER_INVALID_CALL) == 0;
  }

  /**
   * Returns a receipt of one unit. It often equals the device's last, so only its id can tell them
   * apart.
   */
  Operation drawReceipt(String device, String partition) {
    int number = skuNumbers.merge(device, run.getRandom().nextInt(4) == 0 ? 1 : 0, Integer::sum);
    return new Operation(
        "receive_stock",
        Map.of("partition", partition, "sku", SKU_PREFIX + device + "-" + number, "quantity", 1L));
  }

  Submission recordSubmission(Operation operation) {
    submissions.add(new Submission(operation));
    return submissions.getLast();
  }

  void recordVerdict(Submission submission, WriteReply verdict) {
    submission.hasVerdict = true;
    submission.verdictCsn = Objects.requireNonNull(verdict.csn());
    if (submission.operation.equals(INVALID_CALL)) {
      recorder.incrementCount("rejected_invalid_calls");
    }
    Submission other = submissionsByCsn.putIfAbsent(verdict.csn(), submission);
    if (other != null && !other.equals(submission)) {
      recorder.addViolation(
          Check.EXACTLY_ONE_VERDICT,
          "two submissions of %s both got %s".formatted(submission.operation, verdict));
    }
  }

  /**
   * A node may refuse an invalid call, and the writes of a device that was carried to another site.
   */
  void recordRefusal(Submission submission, Problem problem) {
    submission.isRefused = true;
    recorder.incrementCount("refused_operations");
    boolean isInvalid =
        submission.operation.equals(INVALID_CALL) && problem.hasCode(ErrorCode.INVALID);
    if (!isInvalid
        && !problem.hasCode(ErrorCode.FORBIDDEN)
        && !"requires".equals(problem.field())) {
      recorder.addViolation(
          Check.ALWAYS_WRITABLE, submission.operation + " was refused: " + problem);
    } else if (submission.isAcknowledged && !submission.isCopied) {
      recorder.addViolation(
          Check.ACKNOWLEDGED_WRITE_SURVIVES,
          submission.operation + " was acknowledged, and then refused: " + problem);
    }
  }

  @Override
  public void stop() {}

  @Override
  public boolean isFinished() {
    return true;
  }

  @Override
  public void checkFinalState() {
    Map<RecordKey, List<Submission>> receiptsByKey = new TreeMap<>();
    for (Submission submission : submissions) {
      if (!submission.hasVerdict && !submission.isRefused && !submission.isErased) {
        recorder.addViolation(
            Check.EXACTLY_ONE_VERDICT,
            submission.operation + " left its outbox without an outcome");
      }
      checkFollowedReads(submission);
      if (submission.operation.arguments().get("sku") instanceof String sku
          && sku.startsWith(SKU_PREFIX)) {
        receiptsByKey
            .computeIfAbsent(
                RecordKey.of(submission.getPartition(), "stock/" + sku), _ -> new ArrayList<>())
            .add(submission);
      }
    }
    receiptsByKey.forEach(this::fetchStock);
  }

  private void checkFollowedReads(Submission submission) {
    if (submission.verdictCsn == 0) {
      return;
    }
    for (WriteId id : submission.followedIds) {
      recorder.incrementCount("followed_reads");
      long followedCsn = run.ledger().getVerdictCsn(id);
      if (followedCsn != Long.MAX_VALUE && followedCsn > submission.verdictCsn) {
        recorder.addViolation(
            Check.SESSION_GUARANTEES,
            "%s at CSN %d had read %s, which has CSN %d"
                .formatted(submission.operation, submission.verdictCsn, id, followedCsn));
      }
    }
  }

  private void fetchStock(RecordKey key, List<Submission> receipts) {
    RequestContext context = new RequestContext(Administrator.CALLER, SessionToken.EMPTY);
    run.cluster()
        .<RecordResult>sendRequest(
            run.drawElement(run.cluster().getMemberNames()),
            200,
            (service, responder) -> service.getRecord(context, key, ReadView.LATEST, responder),
            answer -> {
              if (answer.value() == null) {
                run.scheduleTask(10, () -> fetchStock(key, receipts));
              } else {
                checkStock(answer.value(), receipts);
              }
            });
  }

  private void checkStock(RecordResult record, List<Submission> receipts) {
    byte[] value = record.value();
    long stock =
        value != null && Recorder.toJava(value).get("available") instanceof Long available
            ? available
            : 0;
    long minimum = receipts.stream().filter(receipt -> receipt.hasVerdict).count();
    long maximum =
        receipts.stream().filter(receipt -> !receipt.isRefused || receipt.isCopied).count();
    recorder.incrementCount("audited_stocks");
    if (stock < minimum || stock > maximum) {
      recorder.addViolation(
          stock < minimum ? Check.ACKNOWLEDGED_WRITE_SURVIVES : Check.AT_MOST_ONCE,
          "%s has %d units, but the applications received %d to %d"
              .formatted(record.key(), stock, minimum, maximum));
    }
  }
}
