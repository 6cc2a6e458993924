package io.oxbow.simulator;

import static io.oxbow.simulator.SimulatedCluster.WITNESSES;

import io.oxbow.commit.archive.ArchiveReplay;
import io.oxbow.commit.restore.GroupRestore;
import io.oxbow.commit.restore.RestoreReport;
import io.oxbow.storage.UnusableDirectoryException;
import io.oxbow.testkit.SimulatedNode;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Gives a fleet with witnesses a gap, and restores it. Either two or three witnesses lose their
 * disks with the group, or they are down while it goes on committing.
 */
final class WitnessLosses {
  private static final long SITE_WAIT_MILLIS = 3000;

  private final RunContext run;
  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final BiConsumer<BooleanSupplier, String> waitUntil;

  /** Those that {@link #restoreGroup} wipes. Equivalence needs the same gap in every restore. */
  private List<String> lostNames = WITNESSES;

  /** A stream of its own, so that recorded seeds keep their other draws. */
  private final RandomGenerator repetitionRandom;

  /** The witness that outlasted an outage, and that a first restore misses; or empty. */
  private String lateName = "";

  WitnessLosses(RunContext run, BiConsumer<BooleanSupplier, String> waitUntil) {
    this.run = run;
    this.waitUntil = waitUntil;
    cluster = run.cluster();
    random = run.getRandom();
    repetitionRandom = new SplittableRandom(cluster.getSimulation().getSeed());
  }

  /** Draws the fault for the next restore. An outage starts at once. */
  void drawFault() {
    String spared = random.nextBoolean() ? run.drawElement(WITNESSES) : "";
    lostNames = WITNESSES.stream().filter(name -> !name.equals(spared)).toList();
    if (cluster.suspendsProtection() && random.nextBoolean()) {
      run.trace().accept("outage of " + lostNames);
      lostNames.forEach(name -> getNode(name).crash());
      lostNames = List.of();
      lateName = repetitionRandom.nextInt(4) > 0 ? spared : "";
    }
  }

  /** Restores the first member, whose disk is empty, and starts no member. */
  RestoreReport restoreGroup(Path backup, @Nullable ArchiveReplay archive) {
    run.trace().accept("disk loss of " + lostNames);
    for (String name : lostNames) {
      getNode(name).kill();
      getNode(name).getDisk().wipe();
    }
    WITNESSES.forEach(cluster::startNode);
    boolean acceptsGap = !lostNames.isEmpty();
    SimulatedNode founder = getNode(cluster.getMemberNames().getFirst());
    GroupRestore.Request request =
        new GroupRestore.Request(backup, archive, acceptsGap, 0, SITE_WAIT_MILLIS);
    if (!lateName.isEmpty()) {
      run.trace().accept("a first restore misses " + lateName);
      getNode(lateName).kill();
      var _ = runRestore(founder, request);
      founder.getDisk().wipe();
      cluster.startNode(lateName);
      lateName = "";
    }
    CompletableFuture<RestoreReport> result = runRestore(founder, request);
    try {
      RestoreReport report = result.join();
      run.recorder().incrementCount(getCounterName(acceptsGap, report));
      if (!report.sources().setAsideGenerations().isEmpty()) {
        run.recorder().incrementCount("restores_that_set_generations_aside");
      }
      return report;
    } catch (CompletionException e) {
      if (lostNames.equals(WITNESSES) || !(e.getCause() instanceof UnusableDirectoryException)) {
        throw e;
      }
      // The runbook's remedy for a backup that the witnesses of an earlier gap cannot continue.
      run.trace().accept("the restore was refused: " + e.getCause());
      run.recorder().incrementCount("refused_restores_after_witness_outage");
      founder.getDisk().wipe();
      lostNames = WITNESSES;
      return restoreGroup(backup, archive);
    }
  }

  private CompletableFuture<RestoreReport> runRestore(
      SimulatedNode founder, GroupRestore.Request request) {
    CompletableFuture<RestoreReport> result = RestoreTask.startRestore(cluster, request);
    waitUntil.accept(result::isDone, "the restore does not end");
    RestoreTask.endTask(founder);
    return result;
  }

  private static String getCounterName(boolean acceptsGap, RestoreReport report) {
    if (acceptsGap) {
      return "gaps_with_lost_witnesses";
    }
    return report.hasGap() ? "detected_gaps" : "restores_without_detected_gap";
  }

  private SimulatedNode getNode(String name) {
    return cluster.getSimulation().getNode(name);
  }
}
