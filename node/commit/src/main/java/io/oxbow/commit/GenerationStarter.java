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
 * have the record, or the backup directory has the generation.
 *
 * <p>It also delays a leader that is at CSN 0 only because it has yet to execute its log. Admission
 * would take its group for a new one.
 */
final class GenerationStarter {
  private static final Logger LOG = LoggerFactory.getLogger(GenerationStarter.class);
  private static final long POLL_MILLIS = 10;

  private final EventLoop loop;
  private final ReplicatedLog log;
  private final CommitState state;
  private final MemberReadiness readiness;
  private final Function<RestoreRecord, CompletableFuture<Boolean>> recordGeneration;

  /** The last call of {@link #recordGeneration} in this term. */
  private @Nullable CompletableFuture<Boolean> recordAttempt;

  private long leaderTerm;
  private long proposedTerm;
  private long lastCommandIndex;

  GenerationStarter(
      EventLoop loop,
      ReplicatedLog log,
      CommitState state,
      MemberReadiness readiness,
      Function<RestoreRecord, CompletableFuture<Boolean>> recordGeneration) {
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
  void beginTerm(long term, long deliveredIndex, Runnable onStarted) {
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

  private void advance(long term, long deliveredIndex, Runnable onStarted) {
    if (term != leaderTerm) {
      return;
    }
    AppliedState applied = state.getApplied();
    long historyId = readiness.findUnstartedHistoryId(applied);
    if (historyId == 0
        && (applied.csn() > 0 || applied.index() >= lastCommandIndex)
        && checkGenerationIsRecorded(applied)) {
      onStarted.run();
      return;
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

  /** Returns false while only the members know of a generation that an override has started. */
  private boolean checkGenerationIsRecorded(AppliedState applied) {
    RestoreRecord latest = applied.catalog().getRestores().findLatest();
    if (latest == null
        || !latest.isOverride()
        || applied.csn() > latest.getStartCsn()
        || log.getProtection().witnessedIndex() >= applied.index()) {
      return true;
    }
    if (recordAttempt == null || !recordAttempt.getNow(true)) {
      recordAttempt = recordGeneration.apply(latest);
    }
    return recordAttempt.getNow(false);
  }
}
