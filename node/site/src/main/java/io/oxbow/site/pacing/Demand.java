package io.oxbow.site.pacing;

/** What depends on a node's view, in order of urgency. */
public enum Demand {
  /** The node has had no recent request. */
  NONE,
  /** Clients follow verdicts or changes, but neither read records nor write. */
  VERDICTS,
  /** Clients read records or write. */
  RECORDS,
  /** A request, a peer's block or a snapshot cannot continue until the view advances. */
  BLOCKED,
  /** The node refuses requests, so its background work delays none. */
  NOT_READY;

  public boolean forbidsDelay() {
    return this == BLOCKED || this == NOT_READY;
  }
}
