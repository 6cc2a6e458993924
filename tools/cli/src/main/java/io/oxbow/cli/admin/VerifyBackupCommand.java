package io.oxbow.cli.admin;

import io.oxbow.cli.CommandException;
import io.oxbow.cli.Connection;
import io.oxbow.cli.Output;
import io.oxbow.commit.archive.ArchiveReplay;
import io.oxbow.commit.restore.BackupDrill;
import io.oxbow.fleet.NodeDirectory;
import io.oxbow.server.RestoreTasks;
import io.oxbow.server.config.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code oxbow admin verify-backup}. */
@Command(
    name = "verify-backup",
    description = "Rehearses a restore in a scratch directory, while the fleet keeps running.")
final class VerifyBackupCommand implements Callable<Integer> {
  @Parameters(paramLabel = "BACKUP", description = "A scheduled backup, or one of `admin backup`.")
  private Path backupDirectory;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description = "The machine's data directory, which has its node's settings.")
  private @Nullable Path machineDirectory;

  @Option(
      names = "--archive",
      paramLabel = "DIR",
      description =
          "The archive of the write log. Default: the node's write_log.archive_directory.")
  private @Nullable Path archiveDirectory;

  @Option(
      names = "--scratch",
      paramLabel = "DIR",
      description = "Has room for a copy of the backup. Default: the temporary directory.")
  private Path scratchParent = Path.of(System.getProperty("java.io.tmpdir"));

  @Mixin private Connection connection;
  @Mixin private MemberIdentity identity;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    RestoreCommand.checkDirectory(backupDirectory);
    RestoreCommand.checkDirectory(archiveDirectory);
    NodeDirectory node = selectNode();
    output.redirectLog();
    Path scratch = Files.createTempDirectory(scratchParent, "oxbow-drill-");
    BackupDrill.Report report;
    try {
      report =
          RestoreTasks.verifyBackup(
              identity.createConfiguration(connection.getTopologyFile(), node, scratch),
              backupDirectory.toAbsolutePath(),
              archiveDirectory == null ? null : new ArchiveReplay(archiveDirectory, 0));
    } finally {
      NodeDirectory.deleteRecursively(scratch);
    }
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("backup_csn", report.backupCsn());
    fields.put("end_csn", report.endCsn());
    output.printResult(
        "The backup at CSN %d is intact, and restores to CSN %d. %s%s"
            .formatted(
                report.backupCsn(),
                report.endCsn(),
                RestoreCommand.describeReplay(report.replay(), fields),
                RestoreCommand.describeSources(report.sources(), fields)),
        fields);
    return ExitCode.OK;
  }

  /** Prefers a commit node that has run on this machine. A local cluster has them all. */
  private NodeDirectory selectNode() {
    Path root =
        Objects.requireNonNullElse(
            machineDirectory, connection.getTopologyFile().toAbsolutePath().resolveSibling("."));
    List<NodeDirectory> nodes =
        connection.listTargetNodes().stream()
            .filter(Topology.Node::isCommitNode)
            .map(node -> new NodeDirectory(root, node.name()))
            .toList();
    if (nodes.isEmpty()) {
      throw new CommandException("--node must name a commit node, whose identity the drill uses");
    }
    return nodes.stream()
        .filter(node -> Files.exists(node.getConfigurationFile()))
        .findFirst()
        .orElse(nodes.getFirst());
  }
}
