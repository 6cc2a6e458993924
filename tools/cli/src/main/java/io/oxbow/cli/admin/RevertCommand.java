package io.oxbow.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.oxbow.api.StatusReply;
import io.oxbow.cli.CommandException;
import io.oxbow.cli.Connection;
import io.oxbow.cli.Output;
import io.oxbow.cli.TextTable;
import io.oxbow.client.ClientOptions;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.UnavailableException;
import java.io.Console;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code oxbow admin revert}. A commit node plans and commits it; this command shows both. */
@Command(name = "revert", description = "Takes committed writes back, while the fleet runs.")
final class RevertCommand implements Callable<Integer> {
  /** The replay of the commits since a backup can take hours. */
  private static final Duration EXECUTION_TIMEOUT = Duration.ofHours(24);

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_LISTED_RECORDS = 3;

  @Parameters(
      arity = "0..1",
      paramLabel = "CSNS",
      description = "CSNs and ranges, such as 9120,9200-9300.")
  private @Nullable String csns;

  @Option(names = "--after", paramLabel = "CSN", description = "Chooses every later write.")
  private @Nullable Long afterCsn;

  @Option(names = "--through", paramLabel = "CSN", description = "Chooses no later write.")
  private @Nullable Long throughCsn;

  @Option(
      names = "--backup",
      paramLabel = "BACKUP",
      description =
          "A backup from before the first write, on the commit node's machine. Default: the newest"
              + " such scheduled one.")
  private @Nullable Path backup;

  @Option(names = "--dry-run", description = "Only prints the plan.")
  private boolean isDryRun;

  @Option(names = "--yes", description = "Commits the plan without asking.")
  private boolean isConfirmed;

  @Option(
      names = "--wait",
      paramLabel = "TIME",
      description = "How long to wait for the sites' seals. Default: 30s.")
  private Duration sealTimeout = Duration.ofSeconds(30);

  @Mixin private Connection connection;
  @Mixin private Output output;

