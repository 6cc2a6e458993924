package io.oxbow.cli.bench;

import java.time.Duration;
import picocli.CommandLine.Option;

/** The options of the sites' uplinks. */
final class UplinkOptions {
  @Option(
      names = "--round-trip",
      paramLabel = "DURATION",
      description = "Of each uplink. Default: 50ms.")
  Duration roundTrip = Duration.ofMillis(50);

  @Option(
      names = "--uplink-mbit",
      paramLabel = "N",
      description =
          "Each uplink's Mbit/s in each direction; 0 for no limit. Default: ${DEFAULT-VALUE}.")
  double uplinkMegabits = 20;

  long getBitsPerSecond() {
    return Math.round(uplinkMegabits * 1e6);
  }
}
