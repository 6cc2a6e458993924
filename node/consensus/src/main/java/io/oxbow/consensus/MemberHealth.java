package io.oxbow.consensus;

/** Whether a member makes progress with its group. It never decides what is committed. */
public enum MemberHealth {
  HEALTHY,
  /** The member knows no leader, or its leader commits nothing. */
  NO_QUORUM,
  /** The member is behind a majority of the group, or has just been deposed as a slow leader. */
  LAGGING,
  /** The Raft loop does not run, as when it waits for a blocked disk. */
  BLOCKED
}
