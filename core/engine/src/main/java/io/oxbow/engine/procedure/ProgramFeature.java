package io.oxbow.engine.procedure;

/**
 * What each format version of a {@link Procedure}'s program enables. A registered version must keep
 * its verdicts, so a change of an operator, its semantics or its metering gets a constant here.
 */
public enum ProgramFeature {
  /** A record rule has observations of its own, and its evaluation errors name the record. */
  RULE_CONTEXT(3),
  /** A record rule takes part in recognizing a repeated import. */
  REPEATED_IMPORTS(4),
  /** Beyond the first few, the used records are found by hash, and twice as many are allowed. */
  HASHED_ENTRIES(5),
  /** A value that a record rule replaces no longer counts towards the rules' byte limit. */
  REFUNDED_RULE_BYTES(5),
  /** The statement {@code choose}. */
  EXPLICIT_CHOICES(6),
  /** The functions {@code is_name}, {@code is_partition} and {@code was_deleted}. */
  RULE_FUNCTIONS(6),
  /** The function {@code lookup_range}. */
  INDEX_RANGES(6),
  /** The parameter {@code is_revert} of a record rule. */
  REVERT_PARAMETER(6),
  /** The field {@code guard} of a record rule, and the function {@code find_restriction}. */
  GUARDS(6),
  /** The field {@code audit} of a record rule. */
  AUDITS(7),
  /** The function {@code digest}. */
  DIGESTS(7),
  /** The function {@code is_earlier_write}. */
  EARLIER_WRITES(7);

  private final int firstVersion;

  ProgramFeature(int firstVersion) {
    this.firstVersion = firstVersion;
  }

  public int getFirstVersion() {
    return firstVersion;
  }

  boolean isEnabledIn(int formatVersion) {
    return formatVersion >= firstVersion;
  }
}
