package io.oxbow.cluster;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A cluster on this machine: a process per node, and a proxy process that carries all node links.
 * Thread-safe. Methods block, and throw {@link ClusterException}.
 *
 * <p>A target is a node name, a site name (including {@code hq}) or {@link
 * ClusterOptions#ALL_SITES}. A link fault on a site affects its links to the outside, and one on a
 * node all its links. Clients always reach their nodes.
 */
public abstract class LocalCluster implements AutoCloseable {
  /** Creates or restarts a cluster, and returns when every node is ready. */
  @SuppressWarnings("DoNotCallSuggester")
  public static LocalCluster start(ClusterOptions options) {
    throw new ClusterException("the server module has no node launcher yet");
  }

  /** Opens the cluster in {@code directory}, running or not. Closing it does not stop it. */
  @SuppressWarnings("DoNotCallSuggester")
  public static LocalCluster attach(Path directory) {
    throw new ClusterException("the server module has no node launcher yet");
  }

  public abstract Path getDirectory();

  /** Returns the site names in order, without {@code hq}. */
  public abstract List<String> getSiteNames();

  public abstract List<ClusterNode> getNodes();

  public abstract List<ClusterNode> getNodes(String target);

  public abstract String getAdminToken();

  /** Returns a scanner token for {@code principal} at {@code site}. */
  public abstract String issueToken(String principal, String site);

  /** Returns the CA certificate (PEM) of a secure cluster. */
  public abstract Optional<Path> getCaCertificateFile();

  /** Returns the process id of each running node, by node name. */
  public abstract Map<String, Long> getProcessIds();

  public abstract List<NodeStatus> getStatus();

  public abstract List<NodeStatus> getStatus(String target);

  public abstract void waitUntilReady(String target, Duration timeout);

  public abstract ClusterNode waitForLeader(Duration timeout);

  public abstract Map<String, UplinkTraffic> getUplinkTraffic();

  public abstract void cut(String target);

  /** Ends a cut. A delay or throttle stays. */
  public abstract void heal(String target);

  /** Adds half of {@code roundTrip} to each direction. Zero removes the delay. */
  public abstract void delay(String target, Duration roundTrip);

  /** Limits each direction, for all the target's connections together. 0 removes the limit. */
  public abstract void throttle(String target, long bitsPerSecond);

  public abstract void pause(String target);

  public abstract void resume(String target);

  /** Sends SIGKILL, and returns when the processes have ended. */
  public abstract void kill(String target);

  /** Kills the target if it runs, and starts it. It does not wait for readiness. */
  public abstract void restart(String target);

  /** Deletes the target's data. A running node is killed first, and started again afterwards. */
  public abstract void wipe(String target);

  public abstract void stop();

  /** Stops the cluster, unless it is detached or was attached to. */
  @Override
  public abstract void close();
}
