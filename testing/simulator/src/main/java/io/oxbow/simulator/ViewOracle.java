package io.oxbow.simulator;

import io.oxbow.checker.Check;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.Promotion;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteId;
import io.oxbow.replay.Prediction;
import io.oxbow.replay.TentativeValue;
import io.oxbow.replay.TentativeView;
import io.oxbow.replay.TextbookView;
import io.oxbow.replication.Entry;
import io.oxbow.service.WriteSubmission;
import io.oxbow.site.replica.TentativeRunner;
import io.oxbow.site.replica.ViewInputs;
import io.oxbow.site.replica.VirtualRecords;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes a node's published view again, by running its whole tail on its committed prefix as
 * Bayou does, and compares every value and prediction. Once the verdicts are known, it also checks
 * that the view ran each write once, and after its predecessor. A write that its accepting node ran
 * must run in every view that has reached that node's CSN.
 *
 * <p>That run uses the product's runner, so a {@link ReferenceRun} checks the runner itself.
 */
final class ViewOracle {
  private static final RecordKey FIRST_KEY = RecordKey.of("", "");

  private final Recorder recorder;
  private final WriteLedger ledger;

  /** The last view in which each write had an effect. Its verdict must be later. */
  private final Map<WriteId, Sighting> lastExecutions = new LinkedHashMap<>();

  /** The first view that ran a successor of each write without holding it. Its verdict is due. */
  private final Map<WriteId, Sighting> firstAbsences = new LinkedHashMap<>();

  /** The shift count of each node's last compared view. A restart resets the node's own count. */
  private final Map<String, Long> lastShiftCounts = new HashMap<>();

  private record Sighting(String node, long csn) {}

  ViewOracle(Recorder recorder, WriteLedger ledger) {
    this.recorder = recorder;
    this.ledger = ledger;
  }

