package io.oxbow.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.ApiJson;
import io.oxbow.api.WriteReply;
import io.oxbow.cli.CommandException;
import io.oxbow.cli.Connection;
import io.oxbow.cli.Output;
import io.oxbow.client.ClientOptions;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.ProcedureCall;
import io.oxbow.commit.archive.ArchiveReplay;
import io.oxbow.commit.archive.UndoneCsns;
import io.oxbow.engine.Histories;
import io.oxbow.fleet.CatalogAdmin;
import io.oxbow.fleet.GroupFounder;
import io.oxbow.fleet.NodeDirectory;
import io.oxbow.server.config.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that create, change, back up and restore the commit group, or override a wait. */
final class GroupCommands {
  /** A backup or a new member's catch-up copies the whole store. */
  private static final Duration COPY_TIMEOUT = Duration.ofHours(24);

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

    Topology readTopology() {
      Topology topology = Topology.read(topologyFile);
      if (!topology.getNode(nodeName).isCommitNode()) {
        throw new CommandException(nodeName + " is not a commit node");
      }
      return topology;
    }

    Path getEmptyDataDirectory(String adviceIfNotEmpty) throws IOException {
      Path directory = new NodeDirectory(machineDirectory, nodeName).getDataDirectory();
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
    @Mixin private Founder founder;
    @Mixin private Output output;

    @Override
    public Integer call() throws IOException {
      long historyId = GroupFounder.generateHistoryId();
      GroupFounder.createMember(
          founder.readTopology(),
          founder.getEmptyDataDirectory(
              "a fleet needs create-group only once, and never to repair a member. Only if `admin"
                  + " status` shows the phase awaiting_group on every commit node, stop this"
                  + " node, move the directory away and repeat the command"),
          historyId);
      output.printResult(
          "Created the commit group on %s. It starts once all other commit nodes run with empty"
                  .formatted(founder.nodeName)
              + " data directories. If they already form a group, this node joins that one.",
          Map.of("history_id", HexFormat.of().toHexDigits(historyId)));
      return ExitCode.OK;
    }
  }

  @Command(
      name = "restore",
      description = "Founds a new history from a backup, on one member. All members are stopped.")
  static final class Restore implements Callable<Integer> {
    @Parameters(paramLabel = "BACKUP", description = "The directory that `backup` wrote.")
    private Path backupDirectory;

    @Option(
        names = "--generation",
        paramLabel = "N",
        description =
            "Starts without a majority of the sites. N must exceed every earlier restore's generation, or CSNs repeat.")
    private int generation;

    @Option(
        names = "--archive",
        paramLabel = "DIR",
        description = "Also replays the commits after the backup from write_log.archive_directory.")
    private @Nullable Path archiveDirectory;

    @Option(
        names = "--to-csn",
        paramLabel = "CSN",
        description = "The last commit to replay. Default: the end of the archive.")
    private @Nullable Long toCsn;

    @Option(
        names = "--undo",
        split = ",",
        paramLabel = "CSN[-CSN]",
        description =
            "Rejects these archived writes as `undone`. `recover` then runs all later writes again.")
    private List<String> undoneRanges = List.of();

    @Mixin private Founder founder;
    @Mixin private Output output;

