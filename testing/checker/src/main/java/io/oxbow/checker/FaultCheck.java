package io.oxbow.checker;

import io.oxbow.checker.history.HistoryEvent;
import io.oxbow.checker.history.HistoryEvent.DiskLoss;
import io.oxbow.checker.history.HistoryEvent.FailedRequest;
import io.oxbow.checker.history.HistoryEvent.FinalStatus;
import io.oxbow.checker.history.HistoryEvent.MissingVerdict;
import io.oxbow.checker.history.HistoryEvent.MissingWrite;
import io.oxbow.checker.history.HistoryEvent.Refusal;
import io.oxbow.checker.history.HistoryEvent.SiteOutage;
import io.oxbow.checker.history.HistoryEvent.Stall;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Checks refusals, stalls, lost writes and final statuses against the faults that were injected.
 */
final class FaultCheck {
  /** How long a site with a ready node may take to acknowledge a write, including failover. */
  static final long MAX_STALL_MICROS = 15_000_000;

  /** The refusals that do not depend on a link or on the commit group. */
  private static final Set<String> PERMITTED_REFUSAL_CODES =
      Set.of(
          "not_ready",
          "overloaded",
          "disk_full",
          "outcome_unknown",
          "sequence_gap",
          "scope_changed",
          "predecessor_refused");

  private final CheckResult result;
  private final List<Stall> stalls = new ArrayList<>();
  private final List<SiteOutage> outages = new ArrayList<>();
  private final List<MissingWrite> missingWrites = new ArrayList<>();
  private final Set<String> sitesWithDiskLoss = new HashSet<>();
  private final List<FinalStatus> finalStatuses = new ArrayList<>();

  FaultCheck(CheckResult result) {
    this.result = result;
  }

  void addEvent(HistoryEvent event) {
    switch (event) {
      case Refusal refusal -> {
        if (!PERMITTED_REFUSAL_CODES.contains(refusal.code())) {
          result.addViolation(Check.ALWAYS_WRITABLE, refusal.toString());
        }
      }
      case MissingVerdict missing ->
          result.addViolation(Check.EXACTLY_ONE_VERDICT, missing.toString());
      case FailedRequest _ -> result.incrementCount(CheckResult.Counter.FAILED_AUDIT_REQUESTS);
      case Stall stall -> stalls.add(stall);
      case SiteOutage outage -> outages.add(outage);
      case MissingWrite missing -> missingWrites.add(missing);
      case DiskLoss loss -> sitesWithDiskLoss.add(loss.site());
      case FinalStatus status -> finalStatuses.add(status);
      default -> throw new IllegalArgumentException("unexpected event " + event);
    }
  }

  void checkFaults(long lastVerdictCsn) {
    outages.sort(Comparator.comparingLong(SiteOutage::startMicros));
    for (Stall stall : stalls) {
      long unexplainedMicros = getLongestIntervalWithoutOutage(stall);
      if (unexplainedMicros > MAX_STALL_MICROS) {
        result.addViolation(
            Check.ALWAYS_WRITABLE,
            "%s includes %d ms without an outage".formatted(stall, unexplainedMicros / 1_000));
      }
    }
    for (MissingWrite missing : missingWrites) {
      if (missing.wasReplicated() || !sitesWithDiskLoss.contains(missing.site())) {
        result.addViolation(Check.ACKNOWLEDGED_WRITE_SURVIVES, missing.toString());
      }
    }
    for (FinalStatus status : finalStatuses) {
      if (!status.isReady() || status.tentativeCount() > 0 || status.csn() < lastVerdictCsn) {
        result.addViolation(
            Check.CONVERGENCE, status + "; the last verdict has CSN " + lastVerdictCsn);
      }
    }
  }

  private long getLongestIntervalWithoutOutage(Stall stall) {
    long longestMicros = 0;
    long startMicros = stall.startMicros();
    for (SiteOutage outage : outages) {
      if (outage.site().equals(stall.site()) && outage.startMicros() < stall.endMicros()) {
        longestMicros = Math.max(longestMicros, outage.startMicros() - startMicros);
        startMicros = Math.max(startMicros, outage.endMicros());
      }
    }
    return Math.max(longestMicros, stall.endMicros() - startMicros);
  }
}
