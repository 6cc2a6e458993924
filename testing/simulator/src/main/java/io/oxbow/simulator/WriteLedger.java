package io.oxbow.simulator;

import io.oxbow.api.ErrorCode;
import io.oxbow.checker.Check;
import io.oxbow.checker.history.HistoryEvent;
import io.oxbow.commit.settings.RetentionSettings;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteId;
import io.oxbow.engine.write.WriteLink;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.Verdict;
import io.oxbow.service.NodeService;
import io.oxbow.service.Refusal;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.service.WriteSubmission;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Every write that a client sent, and every answer about it. It checks each answer as it arrives,
 * and gives the history checker its events, so no check depends on what a client makes of an
 * answer.
 */
final class WriteLedger {
  private final SimulatedCluster cluster;
  private final Recorder recorder;
  private final RetentionSettings retention;

  /** An id has several contents only if a client reused it. */
  private final Map<WriteId, List<SentWrite>> writesById = new LinkedHashMap<>();

  private final Map<WriteId, SentWrite> undecidedWrites = new LinkedHashMap<>();
  private final Set<WriteId> exclusiveIds = new HashSet<>();
  private final Set<WriteId> idsWithoutGuarantees = new HashSet<>();
  private final Set<WriteId> idsAheadOfReads = new HashSet<>();
  private final Set<WriteId> skippedIds = new HashSet<>();
  private final Map<String, Long> acknowledgedSequences = new HashMap<>();

  /** The last time at which each CSN was the highest that any member had applied. */
  private final NavigableMap<Long, Long> pollMillisByCsn = new TreeMap<>();

  WriteLedger(SimulatedCluster cluster, Recorder recorder, RetentionSettings retention) {
    this.cluster = cluster;
    this.recorder = recorder;
    this.retention = retention;
  }

  /** Declares that only the write's own session writes its records. */
  void markExclusive(WriteId id) {
    exclusiveIds.add(id);
  }

  /** Declares that the write's client asked for a prediction that may lack its predecessor. */
  void markGuaranteesDropped(WriteId id) {
    idsWithoutGuarantees.add(id);
  }

  boolean hasDroppedGuarantees(WriteId id) {
    return idsWithoutGuarantees.contains(id);
  }

  /** Returns whether a node lacked what the write follows, and none has accepted it since. */
  boolean isAheadOfReads(WriteId id) {
    return idsAheadOfReads.contains(id);
  }

  boolean isExclusive(WriteId id) {
    return exclusiveIds.contains(id);
  }

  boolean isSkipped(WriteId id) {
    return skippedIds.contains(id);
  }

  List<SentWrite> getWrites() {
    return writesById.values().stream().flatMap(List::stream).toList();
  }

  List<SentWrite> getContents(WriteId id) {
    return writesById.getOrDefault(id, List.of());
  }

  /** Returns a write of each id without a known verdict, oldest first. */
  Collection<SentWrite> getUndecidedWrites() {
    return undecidedWrites.values();
  }

  /** Returns the CSN of the id's verdict, or {@link Long#MAX_VALUE} if none is known. */
  long getVerdictCsn(WriteId id) {
    for (SentWrite write : getContents(id)) {
      if (write.verdict != null) {
        return write.verdict.csn();
      }
    }
    return Long.MAX_VALUE;
  }

  SentWrite recordSubmission(String node, Caller caller, WriteSubmission submission) {
    NodeService service = cluster.findService(node);
    long recallCsn =
        service == null ? 0 : service.getCatalog().getRestrictions().computeCutoffCsn();
    SentWrite write = recordSubmission(caller, submission.request(), recallCsn);
    write.replicaSets.add(cluster.getReplicaSet(getSite(node)));
    boolean hasObservations = submission.firstAcceptance() != null;
    boolean followsConflict = submission.attempt() == WriteSubmission.Attempt.AFTER_CONFLICT;
    write.wasResentAfterConflict |= followsConflict;
    write.followsReads |= submission.writesFollowReads();
    if (hasObservations || followsConflict) {
      WriteId id = write.getId();
      recorder.recordEvent(
          new HistoryEvent.Resend(id.session(), id.sequence(), hasObservations, followsConflict));
    }
    return write;
  }

  SentWrite recordSubmission(Caller caller, WriteRequest request) {
    return recordSubmission(caller, request, /* appliedCsn= */ 0);
  }

