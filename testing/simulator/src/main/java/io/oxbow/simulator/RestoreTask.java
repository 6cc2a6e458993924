package io.oxbow.simulator;

import io.oxbow.commit.restore.GroupRestore;
import io.oxbow.commit.restore.RestoreReport;
import io.oxbow.runtime.Environment;
import io.oxbow.testkit.SimulatedNode;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Runs an admin command that takes the place of a stopped node's process. */
final class RestoreTask {
  private RestoreTask() {}

  /** Starts {@code admin restore} on the first member. */
  static CompletableFuture<RestoreReport> startRestore(
      SimulatedCluster cluster, GroupRestore.Request request) {
    SimulatedNode node = cluster.getSimulation().getNode(cluster.getMemberNames().getFirst());
    cluster.forgetService(node.getName());
    return startTask(
        node,
        environment ->
            GroupRestore.restoreGroup(
                environment,
                node.getDisk(),
                cluster.getCommitSettings(),
                cluster.describeFleet(),
                request));
  }

  /** The result also fails if the process does. Call {@link #endTask} once it is complete. */
  static <T> CompletableFuture<T> startTask(
      SimulatedNode node, Function<Environment, CompletableFuture<T>> task) {
    Environment environment = node.start();
    CompletableFuture<T> nodeFailure = new CompletableFuture<>();
    node.setFailureHandler(nodeFailure::completeExceptionally);
    return CompletableFuture.completedFuture(environment)
        .thenComposeAsync(task, environment.getMainLoop())
        .applyToEither(nodeFailure, result -> result);
  }

  static void endTask(SimulatedNode node) {
    node.kill();
    node.setFailureHandler(null);
  }
}
