package io.oxbow.commit.restore;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.oxbow.commit.BackupDirectory.StoredBackup;
import io.oxbow.commit.log.Command;
import io.oxbow.commit.state.StoredPosition;
import io.oxbow.engine.catalog.Histories;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.engine.catalog.Restores;
import io.oxbow.engine.catalog.StartRecord;
import io.oxbow.replication.ResubmissionCodec;
import io.oxbow.storage.UnusableDirectoryException;
import io.oxbow.witness.Branch;
import io.oxbow.witness.Lineage;
import io.oxbow.witness.WitnessEntry;
import io.oxbow.witness.WitnessSurvey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Chooses the log that a restore continues. That is the one with the highest position, unless its
 * last generations are <i>provisional</i>: one is until it commits something or, after a gap, until
 * that is confirmed. It is set aside if it has commits, or if any source has commits that it lacks.
 * testing/model/restore_plan.py models these rules. Owned by the main loop.
 */
final class LogSelector {
  /**
   * The chosen log.
   *
   * @param setAside the start records of the generations that it leaves out, newest first
   * @param replacedHistoryIds the branches that a witness knows, and that are not part of it
   * @param omissions one clause for each log with commits that it lacks
   */
  record Selection(
      WitnessSurvey log,
      List<StartRecord> setAside,
      Set<Long> replacedHistoryIds,
      List<String> omissions) {
    /** Returns the CSN that the generations that are set aside had kept, or 0. */
    long getMinCsn() {
      return setAside.isEmpty() ? 0 : setAside.getLast().forkCsn();
    }
  }

  /** A provisional generation, and the log that precedes it. */
  private record Provisional(StartRecord start, boolean hasCommit, WitnessSurvey base) {}

  private final LogScanner scanner;
  private final WitnessSurvey survey;
  private final StoredCommits stored;
  private final StoredPosition backup;

  LogSelector(
      LogScanner scanner, WitnessSurvey survey, StoredCommits stored, StoredPosition backup) {
    this.scanner = scanner;
    this.survey = survey;
    this.stored = stored;
    this.backup = backup;
  }

  /** Only a quorum can show that a generation is provisional. */
  CompletableFuture<Selection> selectLog() {
    if (!survey.hasQuorum() || survey.getLineage() == null) {
      return createSelection(survey, List.of());
    }
    return checkWitnessesAgree()
        .thenCompose(_ -> listProvisional(survey))
        .thenCompose(
            all -> {
              List<Provisional> generations =
                  all.stream().takeWhile(generation -> !isFinal(generation.start())).toList();
              return generations.isEmpty()
                  ? createSelection(survey, List.of())
                  : extendLog(generations.getLast().base())
                      .thenCompose(extended -> selectDepth(generations, extended));
            });
  }

  private boolean isFinal(StartRecord start) {
    return stored.showsFinalGeneration(start, listReplacedHistoryIds(survey))
        || (getStartCsn(start) < backup.csn()
            && (start.isExact() || !backup.catalog().getRestores().awaitsAuthorization()))
        || (getStartCsn(start) <= backup.csn()
            && stored.findBackupBefore(getStartCsn(start)) == null);
  }

  private CompletableFuture<Selection> selectDepth(
      List<Provisional> generations, Optional<WitnessSurvey> extended) {
    int depth = 0;
    for (int index = 0; index < generations.size(); index++) {
      StartRecord start = generations.get(index).start();
      boolean precedesBackup = getStartCsn(start) <= backup.csn();
      if (extended.isPresent()
          || (!precedesBackup && backup.csn() > start.forkCsn())
          || stored.hasCommitAfterFork(start, listReplacedHistoryIds(survey))) {
        if (precedesBackup) {
          StoredBackup earlier =
              Objects.requireNonNull(stored.findBackupBefore(getStartCsn(start)));
          throw new UnusableDirectoryException(
              ("the backup is of generation %d, which lacks commits after CSN %d that a witness, a"
                      + " backup or the archive holds; restore %s to keep them")
                  .formatted(start.generation(), start.forkCsn(), earlier.path()));
        }
        depth = index + 1;
      } else if (generations.get(index).hasCommit() && !precedesBackup) {
        depth = index + 1;
      }
    }
    return createSelection(
        extended.orElse(depth == 0 ? survey : generations.get(depth - 1).base()),
        generations.subList(0, depth).stream().map(Provisional::start).toList());
  }

