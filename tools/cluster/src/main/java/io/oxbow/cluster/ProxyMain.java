package io.oxbow.cluster;

import io.oxbow.cluster.proxy.ControlEndpoint;
import io.oxbow.cluster.proxy.LinkProxy;
import io.oxbow.fleet.ProcessGroup;
import io.oxbow.server.config.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/**
 * The process that runs a local cluster's link-fault proxy.
 *
 * <p>It is also the cluster's watchdog. Its standard input is a pipe from the launcher, which
 * closes when the launcher ends in any way. Unless the launcher has sent {@link #DETACH_COMMAND} by
 * then, this process kills the nodes and exits.
 */
final class ProxyMain {
  static final String PROCESS_NAME = "_proxy";
  static final int DETACH_COMMAND = 'D';

  /** A node that the launcher had forked but not yet executed shows its tag within this time. */
  private static final Duration LAUNCH_DELAY = Duration.ofMillis(500);

  private ProxyMain() {}

  static void main(String[] arguments) throws IOException, InterruptedException {
    ClusterFiles files = new ClusterFiles(Path.of(arguments[0]));
    ProcessGroup processes = new ProcessGroup(files.directory());
    try {
      Topology topology = Topology.read(files.getTopologyFile());
      LinkProxy proxy =
          new LinkProxy(topology.nodes().stream().map(LocalTopology::getRoute).toList());
      ControlEndpoint.startServer(proxy, ClusterManifest.readFrom(files.directory()).basePort());
    } catch (IOException | RuntimeException e) {
      System.err.println(e.getMessage());
      System.exit(1);
    }
    if (System.in.read() != DETACH_COMMAND) {
      processes.stopAll(Duration.ZERO);
      Thread.sleep(LAUNCH_DELAY);
      processes.stopAll(Duration.ZERO);
      System.exit(0);
    }
  }
}
