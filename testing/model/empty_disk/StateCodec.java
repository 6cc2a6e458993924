import java.util.Arrays;

/** Packs and hashes {@code state} for the search. */
record StateCodec(State state) {
  int packGlobals() {
    return state.firstEntry[1]
        | state.firstEntry[2] << 2
        | state.firstEntry[3] << 4
        | state.committedEntry << 6
        | state.electionCount << 8
        | state.restartCount << 10;
  }

  long[] packState() {
    long[] words = new long[State.SIZE + 1];
    for (int index = 0; index < State.SIZE; index++) {
      Member m = state.members[index];
      words[index] =
          m.packScalars() | m.replies << 12 | m.incarnations << 17 | (long) m.reports << 27;
    }
    words[State.SIZE] = packGlobals();
    return words;
  }

  static State unpackState(long[] words) {
    State state = new State();
    for (int index = 0; index < State.SIZE; index++) {
      Member m = state.members[index] = new Member();
      int bits = (int) words[index];
      m.term = bits & 3;
      m.lastTerm = bits >> 2 & 3;
      m.voted = bits >> 4 & 1;
      m.role = bits >> 5 & 3;
      m.admitted = bits >> 7 & 1;
      m.flagged = bits >> 8 & 1;
      m.floor = bits >> 9 & 3;
      m.old = bits >> 11 & 1;
      m.replies = bits >> 12 & 31;
      m.incarnations = bits >> 17 & 1023;
      m.reports = (int) (words[index] >> 27);
    }
    int bits = (int) words[State.SIZE];
    for (int term = 1; term <= 3; term++) state.firstEntry[term] = bits >> 2 * (term - 1) & 3;
    state.committedEntry = bits >> 6 & 3;
    state.electionCount = bits >> 8 & 3;
    state.restartCount = bits >> 10;
    return state;
  }

  /** Hashes the state with its members renumbered in signature order (symmetry reduction). */
  long computeFingerprint() {
    long[] order = new long[State.SIZE];
    for (int index = 0; index < State.SIZE; index++) {
      long signature = state.members[index].packScalars();
      for (int peer = 0; peer < State.SIZE; peer++)
        signature +=
            mixBits(
                state.members[peer].packScalars() << 16
                    | state.members[index].getRelation(peer) << 8
                    | state.members[peer].getRelation(index));
      order[index] = signature << 3 | index;
    }
    Arrays.sort(order);
    long hash = mixBits(packGlobals());
    for (long entry : order) {
      Member member = state.members[(int) entry & 7];
      long word = member.packScalars();
      for (long peer : order) word = word << 8 | member.getRelation((int) peer & 7);
      hash = mixBits(hash ^ word);
    }
    return hash == 0 ? 1 : hash;
  }

  static long mixBits(long value) {
    value += 0x9e3779b97f4a7c15L;
    value = (value ^ value >>> 30) * 0xbf58476d1ce4e5b9L;
    value = (value ^ value >>> 27) * 0x94d049bb133111ebL;
    return value ^ value >>> 31;
  }
}
