package io.oxbow.bench.measure;

/** What the clients count over a whole run. */
public enum LoadCounter {
  ACKNOWLEDGED_WRITES,
  SINGLE_DISK_WRITES,
  VERDICTS,
  CHANGED_OUTCOMES,
  REFUSED_WRITES,
  UNANSWERED_READS,
  FAILOVERS,
  RESENT_WRITES,
  REPEATED_WRITES,
  SITE_CHANGES,
  /** Writes of the devices that torture fails. */
  DEVICE_WRITES,
  /** Device writes that another principal delivered by their signature. */
  SIGNED_WRITES,
  /** Altered signed batches, each of which a node refused. */
  REFUSED_FORGERIES,
  /** States of the devices' local copies that went to the checker. */
  COPY_READS,
  /** Device writes that were refused for good. */
  SKIPPED_WRITES,
  /** Verdicts whose result or details a carried device did not get. */
  WITHHELD_VERDICTS,
  /** Device writes that a site refused while another might hold them. */
  BLOCKED_WRITES,
  /** Writes that cut sites acknowledged between the cut and their reconnection. */
  BACKLOG_WRITES,
  /** The distinct pallets and SKUs of their own partitions that those sites' backlogs name. */
  COLD_KEYS,
  /** Writes that cut sites acknowledged from the cut to the end of the measurement. */
  UPLOADED_WRITES,
  /** Bytes that cut sites sent from the cut to the end of the measurement. */
  UPLOADED_BYTES,
  /** Bytes that cut sites received in the same interval. */
  DOWNLOADED_BYTES,
  /** Steps of a fleet's schedule that a process reached after their time. */
  LATE_STEPS
}
