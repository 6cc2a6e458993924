package io.oxbow.consensus;

import io.oxbow.consensus.wire.Incarnation;
import io.oxbow.consensus.wire.Membership;
import io.oxbow.consensus.wire.Report;
import io.oxbow.consensus.wire.RuleOverride;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps Raft safe when a member has forgotten votes and entries, which it cannot detect. Every
 * start is a new incarnation. It takes no part in Raft until enough others have recorded it and
 * reported their state, and afterwards never acts against what it might have promised before.
 *
 * <p>An empty or damaged log is detectable, and sets {@code log_lost} until the member has reached
 * its floor again. That makes the rule hold with any number of such disks, beside one old disk.
 * testing/model/check verifies both parts. Owned by the Raft loop.
 */
final class RestartRule {
  /** An incarnation number is a counter above this many random bits, which an old disk lacks. */
  private static final int RANDOM_BITS = 32;

  /**
   * An old disk may have forgotten terms, and Raft identifies an entry by its term. No group holds
   * this many elections between two states of one disk.
   */
  private static final int OVERRIDE_TERM_INCREMENT = 1 << 16;

  private static final Comparator<RuleOverride> OVERRIDE_ORDER =
      Comparator.comparingInt(RuleOverride::getTerm).thenComparingLong(RuleOverride::getId);

  private final String name;
  private final MetadataFile metadata;
  private final RandomGenerator random;
  private final long minimumIndex;
  private final SortedMap<String, Long> incarnations = new TreeMap<>();

  /** The latest report of each peer that has recorded this incarnation. */
  private final SortedMap<String, Report> reports = new TreeMap<>();

  /** No entry that an earlier incarnation helped to commit lies beyond this. Null until known. */
  private @Nullable LogPosition floor;

  private boolean hasReachedFloor;

  /**
   * Starts a new incarnation.
   *
   * @param minimumIndex an index that is known to be committed, even if the log lacks it
   */
  RestartRule(String name, MetadataFile metadata, RandomGenerator random, long minimumIndex) {
    this.name = name;
    this.metadata = metadata;
    this.random = random;
    this.minimumIndex = minimumIndex;
    for (Incarnation incarnation : metadata.getContent().getIncarnationsList()) {
      incarnations.put(incarnation.getMember(), incarnation.getNumber());
    }
    startIncarnation();
    saveIncarnations();
  }

  /** Returns whether this member may send and receive Raft messages. */
  boolean isAdmitted() {
    return floor != null;
  }

  /** Returns the highest term in which an earlier incarnation may have cast a vote that counts. */
  int getLastForbiddenTerm() {
    return metadata.getContent().getLastForbiddenTerm();
  }

  /** Returns whether this incarnation is admitted, and has synced its log up to its floor. */
  boolean hasReachedFloor() {
    return hasReachedFloor;
  }

  /** Takes the end of the synced log. The member's term must have reached the forbidden term. */
  void recordSyncedPosition(LogPosition position) {
    if (!hasReachedFloor && reachesFloor(position)) {
      hasReachedFloor = true;
      if (metadata.getContent().getLogLost()) {
        metadata.update(content -> content.setLogLost(false));
      }
    }
  }

  /** Returns the incarnations that every message carries. All of them are durable. */
  List<Incarnation> getIncarnations() {
    return metadata.getContent().getIncarnationsList();
  }

  /**
   * Durably records the newer ones of a message's incarnations. If one supersedes this member's
   * own, which came from an old disk, the member starts over with a higher one.
   *
   * @return the members whose earlier votes and acknowledgements no longer count
   */
  List<String> recordIncarnations(List<Incarnation> received) {
    List<String> restartedMembers = new ArrayList<>();
    for (Incarnation incarnation : received) {
      if (incarnation.getNumber() > getIncarnation(incarnation.getMember())) {
        incarnations.put(incarnation.getMember(), incarnation.getNumber());
        reports.remove(incarnation.getMember());
        restartedMembers.add(incarnation.getMember());
      }
    }
    if (restartedMembers.contains(name)) {
      startIncarnation();
    }
    if (!restartedMembers.isEmpty()) {
      saveIncarnations();
    }
    return restartedMembers;
  }

  /** Returns whether a message is from, and addressed to, the latest known incarnations. */
  boolean isCurrent(String sender, List<Incarnation> received) {
    return containsLatest(received, sender) && containsLatest(received, name);
  }

  /** Takes a report that {@link #isCurrent} has passed. It may admit the member. */
  void recordReport(String sender, Report report) {
    // A reporter below its floor may have an old disk, and so be a quorum's second forgotten copy.
    if (report.getLogLost()
        || (metadata.getContent().getLogLost() && !report.getHasReachedFloor())) {
      reports.remove(sender);
      return;
    }
    reports.put(sender, report);
    lowerFloor(findFloor());
  }

