package io.oxbow.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.oxbow.cli.CommandException;
import io.oxbow.cli.Connection;
import io.oxbow.cli.Output;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.OxbowException;
import io.oxbow.client.View;
import io.oxbow.engine.builtin.GapConfirmation;
import io.oxbow.engine.catalog.FeatureVersion;
import io.oxbow.fleet.CatalogAdmin;
import io.oxbow.fleet.KeyDirectory;
import io.oxbow.fleet.RevocationLog;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands for a restore that has lost commits. */
final class GapCommands {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** Covers the wait of a late node for its peers, and a short resubmission. */
  private static final long MIN_PROGRESS_SECONDS = 15;

  private static final int MAX_PRINTED_NAMES = 12;

  private GapCommands() {}

  @Command(
      name = "confirm-gap",
      description =
          "Lets forked sites resubmit what a restore lost, and then follow. Repeat the lost catalog changes first.")
  static final class Confirm implements Callable<Integer> {
    @Option(
        names = "--wait-seconds",
        paramLabel = "N",
        defaultValue = "120",
        description =
            "How long to wait for unreachable site nodes, whose writes otherwise run after newer ones. Default: ${DEFAULT-VALUE}.")
    private long waitSeconds;

    @Option(
        names = "--ignore-catalog-changes",
        description =
            "Goes on although lost catalog changes, such as revocations, are not repeated.")
    private boolean ignoresCatalogChanges;

    @Mixin private KeysOption keysOption;
    @Mixin private Connection connection;
    @Mixin private Output output;

    @Override
    public Integer call() throws InterruptedException, IOException {
      OxbowClient client = connection.createClient();
      KeyDirectory keys = keysOption.findKeys(connection);
      // The commit group knows only the changes that the sites have seen.
      if (keys != null && !ignoresCatalogChanges) {
        JsonNode status = readStatus(client, keys);
        if (!listBlockingChanges(status).isEmpty()) {
          throw createBlockedException(status);
        }
      }
      confirmGap(client);
      String printedLine = "";
      long startNanos = System.nanoTime();
      while (true) {
        Thread.sleep(POLL_INTERVAL);
        String line;
        try {
          JsonNode status = client.runAdminCommand("gap-status", Map.of());
          long elapsedSeconds = Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();
          if (!status.path("serves_sites").asBoolean()
              && !status.path("unrelated_nodes").isEmpty()) {
            throw new CommandException(
                "some nodes"
                    + formatNames(status.path("unrelated_nodes"))
                    + " already follow this generation or a later one; restore again with a higher --generation");
          } else if (!listBlockingChanges(status).isEmpty()) {
            handleBlockingChanges(client, status);
          } else if (status.path("serves_sites").asBoolean()
              && (isSettled(status)
                  || elapsedSeconds >= Math.max(waitSeconds, MIN_PROGRESS_SECONDS))) {
            printReport(client, keys, output);
            return ExitCode.OK;
          }
          line = describeProgress(status);
        } catch (OxbowException e) {
          line = "The resubmission continues, but its progress is unknown: " + e.getMessage();
        }
        if (!line.equals(printedLine)) {
          output.printProgress(line);
          printedLine = line;
        }
      }
    }

    /** Without a wait, the sites are served before the leader has heard from any node. */
    private boolean isSettled(JsonNode status) {
      return status.path("forked_nodes").isEmpty()
          && (waitSeconds > 0 || status.path("missing_nodes").isEmpty());
    }

    /** A confirmation ignores only the changes that the nodes had reported before it. */
    private void handleBlockingChanges(OxbowClient client, JsonNode status) {
      if (!ignoresCatalogChanges) {
        throw createBlockedException(status);
      }
      confirmGap(client);
    }

    private void confirmGap(OxbowClient client) {
      var _ =
          new CatalogAdmin(client)
              .commitCall(
                  GapConfirmation.PROCEDURE,
                  Map.of(
                      "wait_seconds",
                      waitSeconds,
                      "ignore_catalog_changes",
                      ignoresCatalogChanges));
    }
  }

  @Command(
      name = "gap-report",
      description = "Lists what restores have lost: catalog changes, writes and verdicts.")
  static final class Report implements Callable<Integer> {
    @Mixin private KeysOption keysOption;
    @Mixin private Connection connection;
    @Mixin private Output output;

    @Override
    public Integer call() throws IOException {
      printReport(connection.createClient(), keysOption.findKeys(connection), output);
      return ExitCode.OK;
    }
  }

  /** Returns the group's status, with the lost revocations that only {@code keys} knows. */
  private static ObjectNode readStatus(OxbowClient client, @Nullable KeyDirectory keys)
      throws IOException {
    ObjectNode status = (ObjectNode) client.runAdminCommand("gap-status", Map.of());
    List<RevocationLog.Entry> entries =
        keys == null ? List.of() : keys.getRevocationLog().readEntries();
    if (!entries.isEmpty()) {
      LoggedRevocations.addLostChanges(
          status.withArrayProperty("catalog_changes"),
          entries,
          new CatalogAdmin(client).readCatalog(View.LATEST));
    }
    return status;
  }

