package io.oxbow.commit.restore;

/**
 * What a restore or a drill has replayed from the witnesses.
 *
 * @param digestCount the verdict digests that it compared, all of which were equal
 * @param lastEntryMillis the leader's wall clock at the last replayed command; 0 without any
 */
public record ReplaySummary(
    long csnCount, long digestCount, long durationMillis, long lastEntryMillis) {}
