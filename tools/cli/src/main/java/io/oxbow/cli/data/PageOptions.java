package io.oxbow.cli.data;

import io.oxbow.cli.Connection;
import io.oxbow.cli.Output;
import io.oxbow.client.FleetQuery;
import io.oxbow.client.View;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the commands that read one page of records. */
final class PageOptions {
  @Option(names = "--limit", paramLabel = "N", description = "Default 1000, at most 10000.")
  int limit = 1000;

  @Option(names = "--view", paramLabel = "V", description = "tentative, committed or latest.")
  View view = View.TENTATIVE;

  void printFleetPage(
      Connection connection, Output output, FleetQuery query, @Nullable String after) {
    FleetOutput.printPage(
        output,
        connection
            .createClient()
            .getFleetReader()
            .readPage(FleetOutput.applyView(query, view), after, limit));
  }
}
