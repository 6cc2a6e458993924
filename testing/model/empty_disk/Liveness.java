import java.util.ArrayList;
import java.util.List;

/** Checks that the group can commit again from {@code state}. */
record Liveness(State state) {
  /** Requires recovery whenever no majority can consist of down, flagged and one old member. */
  void checkRecovery() {
    for (int mask = 0; mask < 1 << State.SIZE; mask++) {
      if (Integer.bitCount(mask) < State.MAJORITY) continue;
      List<Integer> running = new ArrayList<>();
      int unavailableCount = 0, possiblyOldCount = 0;
      for (int index = 0; index < State.SIZE; index++) {
        if ((mask >> index & 1) == 1) running.add(index);
        if ((mask >> index & 1) == 0 || state.members[index].flagged == 1) unavailableCount++;
        else if (!state.members[index].isCaughtUp() && !state.canOverride(state.members[index]))
          possiblyOldCount = 1;
      }
      boolean isFaultFree = state.restartCount == 0 && running.size() == State.SIZE;
      if ((isFaultFree || unavailableCount + possiblyOldCount < State.MAJORITY)
          && !new Liveness(state.createCopy()).runRecovery(running))
        state.violation = "no recovery with running members " + running;
    }
  }

  /** Runs a fault-free schedule. Returns whether all running members hold a new committed entry. */
  boolean runRecovery(List<Integer> running) {
    for (int index : running)
      if (state.canOverride(state.members[index])) state.overrideRule(state.members[index]);
    exchangeReports(running);
    int leader = -1;
    for (int index : running)
      if (state.members[index].isCaughtUp()
          && (leader < 0 || state.members[index].lastTerm > state.members[leader].lastTerm))
        leader = index;
    if (leader < 0) return false;
    state.startElection(leader, Options.maxElections + 1);
    for (int peer : running)
      if (state.canVote(leader, peer)) state.deliverRequest(leader, peer, false);
    if (!state.canWin(leader)) return false;
    state.winElection(leader);
    for (int round = 0; round < 2; round++) {
      for (int peer : running)
        if (state.canAppend(leader, peer)) state.deliverRequest(leader, peer, false);
      exchangeReports(running);
    }
    return state.violation == null
        && state.members[leader].role == Member.COMMITTED_LEADER
        && running.stream()
            .allMatch(index -> state.members[index].lastTerm == Options.maxElections + 1);
  }

  void exchangeReports(List<Integer> running) {
    for (int round = 0; round < 3; round++)
      for (int index : running)
        for (int peer : running)
          if (state.canCollectReport(index, peer)) state.collectReport(index, peer);
  }
}
