import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The five members, and the steps of the rule, of Raft and of the faults. */
final class State {
  static final int SIZE = 5, MAJORITY = 3;

  interface StepSink {
    void add(String format, int first, int second, Consumer<State> action);
  }

  Member[] members = new Member[SIZE];
  int[] firstEntry = new int[8]; // Per term: the term that created its leader's first entry.
  int committedEntry, electionCount, restartCount;
  String violation;

  // ---- The rule ----

  boolean isReportCounted(Member receiver, Member reporter) {
    return switch (Options.variant) {
      case FLAG_IGNORED_BY_UNFLAGGED -> reporter.flagged == 0 || receiver.flagged == 0;
      case ANY_UNFLAGGED_REPORTER -> reporter.flagged == 0;
      default -> reporter.flagged == 0 && (receiver.flagged == 0 || reporter.isCaughtUp());
    };
  }

  void recordIncarnations(Member receiver, Member sender) {
    for (int peer = 0; peer < SIZE; peer++) {
      if (sender.getIncarnation(peer) <= receiver.getIncarnation(peer)) continue;
      receiver.setIncarnation(peer, sender.getIncarnation(peer));
      receiver.replies &= ~(1 << peer);
      if (Options.variant != Variant.KEEP_SUPERSEDED_REPORTS) receiver.reports &= ~(31 << 5 * peer);
    }
  }

  boolean canCollectReport(int index, int peer) {
    return index != peer
        && !members[index].isCaughtUp()
        && isReportCounted(members[index], members[peer]);
  }

  void collectReport(int index, int peer) {
    Member member = members[index], reporter = members[peer];
    recordIncarnations(reporter, member);
    recordIncarnations(member, reporter);
    member.reports =
        member.reports & ~(31 << 5 * peer)
            | (16 | reporter.term << 2 | reporter.lastTerm) << 5 * peer;
    int reportCount = 0, maxTerm = 0, maxPosition = 0;
    for (int other = 0; other < SIZE; other++) {
      int report = member.getReport(other);
      reportCount += report >> 4;
      maxTerm = Math.max(maxTerm, report >> 2 & 3);
      maxPosition = Math.max(maxPosition, report & 3);
    }
    if (reportCount < 3) return;
    if (member.admitted == 0) {
      member.raiseTerm(maxTerm);
      if (member.term == maxTerm && maxTerm > 0) member.voted = 1;
    }
    member.floor = member.admitted == 0 ? maxPosition : Math.min(member.floor, maxPosition);
    member.admitted = 1;
    member.reports = 0;
    if (Options.variant == Variant.FLAG_CLEARED_AT_ADMISSION) member.flagged = 0;
    finishCatchUp(member);
  }

  boolean canOverride(Member member) {
    return member.admitted == 0
        && (Options.variant == Variant.OVERRIDE_ANY
            || Options.variant == Variant.OVERRIDE_UNFLAGGED && member.flagged == 0);
  }

  void overrideRule(Member member) {
    member.admitted = 1;
    finishCatchUp(member);
  }

  void finishCatchUp(Member member) {
    if (member.isCaughtUp()) member.flagged = member.old = member.floor = member.reports = 0;
  }

  // ---- Raft ----

  void startElection(int index, int term) {
    members[index].raiseTerm(term);
    members[index].voted = 1;
    members[index].role = Member.CANDIDATE;
    members[index].replies = 1 << index;
    electionCount++;
  }

  boolean canVote(int index, int peer) {
    Member candidate = members[index], voter = members[peer];
    return candidate.role == Member.CANDIDATE
        && voter.admitted == 1
        && candidate.lastTerm >= Math.max(voter.lastTerm, voter.floor)
        && (candidate.term > voter.term || candidate.term == voter.term && voter.voted == 0);
  }

  boolean canAppend(int index, int peer) {
    return members[index].role >= Member.LEADER
        && members[peer].admitted == 1
        && members[index].term >= members[peer].term;
  }

  /** Delivers a candidate's vote request or a leader's append request from index to peer. */
  void deliverRequest(int index, int peer, boolean isReplyLost) {
    Member sender = members[index], receiver = members[peer];
    recordIncarnations(receiver, sender);
    receiver.raiseTerm(sender.term);
    if (sender.role == Member.CANDIDATE) {
      receiver.voted = 1;
    } else {
      if (receiver.role == Member.CANDIDATE) receiver.enterRole(Member.FOLLOWER);
      receiver.lastTerm = sender.term;
      finishCatchUp(receiver);
    }
    if (isReplyLost) return;
    recordIncarnations(sender, receiver);
    if (sender.role != Member.COMMITTED_LEADER) sender.replies |= 1 << peer;
    if (sender.role == Member.LEADER && Integer.bitCount(sender.replies) >= MAJORITY) {
      if (committedEntry != 0 && committedEntry != firstEntry[sender.term])
        violation = "two values committed at index 1";
      committedEntry = firstEntry[sender.term];
      sender.enterRole(Member.COMMITTED_LEADER);
    }
  }

  boolean canWin(int index) {
    return members[index].role == Member.CANDIDATE
        && Integer.bitCount(members[index].replies) >= MAJORITY;
  }

