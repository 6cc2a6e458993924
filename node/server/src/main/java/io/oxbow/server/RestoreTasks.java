package io.oxbow.server;

import io.oxbow.commit.CommitSettings;
import io.oxbow.commit.archive.ArchiveReplay;
import io.oxbow.commit.restore.BackupDrill;
import io.oxbow.commit.restore.GroupRestore;
import io.oxbow.commit.restore.RestoreFleet;
import io.oxbow.commit.restore.RestoreReport;
import io.oxbow.runtime.Channel;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.Link;
import io.oxbow.runtime.LinkListener;
import io.oxbow.server.config.NodeConfiguration;
import io.oxbow.server.config.ServerSettings;
import io.oxbow.server.config.SettingsBinder;
import io.oxbow.server.config.Topology;
import io.oxbow.storage.DamagedDataException;
import io.oxbow.storage.Disk;
import io.oxbow.storage.UnusableDirectoryException;
import io.oxbow.witness.WitnessException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs a restore or a drill in this process, with the identity and the settings of a commit node.
 * Each call blocks until its task has ended, and throws the cause of a failure.
 */
public final class RestoreTasks {
  private interface Task<T> {
    CompletableFuture<T> start(
        Environment environment, Disk disk, CommitSettings settings, RestoreFleet fleet);
  }

  /** Sites keep dialing the member, and each link without a listener would log a warning. */
  private static final class LinkCloser implements LinkListener {
    @Override
    public void onOpen(Link link) {
      link.close();
    }

    @Override
    public void onMessage(Link link, byte[] message) {}

    @Override
    public void onClose(Link link) {}
  }

  private RestoreTasks() {}

  /** It listens at the node's port, where the sites report their positions. */
  public static RestoreReport restoreGroup(NodeConfiguration node, GroupRestore.Request request)
      throws InterruptedException {
    return runTask(
        node,
        /* acceptsLinks= */ true,
        (environment, disk, settings, fleet) -> {
          for (Channel channel : Channel.values()) {
            environment.getNetwork().listen(channel, environment.getMainLoop(), new LinkCloser());
          }
          return GroupRestore.restoreGroup(environment, disk, settings, fleet, request);
        });
  }

  /** {@code node}'s data directory is a scratch directory, and the node itself may be running. */
  public static BackupDrill.Report verifyBackup(
      NodeConfiguration node, Path backupDirectory, @Nullable ArchiveReplay archive)
      throws InterruptedException {
    return runTask(
        node,
        /* acceptsLinks= */ false,
        (environment, disk, settings, fleet) ->
            BackupDrill.verifyBackup(environment, disk, settings, fleet, backupDirectory, archive));
  }

  static RestoreFleet describeFleet(Topology topology) {
    return new RestoreFleet(
        topology.listCommitNodes().stream().map(Topology.Node::name).toList(),
        topology.listWitnesses().stream().map(Topology.Node::name).toList(),
        topology.sites().stream()
            .collect(Collectors.toMap(Topology.Site::name, Topology.Site::replicaSet)),
        topology.backupDirectory());
  }

  private static <T> T runTask(NodeConfiguration node, boolean acceptsLinks, Task<T> task)
      throws InterruptedException {
    SettingsBinder binder = new SettingsBinder(node.settings());
    ServerSettings serverSettings = binder.bind(ServerSettings.class, ServerSettings.DEFAULTS);
    CommitSettings settings = limitCache(Roles.bindSettings(binder).commitSettings());
    binder.checkAllKeysBound();
    RestoreFleet fleet = describeFleet(Topology.read(node.topology()));
    CompletableFuture<T> threadFailure = new CompletableFuture<>();
    NodeServer server = new NodeServer(node, serverSettings, threadFailure::completeExceptionally);
    try {
      return server
          .startTask(
              acceptsLinks, (environment, disk) -> task.start(environment, disk, settings, fleet))
          .applyToEither(threadFailure, result -> result)
          .join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof DamagedDataException
          || e.getCause() instanceof WitnessException) {
        throw new UnusableDirectoryException(String.valueOf(e.getCause().getMessage()), e);
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    } finally {
      server.stop();
    }
  }

  /** The node's cache is sized for the heap of a member, which may exceed this process's. */
  private static CommitSettings limitCache(CommitSettings settings) {
    long cacheBytes =
        Math.min(settings.pipeline().cacheBytes(), Runtime.getRuntime().maxMemory() / 3);
    return settings.withPipeline(settings.pipeline().withCacheBytes(cacheBytes));
  }
}
