package io.oxbow.bench.torture;

import io.oxbow.bench.load.LoadDriver;
import io.oxbow.bench.load.LoadException;
import io.oxbow.bench.load.ProgressLog;
import io.oxbow.bench.measure.WallClock;
import io.oxbow.bench.scenario.DirectoryTrees;
import io.oxbow.bench.scenario.LoadPlan;
import io.oxbow.bench.scenario.LocalRun;
import io.oxbow.checker.history.HistoryEvent;
import io.oxbow.checker.history.HistoryEvent.DiskLoss;
import io.oxbow.checker.history.HistoryEvent.SiteOutage;
import io.oxbow.cluster.ClusterNames;
import io.oxbow.cluster.ClusterNode;
import io.oxbow.cluster.LocalCluster;
import io.oxbow.cluster.proxy.ConditionChange;
import io.oxbow.cluster.proxy.ConditionChange.Direction;
import io.oxbow.storage.BlockedDiskFault;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies one fault after another to one site, the witnesses or the commit group, on the calling
 * thread. Each is repaired, and all the site's nodes are ready, before the next. So at most one
 * disk of a site is old or empty at a time, which is the bound of the promises. Injectors run side
 * by side.
 */
final class ClusterFaultInjector {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(2);

  private final LocalRun run;
  private final LocalCluster cluster;
  private final LoadDriver driver;
  private final LoadPlan load;
  private final String site;
  private final SplittableRandom random;
  private final ProgressProbe probe;
  private final GroupRestores restores;
  private final WitnessOutages outages;

  ClusterFaultInjector(
      LocalRun run,
      LoadPlan load,
      String site,
      SplittableRandom random,
      ProgressProbe probe,
      GroupRestores restores) {
    this.probe = probe;
    this.restores = restores;
    this.run = run;
    this.cluster = run.getCluster();
    this.driver = run.getDriver();
    this.load = load;
    this.site = site;
    this.random = random;
    this.outages =
        new WitnessOutages(cluster, probe, new SplittableRandom(load.shape().seed() + 3));
  }

  /** Cycles through shuffled {@code faults}, so that each occurs, and returns those it applied. */
  List<Fault> injectFaults(List<Fault> faults, long endMicros) {
    List<Fault> applied = new ArrayList<>();
    List<Fault> remaining = new ArrayList<>();
    while (true) {
      sleepRandomly(2, 5);
      if (WallClock.getMicros() >= endMicros) {
        return applied;
      }
      if (remaining.isEmpty()) {
        remaining.addAll(faults);
        Collections.shuffle(remaining, random);
      }
      applied.add(remaining.getLast());
      Fault fault = remaining.removeLast();
      if (site.equals(ClusterNames.WITNESSES) && fault.stopsWitnesses()) {
        restores.runBetweenRestores(() -> outages.runOutage(() -> applyFault(fault)));
      } else if (site.equals(ClusterNames.WITNESSES)) {
        restores.runBetweenRestores(() -> applyFault(fault));
      } else {
        applyFault(fault);
      }
    }
  }

  /** Applies {@code fault} {@code count} times, however long that takes, and returns those. */
  List<Fault> repeatFault(Fault fault, int count) {
    for (int index = 0; index < count; index++) {
      sleepRandomly(2, 5);
      applyFault(fault);
    }
    return Collections.nCopies(count, fault);
  }

  private void applyFault(Fault fault) {
    boolean isNodeFault = !Fault.UPLINK_FAULTS.contains(fault);
    if (isNodeFault) {
      checkNodesRunning();
    }
    List<ClusterNode> nodes = chooseNodes();
    String node = nodes.getFirst().name();
    List<String> pair = List.of(node, nodes.get(1).name());
    ProgressLog.printMessage(
        fault.name().toLowerCase(Locale.ROOT) + " " + fault.describeTarget(site, pair));
    boolean stopsGroup =
        isCommitGroup()
            && (fault == Fault.KILL_TWO_NODES
                || fault == Fault.KILL_ALL_NODES
                || fault == Fault.RESTORE_GROUP);
    if (stopsGroup) {
      probe.setGroupAvailable(false);
    }
    switch (fault) {
      case CUT_UPLINK -> holdFault(List.of(site), cluster::cut, cluster::heal, 20);
      case FLAP_UPLINK -> {
        for (int count = 0; count < 4; count++) {
          holdFault(List.of(site), cluster::cut, cluster::heal, 3);
          sleepRandomly(0.5, 3);
        }
      }
      case SLOW_UPLINK -> holdFault(List.of(site), this::slowUplink, this::restoreUplink, 10);
      case CUT_NODE -> holdFault(List.of(node), cluster::cut, cluster::heal, 6);
      case DELAY_NODE ->
          holdFault(
              List.of(node),
              target -> cluster.delay(target, Duration.ofMillis(random.nextInt(20, 600))),
              target -> cluster.delay(target, Duration.ZERO),
              6);
      case PAUSE_NODE -> holdFault(List.of(node), cluster::pause, cluster::resume, 6);
      case KILL_NODE -> holdFault(List.of(node), cluster::kill, cluster::restart, 6);
      case KILL_TWO_NODES -> holdFault(pair, cluster::kill, cluster::restart, 8);
      case KILL_ALL_NODES -> killAllNodes();
      case RESTORE_GROUP -> restores.restoreGroup();
      case WIPE_NODE -> {
        recordFault(new DiskLoss(site));
        cluster.wipe(node);
      }
      case OLD_DISK -> rollBackDisk(nodes.getFirst());
      case DAMAGE_FILE -> damageFile(nodes.getFirst());
      case BLOCK_DISK -> blockDisk(nodes.getFirst());
      case SLOW_NODE -> {
        cluster.throttle(node, random.nextLong(100_000, 2_000_000));
        driver.sleepSeconds(isCommitGroup() ? 20 : 6);
        cluster.throttle(node, 0);
      }
      case CUT_ONE_WAY -> holdCut(node, random.nextBoolean() ? Direction.IN : Direction.OUT, null);
      case SPLIT_TWO_NODES -> holdCut(node, null, List.of(pair.getLast()));
    }
    if (isNodeFault) {
      cluster.waitUntilReady(site, READY_TIMEOUT);
    }
    if (stopsGroup) {
      probe.setGroupAvailable(true);
    }
  }

