package io.oxbow.bench.commit;

import io.oxbow.bench.report.BenchmarkReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;

/**
 * When one site reached each phase of its heal, in seconds from its own reconnection. The site's
 * loop owns it until the heal has ended.
 */
final class SiteHeal {
  private final RunningSite site;
  private final long reconnectNanos;
  private final long startTimestamp;
  private final long lastTimestamp;
  private double firstVerdictSeconds;
  private double halfSeconds;
  private double healSeconds;
  private String members = ",";

  SiteHeal(RunningSite site, long reconnectNanos) {
    this.site = site;
    this.reconnectNanos = reconnectNanos;
    startTimestamp = site.getCommittedTimestamp();
    lastTimestamp = site.source().getTimestamp();
  }

  void recordCommit(long timestamp) {
    double seconds = (System.nanoTime() - reconnectNanos) / 1e9;
    if (firstVerdictSeconds == 0 && timestamp > startTimestamp) {
      firstVerdictSeconds = seconds;
    }
    if (halfSeconds == 0 && timestamp - startTimestamp >= lastTimestamp - timestamp) {
      halfSeconds = seconds;
    }
    if (timestamp == lastTimestamp) {
      healSeconds = seconds;
      members = site.standIn().getUploadMember() + "," + site.standIn().getFeedMember();
    }
  }

  double getHealSeconds() {
    return healSeconds;
  }

  /** Reports when half, 90% and all of the sites had finished each phase, and writes a row each. */
  static void reportPhases(List<SiteHeal> heals, BenchmarkReport report, Path file)
      throws IOException {
    report.putField("site_first_verdict_seconds", listQuantiles(heals, h -> h.firstVerdictSeconds));
    report.putField("site_half_seconds", listQuantiles(heals, h -> h.halfSeconds));
    report.putField("site_heal_seconds", listQuantiles(heals, h -> h.healSeconds));
    List<String> rows = new ArrayList<>();
    rows.add("site,first_verdict_seconds,half_seconds,heal_seconds,upload_member,feed_member");
    heals.forEach(heal -> rows.add(heal.formatRow()));
    Files.write(file, rows);
  }

  private static List<Double> listQuantiles(
      List<SiteHeal> heals, ToDoubleFunction<SiteHeal> phase) {
    double[] seconds = heals.stream().mapToDouble(phase).sorted().toArray();
    return DoubleStream.of(0.5, 0.9, 1)
        .mapToObj(share -> seconds[(int) Math.ceil(share * seconds.length) - 1])
        .toList();
  }

  private String formatRow() {
    return String.format(
        Locale.ROOT,
        "%s,%.2f,%.2f,%.2f,%s",
        site.getName(),
        firstVerdictSeconds,
        halfSeconds,
        healSeconds,
        members);
  }
}
