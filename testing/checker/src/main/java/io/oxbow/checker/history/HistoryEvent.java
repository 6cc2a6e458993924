package io.oxbow.checker.history;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One observation by a client or by the fault injector. Events may be recorded in any order.
 * Session names must be unique across principals. Times are microseconds on a clock that all
 * recorders share. JSON values are {@code String}, {@code Long}, {@code Boolean}, {@code List},
 * {@code Map} or null.
 */
public sealed interface HistoryEvent {
  /**
   * A client issued a write. Record it once, however often it is sent.
   *
   * @param isExclusive whether it touches only records that no other session ever writes
   */
  record Write(
      String session, long sequence, Operation operation, List<Long> requires, boolean isExclusive)
      implements HistoryEvent {}

  /**
   * A write was sent with a predecessor other than the previous sequence of its session. Only such
   * a write may follow a gap in its session's sequences, or start a session above sequence 1.
   *
   * @param previousSequence 0 if no write precedes it
   */
  record Link(String session, long sequence, String previousSession, long previousSequence)
      implements HistoryEvent {
    public static Link createFirst(String session, long sequence) {
      return new Link(session, sequence, "", 0);
    }
  }

  /** A write requires one of another session. {@link Write#requires} lists those of its own. */
  record Requirement(String session, long sequence, String requiredSession, long requiredSequence)
      implements HistoryEvent {}

  /**
   * A client made the first attempt of a write at a site that may not write its partition. Only
   * such a write may be rejected as {@code forbidden}.
   */
  record ForbiddenAttempt(String session, long sequence) implements HistoryEvent {}

  /** A client skipped this write. It needs no verdict, and a copy of it may still run, late. */
  record Skip(String session, long sequence) implements HistoryEvent {}

  /**
   * A session sends all its writes to {@code site}, which is {@code hq} for the commit nodes. One
   * without this event may use any other site.
   */
  record SessionSite(String session, String site, boolean isSupervisor) implements HistoryEvent {}

  /** A client sent a write. Optional, but if one sending of a write is recorded, all must be. */
  record Submission(String session, long sequence, long micros) implements HistoryEvent {}

  /**
   * A client sent a write again, with what a node had told it about an earlier copy.
   *
   * @param hasObservations whether it carried the observations of its first acknowledgement
   * @param followsConflict whether its attempt was {@code after_conflict}
   */
  record Resend(String session, long sequence, boolean hasObservations, boolean followsConflict)
      implements HistoryEvent {}

  /**
   * The node that got a {@link Submission} had applied {@code csn}. Optional, but if one sending of
   * a write has it, all must.
   */
  record SubmissionCsn(String session, long sequence, long csn) implements HistoryEvent {}

  /** A node that accepted a write predicted that it is applied or merged. Optional. */
  record PredictedSuccess(String session, long sequence, long micros) implements HistoryEvent {}

  /**
   * A node's tentative reply to one {@link Submission}. Optional.
   *
   * @param result empty unless the outcome is applied or merged
   */
  record Prediction(
      String session, long sequence, RecordedOutcome outcome, Map<String, Object> result)
      implements HistoryEvent {}

  /**
   * A verdict's {@code changed} and {@code predicted}.
   *
   * @param predictedOutcome null if {@code changed} is false
   */
  record Change(@Nullable RecordedOutcome predictedOutcome, Map<String, Object> predictedResult) {
    public static final Change NONE = new Change(null, Map.of());
  }

  /** The {@link GoodsCounter} of a partition's committed records after the last write. */
  record FinalGoods(String partition, Map<String, Object> counts) implements HistoryEvent {}

  /** A node acknowledged this write, and so the session's earlier ones that were not skipped. */
  record Acknowledgement(String session, long sequence) implements HistoryEvent {}

