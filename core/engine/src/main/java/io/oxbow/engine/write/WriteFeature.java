package io.oxbow.engine.write;

/**
 * What each format version of a {@link Write} enables. A logged write must keep its verdict and its
 * effects, so a change of execution gets a constant here. Releases 0.1.0, 0.2.0, 0.3.0, 0.6.0 and
 * 0.7.0 accepted writes of versions 1 to 5.
 */
public enum WriteFeature {
  /** The context, with the accepted CSN, the link and the observed values. */
  CONTEXT(2),
  /** A skipped sequence stays open. In version 1, a write rejects the sequences before its own. */
  OPEN_SEQUENCES(2),
  /** A permission is taken away at a CSN, and the writes that were accepted before still run. */
  CUTOFFS(2),
  /** A large record is stored as a head and a body. */
  SPLIT_RECORDS(2),
  /** At headquarters, a partition parameter with {@code exists} needs a known partition. */
  PARTITION_EXISTS_CHECK(2),
  /** Record rules apply to an inline write. */
  INLINE_RULES(3),
  /** The number of index entries that one write changes is limited. */
  INDEX_ENTRY_LIMIT(3),
  /** The retry of an exception is one write without a lock, and a reopening keeps its history. */
  ATOMIC_RETRIES(3),
  /** A scheduled call has the same write id whenever it runs. */
  STABLE_SCHEDULED_IDS(3),
  /** A node withholds a binding conflict until it has ruled out other copies. */
  CONFIRMED_CONFLICTS(3),
  /** A retry is also rejected if a call that observes the present state is. */
  PRESENT_STATE_RETRIES(4),
  /** The {@code site} of an exception step may have any type. */
  UNTYPED_EXCEPTION_SITE(4),
  /** The write can have {@link WriteExtension}s. */
  EXTENSIONS(5),
  /** The first execution stores its {@link WriteExtension#CHOICE}, and later ones keep it. */
  CHOICES(5),
  /** The verdict keeps the prediction if it differs. */
  RESULT_CHANGES(5),
  /** A write of headquarters uses only partitions that exist. */
  KNOWN_PARTITIONS(5),
  /** An evaluation error names its statement and its record. */
  ERROR_LOCATIONS(5),
  /** A change of the catalog must leave every procedure the indexes and calls that it names. */
  CHECKED_REFERENCES(5),
  /** The latest version of a procedure that clients call can be closed. */
  CLOSABLE_LATEST_VERSION(5),
  /**
   * A predicted conflict that has its reason binds, whatever the content's flag. The commit group
   * lists it if the write would have succeeded, and lists an alternative that nobody has seen.
   */
  DEFAULT_BINDING_CONFLICTS(6),
  /** A procedure that computes the name of an index counts as a user of those that it may name. */
  COMPUTED_INDEX_REFERENCES(6),
  /** {@code put_records} at headquarters accepts a partition of no site if that has a record. */
  UNLISTED_IMPORTS(6),
  /** Timestamps with the same offset are compared as text, which takes fewer steps. */
  TEXTUAL_TIMESTAMP_ORDER(6),
  /** A choice covers keys that are computed from a range, and is kept by pinning a variable. */
  DERIVED_CHOICES(6),
  /** A scheduled call with former rights writes an owned partition after its owner's seal. */
  SEALED_FORMER_RIGHTS(6),
  /** A node withholds a prediction with a choice until it has ruled out copies with another. */
  CONFIRMED_CHOICES(6),
  /** The revocation of the credential in {@link WriteExtension#SUBMITTER} applies too. */
  SUBMITTER_REVOCATIONS(6),
  /**
   * The revocation of a node replaces the {@link AcceptanceKey}, and a time counts only if the
   * current key has proved it.
   */
  REPLACED_ACCEPTANCE_KEYS(6),
  /** The revocation of a site's node lists the pending writes of its replica set. */
  LISTED_NODE_REVOCATIONS(6),
  /**
   * A restriction is waived only for the records that the prediction changed, which the write may
   * store as {@link WriteExtension#GUARDED_KEYS}. A record retains a restriction that was waived.
   */
  LATE_RESTRICTIONS(6);

  private final int firstVersion;

  WriteFeature(int firstVersion) {
    this.firstVersion = firstVersion;
  }

  public boolean isEnabledIn(int formatVersion) {
    return formatVersion >= firstVersion;
  }
}
