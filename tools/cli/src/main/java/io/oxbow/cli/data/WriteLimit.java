package io.oxbow.cli.data;

import io.oxbow.cli.CommandException;
import picocli.CommandLine.Option;

/** The {@code --limit} of the commands that print writes page by page. */
final class WriteLimit {
  @Option(
      names = "--limit",
      paramLabel = "COUNT",
      description = "The most writes to print. Default: all.")
  private long count = Long.MAX_VALUE;

  long getCount() {
    if (count < 1) {
      throw new CommandException("--limit must be at least 1, but is " + count);
    }
    return count;
  }
}
