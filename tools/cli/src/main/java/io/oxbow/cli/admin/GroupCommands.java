package io.oxbow.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.cli.CommandException;
import io.oxbow.cli.Connection;
import io.oxbow.cli.Output;
import io.oxbow.client.ClientOptions;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.OxbowException;
import io.oxbow.commit.Backups;
import io.oxbow.fleet.GroupFounder;
import io.oxbow.fleet.NodeDirectory;
import io.oxbow.server.config.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that create and change the commit group, or override a node's wait at its start. */
final class GroupCommands {
  /** A backup or a new member's catch-up copies the whole store. */
  private static final Duration COPY_TIMEOUT = Duration.ofHours(24);

  private static final long PROGRESS_SECONDS = 10;

  private GroupCommands() {}

  /** The stopped member that starts a history. All the others join it with empty directories. */
  static final class Founder {
    @Option(names = "--topology", required = true, paramLabel = "FILE", description = "The fleet.")
    private Path topologyFile;

    @Option(
        names = "--data",
        required = true,
        paramLabel = "DIR",
        description = "The machine's data directory, or a local cluster's directory.")
    private Path machineDirectory;

    @Option(
        names = "--node",
        required = true,
        paramLabel = "NAME",
        description = "One commit node.")
    private String nodeName;

    String getNodeName() {
      return nodeName;
    }

    Path getTopologyFile() {
      return topologyFile;
    }

    NodeDirectory getNodeDirectory() {
      return new NodeDirectory(machineDirectory, nodeName);
    }

    Topology readTopology() {
      Topology topology = Topology.read(topologyFile);
      if (!topology.getNode(nodeName).isCommitNode()) {
        throw new CommandException(nodeName + " is not a commit node");
      }
      return topology;
    }

    Path getDataDirectory() {
      return getNodeDirectory().getDataDirectory();
    }

    Path getEmptyDataDirectory(String adviceIfNotEmpty) throws IOException {
      Path directory = getDataDirectory();
      if (Files.exists(directory)) {
        try (Stream<Path> entries = Files.list(directory)) {
          if (entries.findAny().isPresent()) {
            throw new CommandException(directory + " is not empty; " + adviceIfNotEmpty);
          }
        }
      }
      return directory;
    }
  }

  @Command(
      name = "create-group",
      description = "Founds the commit group. Run it once, for one member, before its first start.")
  static final class CreateGroup implements Callable<Integer> {
    @Option(
        names = "--from",
        paramLabel = "BACKUP",
        description = "The output of `oxbow import --bulk`.")
    private @Nullable Path loadedBackup;

    @Mixin private Founder founder;
    @Mixin private Output output;

    @Override
    public Integer call() throws IOException {
      long historyId = GroupFounder.generateHistoryId();
      Topology topology = founder.readTopology();
      if (loadedBackup != null) {
        output.redirectLog();
      }
      GroupFounder.createMember(
          topology,
          loadedBackup != null && Backups.holdsIncompleteRestore(founder.getDataDirectory())
              ? founder.getDataDirectory()
              : founder.getEmptyDataDirectory(
                  "a fleet needs create-group only once, and never to repair a member. Only if `admin"
                      + " status` shows the phase awaiting_group on every commit node, stop this"
                      + " node, move the directory away and repeat the command"),
          historyId,
          loadedBackup);
      output.printResult(
          "Created the commit group on %s. It starts once all other commit nodes run with empty"
                  .formatted(founder.nodeName)
              + " data directories. If they already form a group, this node joins that one."
              + (topology.listWitnesses().isEmpty()
                  ? " The topology has no witnesses, so losing the commit nodes' disks loses writes."
                  : " It founds the witnesses, whose data directories must be empty too."),
          Map.of("history_id", HexFormat.of().toHexDigits(historyId)));
      return ExitCode.OK;
    }
  }

  @Command(name = "replace-member", description = "Replaces a commit node by one of another name.")
  static final class ReplaceMember implements Runnable {
    @Parameters(index = "0", paramLabel = "OLD", description = "The member to remove.")
    private String oldName;

    @Parameters(index = "1", paramLabel = "NEW", description = "A running node with an empty disk.")
    private String newName;

    @Mixin private Connection connection;
    @Mixin private Output output;

    @Override
    public void run() {
      runCommand(
          connection.createLeaderOptions(),
          "replace-member",
          Map.of("old", oldName, "new", newName),
          output);
    }
  }

  @Command(
      name = "override-restart-rule",
      description = "Lets a restarted member vote although fewer than four members are up.")
  static final class OverrideRestartRule implements Runnable {
    @Option(
        names = "--disk-is-current",
        required = true,
        description =
            "Confirms that its disk is neither old nor empty; otherwise commits are lost.")
    private boolean confirmed;

    @Mixin private Connection connection;
    @Mixin private Output output;

    @Override
    public void run() {
      if (!confirmed) {
        throw new CommandException("the override needs --disk-is-current");
      }
      runCommand(connection.createSingleNodeOptions(), "override-restart-rule", Map.of(), output);
    }
  }

  @Command(
      name = "found-witnesses",
      description =
          "Lets empty witnesses count again, after two or all three have lost their disks.")
  static final class FoundWitnesses implements Runnable {
    @Mixin private Connection connection;
    @Mixin private Output output;

    @Override
    public void run() {
      runCommand(connection.createLeaderOptions(), "found-witnesses", Map.of(), output);
    }
  }

  @Command(
      name = "suspend-protection",
      description = {
        "Lets the group give verdicts while two witnesses are down, until they have caught up.",
        "Losing the commit disks meanwhile loses those verdicts. First make sure that no restore"
            + " has replaced this group."
      })
  static final class SuspendProtection implements Runnable {
    @Mixin private Connection connection;
    @Mixin private Output output;

    @Override
    public void run() {
      runCommand(connection.createLeaderOptions(), "suspend-protection", Map.of(), output);
    }
  }

  @Command(
      name = "override-peer-wait",
      description = "Lets a site node that started with an empty disk serve without its peers.")
  static final class OverridePeerWait implements Runnable {
    @Mixin private Connection connection;
    @Mixin private Output output;

    @Override
    public void run() {
      runCommand(connection.createSingleNodeOptions(), "override-peer-wait", Map.of(), output);
    }
  }

  /** Runs one of a node's admin commands, and prints its result. */
  static void runCommand(
      ClientOptions options, String command, Map<String, ?> arguments, Output output) {
    OxbowClient client = new OxbowClient(options);
    // The short timeout reports a node that is silent; the command itself may take hours.
    client.getStatus();
    JsonNode result;
    try (ScheduledExecutorService poller = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          poller.scheduleWithFixedDelay(
              () -> printOperations(client, output),
              PROGRESS_SECONDS,
              PROGRESS_SECONDS,
              TimeUnit.SECONDS);
      result = client.runAdminCommand(command, arguments, COPY_TIMEOUT);
    }
    String outcome =
        result.path("changed").asBoolean(true) ? " is done" : " has nothing left to do";
    output.printResult(command + outcome + (result.isEmpty() ? "." : ": " + result), result);
  }

  private static void printOperations(OxbowClient client, Output output) {
    try {
      for (JsonNode operation : client.getStatus().details().path("operations")) {
        output.printProgress(operation.path("summary").asText());
      }
    } catch (OxbowException e) {
      output.printProgress("The progress is unknown: " + e.getMessage());
    }
  }
}
