package io.oxbow.cli.admin;

import io.oxbow.cli.CommandException;
import io.oxbow.cli.Output;
import io.oxbow.commit.Backups;
import io.oxbow.commit.archive.ArchiveReplay;
import io.oxbow.commit.restore.GroupRestore;
import io.oxbow.commit.restore.ReplaySummary;
import io.oxbow.commit.restore.RestoreReport;
import io.oxbow.commit.restore.RestoreSources;
import io.oxbow.commit.restore.SourceSummary;
import io.oxbow.engine.catalog.Histories;
import io.oxbow.fleet.GroupFounder;
import io.oxbow.fleet.NodeDirectory;
import io.oxbow.fleet.load.OfflineLoader;
import io.oxbow.server.RestoreTasks;
import io.oxbow.server.config.Topology;
import io.oxbow.storage.Disk;
import io.oxbow.storage.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code oxbow admin restore}. */
@Command(
    name = "restore",
    description = "Rebuilds a lost commit group on one member, from a backup and the witnesses.")
final class RestoreCommand implements Callable<Integer> {
  @Parameters(paramLabel = "BACKUP", description = "A scheduled backup, or one of `admin backup`.")
  private Path backupDirectory;

  @Option(
      names = "--accept-gap",
      description = "Restores even without two witnesses, although commits may then be lost.")
  private boolean acceptsGap;

  @Option(
      names = "--archive",
      paramLabel = "DIR",
      description =
          "The archive of the write log. Default: the node's write_log.archive_directory.")
  private @Nullable Path archiveDirectory;

  @Option(
      names = "--archive-end",
      paramLabel = "CSN",
      description = "The last commit to take from an archive that is damaged after it.")
  private long archiveEndCsn;

  @Option(
      names = "--generation",
      paramLabel = "N",
      description =
          "Lets --accept-gap start without a majority of the sites. N must exceed every earlier restore's generation, or CSNs repeat.")
  private int generation;

  @Option(
      names = "--wait-seconds",
      paramLabel = "N",
      description = "How long to wait for the positions of most sites. Default: ${DEFAULT-VALUE}.")
  private int siteWaitSeconds = 15;

