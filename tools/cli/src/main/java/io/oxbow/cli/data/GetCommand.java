package io.oxbow.cli.data;

import io.oxbow.api.FleetRecord;
import io.oxbow.api.FleetReply;
import io.oxbow.api.Protocol;
import io.oxbow.api.RecordReply;
import io.oxbow.api.RecordRestriction;
import io.oxbow.cli.CommandException;
import io.oxbow.cli.Connection;
import io.oxbow.cli.Output;
import io.oxbow.cli.TextTable;
import io.oxbow.client.FleetQuery;
import io.oxbow.client.View;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code oxbow get}. */
@Command(name = "get", description = "Reads one record. Exits with 1 if it does not exist.")
public final class GetCommand implements Runnable {
  @Parameters(
      index = "0",
      paramLabel = "PARTITION",
      description = "Or PARTITION/KEY. * stands for all partitions.")
  private String partition;

  @Parameters(index = "1", arity = "0..1", paramLabel = "KEY", description = "Such as stock/A100.")
  private String key = "";

  @Option(names = "--view", paramLabel = "V", description = "tentative, committed or latest.")
  private View view = View.TENTATIVE;

  @Mixin private Connection connection;
  @Mixin private Output output;

  @Override
  public void run() {
    String path = key.isEmpty() ? partition : partition + "/" + key;
    String[] parts = path.split("/", 2);
    if (parts.length != 2 || parts[1].isEmpty()) {
      throw new CommandException("name a KEY after the partition " + partition);
    }
    if (parts[0].equals(Protocol.ALL_PARTITIONS)) {
      printFleetRecords(parts[1]);
      return;
    }
    RecordReply record =
        connection
            .createClient()
            .getRecord(parts[0], parts[1], view)
            .orElseThrow(() -> new CommandException("record " + path + " does not exist"));
    output.printResult(formatRecord(record), record);
  }

  private void printFleetRecords(String recordKey) {
    List<FleetReply> pages =
        connection
            .createClient()
            .getFleetReader()
            .readPages(FleetOutput.applyView(FleetQuery.ofKey(recordKey), view))
            .toList();
    List<FleetRecord> records = pages.stream().flatMap(page -> page.records().stream()).toList();
    if (records.isEmpty()) {
      throw new CommandException("no partition has the record " + recordKey);
    }
    FleetOutput.printPage(output, new FleetReply(records, null, pages.getFirst().csn()));
  }

  static String formatRecord(RecordReply record) {
    String state = record.tentative() ? "tentative" : "version " + record.version();
    return TextTable.escapeControls(
        record.key()
            + "  "
            + record.value()
            + "  ("
            + state
            + ")"
            + formatRestriction(record.restriction()));
  }

  static String formatRestriction(@Nullable RecordRestriction restriction) {
    return restriction == null
        ? ""
        : "  restricted by " + String.join(", ", restriction.names()) + ": " + restriction.reason();
  }
}
