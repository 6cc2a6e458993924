package io.oxbow.checker;

import io.oxbow.checker.CheckResult.Counter;
import io.oxbow.checker.history.HistoryEvent.ExactDigest;
import io.oxbow.checker.history.HistoryEvent.ForbiddenAttempt;
import io.oxbow.checker.history.HistoryEvent.Read;
import io.oxbow.checker.history.HistoryEvent.ReadRecord;
import io.oxbow.checker.history.HistoryEvent.ReplicaDigest;
import io.oxbow.checker.history.HistoryEvent.Resend;
import io.oxbow.checker.history.HistoryEvent.SessionSite;
import io.oxbow.checker.history.HistoryEvent.SubmissionCsn;
import io.oxbow.checker.history.HistoryEvent.Verdict;
import io.oxbow.checker.history.HistoryEvent.Write;
import io.oxbow.checker.history.RecordDigest;
import io.oxbow.checker.history.RecordedOutcome;
import io.oxbow.checker.model.FreightModel;
import io.oxbow.checker.model.InitialRecords;
import io.oxbow.checker.model.ModelResult;
import io.oxbow.checker.model.ModelState;
import io.oxbow.runtime.MalformedDataException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs all writes through the model in CSN order. It compares each verdict with the model's, and
 * each read and replica digest with the model's state at that CSN. CSNs need not be dense.
 */
final class CommitOrderCheck implements AutoCloseable {
  // A sort key is (CSN, rank). The sort is stable, so a write stays directly before its verdict.
  private static final int RANK_BITS = 2;
  private static final int EXECUTION_RANK = 0;
  private static final int DEPENDENCY_REJECTED_RANK = 1;
  private static final int REPEATED_REJECTION_RANK = 2;
  private static final int OBSERVATION_RANK = 3;

  private final CheckResult result;
  private final EventSorter sorter;
  private final GoodsCheck goodsCheck;
  private final LinkCheck linkCheck;
  private final RestoreCheck restoreCheck;
  private final Map<String, SessionSite> sessionSites = new HashMap<>();
  private final Map<String, ExactDigest> lastDigestsByPartition = new HashMap<>();
  private final Set<WriteId> idsResentAfterConflict = new HashSet<>();
  private final Set<WriteId> idsWithForbiddenAttempt = new HashSet<>();
  private final ModelState state;
  private final FreightModel model;
  private final Map<WriteId, Long> submissionCsns = new HashMap<>();
  private @Nullable Write currentWrite;
  private @Nullable Verdict lastVerdict;

  CommitOrderCheck(
      CheckResult result,
      EventSorter sorter,
      GoodsCheck goodsCheck,
      LinkCheck linkCheck,
      RestoreCheck restoreCheck,
      InitialRecords initialRecords) {
    this.state = new ModelState(initialRecords);
    this.model = new FreightModel(state);
    this.restoreCheck = restoreCheck;
    this.result = result;
    this.sorter = sorter;
    this.goodsCheck = goodsCheck;
    this.linkCheck = linkCheck;
  }

  void addExecution(
      long csn, EncodedEvent write, EncodedEvent verdict, boolean isDependencyRejected) {
    long key = createKey(csn, isDependencyRejected ? DEPENDENCY_REJECTED_RANK : EXECUTION_RANK);
    sorter.addEvent(key, write);
    sorter.addEvent(key, verdict);
  }

  /**
   * Adds a write that a recovery rejected because a lost history had. The model does not run it.
   */
  void addRepeatedRejection(long csn, EncodedEvent write, EncodedEvent verdict) {
    sorter.addEvent(createKey(csn, REPEATED_REJECTION_RANK), write);
    sorter.addEvent(createKey(csn, REPEATED_REJECTION_RANK), verdict);
  }

  void addSessionSite(SessionSite site) {
    sessionSites.put(site.session(), site);
  }

  void addResend(Resend resend) {
    if (resend.followsConflict()) {
      idsResentAfterConflict.add(new WriteId(resend.session(), resend.sequence()));
    }
  }

  void addForbiddenAttempt(ForbiddenAttempt attempt) {
    idsWithForbiddenAttempt.add(new WriteId(attempt.session(), attempt.sequence()));
  }

  void addSubmissionCsn(SubmissionCsn event) {
    submissionCsns.merge(new WriteId(event.session(), event.sequence()), event.csn(), Math::min);
  }

  void addObservation(long csn, EncodedEvent observation) {
    sorter.addEvent(createKey(csn, OBSERVATION_RANK), observation);
  }

  void checkCommitOrder() {
    sorter.drainEvents(
        (encoded, key) -> {
          if (restoreCheck.isLost(key >>> RANK_BITS)) {
            return;
          }
          switch (encoded.event()) {
            case Write write -> currentWrite = write;
            case Verdict verdict when key == createKey(verdict.csn(), REPEATED_REJECTION_RANK) ->
                linkCheck.visitVerdict(verdict);
            case Verdict verdict ->
                checkVerdict(verdict, key == createKey(verdict.csn(), DEPENDENCY_REJECTED_RANK));
            case Read read -> checkRead(read);
            case ReplicaDigest digest -> checkDigest(digest);
            case ExactDigest digest -> compareWithPreviousDigest(digest);
            default -> throw new IllegalStateException("unexpected event " + encoded.event());
          }
        });
  }