  private SentWrite recordSubmission(Caller caller, WriteRequest request, long appliedCsn) {
    WriteId id = new WriteId(request.session(), request.sequence());
    long contentHash = Write.computeContentHash(request);
    SentWrite write = findContent(id, contentHash);
    if (write == null) {
      write = new SentWrite(caller, request, contentHash, cluster.getSimulation().getNowMillis());
      if (!writesById.containsKey(id)) {
        undecidedWrites.put(id, write);
      }
      writesById.computeIfAbsent(id, _ -> new ArrayList<>()).add(write);
    }
    recordSending(write);
    recorder.recordEvent(new HistoryEvent.SubmissionCsn(id.session(), id.sequence(), appliedCsn));
    acknowledgedSequences.merge(request.session(), request.acknowledgedSequence(), Math::max);
    WriteLink link = request.link();
    if (link != null) {
      link.skipped().forEach(this::recordSkip);
    }
    return write;
  }

  void recordSending(SentWrite write) {
    write.sendCount++;
    WriteId id = write.getId();
    recorder.recordEvent(new HistoryEvent.Submission(id.session(), id.sequence(), getNowMicros()));
  }

  void recordSkip(WriteId id) {
    if (skippedIds.add(id)) {
      recorder.recordEvent(new HistoryEvent.Skip(id.session(), id.sequence()));
    }
  }

  /** Records the answer of {@code node} to a submission of {@code write}. */
  void recordResult(String node, SentWrite write, WriteResult result) {
    if (result instanceof WriteStatus) {
      idsAheadOfReads.remove(write.getId());
    }
    switch (result) {
      case WriteStatus status when status.isTentative() -> {
        write.acknowledgements.merge(getSite(node), !status.singleDisk(), Boolean::logicalOr);
        if (status.outcome() == Outcome.APPLIED || status.outcome() == Outcome.MERGED) {
          recorder.recordEvent(
              new HistoryEvent.PredictedSuccess(
                  status.session(), status.sequence(), getNowMicros()));
        }
        if (getContents(write.getId()).size() == 1) {
          recorder.recordPrediction(status);
        }
        write.repliesBySite.computeIfAbsent(getSite(node), _ -> new ArrayList<>()).add(status);
        addPrediction(write, status);
      }
      case WriteStatus status -> {
        if (status.contentHash() != write.contentHash) {
          recorder.addViolation(
              Check.EXACTLY_ONE_VERDICT, node + " gave the verdict of another write to " + write);
        }
        recordVerdict(status, /* isRetryResponse= */ write.sendCount > 1);
      }
      case Refusal refusal -> recordRefusal(node, write, refusal);
    }
  }

  /** Records a status from a look-up, a list or a stream. */
  void recordStatus(WriteStatus status) {
    List<SentWrite> contents = getContents(getId(status));
    if (!status.isTentative()) {
      recordVerdict(status, /* isRetryResponse= */ false);
    } else if (contents.size() == 1) {
      addPrediction(contents.getFirst(), status);
    }
  }

  void recordExpiry(String node, WriteId id) {
    recorder.incrementCount("expired_verdicts");
    if (!mayHaveExpired(id)) {
      recorder.addViolation(
          Check.EXACTLY_ONE_VERDICT,
          "%s reports %s as expired after %d ms, within %s"
              .formatted(node, id, getAgeMillis(id), retention));
    }
  }

  boolean hasLostDisk(String site) {
    return recorder.getLostDiskCount(cluster.getReplicaSet(site)) > 0;
  }

  long getVerdictRetentionMillis() {
    return retention.verdictMillis();
  }

  boolean hasShortRetention() {
    return retention.verdictMillis() < RetentionSettings.DEFAULTS.verdictMillis();
  }

  /** Records the highest CSN that a running member has applied. */
  void recordAppliedCsn(long csn) {
    long highestCsn = Math.max(csn, pollMillisByCsn.isEmpty() ? 0 : pollMillisByCsn.lastKey());
    pollMillisByCsn.put(highestCsn, cluster.getSimulation().getNowMillis());
  }

  /** Judges by true time, whatever the nodes' clocks say. */
  boolean mayHaveExpired(WriteId id) {
    boolean isAcknowledged = id.sequence() <= acknowledgedSequences.getOrDefault(id.session(), 0L);
    return getAgeMillis(id)
        >= (isAcknowledged ? retention.acknowledgedVerdictMillis() : retention.verdictMillis());
  }

  /** Adds the writes that never ran to the history. Call it once all verdicts are known. */
  void finishHistory() {
    undecidedWrites.values().forEach(this::addToHistory);
  }

  static WriteId getId(WriteStatus status) {
    return new WriteId(status.session(), status.sequence());
  }

