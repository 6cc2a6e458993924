package io.oxbow.bench.commit;

import io.oxbow.bench.load.LoadException;
import io.oxbow.bench.load.ProgressLog;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.bench.scenario.DirectoryTrees;
import io.oxbow.client.OxbowClient;
import io.oxbow.cluster.LocalCluster;
import io.oxbow.commit.Backups;
import io.oxbow.storage.Disk;
import io.oxbow.storage.LocalDisk;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import org.HdrHistogram.Recorder;

/**
 * Times a backup, a plain copy of its files, a restore and a member's rebuild in a local group,
 * under the live load. One thread uses it.
 */
final class TransferBenchmark {
  private static final Duration TIMEOUT = Duration.ofHours(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** Exists from the first chunk of a download until its installation. */
  private static final String INCOMING_DIRECTORY = "raft/checkpoint-incoming";

  private final CommitGroup group;
  private final LocalCluster cluster;
  private final BenchmarkReport report;
  private final Recorder liveLatencyMicros;
  private long sizeBytes;

  private interface Operation {
    void run() throws IOException, InterruptedException;
  }

  TransferBenchmark(CommitGroup group, BenchmarkReport report, Recorder liveLatencyMicros) {
    this.group = group;
    this.cluster = Objects.requireNonNull(group.localCluster());
    this.report = report;
    this.liveLatencyMicros = liveLatencyMicros;
  }

  void measureTransfers() throws IOException, InterruptedException {
    String leader = cluster.waitForLeader(TIMEOUT).name();
    Path backup = cluster.getDirectory().resolve("measured-backup").toAbsolutePath();
    Path copy = cluster.getDirectory().resolve("measured-copy");
    measureOperation("backup", () -> sizeBytes = takeBackup(leader, backup));
    report.putField("transfer_bytes", sizeBytes);
    measureOperation("plain_copy", () -> copyFiles(backup.resolve("files"), copy));
    DirectoryTrees.deleteTree(copy);
    try (Disk disk = LocalDisk.open(copy)) {
      measureOperation(
          "restore",
          () -> {
            var _ = Backups.installBackup(backup, disk);
          });
    }
    DirectoryTrees.deleteTree(copy);
    DirectoryTrees.deleteTree(backup);
    String member =
        group.listMemberNames().stream()
            .filter(name -> !name.equals(leader))
            .findFirst()
            .orElseThrow();
    cluster.kill(member);
    cluster.wipe(member);
    cluster.restart(member);
    waitForDownload(member, /* isRunning= */ true);
    measureOperation("rebuild", () -> waitForDownload(member, /* isRunning= */ false));
    cluster.waitUntilReady(member, TIMEOUT);
  }

  private void measureOperation(String name, Operation operation)
      throws IOException, InterruptedException {
    ProgressLog.printMessage("measuring the " + name);
    liveLatencyMicros.reset();
    long startNanos = System.nanoTime();
    operation.run();
    report.putField(name + "_mb_per_second", sizeBytes * 1e3 / (System.nanoTime() - startNanos));
    report.putField(
        name + "_verdict_p99_ms",
        liveLatencyMicros.getIntervalHistogram().getValueAtPercentile(99) / 1e3);
  }

  private long takeBackup(String member, Path directory) {
    return new OxbowClient(cluster.createClientOptions(member, group.adminToken()))
        .runAdminCommand("backup", Map.of("directory", directory.toString()), TIMEOUT)
        .required("copied_bytes")
        .asLong();
  }

  /** Syncs at the end, so that the kernel writes back while it copies. */
  private static void copyFiles(Path source, Path target) throws IOException {
    DirectoryTrees.copyTree(source, target);
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(target)) {
      for (Path path : paths) {
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.WRITE)) {
          file.force(false);
        }
      }
    }
  }

  private void waitForDownload(String member, boolean isRunning) throws InterruptedException {
    Path incoming = cluster.getNodes(member).getFirst().dataDirectory().resolve(INCOMING_DIRECTORY);
    long startNanos = System.nanoTime();
    while (Files.exists(incoming) != isRunning) {
      if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
        throw new LoadException(
            "%s did not fetch a checkpoint within %s".formatted(member, TIMEOUT));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
