package io.oxbow.commit.settings;

import static io.oxbow.runtime.SettingRanges.checkRange;

import io.oxbow.runtime.Setting;

/**
 * How long verdicts, resolved exceptions and tombstones are kept. A verdict never expires before
 * its site has it.
 *
 * @param acknowledgedVerdictMillis the age at which a verdict that its client has expires
 * @param verdictMillis the age at which any verdict expires
 * @param resolvedExceptionMillis how long an exception stays after it was resolved
 * @param tombstoneMillis how long a site may be offline and still get an incremental snapshot
 * @param sweepMillis the interval between the steps of a sweep that has found nothing to drop
 * @param sweepRecordCount the records that one step examines
 */
public record RetentionSettings(
    @Setting("retention.acknowledged_verdict_millis") long acknowledgedVerdictMillis,
    @Setting("retention.verdict_millis") long verdictMillis,
    @Setting("retention.resolved_exception_millis") long resolvedExceptionMillis,
    @Setting("retention.tombstone_millis") long tombstoneMillis,
    @Setting("retention.sweep_millis") int sweepMillis,
    @Setting("retention.sweep_record_count") int sweepRecordCount) {

  private static final long DAY_MILLIS = 86_400_000;
  private static final int BUSY_SWEEP_FACTOR = 100;

  public static final RetentionSettings DEFAULTS =
      new RetentionSettings(
          7 * DAY_MILLIS, 90 * DAY_MILLIS, 30 * DAY_MILLIS, 14 * DAY_MILLIS, 1_000, 2_000);

  public RetentionSettings {
    checkRange(
        "retention.acknowledged_verdict_millis", acknowledgedVerdictMillis, 0, Long.MAX_VALUE);
    checkRange(
        "retention.verdict_millis", verdictMillis, acknowledgedVerdictMillis, Long.MAX_VALUE);
    checkRange("retention.resolved_exception_millis", resolvedExceptionMillis, 0, Long.MAX_VALUE);
    checkRange("retention.tombstone_millis", tombstoneMillis, 0, Long.MAX_VALUE);
    checkRange("retention.sweep_millis", sweepMillis, 1, Integer.MAX_VALUE);
    checkRange("retention.sweep_record_count", sweepRecordCount, 2, 20_000);
  }

  /** Returns the pause before a sweep's next step, which is short while it finds work. */
  public long getSweepDelayMillis(boolean hasMore) {
    return hasMore ? Math.ceilDiv(sweepMillis, BUSY_SWEEP_FACTOR) : sweepMillis;
  }
}
