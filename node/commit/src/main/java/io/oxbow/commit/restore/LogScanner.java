package io.oxbow.commit.restore;

import io.oxbow.commit.log.Command;
import io.oxbow.commit.log.VerdictDigest;
import io.oxbow.engine.catalog.StartRecord;
import io.oxbow.runtime.EventLoop;
import io.oxbow.witness.WitnessClient;
import io.oxbow.witness.WitnessEntry;
import io.oxbow.witness.WitnessReader;
import io.oxbow.witness.WitnessSurvey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Answers questions about a survey's log without executing it. Owned by {@code loop}. */
record LogScanner(EventLoop loop, WitnessClient client) {
  /** The leader logs a digest every second, so a short search usually finds one. */
  private static final int FIRST_WINDOW_ENTRIES = 64;

  /** A state of the log that is known by CSN as well as by index. */
  record Anchor(long index, long csn) {}

  /** Returns the first entry after {@code afterIndex} that matches. The witnesses must have all. */
  CompletableFuture<Optional<WitnessEntry>> findEntry(
      WitnessSurvey log, long afterIndex, Predicate<WitnessEntry> matches) {
    CompletableFuture<Optional<WitnessEntry>> result = new CompletableFuture<>();
    continueSearch(client.openReader(log, afterIndex, log.getLastIndex()), matches, result);
    return result;
  }

  /** Returns whether an entry after {@code afterIndex} takes a CSN, or is missing and might. */
  CompletableFuture<Boolean> hasCommitAfter(WitnessSurvey log, long afterIndex) {
    return log.getReachableIndex(afterIndex) < log.getLastIndex()
        ? CompletableFuture.completedFuture(true)
        : findEntry(log, afterIndex, LogScanner::isCommit).thenApply(Optional::isPresent);
  }

  /** Returns the first anchor at or after {@code minIndex} that the later entries name. */
  CompletableFuture<Optional<Anchor>> findFirstAnchor(WitnessSurvey log, long minIndex) {
    Predicate<Anchor> isLateEnough = anchor -> anchor.index() >= minIndex;
    return findEntry(log, minIndex, entry -> listAnchors(entry).anyMatch(isLateEnough))
        .thenApply(
            found -> found.flatMap(entry -> listAnchors(entry).filter(isLateEnough).findFirst()));
  }

  /** Returns the last CSN that the entries since the last hole show the log to contain, or 0. */
  CompletableFuture<Long> findLastKnownCsn(WitnessSurvey log) {
    return findLastAnchor(log).thenApply(Anchor::csn);
  }

  /** Returns the last anchor that the entries since the last hole name, or that of index 0. */
  CompletableFuture<Anchor> findLastAnchor(WitnessSurvey log) {
    return findLastAnchor(log, FIRST_WINDOW_ENTRIES);
  }

  /** Returns the lowest index after which the witnesses have every entry. */
  static long findCompleteSuffix(WitnessSurvey log) {
    long low = 0;
    long high = log.getLastIndex();
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (log.getReachableIndex(middle) >= log.getLastIndex()) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** The start record of a restore is none, although it moves the CSN. That of an override is. */
  static boolean isCommit(WitnessEntry entry) {
    Command command = Command.decode(entry.command());
    StartRecord start = command.findStartRecord();
    return start != null
        ? start.isOverride()
        : command.sections().stream().anyMatch(section -> section.kind() != Command.Kind.DIGEST);
  }

  private CompletableFuture<Anchor> findLastAnchor(WitnessSurvey log, long entryCount) {
    long minIndex = findCompleteSuffix(log);
    long afterIndex = Math.max(minIndex, log.getLastIndex() - entryCount);
    List<Anchor> anchors = new ArrayList<>();
    return findEntry(
            log,
            afterIndex,
            entry -> {
              StartRecord start = Command.decode(entry.command()).findStartRecord();
              listAnchors(entry).forEach(anchors::add);
              if (start != null) {
                anchors.add(new Anchor(entry.index(), start.createRestoreRecord().getStartCsn()));
              }
              return false;
            })
        .thenCompose(
            _ ->
                anchors.isEmpty() && afterIndex > minIndex
                    ? findLastAnchor(log, 8 * entryCount)
                    : CompletableFuture.completedFuture(
                        anchors.stream()
                            .max(Comparator.comparingLong(Anchor::csn))
                            .orElse(new Anchor(0, 0))));
  }

  private void continueSearch(
      WitnessReader reader,
      Predicate<WitnessEntry> matches,
      CompletableFuture<Optional<WitnessEntry>> result) {
    var _ =
        reader
            .readNext()
            .thenAcceptAsync(
                entries -> {
                  Optional<WitnessEntry> found = entries.stream().filter(matches).findFirst();
                  if (found.isPresent() || entries.isEmpty()) {
                    reader.close();
                    result.complete(found);
                  } else {
                    continueSearch(reader, matches, result);
                  }
                },
                loop)
            .exceptionally(
                failure -> {
                  result.completeExceptionally(failure);
                  return null;
                });
  }

  private static Stream<Anchor> listAnchors(WitnessEntry entry) {
    Command command = Command.decode(entry.command());
    StartRecord start = command.findStartRecord();
    return start != null
        ? Stream.of(new Anchor(entry.index() - 1, start.forkCsn()))
        : VerdictDigest.listDigests(command).stream()
            .map(digest -> new Anchor(digest.toIndex(), digest.toCsn()));
  }
}
