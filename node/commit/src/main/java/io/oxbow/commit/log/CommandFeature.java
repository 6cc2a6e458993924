package io.oxbow.commit.log;

/**
 * What each format version of a {@link Command} enables. A member that executes a logged command
 * again must produce the effects that the other members have stored, so a change of those effects
 * gets a constant here. Releases 0.1.0, 0.2.0, 0.6.0 and 0.7.0 logged versions 1 to 4.
 */
public enum CommandFeature {
  /** A replica set's costly writes interrupt its section. */
  STEP_BUDGET(2),
  /** A verdict lists the partitions that its detail may show. */
  VERDICT_PARTITIONS(2),
  /**
   * A duplicate is listed if it is unverifiable or mispredicted, and its detail can be withheld.
   */
  CHECKED_DUPLICATES(2),
  /** A write leaves a session mark in each partition that it used, not only in changed ones. */
  USED_PARTITION_MARKS(3),
  /** The partition {@code _exceptions} records where each write is listed. */
  EXCEPTION_INDEX(3),
  /** Replica sets get scheduled runs, marks of copies and unpredicted verdicts. */
  RESUBMISSION_RECORDS(3),
  /**
   * A copy that did not run stays marked when its exception {@code duplicate_unverifiable} expires.
   */
  UNVERIFIABLE_COPY_MARKS(4),
  /** A mispredicted duplicate is listed by its own set's copy of a verdict that has expired. */
  COPIED_VERDICT_LISTING(4),
  /** A direct write is refused if its batch has a refusal in the session that its link names. */
  LINKED_REFUSALS(5),
  /** A block's last entry may be partial, so that the leader can split a costly block anywhere. */
  PARTIAL_ENTRIES(5),
  /** Duplicates, range reads and accesses to records count in the step budget. */
  SERIAL_WORK_STEPS(5),
  /** A resubmitted rejection adds its lost causes and details to what a later copy has stored. */
  AMENDED_REJECTIONS(5);

  private final int firstVersion;

  CommandFeature(int firstVersion) {
    this.firstVersion = firstVersion;
  }

  public boolean isEnabledIn(int commandVersion) {
    return commandVersion >= firstVersion;
  }
}
