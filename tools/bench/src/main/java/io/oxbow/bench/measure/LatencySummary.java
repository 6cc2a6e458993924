package io.oxbow.bench.measure;

import org.HdrHistogram.AbstractHistogram;
import org.HdrHistogram.IntCountsHistogram;

/**
 * The samples of one kind in one period, and the 10-second windows that they formed at each site.
 */
public final class LatencySummary {
  private static final int SIGNIFICANT_DIGITS = 2;

  private final AbstractHistogram histogram = new IntCountsHistogram(SIGNIFICANT_DIGITS);
  private long windowCount;
  private long exceededWindowCount;
  private long worstWindowP99Micros;
  private String worstWindowSite = "";

  public long getSampleCount() {
    return histogram.getTotalCount();
  }

  /** Returns a percentile, or NaN without samples. */
  public double getPercentileMillis(double percentile) {
    return getSampleCount() == 0 ? Double.NaN : histogram.getValueAtPercentile(percentile) / 1e3;
  }

  public long getWindowCount() {
    return windowCount;
  }

  /** Returns the number of windows whose p99 was above the foreground limit. */
  public long getExceededWindowCount() {
    return exceededWindowCount;
  }

  public double getWorstWindowP99Millis() {
    return worstWindowP99Micros / 1e3;
  }

  public String getWorstWindowSite() {
    return worstWindowSite;
  }

  void addSample(long micros) {
    histogram.recordValue(Math.max(micros, 0));
  }

  void addWindow(String site, LatencySummary window, long limitMicros) {
    long p99Micros = window.histogram.getValueAtPercentile(99);
    histogram.add(window.histogram);
    windowCount++;
    exceededWindowCount += p99Micros > limitMicros ? 1 : 0;
    updateWorstWindow(site, p99Micros);
  }

  LatencySummary mergeSummary(LatencySummary other) {
    histogram.add(other.histogram);
    windowCount += other.windowCount;
    exceededWindowCount += other.exceededWindowCount;
    updateWorstWindow(other.worstWindowSite, other.worstWindowP99Micros);
    return this;
  }

  private void updateWorstWindow(String site, long p99Micros) {
    if (p99Micros > worstWindowP99Micros) {
      worstWindowP99Micros = p99Micros;
      worstWindowSite = site;
    }
  }
}
