package io.oxbow.commit.revert;

import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.write.Write;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The session of a run's writes. That of a run with {@code after} names the interval that it chose.
 * A repetition replays those writes, and so finds where the first run's interval ended.
 */
final class RunSession {
  /** The value of {@code afterCsn} for a run that lists its CSNs. */
  static final long NO_INTERVAL = -1;

  private static final Pattern INTERVAL =
      Pattern.compile("revert\\.after-(\\d{1,18})-through-(\\d{1,18})\\.[0-9a-f]+");

  private RunSession() {}

  static String formatName(RevertPlan plan, long randomSuffix) {
    String interval =
        plan.afterCsn() == NO_INTERVAL
            ? ""
            : "after-%d-through-%d.".formatted(plan.afterCsn(), plan.throughCsn());
    return "revert." + interval + Long.toHexString(randomSuffix);
  }

  /** Returns the end of the interval if {@code write} is of a run with {@code afterCsn}, or -1. */
  static long findThroughCsn(Write write, long afterCsn) {
    if (!write.isAdmin() || !write.getSite().equals(Catalog.HEADQUARTERS)) {
      return NO_INTERVAL;
    }
    Matcher matcher = INTERVAL.matcher(write.getSessionKey().getSession());
    return matcher.matches() && Long.parseLong(matcher.group(1)) == afterCsn
        ? Long.parseLong(matcher.group(2))
        : NO_INTERVAL;
  }
}