  /**
   * Checks the view of {@code node}, and returns the expected one; null if there is no single one.
   */
  @Nullable TentativeView checkView(String node, ViewInputs published) {
    recorder.incrementCount("oracle_views");
    Sighting sighting = new Sighting(node, published.state().getPosition().getCsn());
    TentativeView expected =
        new TextbookView(published.runner(), published.base(), (_, _, _) -> {});
    ReferenceRun reference = new ReferenceRun(published.base());
    // For each write in the view, its nearest predecessor that is not in the view.
    Map<WriteId, Optional<WriteId>> absentPredecessors = new HashMap<>();
    Set<WriteId> viewIds = new HashSet<>();
    Set<WriteId> executedIds = new HashSet<>();
    Set<WriteId> suspendedIds = new HashSet<>();
    Set<WriteId> expectedIds = new LinkedHashSet<>();
    // The writes of which a successor has run.
    Set<WriteId> succeededIds = new HashSet<>();
    Set<WriteId> runnableIds = findRunnableIds(published);
    Map<WriteId, Write> firstCopies = new HashMap<>();
    // A later copy of one of these is only logged.
    Set<WriteId> unexecutedIds = new HashSet<>();
    long unexecutedCount = 0;
    for (Entry entry : published.entries()) {
      List<Write> writes = entry.decodeWrites();
      for (int index = 0; index < writes.size(); index++) {
        Write write = writes.get(index);
        WriteId id = new WriteId(write.getSessionKey().getSession(), write.getSequence());
        Prediction prediction = published.view().getPrediction(entry.getStamp(index));
        WriteId predecessor = write.getPredecessor();
        boolean mayWaitForPredecessor =
            isLoggedAgain(write, firstCopies.putIfAbsent(id, write))
                && viewIds.contains(predecessor)
                && !executedIds.contains(predecessor);
        if (mustRun(write, sighting)
            && !mayWaitForPredecessor
            && !published.isOnlyInRebase().test(write)) {
          expectedIds.add(id);
        }
        if (prediction == null) {
          if (!absentPredecessors.containsKey(id)
              && !unexecutedIds.contains(id)
              && !published.isOnlyInRebase().test(write)) {
            recordAbsence(id, sighting);
          }
          continue;
        }
        // A successor that runs finds this write absent.
        if (published.view().isUnexecuted(entry.getStamp(index))) {
          unexecutedCount++;
          unexecutedIds.add(id);
          continue;
        }
        boolean isLaterCopy = viewIds.contains(id);
        // The running rebase marks a copy that it displaces before it is published.
        if (published.view().isFallback(entry.getStamp(index))
            && (isLaterCopy || !published.isOnlyInRebase().test(write))) {
          write =
              write
                  .asFallback()
                  .withPromotion(published.view().getPromotion(entry.getStamp(index)));
          recorder.incrementCount("oracle_fallbacks");
          if (!isLaterCopy) {
            recordAbsence(id, sighting);
          }
        } else {
          viewIds.add(id);
          if (!TentativeRunner.isRunnable(write) && runnableIds.contains(id)) {
            write = write.withPromotion(published.view().getPromotion(entry.getStamp(index)));
            recorder.incrementCount(
                write.getPromotion() == Promotion.AS_FALLBACK
                    ? "oracle_promotions_as_fallback"
                    : "oracle_promotions");
            if (write.getPromotion() == Promotion.NONE) {
              reportViolation(sighting, "has not promoted the first copy of " + id);
            }
          }
        }
        Execution execution = expected.predict(write);
        expected.appendPredicted(entry.getStamp(index), write);
        if (!prediction.equals(Prediction.of(execution))) {
          if (mayRequireExpiredVerdict(id, sighting.csn())
              || mayRequireExpiredUnlistedVerdict(id, write, prediction, viewIds)) {
            recorder.incrementCount("oracle_views_skipped_for_expiry");
            return null;
          }
          reportViolation(
              sighting,
              "predicts %s for %s; a sequential run gives %s"
                  .formatted(prediction.outcome(), id, execution));
        }
        if (execution.getOutcome() != Outcome.DEFERRED && !executedIds.add(id)) {
          reportViolation(sighting, "runs two copies of " + id);
        }
        if (execution.getOutcome() != Outcome.DEFERRED) {
          Prediction referencePrediction = reference.runWrite(write);
          if (!referencePrediction.equals(Prediction.of(execution))) {
            reportViolation(
                sighting,
                "predicts %s for %s; the reference run gives %s"
                    .formatted(execution, id, referencePrediction.outcome()));
          }
          if (write.isFallback() && succeededIds.contains(id)) {
            reportViolation(sighting, "runs a fallback of %s after its successor".formatted(id));
          }
          if (predecessor != null && !ledger.hasDroppedGuarantees(id)) {
            succeededIds.add(predecessor);
          }
        }
        if (write.isRefusedCall()
            && hasEffect(
                execution,
                VirtualRecords.createRejectionKey(write.getSessionKey(), id.sequence()))) {
          reference.recordRefusedCall(write);
        }
        if (isSuspended(write, execution, reference)) {
          suspendedIds.add(id);
        }
        // A fallback that its accepting node deferred until its verdict holds up no successor.
        boolean isDeferredInPosition = write.getPromotion() == Promotion.IN_POSITION;
        if (!write.isFallback()
            || execution.getOutcome() != Outcome.DEFERRED
            || isDeferredInPosition) {
          recordPresence(id, write, execution, sighting, absentPredecessors);
        }
      }
    }
    for (WriteId id : expectedIds) {
      if (viewIds.contains(id) && !executedIds.contains(id) && !suspendedIds.contains(id)) {
        reportViolation(sighting, "defers %s, which its accepting node ran".formatted(id));
      }
    }
    for (RecordKey key : reference.listDifferences(published.view())) {
      reportViolation(sighting, "differs from the reference run in " + key);
    }
    compareValues(sighting, published.view(), expected);
    compareValues(sighting, expected, published.view());
    if (expected.getWriteCount() + unexecutedCount != published.view().getWriteCount()) {
      reportViolation(
          sighting,
          "has %d writes, but its tail has %d"
              .formatted(published.view().getWriteCount(), expected.getWriteCount()));
    }
    recorder.getCounts().merge("oracle_unexecuted_writes", unexecutedCount, Long::sum);
    recorder.getCounts().merge("oracle_predictions", expected.getWriteCount(), Long::sum);
    countViewAfterShift(node, published.view().getCounters().shiftCount(), expected);
    return expected;
  }

