package io.oxbow.replay;

/**
 * Totals since a {@link TentativeView} was created.
 *
 * @param executionCount all runs: predictions, first runs of inserted writes, and replays
 * @param replayCount runs of writes that had run before, and shifts
 * @param shiftCount replays that shifted a run of writes on a counter instead of executing them
 * @param stepCount rebase steps, not counting cleanup
 * @param rebaseCount published rebases
 */
public record ReplayCounters(
    long executionCount, long replayCount, long shiftCount, long stepCount, long rebaseCount) {}
