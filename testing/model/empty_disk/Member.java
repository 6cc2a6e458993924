/** One Raft member. Flags are ints, so that they pack into a few bits. */
final class Member implements Cloneable {
  static final int FOLLOWER = 0, CANDIDATE = 1, LEADER = 2, COMMITTED_LEADER = 3;
  int term, lastTerm, voted, role, admitted, flagged, floor;
  int old; // Specification only: rolled back and not yet caught up.
  int replies; // 1 bit per member: its vote or acknowledgement is counted.
  int incarnations; // 2 bits per member: its highest known incarnation.
  int reports; // 5 bits per member: present, term, last term.

  boolean isCaughtUp() {
    return admitted == 1 && lastTerm >= floor;
  }

  int getIncarnation(int peer) {
    return incarnations >> 2 * peer & 3;
  }

  int getReport(int peer) {
    return reports >> 5 * peer & 31;
  }

  int getRelation(int peer) {
    return (replies >> peer & 1) << 7 | getIncarnation(peer) << 5 | getReport(peer);
  }

  int packScalars() {
    return term
        | lastTerm << 2
        | voted << 4
        | role << 5
        | admitted << 7
        | flagged << 8
        | floor << 9
        | old << 11;
  }

  void setIncarnation(int peer, int number) {
    incarnations = incarnations & ~(3 << 2 * peer) | number << 2 * peer;
  }

  void enterRole(int newRole) {
    role = newRole;
    replies = 0;
  }

  void raiseTerm(int newTerm) {
    if (newTerm > term) {
      term = newTerm;
      voted = 0;
      enterRole(FOLLOWER);
    }
  }

  Member createCopy() {
    try {
      return (Member) clone();
    } catch (CloneNotSupportedException e) {
      throw new AssertionError(e);
    }
  }
}
