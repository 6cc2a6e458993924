package io.oxbow.simulator;

/**
 * Faults that seeds are known to find. Each one's check or schedule stays off until its fix, unless
 * the system property {@code oxbow.fixed} names it.
 */
enum OpenFault {
  EMPTY_MEMBERS,
  LAGGING_NODE,
  SECOND_SITE_COPY,
  WRONG_CLOCK,
  BAD_SECTOR,
  EARLY_REPLACEMENT,
  MISSING_METADATA,
  PEER_SITE,
  BLOCKED_LEADER,
  BLOCKED_SITE_NODE;

  boolean isFixed() {
    return System.getProperty("oxbow.fixed", "").contains(name());
  }
}