  /** A witness's fault must be invisible to clients, so the checker learns of none. */
  private void recordFault(HistoryEvent event) {
    if (!site.equals(ClusterNames.WITNESSES)) {
      driver.recordEvent(event);
    }
  }

  private boolean isCommitGroup() {
    return site.equals(ClusterNames.HEADQUARTERS);
  }

  private void holdCut(String node, @Nullable Direction direction, @Nullable List<String> peers) {
    ConditionChange cut = new ConditionChange(List.of(node), true, null, null, direction, peers);
    holdFault(List.of(node), _ -> cluster.changeConditions(cut), cluster::heal, 6);
  }

  /** The fault outlasts the progress probe's limit, so waiting for this disk is a violation. */
  private void blockDisk(ClusterNode node) {
    try {
      long processId = Objects.requireNonNull(cluster.getProcessIds().get(node.name()));
      Path marker = BlockedDiskFault.getMarker(cluster.getDirectory(), processId);
      Files.createFile(marker);
      driver.sleepSeconds(15);
      Files.delete(marker);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** A node that finds damage exits and repairs itself at its next start, as under a supervisor. */
  private void damageFile(ClusterNode node) {
    try {
      cluster.kill(node.name());
      recordFault(new DiskLoss(site));
      FileDamage damage = FileDamage.damageRandomFile(node.dataDirectory(), random.split());
      ProgressLog.printMessage("damaged " + damage.file() + " at offset " + damage.offset());
      for (int poll = 0; poll < 12; poll++) {
        if (!cluster.getProcessIds().containsKey(node.name())) {
          cluster.restart(node.name());
        }
        driver.sleepSeconds(1);
      }
      cluster.kill(node.name());
      damage.undoIfPresent();
      cluster.restart(node.name());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /**
   * Shuffles the nodes. Half of the time, the leader or the scanners' preferred node comes first.
   */
  private List<ClusterNode> chooseNodes() {
    List<ClusterNode> nodes = new ArrayList<>(cluster.getNodes(site));
    ClusterNode busiest = isCommitGroup() ? cluster.waitForLeader(READY_TIMEOUT) : nodes.getFirst();
    Collections.shuffle(nodes, random);
    if (random.nextBoolean()) {
      Collections.swap(nodes, 0, nodes.indexOf(busiest));
    }
    return nodes;
  }

  /** The next restart would otherwise hide a crash. */
  private void checkNodesRunning() {
    for (ClusterNode node : cluster.getNodes(site)) {
      if (!cluster.getProcessIds().containsKey(node.name())) {
        throw new LoadException(node.name() + " exited without an injected fault");
      }
    }
  }

  private void holdFault(
      List<String> targets, Consumer<String> fault, Consumer<String> repair, double maxSeconds) {
    targets.forEach(fault);
    sleepRandomly(0.5, maxSeconds);
    targets.forEach(repair);
  }

  private void slowUplink(String target) {
    boolean isExtreme = random.nextBoolean();
    cluster.delay(target, Duration.ofMillis(random.nextInt(100, isExtreme ? 10_000 : 1_000)));
    cluster.throttle(
        target, isExtreme ? random.nextLong(16_000, 100_000) : random.nextLong(100_000, 2_000_000));
  }

  private void restoreUplink(String target) {
    cluster.delay(target, load.roundTrip());
    cluster.throttle(target, load.uplinkBitsPerSecond());
  }

  private void killAllNodes() {
    long startMicros = WallClock.getMicros();
    holdFault(List.of(site), cluster::kill, cluster::restart, 3);
    cluster.waitUntilReady(site, READY_TIMEOUT);
    recordFault(new SiteOutage(site, startMicros, WallClock.getMicros()));
  }

  /** Copies a node's disk, lets the node work for a while, and restarts it from the copy. */
  private void rollBackDisk(ClusterNode node) {
    Path copy = run.getDirectory().resolve("old-disk-" + node.name());
    try {
      cluster.kill(node.name());
      DirectoryTrees.copyTree(node.dataDirectory(), copy);
      cluster.restart(node.name());
      cluster.waitUntilReady(site, READY_TIMEOUT);
      sleepRandomly(2, 6);
      recordFault(new DiskLoss(site));
      cluster.kill(node.name());
      DirectoryTrees.deleteTree(node.dataDirectory());
      Files.move(copy, node.dataDirectory());
      cluster.restart(node.name());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void sleepRandomly(double minSeconds, double maxSeconds) {
    driver.sleepSeconds(random.nextDouble(minSeconds, maxSeconds));
  }
}