  /** Returns the writes of which the published view has a runnable copy. */
  private static Set<WriteId> findRunnableIds(ViewInputs published) {
    Set<WriteId> ids = new HashSet<>();
    for (Entry entry : published.entries()) {
      List<Write> writes = entry.decodeWrites();
      for (int index = 0; index < writes.size(); index++) {
        Write write = writes.get(index);
        if (TentativeRunner.isRunnable(write)
            && published.view().getPrediction(entry.getStamp(index)) != null) {
          ids.add(new WriteId(write.getSessionKey().getSession(), write.getSequence()));
        }
      }
    }
    return ids;
  }

  private static boolean mustRun(Write copy, Sighting sighting) {
    Outcome outcome = copy.getPredictedOutcome();
    return (outcome == Outcome.APPLIED || outcome == Outcome.MERGED)
        && Math.max(copy.getAcceptedCsn(), copy.getRequiredCsn()) <= sighting.csn();
  }

  /**
   * Returns whether {@code copy} was accepted before the CSN that it awaits, or has the acceptance
   * of a deferred {@code firstCopy}. A prediction in it is then that of a retry, which logged it
   * again at a CSN that the copy does not name.
   */
  private static boolean isLoggedAgain(Write copy, @Nullable Write firstCopy) {
    return copy.getAwaitedCsn() > copy.getAcceptedCsn()
        || (firstCopy != null
            && firstCopy.getPredictedOutcome() == Outcome.DEFERRED
            && firstCopy.getAcceptedCsn() == copy.getAcceptedCsn()
            && firstCopy.getAcceptTimeMillis() == copy.getAcceptTimeMillis());
  }

  /** Returns whether the view lacks what {@code copy} needs, or must not show its conflict. */
  private static boolean isSuspended(Write copy, Execution execution, ReferenceRun reference) {
    return (copy.isRejectOnPredictedConflict() && copy.getPredictedOutcome() == Outcome.DEFERRED)
        || (hasEffect(execution, VirtualRecords.ANY_SUSPENDED_KEY) && reference.maySuspend(copy));
  }

  private static boolean hasEffect(Execution execution, RecordKey key) {
    return IntStream.range(0, execution.getEffectCount())
        .mapToObj(execution::getEffectKey)
        .anyMatch(key::equals);
  }

  private void countViewAfterShift(String node, long shiftCount, TentativeView expected) {
    if (shiftCount > lastShiftCounts.getOrDefault(node, 0L) && expected.getWriteCount() > 0) {
      recorder.incrementCount("oracle_views_after_shift");
    }
    lastShiftCounts.put(node, shiftCount);
  }

  /** Call it once the ledger has every verdict. */
  void checkAgainstVerdicts() {
    lastExecutions.forEach(
        (id, sighting) -> {
          if (ledger.getVerdictCsn(id) <= sighting.csn()) {
            reportViolation(
                sighting,
                "runs %s again, which was decided at CSN %d"
                    .formatted(id, ledger.getVerdictCsn(id)));
          }
        });
    firstAbsences.forEach(
        (id, sighting) -> {
          if (ledger.getVerdictCsn(id) > sighting.csn() && !ledger.isSkipped(id)) {
            reportViolation(
                sighting,
                "omits %s, which it holds or builds on, before its CSN %d"
                    .formatted(id, ledger.getVerdictCsn(id)));
          }
        });
  }

