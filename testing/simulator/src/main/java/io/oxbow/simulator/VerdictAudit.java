package io.oxbow.simulator;

import io.oxbow.checker.Check;
import io.oxbow.commit.CommitNode;
import io.oxbow.commit.settings.RetentionSettings;
import io.oxbow.commit.state.StoredVerdicts;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteId;
import io.oxbow.replication.ExceptionRecord;
import io.oxbow.replication.state.StateView;
import io.oxbow.service.RequestContext;
import io.oxbow.service.SessionToken;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.testkit.SimulatedNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Reads the verdicts that no client collected from the commit group's state, and then checks each
 * write's acknowledgements and predictions against its verdict.
 */
final class VerdictAudit {
  /** Below the round trip of a site's report, which must pass before a new verdict can expire. */
  private static final long POLL_INTERVAL_MILLIS = 40;

  private final RunContext run;
  private final Administrator administrator;
  private final WriteLedger ledger;
  private final Recorder recorder;
  private final long minRetentionMillis;

  /** The writes in each site's list of exceptions. */
  private final Map<String, Set<ListedWrite>> exceptionsBySite = new HashMap<>();

  private record ListedWrite(WriteId id, long contentHash) {}

  VerdictAudit(RunContext run, Administrator administrator, RetentionSettings retention) {
    this.administrator = administrator;
    this.run = run;
    this.ledger = run.ledger();
    this.recorder = run.recorder();
    this.minRetentionMillis = retention.acknowledgedVerdictMillis();
    if (ledger.hasShortRetention()) {
      collectExpiringVerdicts();
    }
  }

  /** Starts to fetch the sites' exceptions, for {@link #checkWrites}. */
  void fetchExceptions() {
    RequestContext context = new RequestContext(Administrator.CALLER, SessionToken.EMPTY);
    for (String site : SimulatedCluster.SITES) {
      Set<ListedWrite> listed = exceptionsBySite.computeIfAbsent(site, _ -> new HashSet<>());
      for (String node : SimulatedCluster.getNodeNames(site)) {
        run.cluster()
            .<List<ExceptionRecord>>sendRequest(
                node,
                WriteApi.TIMEOUT_MILLIS,
                (service, responder) ->
                    service.listExceptions(context, 0, Integer.MAX_VALUE, responder),
                answer -> {
                  for (ExceptionRecord exception :
                      Objects.requireNonNullElse(answer.value(), List.<ExceptionRecord>of())) {
                    Write write = exception.write();
                    listed.add(
                        new ListedWrite(
                            new WriteId(write.getSessionKey().getSession(), write.getSequence()),
                            write.getContentHash()));
                  }
                });
      }
    }
  }

  void checkWrites() {
    collectVerdicts(Long.MAX_VALUE);
    for (SentWrite write : ledger.getWrites()) {
      write.acknowledgements.forEach(
          (site, isReplicated) -> {
            int copyCount = isReplicated ? 2 : 1;
            if (recorder.getLostDiskCount(run.cluster().getReplicaSet(site)) < copyCount) {
              checkAcknowledgedWrite(write, site);
            }
          });
      if (!write.wasResentAfterConflict
          && ((write.verdict != null && isReportedConflict(write.verdict))
              || write.predictions.stream().anyMatch(VerdictAudit::isReportedConflict))) {
        recorder.addViolation(
            Check.SERIAL_EXECUTION,
            write + " has the reason conflict_reported, but no attempt was after_conflict");
      }
      if (write.verdict != null && ledger.isExclusive(write.getId())) {
        checkExclusivePredictions(write, write.verdict);
      }
    }
  }

  private void checkAcknowledgedWrite(SentWrite write, String site) {
    boolean isListed =
        exceptionsBySite
            .getOrDefault(site, Set.of())
            .contains(new ListedWrite(write.getId(), write.contentHash));
    if (ledger.getVerdictCsn(write.getId()) == Long.MAX_VALUE) {
      recorder.addViolation(
          Check.ACKNOWLEDGED_WRITE_SURVIVES,
          site + " acknowledged " + write + ", which has no verdict");
    } else if (write.verdict == null && !isListed) {
      recorder.addViolation(
          Check.EXACTLY_ONE_VERDICT,
          site + " acknowledged " + write + ", which lost its id and is no exception");
    } else if (write.verdict != null && !isListed) {
      checkUnlistedReplies(write, write.verdict, site);
    }
  }

