package io.oxbow.api;

/** Header names and limits that are part of the HTTP API. */
public final class Protocol {
  public static final String SESSION_TOKEN_HEADER = "Oxbow-Session-Token";

  /** Names the site, catalog and role with which the answering node validates writes. */
  public static final String VALIDATION_SCOPE_HEADER = "Oxbow-Validation-Scope";

  /** The query parameter that lets a node accept a batch's writes in one validation scope only. */
  public static final String VALIDATION_SCOPE_PARAMETER = "validation_scope";

  /** The field of a write whose value {@code "submit"} turns a refusal into a listed rejection. */
  public static final String ON_REFUSAL_FIELD = "on_refusal";

  /** The id of the token with which a device took a write, if another token sends it. */
  public static final String SUBMITTER_FIELD = "submitted_with";

  /** The claim of a signing key's certificate with its site's feature version. 0.7.0 omits it. */
  public static final String FEATURE_VERSION_CLAIM = "feature_version";

  /** From this feature version on, a signed write may have {@link #SUBMITTER_FIELD}. */
  public static final int SUBMITTER_FEATURE_VERSION = 3;

  /** The {@code field} of a 413 that concerns the request line or the headers, not the body. */
  public static final String HEADERS_FIELD = "headers";

  /** The {@code field} of a 403 that arose while the write ran, and so may depend on records. */
  public static final String RECORDS_FIELD = "records";

  /**
   * The limit on a session's name in UTF-8, which fits a name of 128 bytes with a random suffix.
   */
  public static final int MAX_SESSION_BYTES = 160;

  /**
   * The limit on a write's JSON, which the clients check before they send it. With its ordering
   * fields, such a write fits the default {@code http.max_body_bytes}.
   */
  public static final int MAX_WRITE_BYTES = 3584 << 10;

  /** The most elements of a write's {@code requires}, and of its {@code skip}. */
  public static final int MAX_WRITE_REFERENCES = 1024;

  /** The most writes in one {@code POST /v1/writes/batch}. */
  public static final int MAX_BATCH_WRITES = 1000;

  /** The partition of a read that covers every partition that the caller may read. */
  public static final String ALL_PARTITIONS = "*";

  /**
   * The {@code part} with which a reader of the fleet's change feed starts at a commit boundary.
   */
  public static final String FIRST_PART = "first";

  /** The largest {@code limit} of a page. */
  public static final int MAX_PAGE_SIZE = 10_000;

  /** The clients omit a lower {@code resend_age_ms}, a field that release 0.6.0 refuses. */
  public static final long MIN_RESEND_AGE_MILLIS = 3_600_000;

  /** The largest {@code wait_ms}. */
  public static final int MAX_WAIT_MILLIS = 60_000;

  private Protocol() {}
}
