package io.oxbow.consensus;

import io.oxbow.consensus.wire.Incarnation;
import io.oxbow.consensus.wire.Membership;
import io.oxbow.consensus.wire.Report;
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
 * model/restart_rule.pml checks the rule. Owned by the Raft loop.
 */
final class RestartRule {
  /** An incarnation number is a counter above this many random bits, which an old disk lacks. */
  private static final int RANDOM_BITS = 32;

  private final String name;
  private final MetadataFile metadata;
  private final RandomGenerator random;
  private final long minimumIndex;
  private final SortedMap<String, Long> incarnations = new TreeMap<>();

  /** The latest report of each peer that has recorded this incarnation. */
  private final SortedMap<String, Report> reports = new TreeMap<>();

  /** No entry that an earlier incarnation helped to commit lies beyond this. Null until known. */
  private @Nullable LogPosition floor;

  private int lastForbiddenTerm;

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
    return lastForbiddenTerm;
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
    // Two members that have both lost their logs must not vouch for each other.
    if (report.getLogLost() && metadata.getContent().getLogLost()) {
      reports.remove(sender);
      return;
    }
    reports.put(sender, report);
    lowerFloor(findFloor());
  }

  /** Admits the only voter of a group, which has nobody to ask. */
  void admitIfSoleVoter(Membership membership) {
    if (membership.getVotersList().equals(List.of(name))) {
      override();
    }
  }

  /** Admits this incarnation on the assumption that its disk has forgotten nothing. */
  void override() {
    lowerFloor(LogPosition.ZERO);
  }

  /** Returns whether this member may vote for a candidate, which may be itself. */
  boolean permitsVote(int term, LogPosition candidatePosition) {
    return floor != null
        && term > lastForbiddenTerm
        && candidatePosition.compareTo(floor) >= 0
        && candidatePosition.index() >= minimumIndex;
  }

  /** Any sufficient set of reports gives a safe floor. A lower one outlives a dead reporter. */
  private void lowerFloor(@Nullable LogPosition newFloor) {
    if (newFloor == null) {
      return;
    }
    if (floor == null) {
      lastForbiddenTerm = reports.values().stream().mapToInt(Report::getTerm).max().orElse(0);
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
      if (intersectsEveryQuorum(reporters, report.getLatestMembership())
          && intersectsEveryQuorum(reporters, report.getCommittedMembership())) {
        return getPosition(report);
      }
    }
    return null;
  }

  /**
   * Returns whether {@code reporters} include another member of every quorum that includes this
   * one: three of five voters, and four of six, where MicroRaft commits on three.
   */
  private boolean intersectsEveryQuorum(Set<String> reporters, Membership membership) {
    List<String> voters = membership.getVotersList();
    long otherVoterCount = voters.stream().filter(voter -> !voter.equals(name)).count();
    long reportCount = voters.stream().filter(reporters::contains).count();
    return reportCount >= Math.min(voters.size() / 2 + 1, otherVoterCount);
  }

  private void startIncarnation() {
    long counter = (getIncarnation(name) >>> RANDOM_BITS) + 1;
    incarnations.put(name, counter << RANDOM_BITS | Integer.toUnsignedLong(random.nextInt()));
    reports.clear();
    floor = null;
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