  void winElection(int index) {
    Member leader = members[index];
    if (firstEntry[leader.term] != 0) violation = "two leaders in term " + leader.term;
    firstEntry[leader.term] = leader.lastTerm == 0 ? leader.term : firstEntry[leader.lastTerm];
    leader.enterRole(Member.LEADER);
  }

  // ---- Faults ----

  void restartMember(int index) {
    Member member = members[index];
    member.setIncarnation(index, member.getIncarnation(index) + 1);
    member.enterRole(Member.FOLLOWER);
    member.admitted = member.floor = member.reports = 0;
    if (Options.variant == Variant.FLAG_NOT_DURABLE) member.flagged = 0;
    restartCount++;
  }

  void replaceDisk(int index, int lastTerm, boolean isEmpty) {
    restartMember(index);
    Member member = members[index];
    member.term = member.lastTerm = lastTerm;
    member.voted = 0;
    member.incarnations &= 3 << 2 * index;
    member.flagged = isEmpty && Options.variant != Variant.NO_FLAG ? 1 : 0;
    member.old = isEmpty ? 0 : 1;
  }

  void listSteps(StepSink sink) {
    int oldCount = 0;
    for (Member member : members) oldCount += member.old;
    for (int i = 0; i < SIZE; i++) {
      int index = i;
      Member member = members[index];
      if (electionCount < Options.maxElections && member.isCaughtUp())
        sink.add(
            "%d starts an election in term %d",
            index, member.term + 1, s -> s.startElection(index, member.term + 1));
      if (canOverride(member))
        sink.add("%d is admitted by override", index, 0, s -> s.overrideRule(s.members[index]));
      if (canWin(index)) sink.add("%d wins term %d", index, member.term, s -> s.winElection(index));
      for (int j = 0; j < SIZE; j++) {
        int peer = j;
        if (canVote(index, peer) || canAppend(index, peer)) {
          sink.add(
              member.role == Member.CANDIDATE ? "%d gets the vote of %d" : "%d appends to %d",
              index,
              peer,
              s -> s.deliverRequest(index, peer, false));
          if (member.incarnations != members[peer].incarnations)
            sink.add(
                "%d sends its request to %d; the reply is lost",
                index, peer, s -> s.deliverRequest(index, peer, true));
        }
        if (!Options.hasAtomicReports && canCollectReport(index, peer))
          sink.add("%d gets the report of %d", index, peer, s -> s.collectReport(index, peer));
        if (Options.variant == Variant.TERM_ZERO_CLEARS_FLAG
            && member.flagged == 1
            && members[peer].flagged == 0
            && members[peer].term == 0)
          sink.add(
              "%d clears its flag because %d is at term 0",
              index, peer, s -> s.members[index].flagged = 0);
      }
      for (int omitted = 0;
          omitted < SIZE && Options.hasAtomicReports && !member.isCaughtUp();
          omitted++) {
        List<Integer> peers = new ArrayList<>();
        for (int peer = 0; peer < SIZE; peer++)
          if (peer != omitted && canCollectReport(index, peer)) peers.add(peer);
        if (omitted != index && peers.size() == 3)
          sink.add(
              "%d gets the reports of all others except %d",
              index, omitted, s -> peers.forEach(peer -> s.collectReport(index, peer)));
      }
      if (restartCount == Options.maxRestarts || member.getIncarnation(index) == 3) continue;
      sink.add("%d restarts", index, 0, s -> s.restartMember(index));
      sink.add("%d restarts with an empty disk", index, 0, s -> s.replaceDisk(index, 0, true));
      for (int t = 0;
          t <= Options.maxElections && Options.allowsOldDisk && oldCount == member.old;
          t++) {
        int term = t;
        if (term == 0 || firstEntry[term] != 0)
          sink.add(
              "%d restarts with an old disk of term %d",
              index, term, s -> s.replaceDisk(index, term, false));
      }
    }
  }

  // ---- Reductions ----

  State createCopy() {
    State copy = new State();
    for (int index = 0; index < SIZE; index++) copy.members[index] = members[index].createCopy();
    copy.firstEntry = firstEntry.clone();
    copy.committedEntry = committedEntry;
    copy.electionCount = electionCount;
    copy.restartCount = restartCount;
    return copy;
  }

  /** Incarnation numbers matter only while a reply or report of a superseded one is counted. */
  void resetUnusedIncarnations() {
    for (int peer = 0; peer < SIZE; peer++) {
      boolean isUsed = false;
      for (Member member : members)
        isUsed |=
            (member.getRelation(peer) & 0x90) != 0
                && member.getIncarnation(peer) < members[peer].getIncarnation(peer);
      if (!isUsed) for (Member member : members) member.setIncarnation(peer, 0);
    }
  }

  /**
   * With two elections, a safety violation needs both to be won by a candidate with an empty log.
   */
  boolean canViolateSafety() {
    if (Options.maxElections != 2) return true;
    int possibleWinCount = Options.maxElections - electionCount;
    for (Member member : members)
      if (member.role == Member.CANDIDATE && member.lastTerm == 0) possibleWinCount++;
    for (int term = 1; term <= 2; term++) if (firstEntry[term] == term) possibleWinCount++;
    return possibleWinCount == 2;
  }
}
