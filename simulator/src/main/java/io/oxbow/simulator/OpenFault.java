package io.oxbow.simulator;

/**
 * Faults that seeds are known to find. Each one's check or schedule stays off until its fix, unless
 * the system property {@code oxbow.fixed} names it.
 */
enum OpenFault {
  LAGGING_NODE,
  SECOND_SITE_COPY,
  WRONG_CLOCK;

  boolean isFixed() {
    return System.getProperty("oxbow.fixed", "").contains(name());
  }
}
