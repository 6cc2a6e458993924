package io.oxbow.replication.digest;

import io.oxbow.replication.state.KeyRange;
import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** The members' answers on a range that may have diverged. Owned by its {@link DigestAuditor}. */
final class RangeVote {
  /** A vote without a majority after this many requests ends, so that other ranges are compared. */
  private static final int MAX_REQUEST_COUNT = 64;

  private static final long REQUEST_DELAY_STEP_MILLIS = 100;
  private static final long MAX_REQUEST_DELAY_MILLIS = 2000;

  final KeyRange range;

  /** True if a majority agrees on all of {@link #range}, and false if the vote is undecided. */
  final CompletableFuture<Boolean> result = new CompletableFuture<>();

  final Set<String> differingMembers = new TreeSet<>();
  private final Set<String> agreeingMembers = new TreeSet<>();

  /** The part on which no majority has agreed yet. */
  private KeyRange remainingRange;

  /** The start of {@link #remainingRange} that all of {@link #agreeingMembers} have compared. */
  private KeyRange agreedRange;

  private int requestCount;

  RangeVote(KeyRange range) {
    this.range = range;
    remainingRange = range;
    agreedRange = range;
  }

  boolean hasRange(KeyRange other) {
    return Arrays.equals(range.startKey(), other.startKey())
        && Arrays.equals(range.endKey(), other.endKey());
  }

  KeyRange getRemainingRange() {
    return remainingRange;
  }

  boolean hasAnswered(String memberName) {
    return agreeingMembers.contains(memberName) || differingMembers.contains(memberName);
  }

  boolean isExhausted() {
    return requestCount >= MAX_REQUEST_COUNT;
  }

  /**
   * Counts a request, and returns its delay after the scan. A member that is behind the scan's CSN
   * cannot compare, so the delay grows with each request that has brought no answer.
   */
  long countRequest() {
    int unansweredCount = requestCount++ - agreeingMembers.size() - differingMembers.size();
    return Math.clamp(REQUEST_DELAY_STEP_MILLIS * unansweredCount, 0, MAX_REQUEST_DELAY_MILLIS);
  }

  /** Returns whether {@code requiredCount} members have now agreed on every part of the range. */
  boolean addAgreement(String memberName, KeyRange compared, int requiredCount) {
    agreeingMembers.add(memberName);
    agreedRange = agreedRange.intersect(compared);
    if (agreeingMembers.size() >= requiredCount) {
      remainingRange = new KeyRange(agreedRange.endKey(), range.endKey());
      agreedRange = remainingRange;
      agreeingMembers.clear();
      differingMembers.clear();
      requestCount = 0;
    }
    return remainingRange.isEmpty();
  }
}