  /** Returns a log that has the commits of {@code base} and more. A higher position comes first. */
  private CompletableFuture<Optional<WitnessSurvey>> extendLog(WitnessSurvey base) {
    CompletableFuture<Optional<WitnessSurvey>> result = completedFuture(Optional.empty());
    for (WitnessSurvey log : listLogsOutside(survey)) {
      result =
          result.thenCompose(
              best ->
                  listProvisional(log)
                      .thenApply(
                          generations -> generations.isEmpty() ? log : generations.getLast().base())
                      .thenCompose(candidate -> tryExtend(best.orElse(base), candidate))
                      .thenApply(better -> better.or(() -> best)));
    }
    return result;
  }

  private CompletableFuture<Optional<WitnessSurvey>> tryExtend(
      WitnessSurvey base, WitnessSurvey candidate) {
    long commonIndex = findCommonIndex(base, candidate);
    return scanner
        .hasCommitAfter(base, commonIndex)
        .thenCombine(
            scanner.hasCommitAfter(candidate, commonIndex),
            (loses, gains) -> gains && !loses ? Optional.of(candidate) : Optional.empty());
  }

  /** Returns the provisional generations at the end of {@code log}, newest first. */
  private CompletableFuture<List<Provisional>> listProvisional(WitnessSurvey log) {
    Lineage lineage = Objects.requireNonNull(log.getLineage());
    long baseIndex = lineage.getLast().baseIndex();
    if (lineage.branches().size() == 1 || log.getReachableIndex(baseIndex) < log.getLastIndex()) {
      return completedFuture(List.of());
    }
    return readEntry(log, baseIndex + 1)
        .thenCompose(
            entry -> {
              StartRecord start =
                  Objects.requireNonNull(Command.decode(entry.command()).findStartRecord());
              return scanner
                  .findEntry(
                      log,
                      baseIndex,
                      start.isExact() ? LogScanner::isCommit : LogSelector::confirmsGap)
                  .thenCompose(
                      binding ->
                          binding.isPresent()
                              ? completedFuture(List.of())
                              : prependGeneration(log, start));
            });
  }

  private CompletableFuture<List<Provisional>> prependGeneration(
      WitnessSurvey log, StartRecord start) {
    long baseIndex = Objects.requireNonNull(log.getLineage()).getLast().baseIndex();
    WitnessSurvey base = log.limitTo(baseIndex);
    return scanner
        .hasCommitAfter(log, baseIndex)
        .thenCombine(
            listProvisional(base),
            (hasCommit, earlier) -> {
              List<Provisional> generations = new ArrayList<>(earlier);
              generations.addFirst(new Provisional(start, hasCommit, base));
              return generations;
            });
  }

  /**
   * A confirmation takes effect with the first resubmission or the authorization. Until then a lost
   * catalog change may block it, and only another restore corrects a wrong registration. An
   * override counts too, since it has used a generation that no witness has promised.
   */
  private static boolean confirmsGap(WitnessEntry entry) {
    Command command = Command.decode(entry.command());
    StartRecord start = command.findStartRecord();
    return (start != null && start.isOverride())
        || command.sections().stream()
            .filter(section -> section.kind() == Command.Kind.RESUBMISSION)
            .map(section -> ResubmissionCodec.decodeStep(section.payload()))
            .anyMatch(step -> step.hasVectorAdvance() || step.getAuthorizedGeneration() != 0);
  }

  /** An override of the restart rule starts no branch, so only the entries tell its logs apart. */
  private CompletableFuture<Void> checkWitnessesAgree() {
    Map<String, WitnessSurvey> logs = survey.splitByWitness();
    List<String> conflicts = new ArrayList<>();
    CompletableFuture<Void> result = completedFuture(null);
    for (Map.Entry<String, WitnessSurvey> first : logs.entrySet()) {
      for (Map.Entry<String, WitnessSurvey> second : logs.entrySet()) {
        long index = findCommonIndex(first.getValue(), second.getValue());
        if (first.getKey().compareTo(second.getKey()) < 0
            && hasEntry(first.getValue(), index)
            && hasEntry(second.getValue(), index)) {
          String conflict =
              "%s and %s differ at entry %d".formatted(first.getKey(), second.getKey(), index);
          result =
              result.thenCompose(
                  _ ->
                      readEntry(first.getValue(), index)
                          .thenAcceptBoth(
                              readEntry(second.getValue(), index),
                              (own, other) -> {
                                if (own.term() != other.term()
                                    || !Arrays.equals(own.command(), other.command())) {
                                  conflicts.add(conflict);
                                }
                              }));
        }
      }
    }
    return result.thenRun(
        () -> {
          if (!conflicts.isEmpty()) {
            throw new UnusableDirectoryException(
                ("%s, because an override of the restart rule has lost entries. The protected"
                        + " commits are those that two witnesses share, so start all three. Then"
                        + " stop the one that differs, move its data directory away, and restore"
                        + " again")
                    .formatted(String.join(", and ", conflicts)));
          }
        });
  }

