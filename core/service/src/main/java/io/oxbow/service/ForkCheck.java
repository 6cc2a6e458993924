package io.oxbow.service;

import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.engine.catalog.Restores;
import org.jspecify.annotations.Nullable;

/** Finds the restore, if any, that lost what a cursor or a session token names. */
public final class ForkCheck {
  private ForkCheck() {}

  /** Returns the restore that lost the commit at {@code csn}, or null if the history holds it. */
  public static @Nullable RestoreRecord findFork(Restores restores, long csn) {
    return restores.findFork(csn);
  }

  /**
   * Returns the restore that may have lost a write that {@code token} covers, or null. A write that
   * was tentative when the token was issued is in the log or is resubmitted, except after a restore
   * of release 0.6.0 or earlier, which may have discarded it.
   */
  public static @Nullable RestoreRecord findFork(Restores restores, SessionToken token) {
    RestoreRecord restore = restores.findFirstAfter(token.csn());
    return restore != null
            && restore.kind() == RestoreRecord.Kind.LEGACY
            && hasTentativeWrites(token)
        ? restore
        : restores.findFork(token.csn());
  }

  private static boolean hasTentativeWrites(SessionToken token) {
    return !token.readVector().isEmpty()
        || !token.commitVector().isEmpty()
        || !token.marks().stream().allMatch(SessionToken.Mark::isCommitted);
  }
}