  long getLastVerdictCsn() {
    return lastVerdict == null ? 0 : lastVerdict.csn();
  }

  @Override
  public void close() {
    sorter.close();
  }

  private static long createKey(long csn, int rank) {
    if (csn >>> (Long.SIZE - 1 - RANK_BITS) != 0) {
      throw new MalformedDataException("history has the out-of-range CSN " + csn);
    }
    return (csn << RANK_BITS) | rank;
  }

  private void checkVerdict(Verdict verdict, boolean isDependencyRejected) {
    Write write = Objects.requireNonNull(currentWrite);
    if (lastVerdict != null && lastVerdict.csn() == verdict.csn()) {
      result.addViolation(
          Check.COMMIT_IS_DURABLE, "one CSN has both " + lastVerdict + " and " + verdict);
    }
    lastVerdict = verdict;
    result.incrementCount(Counter.VERDICTS);
    if (verdict.isCommitted()) {
      result.incrementCount(Counter.COMMITTED_WRITES);
    }
    if (verdict.outcome() == RecordedOutcome.MERGED) {
      result.incrementCount(Counter.MERGED_WRITES);
    }
    boolean isForbidden =
        idsWithForbiddenAttempt.contains(new WriteId(write.session(), write.sequence()))
            && ModelResult.FORBIDDEN.matchesVerdict(verdict);
    ModelResult rejection =
        isForbidden
            ? ModelResult.FORBIDDEN
            : linkCheck.findRejection(write, verdict, isDependencyRejected);
    linkCheck.visitVerdict(verdict);
    ModelResult expected =
        rejection != null
            ? rejection
            : model.executeOperation(
                write.operation(),
                sessionSites.get(write.session()),
                verdict,
                submissionCsns.getOrDefault(new WriteId(write.session(), write.sequence()), 0L));
    if ("pallet_quarantined".equals(verdict.detail().get("code"))) {
      result.incrementCount(Counter.QUARANTINE_REJECTIONS);
    }
    goodsCheck.visitVerdict(write, verdict);
    boolean isBoundByResend =
        expected.outcome() == RecordedOutcome.CONFLICT
            && ModelResult.CONFLICT_REPORTED.matchesVerdict(verdict)
            && idsResentAfterConflict.contains(new WriteId(write.session(), write.sequence()));
    if (!isBoundByResend && !expected.matchesVerdict(verdict)) {
      result.addViolation(
          Check.SERIAL_EXECUTION,
          "%s has %s; the model gives %s".formatted(write.operation(), verdict, expected));
    }
  }

  private void checkRead(Read read) {
    Map<String, Map<String, Object>> unlisted = ReadSets.getExpected(read, state);
    for (ReadRecord record : read.records()) {
      Map<String, Object> committedValue = unlisted.remove(record.key());
      if (record.isTentative() && read.isTentativeView()) {
        if (!FreightModel.isValidRecord(record.key(), record.value())) {
          reportRead(Check.CONSISTENT_VIEW, read, record, "no sequential run produces it");
        }
      } else if (!RecordDigest.removeOpaqueFields(record.value()).equals(committedValue)
          || !state.matchesHolderSite(
              read.partition(), record.key(), record.value().get("holder_site"))
          || record.version() > read.csn()) {
        // A version beyond the model's is the effect of a CSN that no verdict accounts for.
        long modelVersion = state.getVersion(read.partition(), record.key());
        boolean isUnaccounted = record.version() > modelVersion && record.version() <= read.csn();
        reportRead(
            isUnaccounted ? Check.AT_MOST_ONCE : getStateCheck(read),
            read,
            record,
            "the model has " + committedValue + " at version " + modelVersion);
      }
    }
    unlisted.forEach(
        (key, value) -> {
          if (!read.isTentativeView() || !FreightModel.isDeletable(key)) {
            reportRead(getStateCheck(read), read, "no " + key, "the model has " + value);
          }
        });
  }

  private static Check getStateCheck(Read read) {
    return read.isTentativeView() ? Check.CONSISTENT_VIEW : Check.SERIAL_EXECUTION;
  }

  private void reportRead(Check check, Read read, Object observed, String explanation) {
    result.addViolation(
        check,
        "%s returned %s of %s from its %s view at CSN %d; %s"
            .formatted(
                read.node(),
                observed,
                read.partition(),
                read.isTentativeView() ? "tentative" : "committed",
                read.csn(),
                explanation));
  }

  private void compareWithPreviousDigest(ExactDigest digest) {
    ExactDigest previous = lastDigestsByPartition.put(digest.partition(), digest);
    if (previous != null
        && previous.csn() == digest.csn()
        && previous.digest() != digest.digest()) {
      result.addViolation(Check.IDENTICAL_PREFIX, digest + " differs from " + previous);
    }
  }

  private void checkDigest(ReplicaDigest digest) {
    result.incrementCount(Counter.REPLICA_DIGESTS);
    RecordDigest expected = state.getDigest(digest.partition());
    if (digest.recordCount() != expected.getRecordCount()
        || digest.digest() != expected.getDigest()) {
      result.addViolation(
          Check.IDENTICAL_PREFIX,
          "%s; the model has %d records with digest %d"
              .formatted(digest, expected.getRecordCount(), expected.getDigest()));
    }
  }
}