    @Override
    public Integer call() throws IOException {
      if (!Files.isDirectory(backupDirectory)) {
        throw new CommandException(backupDirectory + " is not a directory");
      }
      if (generation < 0 || generation > Histories.MAX_GENERATION) {
        throw new CommandException(
            "--generation is " + generation + ", expected 1 to " + Histories.MAX_GENERATION);
      }
      if (archiveDirectory != null && !Files.isDirectory(archiveDirectory)) {
        throw new CommandException(archiveDirectory + " is not a directory");
      }
      if (toCsn != null && (archiveDirectory == null || toCsn < 1)) {
        throw new CommandException("--to-csn needs --archive, and a CSN of at least 1");
      }
      if (!undoneRanges.isEmpty() && (archiveDirectory == null || toCsn != null)) {
        throw new CommandException("--undo needs --archive, and excludes --to-csn");
      }
      ArchiveReplay replay = archiveDirectory == null ? null : createReplay(archiveDirectory);
      var restore =
          GroupFounder.restoreMember(
              founder.readTopology(),
              founder.getEmptyDataDirectory("stop the node and move the directory away first"),
              backupDirectory.toAbsolutePath(),
              replay,
              generation);
      String history = HexFormat.of().toHexDigits(restore.historyId());
      output.printResult(
          """
          Restored %s to CSN %d. Start it, and the other commit nodes with empty data directories.
          %s, and then let the sites follow:
            oxbow admin %s %s\
          """
              // A recovery would bring back the writes that --to-csn is meant to drop.
              .formatted(
                  founder.nodeName,
                  restore.forkCsn(),
                  undoneRanges.isEmpty()
                      ? "Repeat the catalog changes made since the backup"
                      : "Repeat only the catalog changes that the archive lacks",
                  toCsn == null ? "recover" : "authorize-history",
                  history),
          Map.of("history_id", history, "fork_csn", restore.forkCsn()));
      return ExitCode.OK;
    }

    private ArchiveReplay createReplay(Path directory) {
      if (undoneRanges.isEmpty()) {
        return new ArchiveReplay(directory, toCsn == null ? 0 : toCsn);
      }
      try {
        return ArchiveReplay.createUndo(directory, UndoneCsns.parse(undoneRanges));
      } catch (IllegalArgumentException e) {
        throw new CommandException("--undo: " + e.getMessage(), e);
      }
    }
  }

  @Command(
      name = "authorize-history",
      description =
          "Lets the sites follow a restored history without `recover`, and so give up its lost writes.")
  static final class AuthorizeHistory implements Runnable {
    @Parameters(paramLabel = "HISTORY_ID", description = "The id that `restore` printed.")
    private String historyId;

    @Mixin private Connection connection;
    @Mixin private Output output;

    @Override
    public void run() {
      WriteReply verdict =
          new CatalogAdmin(connection.createClient())
              .commitCalls(
                  List.of(ProcedureCall.of("authorize_history", Map.of("history_id", historyId))))
              .getFirst();
      output.printResult(
          "Authorized at CSN " + verdict.csn() + ". Each site follows when its link is up.",
          ApiJson.MAPPER.valueToTree(verdict));
    }
  }

  @Command(name = "backup", description = "Has a running commit node write a consistent backup.")
  static final class Backup implements Runnable {
    @Parameters(paramLabel = "DIRECTORY", description = "A new directory on that node's machine.")
    private Path directory;

    @Option(
        names = "--base",
        paramLabel = "DIR",
        description =
            "An earlier backup on the same file system. Unchanged files become hard links to it.")
    private @Nullable Path baseDirectory;

    @Mixin private Connection connection;
    @Mixin private Output output;

    @Override
    public void run() {
      String target = directory.toAbsolutePath().toString();
      runCommand(
          connection.createSingleNodeOptions(),
          "backup",
          baseDirectory == null
              ? Map.of("directory", target)
              : Map.of("directory", target, "base", baseDirectory.toAbsolutePath().toString()),
          output);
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

  private static void runCommand(
      ClientOptions options, String command, Map<String, ?> arguments, Output output) {
    // The short timeout reports a node that is down; the command itself may take hours.
    new OxbowClient(options).getStatus();
    JsonNode result =
        new OxbowClient(options.setRequestTimeout(COPY_TIMEOUT))
            .runAdminCommand(command, arguments);
    String outcome =
        result.path("changed").asBoolean(true) ? " is done" : " has nothing left to do";
    output.printResult(command + outcome + (result.isEmpty() ? "." : ": " + result), result);
  }
}
