package io.oxbow.bench.scenario;

import java.time.Duration;

/**
 * Which sites are cut, and how they return. The cut sites are the last ones, so they form whole
 * regions and the busiest site stays connected.
 *
 * @param backlog the writes that each cut site takes in bulk
 * @param spreadSeconds the interval over which the sites reconnect evenly
 */
public record StormPlan(
    int siteCount, int cutSiteCount, long backlog, double spreadSeconds, Duration healTimeout) {
  public StormPlan {
    if (cutSiteCount < 0 || cutSiteCount > siteCount) {
      throw new IllegalArgumentException(
          "the cut site count is " + cutSiteCount + ", expected 0 to the site count " + siteCount);
    }
    if (backlog < 0 || spreadSeconds < 0) {
      throw new IllegalArgumentException("the backlog and the spread must not be negative");
    }
  }

  public boolean isCut(int siteIndex) {
    return siteIndex >= siteCount - cutSiteCount;
  }

  /** Returns how long after the first cut site this one reconnects. */
  public double getReconnectDelaySeconds(int siteIndex) {
    return spreadSeconds * (siteIndex - (siteCount - cutSiteCount)) / cutSiteCount;
  }
}
