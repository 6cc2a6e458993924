package io.oxbow.bench.commit;

import io.oxbow.bench.load.ProgressLog;
import io.oxbow.cluster.ClusterNames;
import io.oxbow.cluster.ClusterNode;
import io.oxbow.cluster.LocalCluster;
import io.oxbow.fleet.ProcessGroup;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * A fault of one member of a local group during a drain.
 *
 * @param target a member's name, {@code leader} or {@code follower}
 * @param delay from the reconnection of the first site
 */
public record MemberFault(Kind kind, String target, Duration delay) {
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration PAUSE_DURATION = Duration.ofSeconds(15);

  /** The longest time for which a slow member runs or is stopped at once. */
  private static final long MAX_SLICE_NANOS = 20_000_000;

  /** What happens to the member's process. */
  public enum Kind {
    /** It is killed, and started again as its supervisor would. */
    KILL,
    PAUSE,
    /** It is stopped for half of the time, as by a busy host, until the drain ends. */
    SLOW
  }

  /** Returns a future that completes when the member runs undisturbed again. */
  CompletableFuture<Void> scheduleFault(LocalCluster cluster, CompletableFuture<Void> drainEnd) {
    return CompletableFuture.runAsync(
        () -> injectFault(cluster, drainEnd),
        CompletableFuture.delayedExecutor(delay.toMillis(), TimeUnit.MILLISECONDS));
  }

  private void injectFault(LocalCluster cluster, CompletableFuture<Void> drainEnd) {
    String name = findMemberName(cluster);
    ProgressLog.printMessage("fault " + kind.name().toLowerCase(Locale.ROOT) + " at " + name);
    switch (kind) {
      case KILL -> cluster.restart(name);
      case PAUSE -> {
        cluster.pause(name);
        drainEnd
            .copy()
            .completeOnTimeout(null, PAUSE_DURATION.toMillis(), TimeUnit.MILLISECONDS)
            .join();
        cluster.resume(name);
      }
      case SLOW ->
          alternateSignals(Objects.requireNonNull(cluster.getProcessIds().get(name)), drainEnd);
    }
  }

  private String findMemberName(LocalCluster cluster) {
    String leader = cluster.waitForLeader(LEADER_TIMEOUT).name();
    return switch (target) {
      case "leader" -> leader;
      case "follower" ->
          cluster.getNodes(ClusterNames.HEADQUARTERS).stream()
              .map(ClusterNode::name)
              .filter(member -> !member.equals(leader))
              .findFirst()
              .orElseThrow();
      default -> target;
    };
  }

  /** The slices are random, so that no timer of the member can fall into step with them. */
  private static void alternateSignals(long processId, CompletableFuture<Void> drainEnd) {
    List<ProcessHandle> process = ProcessHandle.of(processId).stream().toList();
    SplittableRandom random = new SplittableRandom(1);
    while (!drainEnd.isDone()) {
      for (String signal : List.of("STOP", "CONT")) {
        ProcessGroup.sendSignal(process, signal);
        LockSupport.parkNanos(random.nextLong(MAX_SLICE_NANOS));
      }
    }
  }
}
