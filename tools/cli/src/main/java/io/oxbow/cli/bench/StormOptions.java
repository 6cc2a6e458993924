package io.oxbow.cli.bench;

import io.oxbow.bench.scenario.StormPlan;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The size of a storm. */
final class StormOptions {
  @Option(
      names = "--cut-sites",
      paramLabel = "N",
      description = "Default: 40%% of the sites, rounded up.")
  int cutSiteCount = -1;

  @Option(
      names = "--backlog",
      paramLabel = "N",
      description = "Writes per cut site. Default: ${DEFAULT-VALUE}.")
  long backlog = 400_000;

  @Option(
      names = "--spread-seconds",
      paramLabel = "N",
      description = "Reconnects the sites evenly over this time. Default: all at once.")
  double spreadSeconds;

  @Option(names = "--heal-timeout", paramLabel = "DURATION", description = "Default: 30m.")
  Duration healTimeout = Duration.ofMinutes(30);

  StormPlan createPlan(int siteCount) {
    int count = cutSiteCount == -1 ? Math.ceilDiv(2 * siteCount, 5) : cutSiteCount;
    return new StormPlan(siteCount, count, backlog, spreadSeconds, healTimeout);
  }
}
