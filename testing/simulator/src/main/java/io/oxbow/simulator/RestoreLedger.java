package io.oxbow.simulator;

import io.oxbow.api.ErrorCode;
import io.oxbow.checker.Check;
import io.oxbow.checker.history.HistoryEvent;
import io.oxbow.checker.history.Operation;
import io.oxbow.engine.Caller;
import io.oxbow.engine.Catalog;
import io.oxbow.engine.RestoreRecord;
import io.oxbow.engine.Restores;
import io.oxbow.engine.SessionKey;
import io.oxbow.engine.WriteId;
import io.oxbow.engine.WriteRequest;
import io.oxbow.replication.SetReader;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.state.StateView;
import io.oxbow.service.NodeService;
import io.oxbow.service.Refusal;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import io.oxbow.site.node.SiteNode;
import io.oxbow.testkit.SimulatedNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The writes of a {@link RestoreScenario}. It gives the checker their verdicts in every history,
 * which it reads from the commit group's state.
 */
final class RestoreLedger {
  static final Caller CALLER = RunContext.createCaller("writer");

  private static final List<String> REPLICA_SETS =
      Stream.concat(SimulatedCluster.SITES.stream(), Stream.of(Catalog.HEADQUARTERS)).toList();

  private final RunContext run;

  /** The CSN of each write's latest verdict, or 0. */
  private final Map<WriteId, Long> verdictCsns = new LinkedHashMap<>();

  /** The last time at which each write is known not to have had its first verdict. */
  private final Map<WriteId, Long> undecidedMillis = new HashMap<>();

  /** The site of each acknowledged write that is sent nowhere else, and never again. */
  private final Map<WriteId, String> finalSites = new HashMap<>();

  private final Set<WriteId> abandonedIds = new HashSet<>();

  /** The writes that no later history may run. */
  private final Map<WriteId, DiscardedWrite> discardedWrites = new HashMap<>();

  /** {@code startCsn} is that of the history that gave the write up. */
  private record DiscardedWrite(String site, long startCsn) {}

  RestoreLedger(RunContext run) {
    this.run = run;
  }

  int getWriteCount() {
    return verdictCsns.size();
  }

  WriteRequest createRequest(WriteId id, Operation operation) {
    verdictCsns.put(id, 0L);
    undecidedMillis.put(id, run.getNowMillis());
    run.recorder()
        .recordEvent(
            new HistoryEvent.Write(id.session(), id.sequence(), operation, List.of(), false));
    return WriteRequest.createCall(
        id.session(), id.sequence(), operation.procedure(), operation.arguments());
  }

  /** Returns whether the reply refuses the write as expired, which must not be early. */
  boolean checkExpiredReply(WriteRequest request, @Nullable List<WriteResult> results) {
    boolean isExpired =
        results != null
            && results.getFirst() instanceof Refusal refusal
            && refusal.code() == ErrorCode.EXPIRED;
    if (isExpired) {
      checkExpiry(request.getId(), "was refused as expired");
    }
    return isExpired;
  }

  /** No client of a restore acknowledges a verdict, so each has the longer retention. */
  private void checkExpiry(WriteId id, String event) {
    long ageMillis = run.getNowMillis() - undecidedMillis.getOrDefault(id, 0L);
    if (ageMillis < run.ledger().getVerdictRetentionMillis()) {
      run.recorder()
          .addViolation(
              Check.EXACTLY_ONE_VERDICT, "%s %s after %d ms".formatted(id, event, ageMillis));
    }
  }

  void recordFinalSite(WriteId id, String site) {
    finalSites.put(id, site);
  }

  boolean isAbandoned(WriteId id) {
    return abandonedIds.contains(id);
  }

  void recordVerdicts(StateView view) {
    verdictCsns.keySet().forEach(id -> recordVerdict(view, id));
  }