  /**
   * A client received a final status. Record every one, including repeated ones.
   *
   * @param detail the result, or the reason with or without its message
   * @param isRetryResponse whether it answered a repeated submission of the write
   * @param change null if the verdict did not say
   */
  record Verdict(
      String session,
      long sequence,
      long csn,
      boolean isCommitted,
      RecordedOutcome outcome,
      Map<String, Object> detail,
      boolean isRetryResponse,
      @Nullable Change change)
      implements HistoryEvent {
    private static final String UNREADABLE = "unreadable";

    public Verdict(
        String session,
        long sequence,
        long csn,
        boolean isCommitted,
        RecordedOutcome outcome,
        Map<String, Object> detail,
        boolean isRetryResponse) {
      this(session, sequence, csn, isCommitted, outcome, detail, isRetryResponse, null);
    }

    /** Returns whether the node has withheld the result, or the reason's details. */
    public boolean isWithheld() {
      return Map.of("withheld", true).equals(isCommitted ? detail : detail.get("details"));
    }

    /** Returns this withheld verdict as that of a client which may indeed lack a read right. */
    public Verdict markUnreadable() {
      Object code = detail.get("code");
      Map<String, Object> marked =
          code == null ? Map.of(UNREADABLE, true) : Map.of(UNREADABLE, true, "code", code);
      return new Verdict(
          session, sequence, csn, isCommitted, outcome, marked, isRetryResponse, change);
    }

    /**
     * Returns whether this verdict is marked as unreadable, and can stand for {@code fullDetail}.
     */
    public boolean isUnreadableFormOf(Map<String, Object> fullDetail) {
      return detail.containsKey(UNREADABLE) && (isCommitted || hasCodeOf(fullDetail));
    }

    /**
     * Returns whether this verdict may rightly hide {@code fullDetail}: it is marked as unreadable,
     * or is a rejection that shows no record and was withheld together with its prediction.
     */
    public boolean mayHideDetail(Map<String, Object> fullDetail) {
      boolean hidesOnlyPrediction =
          !isCommitted
              && isWithheld()
              && hasCodeOf(fullDetail)
              && change != null
              && change.predictedResult().containsKey("withheld")
              && (Map.of().equals(fullDetail.get("details"))
                  || "dependency_rejected".equals(fullDetail.get("code")));
      return hidesOnlyPrediction || isUnreadableFormOf(fullDetail);
    }

    private boolean hasCodeOf(Map<String, Object> reason) {
      return Objects.equals(detail.get("code"), reason.get("code"));
    }
  }

  /**
   * A node answered a read.
   *
   * @param key the key or the key prefix, depending on {@code extent}
   * @param csn the view's committed prefix
   * @param records empty for an absent record
   */
  record Read(
      String node,
      boolean isTentativeView,
      String partition,
      String key,
      Extent extent,
      long csn,
      List<ReadRecord> records,
      SessionContext context)
      implements HistoryEvent {}

  /** A node refused a valid write with this error code. */
  record Refusal(String node, String session, long sequence, String code) implements HistoryEvent {}

  /** A client retried a write at the nodes of {@code site} for this long without success. */
  record Stall(String site, String session, long sequence, long startMicros, long endMicros)
      implements HistoryEvent {}

  /** Every node of the site that acknowledged a write later denied holding it. */
  record MissingWrite(String site, String session, long sequence, boolean wasReplicated)
      implements HistoryEvent {}

  /**
   * After convergence, a node of the write's site did not return a verdict within its retention.
   *
   * @param cause the node's response, or why there was none
   */
  record MissingVerdict(String node, String session, long sequence, String cause)
      implements HistoryEvent {}

  /** A request of the final audit got no response. By itself that is no violation. */
  record FailedRequest(String node, String path, String cause) implements HistoryEvent {}

  /** Injected faults may have left {@code site} without a ready node during this interval. */
  record SiteOutage(String site, long startMicros, long endMicros) implements HistoryEvent {}

  /** The disk of one node of {@code site} was wiped or rolled back. */
  record DiskLoss(String site) implements HistoryEvent {}

  /** A node's committed records of one partition at {@code csn}, as a {@link RecordDigest}. */
  record ReplicaDigest(String node, String partition, long csn, long recordCount, long digest)
      implements HistoryEvent {}

  /** A digest that also covers the fields that the model lacks, so only replicas can confirm it. */
  record ExactDigest(String node, String partition, long csn, long digest)
      implements HistoryEvent {}

  /** A node's status after all faults and writes ended and it had time to converge. */
  record FinalStatus(String node, boolean isReady, long csn, long tentativeCount)
      implements HistoryEvent {}

  /** The final history stems from a restore, which lost the CSNs between these two. */
  record Restore(long forkCsn, long startCsn) implements HistoryEvent {}

  /** After a gap, this write is listed as having run after a later one of its session. */
  record LateWrite(String session, long sequence) implements HistoryEvent {}

  /** The report of a gap lists this write's verdict as changed or unknown. */
  record ListedWrite(String session, long sequence) implements HistoryEvent {}

  /** Which records a read claims to list. */
  enum Extent {
    /** The record with this key. */
    KEY,
    /** All records with this key prefix. */
    PREFIX,
    /** Some of the records with this key prefix, such as one page of a longer scan. */
    PAGE
  }

  /** One record of a read's response. */
  record ReadRecord(String key, Map<String, Object> value, long version, boolean isTentative) {}

  /**
   * What the reading session knew, which bounds the views that may answer it.
   *
   * @param minimumCsn the highest CSN in the responses whose tokens the request carried
   * @param writtenSequence the last acknowledged write that those tokens cover
   * @param issuedSequence the session's last issued write when the response arrived
   * @param isExclusive whether only this session's exclusive writes touch the records
   */
  record SessionContext(
      String session,
      long minimumCsn,
      long writtenSequence,
      long issuedSequence,
      boolean isExclusive,
      long startMicros,
      long endMicros) {
    /** The context of a read without a session token. */
    public static final SessionContext NONE = new SessionContext("", 0, 0, 0, false, 0, 0);
  }
}
