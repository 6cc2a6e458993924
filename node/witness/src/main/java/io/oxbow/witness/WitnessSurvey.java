package io.oxbow.witness;

import io.oxbow.witness.wire.IndexRange;
import io.oxbow.witness.wire.Promise;
import io.oxbow.witness.wire.Status;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The witnesses' answers to one inspection or claim. Its log is that with the highest position,
 * (generation, index), even if it is set aside. With a quorum, that log includes every entry that
 * two witnesses had synced.
 */
public final class WitnessSurvey {
  private static final Comparator<HeldLog> BY_POSITION =
      Comparator.comparingInt(HeldLog::getLastGeneration).thenComparingLong(HeldLog::getLastIndex);

  private final List<String> names;
  private final Map<String, Status> statuses;
  private final @Nullable Promise claim;
  private final Map<String, List<HeldLog>> logsByName;
  private final long lastIndex;
  private final @Nullable Lineage lineage;

  WitnessSurvey(List<String> names, Map<String, Status> statuses, @Nullable Promise claim) {
    this.names = names;
    this.statuses = statuses;
    this.claim = claim;
    logsByName = new TreeMap<>();
    statuses.forEach((name, status) -> logsByName.put(name, HeldLog.listLogs(status)));
    HeldLog highest = streamHeldLogs().max(BY_POSITION).orElse(null);
    lastIndex = highest == null ? 0 : highest.getLastIndex();
    lineage = highest == null ? null : highest.lineage().limitTo(lastIndex);
  }

  private WitnessSurvey(WitnessSurvey answers, Lineage lineage, long lastIndex) {
    this.names = answers.names;
    this.statuses = answers.statuses;
    this.claim = answers.claim;
    this.logsByName = answers.logsByName;
    this.lastIndex = lastIndex;
    this.lineage = lineage.limitTo(lastIndex);
  }

  /** Returns these answers once for each log that a witness holds, from the highest position. */
  public List<WitnessSurvey> listLogs() {
    return streamHeldLogs()
        .sorted(BY_POSITION.reversed())
        .map(log -> new WitnessSurvey(this, log.lineage(), log.getLastIndex()))
        .toList();
  }

  /** Returns these answers with the log through {@code index}. The log must have a lineage. */
  public WitnessSurvey limitTo(long index) {
    return new WitnessSurvey(this, Objects.requireNonNull(lineage), index);
  }

  /** Returns, by name, a survey of each witness's current log alone, unless that is empty. */
  public Map<String, WitnessSurvey> splitByWitness() {
    Map<String, WitnessSurvey> surveys = new TreeMap<>();
    statuses.forEach(
        (name, status) -> {
          Status current = status.toBuilder().clearSetAsideLogs().build();
          surveys.put(name, new WitnessSurvey(List.of(name), Map.of(name, current), claim));
        });
    surveys.values().removeIf(survey -> survey.lineage == null);
    return surveys;
  }

  /** Returns whether two intact witnesses have answered, and none has refused the claim. */
  public boolean hasQuorum() {
    return !isRefused()
        && statuses.values().stream().filter(Status::getIsIntact).count()
            >= WitnessShipper.QUORUM_SIZE;
  }

  /** Returns the witnesses that have not answered, or whose disks are not intact. */
  public List<String> listUnusedNames() {
    return names.stream()
        .filter(name -> !statuses.getOrDefault(name, Status.getDefaultInstance()).getIsIntact())
        .toList();
  }

  /** Returns the witnesses that have not answered. */
  public List<String> listSilentNames() {
    return names.stream().filter(name -> !statuses.containsKey(name)).toList();
  }

  /** Returns whether two intact witnesses that have answered are not full. */
  public boolean hasQuorumWithSpace() {
    return statuses.values().stream()
            .filter(status -> status.getIsIntact() && !status.getIsFull())
            .count()
        >= WitnessShipper.QUORUM_SIZE;
  }

  /** Returns whether a witness has promised the claimed generation, or a higher, to another. */
  public boolean isRefused() {
    return claim != null
        && statuses.values().stream().anyMatch(status -> !status.getPromise().equals(claim));
  }

  /** Returns how many witnesses have answered, intact or not. */
  public int getAnswerCount() {
    return statuses.size();
  }

  /** Returns the highest generation that any of the witnesses has promised. */
  public int getPromisedGeneration() {
    return statuses.values().stream()
        .mapToInt(status -> status.getPromise().getGeneration())
        .max()
        .orElse(0);
  }

  /** Returns null if no witness has an entry. */
  public @Nullable Lineage getLineage() {
    return lineage;
  }

  /** Returns 0 if no witness has an entry. */
  public long getLastIndex() {
    return lastIndex;
  }

  /** Returns the start of the consecutive entries that end at the last one; 0 without any. */
  public long getFirstIndex() {
    return streamHeldLogs()
        .flatMap(log -> log.ranges().stream())
        .mapToLong(IndexRange::getFirstIndex)
        .filter(index -> index <= lastIndex && getReachableIndex(index - 1) == lastIndex)
        .min()
        .orElse(0);
  }

  /** Returns the end of the consecutive entries after {@code afterIndex}, or else that index. */
  public long getReachableIndex(long afterIndex) {
    long index = afterIndex;
    for (long previousIndex = -1; index > previousIndex; ) {
      previousIndex = index;
      for (String name : names) {
        index = Math.max(index, findRangeEnd(name, index + 1));
      }
    }
    return index;
  }

  /** Returns one clause for each witness, for an error message or a report. */
  public String describe() {
    return names.stream()
        .map(name -> name + " " + describeStatus(statuses.get(name)))
        .collect(Collectors.joining("; "));
  }

  /** Returns how far witness {@code name} has the survey's log from {@code index}; else 0. */
  long findRangeEnd(String name, long index) {
    Lineage target = lineage;
    if (target == null || index > lastIndex) {
      return 0;
    }
    return logsByName.getOrDefault(name, List.of()).stream()
        .mapToLong(log -> Math.min(lastIndex, log.findRangeEnd(target, index)))
        .max()
        .orElse(0);
  }

  private Stream<HeldLog> streamHeldLogs() {
    return logsByName.values().stream().flatMap(List::stream);
  }

  private static String describeStatus(@Nullable Status status) {
    if (status == null) {
      return "does not answer";
    }
    String ranges =
        status.getRangesList().stream()
            .map(range -> range.getFirstIndex() + " to " + range.getLastIndex())
            .collect(Collectors.joining(" and "));
    return "%shas promised generation %d, and has %s"
        .formatted(
            (status.getIsIntact() ? "" : "has a new disk, ")
                + (status.getIsFull() ? "is full, " : ""),
            status.getPromise().getGeneration(),
            ranges.isEmpty() ? "no entries" : "entries " + ranges);
  }
}