  /** A prediction that rests on a rejection stays when that verdict expires, and is still true. */
  private boolean mayRequireExpiredVerdict(WriteId id, long csn) {
    for (SentWrite write : ledger.getContents(id)) {
      for (WriteId required : write.getRequiredIds()) {
        if (ledger.getVerdictCsn(required) <= csn && ledger.mayHaveExpired(required)) {
          return true;
        }
      }
    }
    return false;
  }

  /** The same for a write that the ledger does not have, and whose verdicts' ages are unknown. */
  private boolean mayRequireExpiredUnlistedVerdict(
      WriteId id, Write write, Prediction prediction, Set<WriteId> viewIds) {
    byte[] reason = prediction.reason();
    return reason != null
        && ledger.hasShortRetention()
        && ledger.getContents(id).isEmpty()
        && Arrays.stream(write.getRequires())
            .anyMatch(sequence -> !viewIds.contains(new WriteId(id.session(), sequence)))
        && "dependency_rejected".equals(Recorder.toJava(reason).get("code"));
  }

  private void recordPresence(
      WriteId id,
      Write write,
      Execution execution,
      Sighting sighting,
      Map<WriteId, Optional<WriteId>> absentPredecessors) {
    List<SentWrite> contents = ledger.getContents(id);
    if (contents.isEmpty()) {
      return;
    }
    WriteId previous = contents.getFirst().findPredecessor();
    Optional<WriteId> absent =
        previous == null || ledger.hasDroppedGuarantees(id)
            ? Optional.empty()
            : absentPredecessors.getOrDefault(previous, Optional.of(previous));
    if (absentPredecessors.containsKey(id) && !write.isFallback()) {
      reportViolation(sighting, "holds two copies of " + id);
    }
    absentPredecessors.put(id, absent);
    if (execution.getOutcome() != Outcome.DEFERRED) {
      // A write that was resent after a binding conflict is rejected in any state.
      byte[] reason = write.getBindingReason();
      if (reason == null
          || !WriteSubmission.CONFLICT_REPORTED.equals(Recorder.toJava(reason).get("code"))) {
        absent.ifPresent(predecessor -> recordAbsence(predecessor, sighting));
      }
      boolean changesRecords =
          execution.getEffectCount() > 0 && !execution.getEffectKey(0).isInternal();
      if (contents.size() == 1 && changesRecords && !mayFollowExpiry(id, write)) {
        lastExecutions.merge(
            id, sighting, (first, second) -> first.csn() >= second.csn() ? first : second);
      }
    }
  }

  /**
   * Returns whether the copy may have been accepted after the session's marks expired. Its node had
   * then applied the verdict, unless its disk was rolled back.
   */
  private boolean mayFollowExpiry(WriteId id, Write copy) {
    return ledger.mayHaveExpired(id)
        && (copy.getAcceptedCsn() >= ledger.getVerdictCsn(id)
            || ledger.hasLostDisk(copy.getSite()));
  }

  private void recordAbsence(WriteId id, Sighting sighting) {
    if (!ledger.getContents(id).isEmpty()) {
      firstAbsences.merge(
          id, sighting, (first, second) -> first.csn() <= second.csn() ? first : second);
    }
  }

  /** Checks that {@code second} has every tentative value and deletion of {@code first}. */
  private void compareValues(Sighting sighting, TentativeView first, TentativeView second) {
    first
        .scan(FIRST_KEY)
        .forEachRemaining(
            value -> {
              TentativeValue other = second.get(value.key());
              if (other == null || !Arrays.equals(value.value(), other.value())) {
                reportViolation(sighting, "differs from a sequential run in " + value.key());
              }
            });
  }

  private void reportViolation(Sighting sighting, String description) {
    recorder.addViolation(
        Check.CONSISTENT_VIEW,
        "the view of %s at CSN %d %s".formatted(sighting.node(), sighting.csn(), description));
  }
}
