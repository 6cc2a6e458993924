package io.oxbow.simulator;

import io.oxbow.checker.Check;
import io.oxbow.checker.CheckResult;
import io.oxbow.checker.HistoryChecker;
import io.oxbow.checker.history.HistoryEvent;
import io.oxbow.checker.history.RecordDigest;
import io.oxbow.checker.history.RecordedOutcome;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.value.Values;
import io.oxbow.replication.ResultChange;
import io.oxbow.service.RecordPage;
import io.oxbow.service.RecordResult;
import io.oxbow.service.WriteStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects one run's history for the checker, and the violations that need no model. */
final class Recorder implements AutoCloseable {
  private static final int MAX_MESSAGES_PER_CHECK = 3;

  private final Map<Check, Integer> violationCounts = new HashMap<>();
  private final HistoryChecker checker = new HistoryChecker();
  private final List<String> violations = new ArrayList<>();
  private final Map<String, Long> counts = new TreeMap<>();
  private final Map<String, Integer> lostDiskCounts = new HashMap<>();
  private final Map<String, Integer> excessLossCounts = new HashMap<>();
  private long highestVerdictCsn;
  private Consumer<String> acknowledgementListener = _ -> {};

  /** {@code listener} gets the name of each node that acknowledges a write as tentative. */
  void setAcknowledgementListener(Consumer<String> listener) {
    acknowledgementListener = listener;
  }

  void recordTentativeAcknowledgement(String nodeName) {
    acknowledgementListener.accept(nodeName);
  }

  void recordEvent(HistoryEvent event) {
    checker.accept(event);
  }

  void recordVerdict(WriteStatus status, boolean isRetryResponse) {
    recordVerdict(status, isRetryResponse, /* isUnreadable= */ false);
  }

  /** {@code isUnreadable} says that the details of {@code status} are rightly withheld. */
  void recordVerdict(WriteStatus status, boolean isRetryResponse, boolean isUnreadable) {
    highestVerdictCsn = Math.max(highestVerdictCsn, status.csn());
    HistoryEvent.Verdict verdict =
        new HistoryEvent.Verdict(
            status.session(),
            status.sequence(),
            status.csn(),
            !status.isRejected(),
            RecordedOutcome.valueOf(status.outcome().name()),
            getDetail(status),
            isRetryResponse,
            toChange(status.change()));
    checker.accept(isUnreadable ? verdict.markUnreadable() : verdict);
  }

  void recordPrediction(WriteStatus status) {
    checker.accept(
        new HistoryEvent.Prediction(
            status.session(),
            status.sequence(),
            RecordedOutcome.valueOf(status.outcome().name()),
            status.outcome() == Outcome.CONFLICT ? Map.of() : getDetail(status)));
  }

  private static HistoryEvent.@Nullable Change toChange(@Nullable ResultChange change) {
    if (change == null || change.predictedOutcome() == null) {
      return change == null ? null : HistoryEvent.Change.NONE;
    }
    return new HistoryEvent.Change(
        RecordedOutcome.valueOf(change.predictedOutcome().name()),
        change.predictedResult() == null ? Map.of() : toJava(change.predictedResult()));
  }

  /** Returns the highest CSN that any client has been told. */
  long getHighestVerdictCsn() {
    return highestVerdictCsn;
  }

  /** Checks a {@code latest} read that started when {@code reportedCsn} was the highest verdict. */
  void checkLatestRead(String node, long csn, long reportedCsn) {
    incrementCount("latest_reads");
    if (csn < reportedCsn) {
      addViolation(
          Check.COMMIT_IS_DURABLE,
          "a latest read on %s at CSN %d followed a verdict at %d"
              .formatted(node, csn, reportedCsn));
    }
  }

  void recordDigest(
      String node, String partition, long csn, Map<String, Map<String, Object>> records) {
    RecordDigest digest = new RecordDigest();
    records.forEach(digest::addRecord);
    digest.createEvents(node, partition, csn).forEach(this::recordEvent);
  }

  void recordDiskLoss(String replicaSet, int diskCount) {
    lostDiskCounts.merge(replicaSet, diskCount, Math::max);
    excessLossCounts.merge(replicaSet, diskCount > 1 ? 1 : 0, Integer::sum);
  }

  /** Returns how often a site of {@code replicaSet} has lost several disks at once. */
  int getExcessLossCount(String replicaSet) {
    return excessLossCounts.getOrDefault(replicaSet, 0);
  }

  /** Returns the most disks that one site of {@code replicaSet} has lost. */
  int getLostDiskCount(String replicaSet) {
    return lostDiskCounts.getOrDefault(replicaSet, 0);
  }

  void addViolation(Check check, String message) {
    if (violationCounts.merge(check, 1, Integer::sum) <= MAX_MESSAGES_PER_CHECK) {
      violations.add(check.getDisplayName() + ": " + message);
    }
  }

  void incrementCount(String name) {
    counts.merge(name, 1L, Long::sum);
  }

  Map<String, Long> getCounts() {
    return counts;
  }

  List<String> getViolations() {
    return violations;
  }

  /** Runs the checker, and adds what it finds and counts. */
  void finishCheck() {
    CheckResult result = checker.finishCheck();
    violations.addAll(result.getMessages());
    counts.put("verdicts", result.getCount(CheckResult.Counter.VERDICTS));
    counts.put("goods_totals", result.getCount(CheckResult.Counter.GOODS_TOTALS));
    counts.put("observed_holdings", result.getCount(CheckResult.Counter.OBSERVED_HOLDINGS));
    counts.put("changed_holdings", result.getCount(CheckResult.Counter.CHANGED_HOLDINGS));
    counts.put("kept_choices", result.getCount(CheckResult.Counter.KEPT_CHOICES));
    counts.put("lost_choices", result.getCount(CheckResult.Counter.LOST_CHOICES));
    counts.put("quarantine_rejections", result.getCount(CheckResult.Counter.QUARANTINE_REJECTIONS));
    counts.put("changed_results", result.getCount(CheckResult.Counter.CHANGED_RESULTS));
    counts.put("exclusive_reads", result.getCount(CheckResult.Counter.EXCLUSIVE_READS));
  }

  static List<HistoryEvent.ReadRecord> toReadRecords(List<RecordResult> records) {
    List<HistoryEvent.ReadRecord> converted = new ArrayList<>();
    for (RecordResult record : records) {
      if (record.value() != null) {
        converted.add(
            new HistoryEvent.ReadRecord(
                record.key().getKey(),
                toJava(record.value()),
                record.version(),
                record.tentative()));
      }
    }
    return converted;
  }

  static Map<String, Map<String, Object>> getValuesByKey(RecordPage page) {
    Map<String, Map<String, Object>> values = new HashMap<>();
    toReadRecords(page.records()).forEach(record -> values.put(record.key(), record.value()));
    return values;
  }

  static Map<String, Object> getDetail(WriteStatus status) {
    return status.detail() == null ? Map.of() : toJava(status.detail());
  }

  /** Returns the map as the checker takes it, with JSON null as a Java null. */
  @SuppressWarnings("unchecked")
  static Map<String, Object> toJava(byte[] value) {
    return (Map<String, Object>) Objects.requireNonNull(Values.toJava(value));
  }

  @Override
  public void close() {
    checker.close();
  }
}
