package io.oxbow.cli.data;

import io.oxbow.client.View;
import picocli.CommandLine.Option;

/** The options of the commands that read one page of records. */
final class PageOptions {
  @Option(names = "--limit", paramLabel = "N", description = "Default 1000, at most 10000.")
  int limit = 1000;

  @Option(names = "--view", paramLabel = "V", description = "tentative, committed or latest.")
  View view = View.TENTATIVE;
}
