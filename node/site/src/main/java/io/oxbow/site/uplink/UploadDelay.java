package io.oxbow.site.uplink;

import io.oxbow.replication.wire.ReportReceipt;

/**
 * Measures how long an upload's messages wait between the site and the member, from the receipts of
 * its reports. It compares two clocks, so that a slow downlink does not count. Owned by the main
 * loop.
 */
final class UploadDelay {
  /** Reports are a second apart, so one of them has then waited for 1.5 s. */
  private static final long MAX_RECEIPT_AGE_MILLIS = 2_500;

  /** The least arrival time less send time: the clocks' offset, and the delay of an idle link. */
  private long baseMillis = Long.MAX_VALUE;

  private long confirmedSentMillis;
  private long delayMillis;

  /** Starts to measure a link that opens at {@code nowMillis}. */
  UploadDelay(long nowMillis) {
    confirmedSentMillis = nowMillis;
  }

  void recordReceipt(ReportReceipt receipt, long nowMillis) {
    long differenceMillis = receipt.getArrivalMillis() - receipt.getSentMillis();
    // The lower bound follows a drift of the clocks: no delay exceeds the round trip.
    baseMillis =
        Math.max(Math.min(baseMillis, differenceMillis), receipt.getArrivalMillis() - nowMillis);
    delayMillis = Math.max(0, differenceMillis - baseMillis);
    confirmedSentMillis = receipt.getSentMillis();
  }

  /** A receipt that is overdue counts unless {@code isDownlinkBusy}, which may delay it too. */
  long getDelayMillis(long nowMillis, boolean isDownlinkBusy) {
    return isDownlinkBusy
        ? delayMillis
        : Math.max(delayMillis, nowMillis - confirmedSentMillis - MAX_RECEIPT_AGE_MILLIS);
  }

  /** Returns whether the member may lack a recent report. */
  boolean isReportOverdue(long nowMillis) {
    return nowMillis - confirmedSentMillis > MAX_RECEIPT_AGE_MILLIS;
  }
}
