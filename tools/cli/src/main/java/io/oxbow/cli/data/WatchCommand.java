package io.oxbow.cli.data;

import io.oxbow.api.ApiJson;
import io.oxbow.cli.CommandException;
import io.oxbow.cli.Connection;
import io.oxbow.cli.Output;
import io.oxbow.cli.TextTable;
import io.oxbow.client.RecordWatch;
import io.oxbow.client.View;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code oxbow watch}. */
@Command(name = "watch", description = "Prints a partition's records, and then their changes.")
public final class WatchCommand implements Runnable {
  @Parameters(paramLabel = "PARTITION", description = "Such as region-01.")
  private String partition;

  @Option(names = "--prefix", paramLabel = "P", description = "Only keys that start with P.")
  private String prefix = "";

  @Option(names = "--view", paramLabel = "V", description = "tentative or committed.")
  private View view = View.TENTATIVE;

  @Option(
      names = "--updates",
      paramLabel = "N",
      description = "Ends after N updates, of which the first is the current records.")
  private long updateLimit = Long.MAX_VALUE;

  @Mixin private Connection connection;
  @Mixin private Output output;

  @Override
  public void run() {
    if (updateLimit < 1) {
      throw new CommandException("--updates must be at least 1, but is " + updateLimit);
    }
    RecordWatch watch = connection.createRenewingClient().watchRecords(partition, prefix, view);
    PrintWriter writer = output.getWriter();
    // checkError flushes, and is true once the reader of a pipe has ended.
    for (long count = 0; !writer.checkError() && count < updateLimit; ) {
      Optional<RecordWatch.Update> update = watch.awaitUpdate(Duration.ofMinutes(1));
      if (update.isPresent()) {
        printUpdate(writer, update.get());
        count++;
      }
    }
  }

  private void printUpdate(PrintWriter writer, RecordWatch.Update update) {
    if (output.isJson()) {
      writer.print(ApiJson.MAPPER.valueToTree(update) + "\n");
    } else {
      update.changed().forEach(record -> writer.print(GetCommand.formatRecord(record) + "\n"));
      update.deleted().forEach(key -> writer.print(TextTable.escapeControls(key) + "  deleted\n"));
    }
  }
}
