package io.oxbow.simulator;

import io.oxbow.api.ErrorCode;
import io.oxbow.checker.Check;
import io.oxbow.checker.history.HistoryEvent;
import io.oxbow.checker.history.Operation;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.Histories;
import io.oxbow.engine.catalog.Restores;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.SessionKey;
import io.oxbow.engine.write.WriteId;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.replication.SetRecords;
import io.oxbow.replication.Verdict;
import io.oxbow.replication.VerdictRun;
import io.oxbow.replication.state.Effect;
import io.oxbow.replication.state.StateView;
import io.oxbow.service.Refusal;
import io.oxbow.service.WriteResult;
import io.oxbow.service.WriteStatus;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The writes of a {@link RestoreScenario}. It gives the checker their surviving verdicts, and each
 * lost one that a site node has held. It reads them from the commit group's state.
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

  /** Every verdict that a replica set has had at the commit group, in any history. */
  private final Set<StoredVerdict> storedVerdicts = new LinkedHashSet<>();

  /** For each replica set and generation, the highest CSN that a node's disk is known to hold. */
  private final Map<SetGeneration, Long> heldCsns = new HashMap<>();

  /** The CSN at which each generation, of any history, left the previous one. */
  private final Map<Integer, Long> forkCsns = new HashMap<>();

  private final Set<WriteId> idsListedWithoutDetails = new HashSet<>();

  /** {@code version} is that of the verdict's run, from which a node holds it. */
  private record StoredVerdict(
      String replicaSet, long version, WriteStatus status, boolean hasLostDetails) {
    @Override
    public boolean equals(Object other) {
      return other instanceof StoredVerdict stored
          && replicaSet.equals(stored.replicaSet)
          && status.csn() == stored.status.csn();
    }

    @Override
    public int hashCode() {
      return Objects.hash(replicaSet, status.csn());
    }
  }

  private record SetGeneration(String replicaSet, int generation) {}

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

  /** Records that a node of {@code replicaSet} durably holds the state at {@code csn}. */
  void recordHeldCsn(String replicaSet, long csn) {
    heldCsns.merge(new SetGeneration(replicaSet, Histories.getGeneration(csn)), csn, Math::max);
  }

  /** Records that a state of each generation of {@code restores} contains the one at its fork. */
  void recordForks(Restores restores) {
    restores.listRecords().forEach(each -> forkCsns.put(each.generation(), each.forkCsn()));
  }

  /** A lost verdict that reached no site cannot be compared by anyone, so it is left out. */
  void finishHistory(Restores restores) {
    for (StoredVerdict stored : storedVerdicts) {
      if (restores.containsCsn(stored.status().csn()) || isHeld(stored)) {
        run.recorder()
            .recordVerdict(
                stored.status(), /* isRetryResponse= */ false, mayLackDetails(stored, restores));
      }
    }
  }

  /** Records that the last history lists {@code id} as {@code details_lost}. */
  void recordLostDetails(WriteId id) {
    idsListedWithoutDetails.add(id);
  }

  /**
   * A rejection may lack its details only while it is listed so, or once another set or a later
   * verdict has them.
   */
  private boolean mayLackDetails(StoredVerdict stored, Restores restores) {
    WriteId id = WriteLedger.getId(stored.status());
    return stored.hasLostDetails()
        && (idsListedWithoutDetails.contains(id)
            || storedVerdicts.stream()
                .filter(
                    other ->
                        !other.replicaSet().equals(stored.replicaSet())
                            || other.status().csn() > stored.status().csn())
                .map(StoredVerdict::status)
                .anyMatch(
                    other ->
                        WriteLedger.getId(other).equals(id)
                            && restores.containsCsn(other.csn())
                            && !Verdict.isWithheld(other.outcome(), other.detail())));
  }

  /** Returns whether a site held the verdict that {@code id} had before the first restore. */
  boolean isFirstVerdictHeld(WriteId id) {
    return storedVerdicts.stream()
        .filter(stored -> Histories.getGeneration(stored.version()) == 0 && isHeld(stored))
        .map(StoredVerdict::status)
        .anyMatch(status -> id.equals(new WriteId(status.session(), status.sequence())));
  }

  private boolean isHeld(StoredVerdict stored) {
    return heldCsns.entrySet().stream()
        .filter(held -> held.getKey().replicaSet().equals(stored.replicaSet()))
        .anyMatch(held -> containsVersion(held.getValue(), stored.version()));
  }

  private boolean containsVersion(long stateCsn, long version) {
    int generation = Histories.getGeneration(stateCsn);
    return generation == Histories.getGeneration(version)
        ? version <= stateCsn
        : forkCsns.containsKey(generation) && containsVersion(forkCsns.get(generation), version);
  }

  private void recordVerdict(StateView view, WriteId id) {
    SessionKey session = SessionKey.of(CALLER.principal(), id.session());
    for (String replicaSet : REPLICA_SETS) {
      SetRecords set = new SetRecords(replicaSet);
      Effect record =
          view.findCeiling(
              set.createSessionPrefix(session), set.createVerdictRunKey(session, id.sequence()));
      Verdict verdict =
          record == null
              ? null
              : VerdictRun.decode(SetRecords.getKeyNumber(record.key()), record.getLiveValue())
                  .findVerdict(id.sequence());
      if (record != null && verdict != null) {
        storedVerdicts.add(
            new StoredVerdict(
                replicaSet,
                record.version(),
                WriteStatus.fromVerdict(id.session(), verdict),
                verdict.hasLostDetails()));
        verdictCsns.replace(id, verdict.csn());
        if (verdict.hasReason("rejected_before_restore")) {
          checkExpiry(id, "has lost its reason");
        }
      }
    }
    if (Long.valueOf(0).equals(verdictCsns.get(id))) {
      undecidedMillis.put(id, run.getNowMillis());
    }
  }

  private static boolean isKept(long csn, Restores restores) {
    return csn != 0 && restores.findFork(csn) == null;
  }
}
