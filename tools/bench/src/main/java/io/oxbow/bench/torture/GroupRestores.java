package io.oxbow.bench.torture;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.ApiJson;
import io.oxbow.bench.load.LoadException;
import io.oxbow.bench.load.ProgressLog;
import io.oxbow.bench.measure.WallClock;
import io.oxbow.client.ClientOptions;
import io.oxbow.client.OxbowClient;
import io.oxbow.cluster.ClusterNames;
import io.oxbow.cluster.ClusterNode;
import io.oxbow.cluster.LocalCluster;
import io.oxbow.commit.restore.GroupRestore;
import io.oxbow.commit.restore.RestoreReport;
import io.oxbow.fleet.Polling;
import io.oxbow.server.RestoreTasks;
import io.oxbow.server.config.NodeConfiguration;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Destroys all five commit directories while a site is cut off and a witness is down, and restores
 * them. The history records nothing of it, so whatever a restore changes is a violation. One thread
 * restores, and another may inject the witnesses' faults.
 */
public final class GroupRestores {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(2);

  private final LocalCluster cluster;
  private final List<String> sites;
  private final SplittableRandom random;
  private final Lock witnessLock = new ReentrantLock(/* fair= */ true);
  private final List<Path> backups = new ArrayList<>();
  private int restoreCount;

  /** {@code sites} are those that may be cut off. */
  public GroupRestores(LocalCluster cluster, List<String> sites, SplittableRandom random) {
    this.cluster = cluster;
    this.sites = sites;
    this.random = random;
  }

  /** A restore is exact only while the group has its witnesses, so their faults wait for it. */
  void runBetweenRestores(Runnable witnessFault) {
    witnessLock.lock();
    try {
      witnessFault.run();
    } finally {
      witnessLock.unlock();
    }
  }

  /** Restores from a new backup and from a random older one in turn. */
  public void restoreGroup() {
    witnessLock.lock();
    try {
      String site = sites.get(random.nextInt(sites.size()));
      List<ClusterNode> witnesses = cluster.getNodes(ClusterNames.WITNESSES);
      String witness = witnesses.get(random.nextInt(witnesses.size())).name();
      waitUntilProtected();
      cluster.cut(site);
      cluster.kill(witness);
      takeBackup();
      WallClock.sleepSeconds(random.nextDouble(1, 3));
      waitUntilProtected();
      cluster.kill(ClusterNames.HEADQUARTERS);
      cluster.wipe(ClusterNames.HEADQUARTERS);
      runRestore(
          restoreCount++ % 2 == 0
              ? backups.getLast()
              : backups.get(random.nextInt(backups.size() - 1)));
      cluster.restart(ClusterNames.HEADQUARTERS);
      cluster.waitUntilReady(ClusterNames.HEADQUARTERS, READY_TIMEOUT);
      cluster.heal(site);
      cluster.restart(witness);
      cluster.waitUntilReady(ClusterNames.WITNESSES, READY_TIMEOUT);
    } finally {
      witnessLock.unlock();
    }
  }

  private void waitUntilProtected() {
    if (!Polling.waitUntil(
        READY_TIMEOUT,
        () -> cluster.getNodes(ClusterNames.HEADQUARTERS).stream().allMatch(this::isProtected))) {
      throw new LoadException("the group is not protected after " + READY_TIMEOUT);
    }
  }

  private boolean isProtected(ClusterNode member) {
    ClientOptions options = cluster.createClientOptions(member.name(), cluster.getAdminToken());
    JsonNode protection =
        ApiJson.MAPPER.valueToTree(new OxbowClient(options).getStatus()).at("/details/protection");
    return protection.path("state").asText().equals("protected")
        && !protection.has("unprotected_after_csn");
  }

  private void takeBackup() {
    backups.add(cluster.getDirectory().resolve("backup-" + (backups.size() + 1)));
    var _ =
        cluster
            .createAdminClient()
            .runAdminCommand(
                "backup", Map.of("directory", backups.getLast().toString()), READY_TIMEOUT);
  }

  private void runRestore(Path backup) {
    List<ClusterNode> members = cluster.getNodes(ClusterNames.HEADQUARTERS);
    ClusterNode founder = members.get(random.nextInt(members.size()));
    try {
      RestoreReport report =
          RestoreTasks.restoreGroup(
              NodeConfiguration.read(founder.configurationFile()),
              new GroupRestore.Request(backup, null, /* acceptsGap= */ false, 0, 6000));
      ProgressLog.printMessage("restored " + backup.getFileName() + ": " + report);
      if (report.hasGap()) {
        throw new LoadException("the restore found a gap: " + report.gapReasons());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new LoadException("the restore was interrupted");
    }
  }
}
