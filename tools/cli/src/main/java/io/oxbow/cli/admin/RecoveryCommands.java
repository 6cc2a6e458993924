package io.oxbow.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.oxbow.cli.CommandException;
import io.oxbow.cli.Connection;
import io.oxbow.cli.Output;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.OxbowException;
import io.oxbow.fleet.CatalogAdmin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that recover a restored history's lost writes from the sites. */
final class RecoveryCommands {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_PRINTED_NAMES = 12;

  private RecoveryCommands() {}

  @Command(
      name = "recover",
      description =
          "Recovers the writes that a restore lost from the sites, and then lets them follow.")
  static final class Recover implements Callable<Integer> {
    @Parameters(paramLabel = "HISTORY_ID", description = "The id that `restore` printed.")
    private String historyId;

    @Option(
        names = "--wait-seconds",
        paramLabel = "N",
        defaultValue = "120",
        description =
            "How long to wait for unreachable site nodes, which otherwise report late. With 0, no replica set is held for missing nodes. Default: ${DEFAULT-VALUE}.")
    private long timeoutSeconds;

    @Mixin private Connection connection;
    @Mixin private Output output;

    @Override
    public Integer call() throws InterruptedException {
      var _ =
          new CatalogAdmin(connection.createClient())
              .commitCall(
                  "recover_history",
                  Map.of("history_id", historyId, "timeout_seconds", timeoutSeconds));
      OxbowClient client = connection.createClient();
      String printedLine = "";
      long startNanos = System.nanoTime();
      while (true) {
        Thread.sleep(POLL_INTERVAL);
        String line;
        try {
          JsonNode status = client.runAdminCommand("recovery-status", Map.of());
          if (status.path("authorized").asBoolean()) {
            printReport(client, output);
            return ExitCode.OK;
          }
          line = describeProgress(status);
          if (!status.path("blockers").isEmpty()) {
            // A node that has just been started or replaced may end a blocker.
            if (status.path("missing_nodes").isEmpty()
                || Duration.ofNanos(System.nanoTime() - startNanos).toSeconds() >= timeoutSeconds) {
              throw new CommandException(describeBlockers(status));
            }
            line += "; " + describeBlockers(status);
          }
        } catch (OxbowException e) {
          line = "The recovery continues, but its progress is unknown: " + e.getMessage();
        }
        if (!line.equals(printedLine)) {
          output.printProgress(line);
          printedLine = line;
        }
      }
    }
  }

  @Command(
      name = "recovery-report",
      description = "Shows the report of `recover` again, with late sites.")
  static final class Report implements Runnable {
    @Mixin private Connection connection;
    @Mixin private Output output;

    @Override
    public void run() {
      printReport(connection.createClient(), output);
    }
  }

  private static String describeBlockers(JsonNode status) {
    return status
        .path("blockers")
        .valueStream()
        .map(JsonNode::asText)
        .collect(Collectors.joining("\n  ", "the recovery cannot run the writes yet:\n  ", ""));
  }

  private static String describeProgress(JsonNode status) {
    return "%d site nodes have reported, %d have not%s; %d copies received, %d writes recovered"
        .formatted(
            status.path("reported_node_count").asLong(),
            status.path("missing_nodes").size(),
            formatNames(status.path("missing_nodes")),
            status.path("reported_copies").asLong(),
            status.path("recovered_writes").asLong());
  }

  private static void printReport(OxbowClient client, Output output) {
    ObjectNode report = (ObjectNode) client.runAdminCommand("recovery-status", Map.of());
    JsonNode missingCsns = client.runAdminCommand("recovery-missing-csns", Map.of());
    report.set("missing_csns", missingCsns);
    ArrayNode writes = report.putArray("writes");
    String after = "";
    do {
      JsonNode page = client.runAdminCommand("recovery-verdicts", Map.of("after", after));
      page.path("writes").forEach(writes::add);
      after = page.path("next").asText("");
    } while (!after.isEmpty());
    List<String> lines = new ArrayList<>();
    for (JsonNode write : writes) {
      lines.add(
          "%s: %s/%s #%d at %s, %s; was %s, is %s"
              .formatted(
                  write.path("kind").asText(),
                  write.path("principal").asText(),
                  write.path("session").asText(),
                  write.path("sequence").asLong(),
                  write.path("site").asText(),
                  write.path("procedure").asText(),
                  write.path("previous").path("outcome").asText("unknown"),
                  write.path("current").path("outcome").asText("not executed")));
    }
    lines.add(describeProgress(report) + ".");
    lines.add(
        "Verdicts: %d changed, %d unknown. %d CSNs after %d are in no report; --json lists them."
            .formatted(
                report.path("changed_verdicts").asLong(),
                report.path("unknown_verdicts").asLong(),
                missingCsns.path("count").asLong(),
                report.path("fork_csn").asLong()));
    if (!report.path("incomplete_nodes").isEmpty()) {
      lines.add(
          "Some nodes"
              + formatNames(report.path("incomplete_nodes"))
              + " no longer hold all of their writes.");
    }
    if (!report.path("held_replica_sets").isEmpty()) {
      lines.add(
          "Some replica sets"
              + formatNames(report.path("held_replica_sets"))
              + " work as if cut off, because missing nodes may hold earlier writes of their sessions."
              + " Start or replace those nodes, or repeat `recover` with --wait-seconds 0.");
    }
    if (!report.path("blockers").isEmpty()) {
      throw new CommandException(describeBlockers(report));
    }
    lines.add(
        report.path("missing_nodes").isEmpty()
                && report.path("unreplayed_nodes").isEmpty()
                && report.path("held_replica_sets").isEmpty()
            ? "The recovery is complete. Take a backup."
            : "The remaining nodes report when they return; see `oxbow admin recovery-report`.");
    output.printResult(String.join("\n", lines), report);
  }

  private static String formatNames(JsonNode names) {
    return names.isEmpty()
        ? ""
        : names
            .valueStream()
            .limit(MAX_PRINTED_NAMES)
            .map(JsonNode::asText)
            .collect(
                Collectors.joining(", ", " (", names.size() > MAX_PRINTED_NAMES ? ", ...)" : ")"));
  }
}