  /** Records only the verdicts that the checker lacks, so it is cheap enough to precede expiry. */
  void recordNewVerdicts(StateView view, Restores restores) {
    verdictCsns.forEach(
        (id, csn) -> {
          if (!isKept(csn, restores)) {
            recordVerdict(view, id);
          }
        });
  }

  /**
   * Call it before the latest of {@code restores} is authorized without a recovery. A write that it
   * lost may still be pending at a node. If no node has it pending, it must never run again.
   */
  void abandonLostWrites(Restores restores) {
    RestoreRecord latest = restores.findLatest();
    Set<WriteId> pendingIds = listPendingIds();
    verdictCsns.forEach(
        (id, csn) -> {
          RestoreRecord fork = restores.findFork(csn);
          if (fork != null && fork.equals(latest)) {
            run.recorder()
                .recordEvent(new HistoryEvent.AbandonedWrite(id.session(), id.sequence()));
            abandonedIds.add(id);
            String site = finalSites.get(id);
            if (site != null && !pendingIds.contains(id) && hasReplicaSetReached(site, csn)) {
              run.recorder().incrementCount("discarded_writes");
              discardedWrites.put(id, new DiscardedWrite(site, fork.getStartCsn()));
            }
          }
        });
  }

  /** An authorization that the new history lacks binds only the sites that have followed it. */
  void recordRestore(Restores restores) {
    discardedWrites
        .values()
        .removeIf(
            write ->
                restores.listRecords().stream()
                        .noneMatch(kept -> kept.getStartCsn() == write.startCsn())
                    && !hasReplicaSetReached(write.site(), write.startCsn()));
  }

  /** A second copy, or one that a recovery ran, is in a tail although its write has a verdict. */
  private Set<WriteId> listPendingIds() {
    Set<WriteId> ids = new HashSet<>();
    for (SimulatedNode node : run.cluster().getNodes()) {
      if (run.cluster().findService(node.getName()) instanceof SiteNode service) {
        service.readPublishedView().entries().stream()
            .flatMap(entry -> entry.decodeWrites().stream())
            .forEach(
                write ->
                    ids.add(new WriteId(write.getSessionKey().getSession(), write.getSequence())));
      }
    }
    return ids;
  }

  private boolean hasReplicaSetReached(String site, long csn) {
    SimulatedCluster cluster = run.cluster();
    return cluster.getNodes().stream()
        .filter(node -> cluster.getReplicaSet(node.getSite()).equals(cluster.getReplicaSet(site)))
        .allMatch(
            node -> {
              NodeService service = cluster.findService(node.getName());
              return service != null && service.getStatus().csn() >= csn;
            });
  }

  private void recordVerdict(StateView view, WriteId id) {
    Verdict verdict = findVerdict(view, id);
    if (verdict == null) {
      if (Long.valueOf(0).equals(verdictCsns.get(id))) {
        undecidedMillis.put(id, run.getNowMillis());
      }
      return;
    }
    run.recorder().recordVerdict(WriteStatus.fromVerdict(id.session(), verdict), false);
    verdictCsns.replace(id, verdict.csn());
    if (verdict.hasReason("rejected_before_restore")) {
      checkExpiry(id, "has lost its reason");
    }
    if (discardedWrites.containsKey(id)) {
      run.recorder()
          .addViolation(
              Check.AT_MOST_ONCE, id + " was given up, and ran again at CSN " + verdict.csn());
    }
  }

  private static boolean isKept(long csn, Restores restores) {
    return csn != 0 && restores.findFork(csn) == null;
  }

  private static @Nullable Verdict findVerdict(StateView view, WriteId id) {
    SessionKey session = SessionKey.of(CALLER.principal(), id.session());
    Verdict first = null;
    for (String replicaSet : REPLICA_SETS) {
      Verdict verdict =
          new SetReader(view, new SetRecords(replicaSet)).findVerdict(session, id.sequence());
      first = verdict == null ? first : Verdict.selectEarlier(first, verdict);
    }
    return first;
  }
}