  private CompletableFuture<Selection> createSelection(
      WitnessSurvey log, List<StartRecord> setAside) {
    List<String> omissions = new ArrayList<>();
    CompletableFuture<Void> result = completedFuture(null);
    for (WitnessSurvey other : listLogsOutside(log)) {
      result =
          result
              .thenCompose(_ -> findKeptIndex(log, other))
              .thenCompose(keptIndex -> describeOmission(other, keptIndex))
              .thenAccept(
                  omission ->
                      omission
                          .filter(clause -> !omissions.contains(clause))
                          .ifPresent(omissions::add));
    }
    return result.thenApply(
        _ -> new Selection(log, setAside, listReplacedHistoryIds(log), omissions));
  }

  private CompletableFuture<Optional<String>> describeOmission(
      WitnessSurvey other, long keptIndex) {
    String omission =
        "a witness has entries %d to %d of generation %d"
            .formatted(
                keptIndex + 1,
                other.getLastIndex(),
                Objects.requireNonNull(other.getLineage()).getLast().generation());
    return scanner
        .hasCommitAfter(other, keptIndex)
        .thenApply(hasCommit -> hasCommit ? Optional.of(omission) : Optional.empty());
  }

  /**
   * Returns an index through which the history of {@code log} has the commits of {@code other}. The
   * lineage of a group that was restored without witnesses lacks the earlier branches, so only the
   * catalog shows what that restore has kept.
   */
  private CompletableFuture<Long> findKeptIndex(WitnessSurvey log, WitnessSurvey other) {
    Branch first = Objects.requireNonNull(log.getLineage()).branches().getFirst();
    Branch ended = Objects.requireNonNull(other.getLineage()).getLast();
    long startCsn = Histories.getStartCsn(ended.generation());
    Restores restores = backup.catalog().getRestores();
    RestoreRecord next = restores.findFirstAfter(startCsn);
    if (next == null
        || next.generation() > first.generation()
        || !restores.containsPosition(ended.historyId(), startCsn)) {
      return completedFuture(findCommonIndex(log, other));
    }
    // The base is the start record. The commits that came from the archive have no index.
    long backupIndex = next.generation() == first.generation() ? first.baseIndex() - 1 : 0;
    return scanner
        .findLastAnchor(other)
        .thenApply(
            anchor ->
                Math.max(
                    backupIndex,
                    restores.containsPosition(ended.historyId(), anchor.csn())
                        ? anchor.index()
                        : 0))
        .thenApply(index -> Math.min(index, other.getLastIndex()));
  }

  /** Returns the witnesses' logs that are no prefix of {@code log}. */
  private List<WitnessSurvey> listLogsOutside(WitnessSurvey log) {
    return survey.listLogs().stream()
        .filter(other -> findCommonIndex(log, other) < other.getLastIndex())
        .toList();
  }

  private Set<Long> listReplacedHistoryIds(WitnessSurvey log) {
    Function<WitnessSurvey, List<Long>> listIds =
        held ->
            Objects.requireNonNull(held.getLineage()).branches().stream()
                .map(Branch::historyId)
                .toList();
    Set<Long> historyIds = new HashSet<>();
    survey.listLogs().forEach(held -> historyIds.addAll(listIds.apply(held)));
    if (log.getLineage() != null) {
      listIds.apply(log).forEach(historyIds::remove);
    }
    return historyIds;
  }

  private CompletableFuture<WitnessEntry> readEntry(WitnessSurvey log, long index) {
    return scanner
        .findEntry(log.limitTo(index), index - 1, _ -> true)
        .thenApply(Optional::orElseThrow);
  }

  private static boolean hasEntry(WitnessSurvey log, long index) {
    return index > 0 && log.getReachableIndex(index - 1) >= index;
  }

  private static long findCommonIndex(WitnessSurvey first, WitnessSurvey second) {
    return Math.min(
        Math.min(first.getLastIndex(), second.getLastIndex()),
        Objects.requireNonNull(first.getLineage())
            .findCommonIndex(Objects.requireNonNull(second.getLineage())));
  }

  private static long getStartCsn(StartRecord start) {
    return Histories.getStartCsn(start.generation());
  }
}