  @Mixin private GroupCommands.Founder founder;
  @Mixin private MemberIdentity identity;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkOptions();
    Topology topology = founder.readTopology();
    if (topology.listWitnesses().isEmpty() && !acceptsGap) {
      throw new CommandException(
          "the topology has no witnesses, so commits after the backup may be lost; to restore"
              + " anyway, pass --accept-gap");
    }
    NodeDirectory node = founder.getNodeDirectory();
    Path dataDirectory =
        Backups.holdsIncompleteRestore(node.getDataDirectory())
            ? node.getDataDirectory()
            : founder.getEmptyDataDirectory("stop the node and move the directory away first");
    // Even a failure to listen leaves files, which must not refuse the next attempt.
    try (Disk disk = LocalDisk.open(dataDirectory)) {
      Backups.markRestoreIncomplete(disk);
    }
    output.redirectLog();
    printReport(
        topology.listWitnesses().isEmpty()
            ? GroupFounder.restoreMember(
                topology,
                dataDirectory,
                new RestoreSources(
                    backupDirectory.toAbsolutePath(),
                    topology.backupDirectory(),
                    createArchiveReplay(),
                    identity.getArchiveDirectory(node)),
                generation)
            : RestoreTasks.restoreGroup(
                identity.createConfiguration(founder.getTopologyFile(), node, dataDirectory),
                new GroupRestore.Request(
                    backupDirectory.toAbsolutePath(),
                    createArchiveReplay(),
                    acceptsGap,
                    generation,
                    siteWaitSeconds * 1000L)));
    return ExitCode.OK;
  }

  private void checkOptions() {
    checkDirectory(backupDirectory);
    if (OfflineLoader.isLoadedBackup(backupDirectory)) {
      throw new CommandException(
          backupDirectory
              + " is the output of `oxbow import --bulk`, not a backup of the fleet; restore one that the fleet has taken");
    }
    if (archiveDirectory == null && archiveEndCsn > 0) {
      String configured = identity.getArchiveDirectory(founder.getNodeDirectory());
      archiveDirectory = configured.isEmpty() ? null : Path.of(configured);
    }
    checkDirectory(archiveDirectory);
    if (generation < 0 || generation > Histories.MAX_GENERATION) {
      throw new CommandException(
          "--generation is " + generation + ", expected 1 to " + Histories.MAX_GENERATION);
    }
    if (archiveEndCsn < 0 || (archiveEndCsn > 0 && archiveDirectory == null)) {
      throw new CommandException("--archive-end needs --archive, and a CSN of at least 1");
    }
    if (siteWaitSeconds < 0) {
      throw new CommandException("--wait-seconds is " + siteWaitSeconds + ", expected 0 or more");
    }
  }

  private @Nullable ArchiveReplay createArchiveReplay() {
    return archiveDirectory == null ? null : new ArchiveReplay(archiveDirectory, archiveEndCsn);
  }

  static void checkDirectory(@Nullable Path directory) {
    if (directory != null && !Files.isDirectory(directory)) {
      throw new CommandException(directory + " is not a directory");
    }
  }

  private void printReport(RestoreReport report) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("history_id", HexFormat.of().toHexDigits(report.historyId()));
    fields.put("fork_csn", report.forkCsn());
    if (report.isExact()) {
      fields.put("exact_through_csn", report.forkCsn());
    }
    fields.put("gap", report.hasGap());
    fields.put("gap_reasons", report.gapReasons());
    fields.put("unchecked_replica_sets", report.uncheckedSets());
    fields.put("unused_witnesses", report.unusedWitnesses());
    output.printResult(
        String.join(
            "\n",
            "Restored %s to CSN %d. %s"
                .formatted(
                    founder.getNodeName(),
                    report.forkCsn(),
                    describeReplay(report.replay(), fields)),
            describeOutcome(report) + describeSources(report.sources(), fields),
            "Start it, and the other commit nodes with empty data directories."
                + (report.hasGap()
                    ? " Then read `oxbow admin gap-report`, repeat the lost catalog changes, and"
                        + " run `oxbow admin confirm-gap`."
                    : "")),
        fields);
  }

  private static String describeOutcome(RestoreReport report) {
    if (report.hasGap()) {
      return "Later commits may be lost: " + String.join("; ", report.gapReasons()) + ".";
    }
    String outcome =
        report.isExact()
            ? "The restore is exact through that CSN, and no site that answered has a later one."
            : "Too few sites answered to rule out commits that the group made without witnesses.";
    if (!report.uncheckedSets().isEmpty()) {
      outcome +=
          " The replica sets %s are checked when they connect.".formatted(report.uncheckedSets());
    }
    if (!report.unusedWitnesses().isEmpty()) {
      outcome +=
          " It lacks the log of %s, and so relies on the other two having their current disks."
              .formatted(report.unusedWitnesses().getFirst());
    }
    long lastEntryMillis = report.replay().lastEntryMillis();
    return ("%s\nThe log ends at %s. If the group ran on after that, cut off from its witnesses and"
            + " sites, repeat what headquarters accepted since, above all revocations.")
        .formatted(
            outcome, lastEntryMillis == 0 ? "the backup" : Instant.ofEpochMilli(lastEntryMillis));
  }

  /** Adds {@code sources} to {@code fields}, and returns a line for each part that is not empty. */
  static String describeSources(SourceSummary sources, Map<String, Object> fields) {
    fields.put("set_aside_generations", sources.setAsideGenerations());
    fields.put("omitted_commits", sources.omittedCommits());
    fields.put("unread_sources", sources.unreadSources());
    return formatLine(
            "Generations set aside, with their catalog changes", sources.setAsideGenerations())
        + formatLine("Not part of the restored history", sources.omittedCommits())
        + formatLine("Not read", sources.unreadSources());
  }

  private static String formatLine(String label, List<?> items) {
    return items.isEmpty()
        ? ""
        : items.stream()
            .map(String::valueOf)
            .collect(Collectors.joining("; ", "\n" + label + ": ", "."));
  }

  /** Adds {@code replay} to {@code fields}, and returns it as a sentence. */
  static String describeReplay(ReplaySummary replay, Map<String, Object> fields) {
    fields.put("replayed_csns", replay.csnCount());
    fields.put("replay_millis", replay.durationMillis());
    if (replay.lastEntryMillis() > 0) {
      fields.put("last_entry_at", Instant.ofEpochMilli(replay.lastEntryMillis()).toString());
    }
    fields.put("compared_digests", replay.digestCount());
    return "The witnesses supplied %d CSNs, which took %d ms; %d verdict digests matched."
        .formatted(replay.csnCount(), replay.durationMillis(), replay.digestCount());
  }
}
