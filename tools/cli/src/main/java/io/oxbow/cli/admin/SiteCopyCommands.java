package io.oxbow.cli.admin;

import io.oxbow.cli.CommandException;
import io.oxbow.cli.Output;
import io.oxbow.fleet.NodeDirectory;
import io.oxbow.fleet.SiteCopies;
import io.oxbow.replication.snapshot.SiteCopy;
import io.oxbow.server.config.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that bring a site its first copy on a disk, in place of over its uplink. */
final class SiteCopyCommands {
  private SiteCopyCommands() {}

  private static Map<String, Object> describeCopy(SiteCopy copy) {
    return Map.of(
        "replica_set", copy.replicaSet(),
        "csn", copy.csn(),
        "record_count", copy.recordCount(),
        "size_bytes", copy.sizeBytes());
  }

  @Command(
      name = "export-site-copy",
      description =
          "Writes a site's records from a backup to a directory that can be carried there.")
  static final class Export implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "BACKUP", description = "A recent backup of the fleet.")
    private Path backupDirectory;

    @Parameters(index = "1", paramLabel = "SITE", description = "The site.")
    private String siteName;

    @Parameters(index = "2", paramLabel = "DIRECTORY", description = "A new or empty directory.")
    private Path outputDirectory;

    @Mixin private Output output;

    @Override
    public Integer call() throws IOException {
      RestoreCommand.checkDirectory(backupDirectory);
      if (Files.exists(outputDirectory)) {
        RestoreCommand.checkDirectory(outputDirectory);
        try (Stream<Path> entries = Files.list(outputDirectory)) {
          if (entries.findAny().isPresent()) {
            throw new CommandException(outputDirectory + " is not empty");
          }
        }
      }
      output.redirectLog();
      SiteCopy copy = SiteCopies.exportSite(backupDirectory, siteName, outputDirectory);
      output.printResult(
          "Wrote %d records at CSN %d to %s. Run `oxbow admin install-site-copy` for each node of %s."
              .formatted(copy.recordCount(), copy.csn(), outputDirectory, siteName),
          describeCopy(copy));
      return ExitCode.OK;
    }
  }

  @Command(
      name = "install-site-copy",
      description = "Gives a site node the output of export-site-copy, before its first start.")
  static final class Install implements Callable<Integer> {
    @Parameters(paramLabel = "DIRECTORY", description = "The copy.")
    private Path copyDirectory;

    @Option(names = "--topology", required = true, paramLabel = "FILE", description = "The fleet.")
    private Path topologyFile;

    @Option(
        names = "--data",
        required = true,
        paramLabel = "DIR",
        description = "The machine's data directory, or a local cluster's directory.")
    private Path machineDirectory;

    @Option(names = "--node", required = true, paramLabel = "NAME", description = "A site node.")
    private String nodeName;

    @Mixin private Output output;

    @Override
    public Integer call() throws IOException {
      RestoreCommand.checkDirectory(copyDirectory);
      Topology topology = Topology.read(topologyFile);
      Topology.Node node = topology.getNode(nodeName);
      if (!node.isSiteNode()) {
        throw new CommandException(nodeName + " is not a site node");
      }
      output.redirectLog();
      SiteCopy copy =
          SiteCopies.stageCopy(
              copyDirectory,
              topology.getSite(node.site()).replicaSet(),
              new NodeDirectory(machineDirectory, nodeName).getDataDirectory());
      output.printResult(
          "%s has %d records at CSN %d, and fetches only the later changes when it starts."
              .formatted(nodeName, copy.recordCount(), copy.csn()),
          describeCopy(copy));
      return ExitCode.OK;
    }
  }
}
