package io.oxbow.cli.admin;

import io.oxbow.api.ApiJson;
import io.oxbow.api.WriteReply;
import io.oxbow.cli.CommandException;
import io.oxbow.cli.Connection;
import io.oxbow.cli.Output;
import io.oxbow.client.ProcedureCall;
import io.oxbow.commit.archive.ArchiveReplay;
import io.oxbow.commit.archive.UndoneCsns;
import io.oxbow.engine.Histories;
import io.oxbow.fleet.CatalogAdmin;
import io.oxbow.fleet.GroupFounder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that back up the commit group, and found a new history from a backup. */
final class BackupCommands {
  private BackupCommands() {}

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

    @Mixin private GroupCommands.Founder founder;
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
                  founder.getNodeName(),
                  restore.forkCsn(),
                  undoneRanges.isEmpty()
                      ? "Repeat the catalog changes made after that CSN"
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
      GroupCommands.runCommand(
          connection.createSingleNodeOptions(),
          "backup",
          baseDirectory == null
              ? Map.of("directory", target)
              : Map.of("directory", target, "base", baseDirectory.toAbsolutePath().toString()),
          output);
    }
  }
}
