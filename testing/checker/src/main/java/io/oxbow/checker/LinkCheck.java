package io.oxbow.checker;

import io.oxbow.checker.history.HistoryEvent.Link;
import io.oxbow.checker.history.HistoryEvent.Requirement;
import io.oxbow.checker.history.HistoryEvent.Skip;
import io.oxbow.checker.history.HistoryEvent.Verdict;
import io.oxbow.checker.history.HistoryEvent.Write;
import io.oxbow.checker.history.RecordedOutcome;
import io.oxbow.checker.model.ModelResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks the relations between writes that a session's sequence does not imply: links, skips, and
 * dependencies on other sessions. It sees the verdicts in CSN order, and remembers only the writes
 * that such a relation names.
 */
final class LinkCheck {
  /** The store keeps the outcomes of this many of a session's latest sequences. */
  private static final int OUTCOME_RING_SIZE = 1024;

  private static final ModelResult DEPENDENCY_UNKNOWN =
      new ModelResult(RecordedOutcome.CONFLICT, Map.of("code", "dependency_unknown"));

  private final CheckResult result;
  private final Map<WriteId, List<WriteId>> predecessors = new HashMap<>();
  private final Map<WriteId, List<WriteId>> requirements = new HashMap<>();
  private final Set<WriteId> skippedIds = new HashSet<>();
  private final Set<WriteId> referencedIds = new HashSet<>();

  /** Whether each referenced write committed, once it has run. */
  private final Map<WriteId, Boolean> outcomes = new HashMap<>();

  /** The highest executed sequence of each session with a required write. */
  private final Map<String, Long> highWaterMarks = new HashMap<>();

  LinkCheck(CheckResult result) {
    this.result = result;
  }

  void addLink(Link link) {
    List<WriteId> ids =
        predecessors.computeIfAbsent(
            new WriteId(link.session(), link.sequence()), _ -> new ArrayList<>());
    if (link.previousSequence() > 0) {
      ids.add(new WriteId(link.previousSession(), link.previousSequence()));
      referencedIds.add(ids.getLast());
    }
  }

  void addRequirement(Requirement requirement) {
    WriteId required = new WriteId(requirement.requiredSession(), requirement.requiredSequence());
    requirements
        .computeIfAbsent(
            new WriteId(requirement.session(), requirement.sequence()), _ -> new ArrayList<>())
        .add(required);
    referencedIds.add(required);
    highWaterMarks.put(required.session(), 0L);
  }

  void addSkip(Skip skip) {
    WriteId id = new WriteId(skip.session(), skip.sequence());
    skippedIds.add(id);
    referencedIds.add(id);
  }

  boolean hasLink(Write write) {
    return predecessors.containsKey(new WriteId(write.session(), write.sequence()));
  }

  boolean isSkipped(String session, long sequence) {
    return !skippedIds.isEmpty() && skippedIds.contains(new WriteId(session, sequence));
  }

  /**
   * Returns the rejection that the dependencies of {@code write} call for, or null if it must run.
   *
   * @param isOwnDependencyRejected whether a required write of its own session was rejected
   */
  @Nullable ModelResult findRejection(
      Write write, Verdict verdict, boolean isOwnDependencyRejected) {
    boolean isRejected = isOwnDependencyRejected;
    boolean isUnknown = false;
    for (long sequence : write.requires()) {
      isUnknown |=
          isSkipped(write.session(), sequence)
              && !outcomes.containsKey(new WriteId(write.session(), sequence));
    }
    for (WriteId required :
        requirements.getOrDefault(new WriteId(write.session(), write.sequence()), List.of())) {
      Boolean isCommitted = outcomes.get(required);
      long distance = highWaterMarks.getOrDefault(required.session(), 0L) - required.sequence();
      if (isCommitted == null || distance >= OUTCOME_RING_SIZE) {
        isUnknown = true;
      } else {
        isRejected |= !isCommitted;
      }
    }
    // With dependencies of both kinds, either reason is true.
    if (isUnknown && (!isRejected || DEPENDENCY_UNKNOWN.matchesVerdict(verdict))) {
      return DEPENDENCY_UNKNOWN;
    }
    return isRejected ? ModelResult.DEPENDENCY_REJECTED : null;
  }

  /** Checks that the write of {@code verdict} ran after its predecessors. */
  void visitVerdict(Verdict verdict) {
    if (referencedIds.isEmpty()) {
      return;
    }
    WriteId id = new WriteId(verdict.session(), verdict.sequence());
    for (WriteId previous : predecessors.getOrDefault(id, List.of())) {
      if (!outcomes.containsKey(previous) && !skippedIds.contains(previous)) {
        result.addViolation(
            Check.SESSION_GUARANTEES, verdict + " precedes its predecessor " + previous);
      }
    }
    if (referencedIds.contains(id)) {
      outcomes.put(id, verdict.isCommitted());
    }
    highWaterMarks.computeIfPresent(id.session(), (_, mark) -> Math.max(mark, id.sequence()));
  }
}
