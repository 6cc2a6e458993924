package io.oxbow.commit;

import io.oxbow.commit.log.Command;
import io.oxbow.commit.state.AppliedState;
import io.oxbow.commit.state.CommitState;
import io.oxbow.commit.state.MemberReadiness;
import io.oxbow.consensus.CommittedEntry;
import io.oxbow.consensus.ReplicatedLog;
import io.oxbow.engine.catalog.Histories;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.engine.catalog.StartRecord;
import io.oxbow.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a leader start a generation before it admits any write, if the restart rule was overridden.
 * The override may have lost commits, whose CSNs must not name other writes. Owned by the executor
 * loop, so that admission starts after the record's result is reported.
 *
 * <p>A restore must not use that generation again. So the leader also waits until two witnesses
 * have the record, or the backup directory has the generation. Without that directory, admission
 * starts but proposes nothing, since it needs the sites' reports to learn that they have it.
 *
 * <p>It also delays a leader that is at CSN 0 only because it has yet to execute its log. Admission
 * would take its group for a new one.
 */
final class GenerationStarter {
  private static final Logger LOG = LoggerFactory.getLogger(GenerationStarter.class);
  private static final long POLL_MILLIS = 10;

  /** Whether anything outside the group knows the latest generation. */
  enum Evidence {
    RECORDED,
    PENDING,
    /** The fleet has no backup directory, so the sites must record it. */
    AWAITS_SITES
  }

  private final EventLoop loop;
  private final ReplicatedLog log;
  private final CommitState state;
  private final MemberReadiness readiness;
  private final Function<RestoreRecord, CompletableFuture<Evidence>> recordGeneration;

  /** The last call of {@link #recordGeneration} in this term. */
  private @Nullable CompletableFuture<Evidence> recordAttempt;

  private long leaderTerm;
  private long proposedTerm;
  private long lastCommandIndex;

  GenerationStarter(
      EventLoop loop,
      ReplicatedLog log,
      CommitState state,
      MemberReadiness readiness,
      Function<RestoreRecord, CompletableFuture<Evidence>> recordGeneration) {
    this.recordGeneration = recordGeneration;
    this.loop = loop;
    this.log = log;
    this.state = state;
    this.readiness = readiness;
  }

  /**
   * Runs {@code onStarted} once no override lacks its generation, unless {@code term} ends first.
   *
   * @param deliveredIndex the last entry that precedes the proposals of {@code term}
   */
  void beginTerm(long term, long deliveredIndex, Consumer<Evidence> onStarted) {
    leaderTerm = term;
    recordAttempt = null;
    advance(term, deliveredIndex, onStarted);
  }

  void onCommitted(List<CommittedEntry> entries) {
    for (CommittedEntry entry : entries) {
      if (entry.command().length > 0) {
        lastCommandIndex = entry.index();
      }
    }
  }

  void endTerm() {
    leaderTerm = 0;
  }

  private void advance(long term, long deliveredIndex, Consumer<Evidence> onStarted) {
    if (term != leaderTerm) {
      return;
    }
    AppliedState applied = state.getApplied();
    long historyId = readiness.findUnstartedHistoryId(applied);
    if (historyId == 0 && (applied.csn() > 0 || applied.index() >= lastCommandIndex)) {
      Evidence evidence = checkGenerationIsRecorded(applied);
      if (evidence != Evidence.PENDING) {
        onStarted.accept(evidence);
        return;
      }
    }
    if (historyId != 0 && proposedTerm != term && applied.index() >= deliveredIndex) {
      proposedTerm = term;
      StartRecord record =
          new StartRecord(
              Histories.getGeneration(applied.csn()) + 1,
              historyId,
              applied.csn(),
              /* isExact= */ !applied.catalog().getRestores().awaitsAuthorization(),
              /* isOverride= */ true);
      LOG.warn(
          "starting generation {} after CSN {}, because the restart rule was overridden",
          record.generation(),
          record.forkCsn());
      log.propose(term, List.of(Command.createStart(record).encode()));
    }
    loop.schedule(POLL_MILLIS, () -> advance(term, deliveredIndex, onStarted));
  }

  private Evidence checkGenerationIsRecorded(AppliedState applied) {
    RestoreRecord latest = applied.catalog().getRestores().findLatest();
    if (latest == null
        || !latest.isOverride()
        || applied.csn() > latest.getStartCsn()
        || log.getProtection().witnessedIndex() >= applied.index()) {
      return Evidence.RECORDED;
    }
    if (recordAttempt == null || recordAttempt.getNow(Evidence.RECORDED) == Evidence.PENDING) {
      recordAttempt = recordGeneration.apply(latest);
    }
    return recordAttempt.getNow(Evidence.PENDING);
  }
}
