package io.oxbow.bench.commit;

import io.oxbow.bench.load.LoadException;
import io.oxbow.cluster.fleet.KeyDirectory;
import io.oxbow.engine.Catalog;
import io.oxbow.runtime.Environment;
import io.oxbow.server.config.AddressCache;
import io.oxbow.server.config.ServerSettings;
import io.oxbow.server.config.Topology;
import io.oxbow.server.process.NodeMetrics;
import io.oxbow.server.process.NodeThreads;
import io.oxbow.server.process.ProcessEnvironment;
import io.oxbow.server.security.TlsContexts;
import io.oxbow.server.transport.SocketNetwork;
import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The server's own transport under the identities of site nodes that are not running. */
final class SiteEnvironments {
  private static final int LOOP_COUNT = 2;
  private static final long STOP_TIMEOUT_MILLIS = 10_000;

  private final CommitGroup group;
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private final List<NodeThreads> threads =
      Stream.generate(() -> new NodeThreads(failure::set)).limit(LOOP_COUNT).toList();
  private final NodeMetrics metrics = new NodeMetrics();
  private int createdCount;

  SiteEnvironments(CommitGroup group) {
    this.group = group;
  }

  Environment createEnvironment(String site) {
    Topology.Node self = group.topology().listReplicaSetNodes(site).getFirst();
    KeyDirectory keys = group.keys();
    TlsContexts tls = keys == null ? null : TlsContexts.load(keys.getTlsFiles(self.name()), self);
    NodeThreads shared = threads.get(createdCount++ % LOOP_COUNT);
    SocketNetwork.Options options =
        new SocketNetwork.Options(
            self,
            group::topology,
            tls == null ? null : () -> tls,
            null,
            () -> Catalog.EMPTY,
            ServerSettings.DEFAULTS.transport(),
            new AddressCache(null, InetAddress::getByName));
    return new ProcessEnvironment(shared, new SocketNetwork(options, shared, metrics), metrics);
  }

  /** Stops the loops, and throws if one of their tasks failed. */
  void stop() throws InterruptedException {
    for (NodeThreads each : threads) {
      if (!each.stopAll(STOP_TIMEOUT_MILLIS)) {
        throw new LoadException("a site's loop did not stop");
      }
    }
    Throwable cause = failure.get();
    if (cause != null) {
      throw new LoadException("a site failed: " + cause, cause);
    }
  }
}
