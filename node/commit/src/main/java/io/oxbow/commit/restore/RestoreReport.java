package io.oxbow.commit.restore;

import io.oxbow.commit.PendingRestore;
import java.util.List;

/**
 * The result of a {@link GroupRestore}.
 *
 * @param forkCsn the last commit that the new history keeps
 * @param gapReasons why commits may be lost. With any, the sites wait for {@code confirm-gap}
 * @param uncheckedSets the replica sets whose positions it could not compare
 * @param unusedWitnesses those that could not show whether another one's disk was rolled back
 * @param isChecked whether it compared the positions of a majority of the replica sets. Commits
 *     that no witness and no site has seen leave no evidence
 */
public record RestoreReport(
    long historyId,
    long forkCsn,
    ReplaySummary replay,
    SourceSummary sources,
    List<String> gapReasons,
    List<String> uncheckedSets,
    List<String> unusedWitnesses,
    boolean isChecked) {
  /** Returns the report of a restore that had no two witnesses, for {@code reason}. */
  static RestoreReport createUnwitnessed(
      PendingRestore restore, ReplaySummary replay, SourceSummary sources, String reason) {
    return new RestoreReport(
        restore.historyId(),
        restore.forkCsn(),
        replay,
        sources,
        List.of(reason),
        List.of(),
        List.of(),
        /* isChecked= */ false);
  }

  public boolean hasGap() {
    return !gapReasons.isEmpty();
  }

  /**
   * Returns whether no survivor has a commit after {@code forkCsn}. That does not rule out commits
   * of a group that was isolated from all of them.
   */
  public boolean isExact() {
    return isChecked && !hasGap();
  }
}