  @Override
  public Integer call() {
    if ((csns == null) == (afterCsn == null)) {
      throw new CommandException("name the writes either with CSNS or with --after CSN");
    }
    Map<String, Object> arguments = new HashMap<>();
    arguments.compute("csns", (_, _) -> csns);
    arguments.compute("after", (_, _) -> afterCsn);
    arguments.compute("through", (_, _) -> throughCsn);
    arguments.compute(
        "backup", (_, _) -> backup == null ? null : backup.toAbsolutePath().toString());
    OxbowClient member = connectToMember();
    ObjectNode total = null;
    JsonNode report;
    do {
      report = planAndApply(member, arguments);
      total = addReport(total, report);
      arguments.put("through", report.path("remaining_through_csn").asLong());
      // A plan starts from the committed state, so the newer plans must have committed.
    } while (report.has("remaining_through_csn")
        && !isDryRun
        && countWrites(report, "waiting") == 0);
    output.printResult(summarizeReport(total), total);
    boolean isComplete = countWrites(total, "waiting", "conflict", "refused") == 0;
    return isDryRun || isComplete ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private JsonNode planAndApply(OxbowClient member, Map<String, Object> arguments) {
    JsonNode plan = member.runAdminCommand("plan-revert", arguments, EXECUTION_TIMEOUT);
    if (plan.has("repeats_earlier_run")) {
      output.printProgress(
          "An earlier run with --after %d chose the writes through CSN %s. Later ones stay, unless you pass --through."
              .formatted(afterCsn, plan.path("through_csn")));
    }
    printWrites(plan, "ready", "conflict", "refused", "already_reverted");
    if (isDryRun) {
      return plan;
    }
    // Even a plan of conflicts is applied, since that ends their announcements.
    if (countWrites(plan, "ready") > 0) {
      confirmPlan(plan);
    }
    JsonNode report =
        member.runAdminCommand(
            "apply-revert",
            Map.of("plan_id", plan.path("plan_id").asText(), "wait_ms", sealTimeout.toMillis()),
            EXECUTION_TIMEOUT);
    if (countWrites(report, "waiting") > 0
        || countWrites(report, "conflict") > countWrites(plan, "conflict")) {
      output.printProgress("These writes were not reverted:");
      printWrites(report, "waiting", "conflict");
    }
    return report;
  }

  /** Prefers a follower, since the replay takes a processor. */
  private OxbowClient connectToMember() {
    ClientOptions chosen = null;
    for (ClientOptions options : connection.createOptionsForEachNode()) {
      try {
        StatusReply status = new OxbowClient(options.setRequestTimeout(PROBE_TIMEOUT)).getStatus();
        if (status.ready() && status.role().equals("commit")) {
          chosen = options;
          if (!status.leader()) {
            break;
          }
        }
      } catch (UnavailableException _) {
        // Another member may answer.
      }
    }
    if (chosen == null) {
      throw new CommandException("a revert needs a commit node, and none of those named is ready");
    }
    return new OxbowClient(chosen);
  }

  @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again without a terminal.
  private void confirmPlan(JsonNode plan) {
    if (isConfirmed) {
      return;
    }
    Console console = System.console();
    if (console == null || !console.isTerminal()) {
      throw new CommandException("the plan was not committed; pass --yes to commit it");
    }
    String answer = console.readLine("Revert %d writes? [y/N] ", countWrites(plan, "ready"));
    if (answer == null || !answer.strip().matches("(?i)y|yes")) {
      throw new CommandException("the plan was not committed");
    }
  }

  private void printWrites(JsonNode report, String... statuses) {
    TextTable table = new TextTable("CSN", "PROCEDURE", "SITE", "PRINCIPAL", "STATUS", "DETAIL");
    for (JsonNode write : report.path("writes")) {
      String status = write.path("status").asText();
      if (List.of(statuses).contains(status)) {
        table.addRow(
            write.path("csn").asLong(),
            write.path("procedure").asText(),
            write.path("site").asText(),
            write.path("principal").asText(),
            status,
            describeWrite(write));
      }
    }
    if (!report.path("writes").isEmpty()) {
      output.printLine(table);
    }
  }

  private static String describeWrite(JsonNode write) {
    JsonNode reason = write.path("reason");
    if (reason.isObject()) {
      JsonNode changed = reason.at("/details/records");
      return reason.path("message").asText()
          + (changed.size() > 1 ? ": " + formatRecords(changed, changed.size()) : "")
          + (write.has("changed_at_csn")
              ? " (last changed at CSN " + write.path("changed_at_csn") + ")"
              : "");
    }
    List<String> sets = new ArrayList<>();
    write.path("awaited_seals").forEach(set -> sets.add(set.asText()));
    String records = formatRecords(write.path("records"), MAX_LISTED_RECORDS);
    if (!sets.isEmpty()) {
      return records + ", after the seal of " + String.join(", ", sets);
    }
    return write.path("status").asText().equals("waiting")
        ? records + ", after a newer write that waits"
        : records;
  }

  private static String formatRecords(JsonNode records, int maxCount) {
    return records
            .valueStream()
            .limit(maxCount)
            .map(record -> record.path("partition").asText() + "/" + record.path("key").asText())
            .collect(Collectors.joining(", "))
        + (records.size() > maxCount ? " and " + (records.size() - maxCount) + " more" : "");
  }

  private static ObjectNode addReport(@Nullable ObjectNode total, JsonNode report) {
    if (total == null) {
      return report.<ObjectNode>deepCopy().without("plan_id");
    }
    total.withArrayProperty("writes").addAll(report.path("writes").valueStream().toList());
    for (Map.Entry<String, JsonNode> count : report.path("counts").properties()) {
      long sum = countWrites(total, count.getKey()) + count.getValue().asLong();
      total.withObjectProperty("counts").put(count.getKey(), sum);
    }
    total.remove("remaining_through_csn");
    if (report.has("remaining_through_csn")) {
      total.set("remaining_through_csn", report.get("remaining_through_csn"));
    }
    return total;
  }

  private String summarizeReport(JsonNode report) {
    StringBuilder text =
        new StringBuilder(
            isDryRun
                ? "Would revert %d writes".formatted(countWrites(report, "ready"))
                : "Reverted %d writes".formatted(countWrites(report, "reverted")));
    text.append(
        " through CSN %s. Already reverted: %d. Conflicts: %d. Refused: %d."
            .formatted(
                report.path("through_csn"),
                countWrites(report, "already_reverted"),
                countWrites(report, "conflict"),
                countWrites(report, "refused")));
    if (countWrites(report, "waiting") > 0) {
      text.append(
          " Waiting for a site: %d. Once it is connected, run the command again with --through %s."
              .formatted(countWrites(report, "waiting"), report.path("through_csn")));
    }
    if (isDryRun && report.has("remaining_through_csn")) {
      text.append(
          (" The plan is full. The writes through CSN %s are not listed, since their outcomes"
                  + " depend on it; a real run plans them next.")
              .formatted(report.path("remaining_through_csn")));
    }
    return text.toString();
  }

  private static long countWrites(JsonNode report, String... statuses) {
    return Stream.of(statuses).mapToLong(name -> report.path("counts").path(name).asLong()).sum();
  }
}