  /** Checks that no reply of {@code site}, whose list lacks the write, was overturned. */
  private void checkUnlistedReplies(SentWrite write, WriteStatus verdict, String site) {
    // A write is listed once in the fleet, at one of the sites that mispredicted it.
    ListedWrite listed = new ListedWrite(write.getId(), write.contentHash);
    if (write.sendCount > 1
        && exceptionsBySite.values().stream().anyMatch(writes -> writes.contains(listed))) {
      return;
    }
    int lostDiskCount = recorder.getLostDiskCount(run.cluster().getReplicaSet(site));
    for (WriteStatus reply : write.repliesBySite.getOrDefault(site, List.of())) {
      boolean isOverturned =
          reply.outcome() == Outcome.DEFERRED
              ? verdict.isRejected()
              : reply.outcome() != verdict.outcome()
                  || (!verdict.isRejected() && !Arrays.equals(reply.detail(), verdict.detail()));
      if (isOverturned && lostDiskCount < (reply.singleDisk() ? 1 : 2)) {
        recorder.addViolation(
            Check.EXACTLY_ONE_VERDICT,
            "%s predicted %s as %s %s, but its verdict %s %s is no exception"
                .formatted(
                    site,
                    write,
                    reply.outcome(),
                    Recorder.getDetail(reply),
                    verdict.outcome(),
                    Recorder.getDetail(verdict)));
      }
    }
  }

  /** No other write can change the outcome of an exclusive one. */
  private void checkExclusivePredictions(SentWrite write, WriteStatus verdict) {
    if (write.request.rejectOnPredictedConflict() && verdict.isRejected()) {
      recorder.incrementCount("binding_rejections");
    }
    for (WriteStatus prediction : write.predictions) {
      recorder.incrementCount("exclusive_predictions");
      if (prediction.outcome() != verdict.outcome()
          || !(Arrays.equals(prediction.detail(), verdict.detail())
              || isReportedConflict(prediction)
              || isReportedConflict(verdict))) {
        recorder.addViolation(
            Check.CONSISTENT_VIEW,
            "%s depends only on its session, but was predicted as %s and decided as %s"
                .formatted(write, Recorder.getDetail(prediction), Recorder.getDetail(verdict)));
      }
    }
  }

  private static boolean isReportedConflict(WriteStatus status) {
    return WriteSubmission.CONFLICT_REPORTED.equals(Recorder.getDetail(status).get("code"));
  }

  private void collectExpiringVerdicts() {
    listMembers().stream()
        .mapToLong(member -> member.getStatus().csn())
        .max()
        .ifPresent(ledger::recordAppliedCsn);
    collectVerdicts(run.getNowMillis() + POLL_INTERVAL_MILLIS - minRetentionMillis);
    run.scheduleTask(POLL_INTERVAL_MILLIS, this::collectExpiringVerdicts);
  }

  /** Collects the verdicts of the sessions with a write that was sent by {@code maxSendMillis}. */
  private void collectVerdicts(long maxSendMillis) {
    Map<SessionKey, Long> firstSequences = new LinkedHashMap<>();
    for (SentWrite write : ledger.getUndecidedWrites()) {
      if (write.firstSendMillis > maxSendMillis) {
        break;
      }
      firstSequences.merge(write.sessionKey, write.request.sequence(), Math::min);
    }
    if (!administrator.isIdle()) {
      firstSequences.put(Administrator.SESSION_KEY, administrator.getFirstPendingSequence());
    }
    if (firstSequences.isEmpty()) {
      return;
    }
    List<CommitNode> members = listMembers();
    members.sort(Comparator.comparingLong(member -> -member.getStatus().csn()));
    for (CommitNode member : members) {
      try {
        for (WriteStatus verdict : member.readState(state -> readVerdicts(state, firstSequences))) {
          if (verdict.session().equals(Administrator.SESSION_KEY.getSession())) {
            administrator.recordAuditedVerdict(verdict);
          } else if (ledger.getVerdictCsn(WriteLedger.getId(verdict)) == Long.MAX_VALUE) {
            ledger.recordStatus(verdict);
          }
        }
        return;
      } catch (DamagedDataException e) {
        run.trace().accept("the audit skips a member: " + e.getMessage());
      }
    }
  }

  /** Includes a replaced group that still runs, whose verdicts can expire during the restore. */
  private List<CommitNode> listMembers() {
    List<CommitNode> members = new ArrayList<>();
    for (SimulatedNode node : run.cluster().getSimulation().getNodes()) {
      if (run.cluster().findService(node.getName()) instanceof CommitNode member) {
        members.add(member);
      }
    }
    return members;
  }

  private static List<WriteStatus> readVerdicts(
      StateView state, Map<SessionKey, Long> firstSequences) {
    List<WriteStatus> statuses = new ArrayList<>();
    firstSequences.forEach(
        (session, sequence) ->
            StoredVerdicts.listVerdicts(
                    state,
                    session,
                    StoredVerdicts.readSession(state, session),
                    sequence - 1,
                    Integer.MAX_VALUE)
                .forEach(
                    verdict ->
                        statuses.add(WriteStatus.fromVerdict(session.getSession(), verdict))));
    return statuses;
  }
}
