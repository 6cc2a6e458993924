package io.oxbow.cli.data;

import io.oxbow.api.Protocol;
import io.oxbow.api.ScanReply;
import io.oxbow.cli.Connection;
import io.oxbow.cli.Output;
import io.oxbow.client.FleetQuery;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code oxbow scan}. */
@Command(name = "scan", description = "Lists one page of a partition's records in key order.")
public final class ScanCommand implements Runnable {
  @Parameters(paramLabel = "PARTITION", description = "Such as region-01, or * for all.")
  private String partition;

  @Option(names = "--prefix", paramLabel = "P", description = "Only keys that start with P.")
  private String prefix = "";

  @Option(
      names = "--after",
      paramLabel = "KEY",
      description = "Only keys after KEY; with *, a page's next.")
  private @Nullable String afterKey;

  @Mixin private PageOptions pageOptions;
  @Mixin private Connection connection;
  @Mixin private Output output;

  @Override
  public void run() {
    if (partition.equals(Protocol.ALL_PARTITIONS)) {
      pageOptions.printFleetPage(connection, output, FleetQuery.ofPrefix(prefix), afterKey);
      return;
    }
    printPage(
        output,
        connection
            .createClient()
            .scanPage(partition, prefix, afterKey, pageOptions.limit, pageOptions.view));
  }

  static void printPage(Output output, ScanReply page) {
    if (output.isJson()) {
      output.printResult("", page);
      return;
    }
    page.records().forEach(record -> output.printLine(GetCommand.formatRecord(record)));
    printPageEnd(output, page.next(), page.records().isEmpty());
  }

  static void printPageEnd(Output output, @Nullable String next, boolean isEmpty) {
    if (next != null) {
      output.printProgress("More records follow; continue with --after " + next);
    } else if (isEmpty) {
      output.printProgress("No records.");
    }
  }
}
