package io.oxbow.consensus;

import io.oxbow.consensus.wire.Membership;
import java.util.Arrays;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * The one quorum rule: more than half of the voters. Learners never count. MicroRaft's own rule
 * accepts half of an even number of voters, so no decision rests on it alone.
 */
final class Quorums {
  private Quorums() {}

  static boolean isQuorum(Membership membership, Predicate<String> isIncluded) {
    return membership.getVotersList().stream().filter(isIncluded).count()
        >= getQuorumSize(membership);
  }

  /** Returns the highest value that a quorum of the voters has reached. */
  static long getQuorumValue(Membership membership, ToLongFunction<String> valueOfVoter) {
    long[] values = new long[membership.getVotersCount()];
    Arrays.setAll(values, index -> valueOfVoter.applyAsLong(membership.getVoters(index)));
    Arrays.sort(values);
    return values[values.length - getQuorumSize(membership)];
  }

  /**
   * Returns whether {@code isIncluded} holds for another voter of every quorum that includes {@code
   * member}: for three of five voters, and for four of six, where MicroRaft commits on three.
   */
  static boolean intersectsEveryQuorum(
      Membership membership, String member, Predicate<String> isIncluded) {
    int otherVoterCount = 0;
    int includedCount = 0;
    for (String voter : membership.getVotersList()) {
      if (!voter.equals(member)) {
        otherVoterCount++;
        includedCount += isIncluded.test(voter) ? 1 : 0;
      }
    }
    return includedCount >= Math.min(getQuorumSize(membership), otherVoterCount);
  }

  private static int getQuorumSize(Membership membership) {
    return membership.getVotersCount() / 2 + 1;
  }
}