  /** Admits the only voter of a group, which has nobody to ask. */
  void admitIfSoleVoter(Membership membership) {
    if (membership.getVotersList().equals(List.of(name)) && !metadata.getContent().getLogLost()) {
      lowerFloor(LogPosition.ZERO);
    }
  }

  /** Returns why an operator may not call {@link #override}, or null if they may. */
  @Nullable String findOverrideRefusal() {
    if (metadata.getContent().getLogLost()) {
      return name + " started with an empty or damaged log, so only other members can admit it";
    }
    return isAdmitted() ? name + " is already admitted, so the override has no effect" : null;
  }

  /** Admits this incarnation on the assumption that its disk has forgotten nothing. */
  void override(int currentTerm) {
    recordOverride(
        RuleOverride.newBuilder()
            .setTerm(Math.max(currentTerm, getOverride().getTerm()) + OVERRIDE_TERM_INCREMENT)
            .setId(random.nextInt(1, Integer.MAX_VALUE))
            .build());
    lowerFloor(LogPosition.ZERO);
  }

  /** Returns the latest known override, which every message carries; its id is 0 without any. */
  RuleOverride getOverride() {
    return metadata.getContent().getRuleOverride();
  }

  /** Durably records {@code received} if it is later than the known override. */
  void recordOverride(RuleOverride received) {
    if (OVERRIDE_ORDER.compare(received, getOverride()) > 0) {
      metadata.update(content -> content.setRuleOverride(received));
    }
  }

  /** Returns whether this member may vote for a candidate, which may be itself. */
  boolean permitsVote(int term, LogPosition candidatePosition) {
    return term > getLastForbiddenTerm() && reachesFloor(candidatePosition);
  }

  private boolean reachesFloor(LogPosition position) {
    return floor != null && position.compareTo(floor) >= 0 && position.index() >= minimumIndex;
  }

  /** Any sufficient set of reports gives a safe floor. A lower one outlives a dead reporter. */
  private void lowerFloor(@Nullable LogPosition newFloor) {
    if (newFloor == null) {
      return;
    }
    if (floor == null) {
      int term = reports.values().stream().mapToInt(Report::getTerm).max().orElse(0);
      if (term > getLastForbiddenTerm()) {
        metadata.update(content -> content.setLastForbiddenTerm(term));
      }
    }
    if (floor == null || newFloor.compareTo(floor) < 0) {
      floor = newFloor;
    }
  }

  /**
   * Returns the highest position in the lowest sufficient set of reports, or null if there is none.
   * The set's most advanced reporter names the voters, since this member's own list may be old.
   */
  private @Nullable LogPosition findFloor() {
    List<Map.Entry<String, Report>> ascending = new ArrayList<>(reports.entrySet());
    ascending.sort(Comparator.comparing(entry -> getPosition(entry.getValue())));
    Set<String> reporters = new HashSet<>();
    for (Map.Entry<String, Report> entry : ascending) {
      reporters.add(entry.getKey());
      Report report = entry.getValue();
      if (Quorums.intersectsEveryQuorum(report.getLatestMembership(), name, reporters::contains)
          && (isCommitted(report.getLatestMembership())
              || Quorums.intersectsEveryQuorum(
                  report.getCommittedMembership(), name, reporters::contains))) {
        return getPosition(report);
      }
    }
    return null;
  }

  /** Returns whether this member or any reporter has seen {@code membership} committed. */
  private boolean isCommitted(Membership membership) {
    return membership.equals(metadata.getContent().getCommittedMembership())
        || reports.values().stream()
            .anyMatch(report -> membership.equals(report.getCommittedMembership()));
  }

  private void startIncarnation() {
    long counter = (getIncarnation(name) >>> RANDOM_BITS) + 1;
    incarnations.put(name, counter << RANDOM_BITS | Integer.toUnsignedLong(random.nextInt()));
    reports.clear();
    floor = null;
    hasReachedFloor = false;
  }

  private void saveIncarnations() {
    metadata.update(
        content -> {
          content.clearIncarnations();
          incarnations.forEach(
              (member, number) ->
                  content.addIncarnations(
                      Incarnation.newBuilder().setMember(member).setNumber(number)));
        });
  }

  private long getIncarnation(String member) {
    return incarnations.getOrDefault(member, 0L);
  }

  private boolean containsLatest(List<Incarnation> received, String member) {
    for (Incarnation incarnation : received) {
      if (incarnation.getMember().equals(member)) {
        return incarnation.getNumber() == getIncarnation(member);
      }
    }
    return false;
  }

  private static LogPosition getPosition(Report report) {
    return new LogPosition(report.getLastTerm(), report.getLastIndex());
  }
}
