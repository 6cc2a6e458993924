package io.oxbow.cli.bench;

import io.oxbow.bench.commit.LoadedStore;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.cli.CommandException;
import io.oxbow.fleet.GroupFounder;
import io.oxbow.fleet.NodeDirectory;
import io.oxbow.server.config.Topology;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "store",
    description =
        "Builds the store of `bench commit --workload warehouse`, and founds a member from it.")
final class StoreCommand extends ReportCommand {
  @Option(
      names = "--sites",
      paramLabel = "N",
      required = true,
      description = "All sites, the live ones included.")
  int siteCount;

  @Mixin LoadedStoreOptions storeOptions = new LoadedStoreOptions();

  @ArgGroup(exclusive = false)
  @Nullable Member member;

  /** Members that are founded from equal stores form one group, and copy nothing to each other. */
  static final class Member {
    @Option(names = "--topology", paramLabel = "FILE", required = true, description = "The fleet.")
    Path topologyFile = Path.of("");

    @Option(
        names = "--data",
        paramLabel = "DIR",
        required = true,
        description = "The machine's data directory.")
    Path machineDirectory = Path.of("");

    @Option(
        names = "--node",
        paramLabel = "NAME",
        required = true,
        description = "The commit node of this machine.")
    String nodeName = "";
  }

  @Override
  BenchmarkReport createReport() throws IOException {
    Path directory = storeOptions.directory;
    if (directory == null) {
      throw new CommandException("name the directory with --store");
    }
    LoadedStore store;
    try {
      store = new LoadedStore(storeOptions.createShape(/* isWarehouse= */ true, 0, siteCount));
    } catch (IllegalArgumentException e) {
      throw new CommandException(String.valueOf(e.getMessage()), e);
    }
    long startNanos = System.nanoTime();
    Path backup = store.prepareBackup(directory);
    BenchmarkReport report = new BenchmarkReport("store");
    report.putField("backup", backup.toString());
    report.putField("loaded_records", store.getRecordCount());
    report.putField("load_seconds", (System.nanoTime() - startNanos) / 1e9);
    if (member != null) {
      Topology topology = Topology.read(member.topologyFile);
      if (!topology.getNode(member.nodeName).isCommitNode()) {
        throw new CommandException(member.nodeName + " is not a commit node");
      }
      GroupFounder.createMember(
          topology,
          new NodeDirectory(member.machineDirectory, member.nodeName).getDataDirectory(),
          store.getHistoryId(),
          backup);
    }
    return report;
  }
}