  private void recordVerdict(WriteStatus status, boolean isRetryResponse) {
    WriteId id = getId(status);
    SentWrite write = findContent(id, status.contentHash());
    if (write == null) {
      recorder.addViolation(Check.EXACTLY_ONE_VERDICT, "no client sent the write of " + status);
    } else if (getContents(id).size() > 1
        && ErrorCode.SEQUENCE_REUSED.getCode().equals(Recorder.getDetail(status).get("code"))) {
      recorder.incrementCount("sequence_reused_verdicts");
    } else {
      if (Verdict.isWithheld(status.outcome(), status.detail()) && write.replicaSets.size() < 2) {
        recorder.addViolation(
            Check.EXACTLY_ONE_VERDICT,
            status + " is withheld, but no other replica set had a copy");
      }
      if (undecidedWrites.remove(id) != null) {
        write.verdict = status;
        addToHistory(write);
      }
      // The audit of titles reads other sites' partitions, which the copy's site may not read.
      boolean isUnreadable =
          Verdict.isWithheld(status.outcome(), status.detail())
              && write.getOperation().procedure().equals("create_pallet")
              && "already_exists".equals(Recorder.getDetail(status).get("code"))
              && !hasReasonWithoutAudit(write, status.csn());
      recorder.recordVerdict(status, isRetryResponse, isUnreadable);
    }
  }

  /** Returns whether the write's known verdict at {@code csn} is complete, and not the audit's. */
  private static boolean hasReasonWithoutAudit(SentWrite write, long csn) {
    WriteStatus known = write.verdict;
    return known != null
        && known.csn() == csn
        && !Verdict.isWithheld(known.outcome(), known.detail())
        && !String.valueOf(Recorder.getDetail(known).get("message")).contains("has a title in");
  }

  private void recordRefusal(String node, SentWrite write, Refusal refusal) {
    WriteId id = write.getId();
    if (refusal.code() == ErrorCode.EXPIRED) {
      recordExpiry(node, id);
    } else if (refusal.code() == ErrorCode.SEQUENCE_REUSED && getContents(id).size() > 1) {
      recorder.incrementCount("sequence_reused_refusals");
    } else if (refusal.code() == ErrorCode.FORBIDDEN
        && isInOtherSitesPartition(write, getSite(node))) {
      recorder.incrementCount("forbidden_writes");
    } else if (refusal.code() == ErrorCode.INVALID
        && write.getOperation().equals(OperationAudit.INVALID_CALL)) {
      recorder.incrementCount("invalid_writes");
    } else if (refusal.code() == ErrorCode.SESSION_AHEAD && write.followsReads) {
      recorder.incrementCount("writes_ahead_of_reads");
      idsAheadOfReads.add(id);
    } else if (write.verdict == null || !refusal.code().isRetrySafe()) {
      // Only the retry of a decided write may depend on the commit group, which has its verdict.
      recorder.recordEvent(
          new HistoryEvent.Refusal(node, id.session(), id.sequence(), refusal.code().getCode()));
    }
  }

  private boolean isInOtherSitesPartition(SentWrite write, String site) {
    return write.getOperation().arguments().get("partition") instanceof String partition
        && SimulatedCluster.SITES.contains(partition)
        && !partition.equals(cluster.getReplicaSet(site));
  }

  private void addToHistory(SentWrite write) {
    WriteRequest request = write.request;
    String session = request.session();
    long sequence = request.sequence();
    recorder.recordEvent(
        new HistoryEvent.Write(
            session,
            sequence,
            write.getOperation(),
            request.requires(),
            isExclusive(write.getId())));
    WriteId previous = write.findPredecessor();
    if (request.link() != null) {
      recorder.recordEvent(
          previous == null
              ? HistoryEvent.Link.createFirst(session, sequence)
              : new HistoryEvent.Link(session, sequence, previous.session(), previous.sequence()));
    }
    for (WriteId required : request.requiredIds()) {
      recorder.recordEvent(
          new HistoryEvent.Requirement(session, sequence, required.session(), required.sequence()));
    }
  }

  private void addPrediction(SentWrite write, WriteStatus status) {
    if (status.outcome() != Outcome.DEFERRED && !hasDroppedGuarantees(write.getId())) {
      write.predictions.add(status);
    }
  }

  private @Nullable SentWrite findContent(WriteId id, long contentHash) {
    for (SentWrite write : getContents(id)) {
      if (write.contentHash == contentHash) {
        return write;
      }
    }
    return null;
  }

  /** Returns an upper bound on the age of the verdict, which is younger than its write. */
  private long getAgeMillis(WriteId id) {
    List<SentWrite> contents = getContents(id);
    if (contents.isEmpty()) {
      return 0;
    }
    long verdictCsn = getVerdictCsn(id);
    Map.Entry<Long, Long> poll =
        verdictCsn == Long.MAX_VALUE ? null : pollMillisByCsn.lowerEntry(verdictCsn);
    return cluster.getSimulation().getNowMillis()
        - Math.max(contents.getFirst().firstSendMillis, poll == null ? 0 : poll.getValue());
  }

  private long getNowMicros() {
    return cluster.getSimulation().getNowNanos() / 1000;
  }

  private String getSite(String node) {
    return cluster.getSimulation().getNode(node).getSite();
  }
}