  private static CommandException createBlockedException(JsonNode status) {
    return new CommandException(
        "the sites resubmit only once these lost catalog changes are repeated, or with"
            + " --ignore-catalog-changes:\n  "
            + String.join("\n  ", listBlockingChanges(status)));
  }

  private static List<String> listBlockingChanges(JsonNode status) {
    return status
        .path("catalog_changes")
        .valueStream()
        .filter(change -> change.path("blocking").asBoolean())
        .map(GapCommands::describeChange)
        .toList();
  }

  private static String describeChange(JsonNode change) {
    String advice =
        switch (change.path("status").asText()) {
          case "repeated" -> "has been repeated";
          case "different" -> "was registered again with another definition";
          case "repeat_afterwards" -> "is to be repeated once its nodes have resubmitted";
          default ->
              change.path("key").asText().equals(FeatureVersion.KEY)
                  ? "has not been repeated; run `oxbow admin upgrade finalize` before the others"
                  : "has not been repeated";
        };
    return (change.path("is_deletion").asBoolean()
            ? "the deletion of _system/%s by CSN %d %s"
            : "catalog change _system/%s of CSN %d %s")
        .formatted(change.path("key").asText(), change.path("csn").asLong(), advice);
  }

  private static String describeProgress(JsonNode status) {
    return "%d site nodes have resubmitted; %d neither have nor follow the history%s"
        .formatted(
            status.path("resubmitted_nodes").size(),
            status.path("missing_nodes").size(),
            formatNames(status.path("missing_nodes")));
  }

  private static String describeWrite(JsonNode write) {
    return "%s: %s/%s #%d at %s, %s; was %s, is %s"
        .formatted(
            write.path("kind").asText(),
            write.path("principal").asText(),
            write.path("session").asText(),
            write.path("sequence").asLong(),
            write.path("replica_set").asText(),
            write.path("procedure").asText("procedure unknown"),
            write.path("previous").path("outcome").asText("unknown"),
            write.path("current").path("outcome").asText("without a verdict"));
  }

  private static void printReport(OxbowClient client, @Nullable KeyDirectory keys, Output output)
      throws IOException {
    ObjectNode report = readStatus(client, keys);
    ArrayNode writes = report.putArray("writes");
    String after = "";
    do {
      JsonNode page = client.runAdminCommand("gap-writes", Map.of("after", after));
      page.path("writes").forEach(writes::add);
      after = page.path("next").asText("");
    } while (!after.isEmpty());
    Map<String, Long> countsByKind =
        writes
            .valueStream()
            .collect(
                Collectors.groupingBy(write -> write.path("kind").asText(), Collectors.counting()));
    report
        .put("changed_verdicts", countsByKind.getOrDefault("verdict_changed", 0L))
        .put("lost_writes", countsByKind.getOrDefault("write_lost", 0L))
        .put("unknown_verdicts", countsByKind.getOrDefault("unknown", 0L))
        .put("lost_details", countsByKind.getOrDefault("details_lost", 0L));
    List<String> lines = new ArrayList<>();
    writes.forEach(write -> lines.add(describeWrite(write)));
    report.path("catalog_changes").forEach(change -> lines.add(describeChange(change)));
    for (JsonNode range : report.path("lost_csns")) {
      lines.add(
          "Any commits from CSN %d to %d were lost. No site resubmits headquarters' own writes among them."
              .formatted(range.path(0).asLong(), range.path(1).asLong()));
    }
    if (!report.path("lost_csns").isEmpty()) {
      lines.add(
          keys == null
              ? "A lost catalog change is listed only if a site had seen it. Pass --keys to check your revocations too."
              : "A lost catalog change is listed only if a site had seen it, or if it is a revocation that was made with this key directory.");
    }
    lines.add(describeProgress(report) + ".");
    lines.add(
        "Writes: %d with a changed verdict, %d lost, %d with an unknown former verdict, %d rejected without details."
            .formatted(
                report.path("changed_verdicts").asLong(),
                report.path("lost_writes").asLong(),
                report.path("unknown_verdicts").asLong(),
                report.path("lost_details").asLong()));
    addNodes(lines, report, "incomplete_nodes", "no longer hold all of their writes");
    addNodes(lines, report, "outdated_nodes", "keep their state until they are upgraded");
    addNodes(lines, report, "unrelated_nodes", "follow a later restore than this group's");
    addNodes(lines, report, "unconfirmed_nodes", "wait for `oxbow admin confirm-gap`");
    boolean isComplete =
        report.path("serves_sites").asBoolean()
            && report.path("missing_nodes").isEmpty()
            && report.path("forked_nodes").isEmpty();
    if (isComplete) {
      lines.add("No node is missing.");
    } else if (report.path("serves_sites").asBoolean()) {
      lines.add("The other nodes resubmit when they return; see `oxbow admin gap-report`.");
    }
    output.printResult(String.join("\n", lines), report);
  }

  private static void addNodes(List<String> lines, JsonNode report, String field, String text) {
    if (!report.path(field).isEmpty()) {
      lines.add("Some nodes" + formatNames(report.path(field)) + " " + text + ".");
    }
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
