package io.oxbow.server;

import io.netty.channel.Channel;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.write.Caller;
import io.oxbow.runtime.Environment;
import io.oxbow.server.config.AddressCache;
import io.oxbow.server.config.ConfigurationException;
import io.oxbow.server.config.NodeConfiguration;
import io.oxbow.server.config.ReloadingValue;
import io.oxbow.server.config.ServerSettings;
import io.oxbow.server.config.TlsFiles;
import io.oxbow.server.config.Topology;
import io.oxbow.server.http.ApiContext;
import io.oxbow.server.http.HttpServer;
import io.oxbow.server.process.NodeMetrics;
import io.oxbow.server.process.NodeThreads;
import io.oxbow.server.process.ProcessEnvironment;
import io.oxbow.server.security.TlsContexts;
import io.oxbow.server.security.TokenVerifier;
import io.oxbow.server.transport.SocketNetwork;
import io.oxbow.service.CallerVerifier;
import io.oxbow.service.NodeService;
import io.oxbow.service.Refusal;
import io.oxbow.site.SiteIdentity;
import io.oxbow.storage.DamageMarker;
import io.oxbow.storage.DirectoryLabel;
import io.oxbow.storage.Disk;
import io.oxbow.storage.LocalDisk;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A running node: a role on real threads, behind its two listeners. One thread that is not a loop
 * starts and stops it.
 */
public final class NodeServer {
  private static final long RELOAD_INTERVAL_MILLIS = 1000;
  private static final long DRAIN_TIMEOUT_MILLIS = 2000;
  private static final long THREAD_STOP_TIMEOUT_MILLIS = 5000;

  private final NodeConfiguration configuration;
  private final ServerSettings settings;
  private final Topology.Node self;

  private final ReloadingValue<Topology> topology;
  private final ReloadingValue<TokenVerifier> tokenVerifier;
  private final @Nullable ReloadingValue<TlsContexts> tls;
  private final AddressCache addresses;
  private final InetSocketAddress httpAddress;
  private final @Nullable InetSocketAddress proxyAddress;
  private final NodeMetrics metrics = new NodeMetrics();
  private final List<Channel> listeners = new ArrayList<>();
  private final Disk disk;
  private final NodeThreads threads;
  private volatile @Nullable NodeService service;
  private volatile @Nullable HttpServer httpServer;
  private volatile Topology lastTopology;

  /** Creates a node's role. It is called on the main loop. */
  public interface RoleFactory {
    RunningRole createRole(
        Environment environment,
        Disk disk,
        Topology.Node self,
        Supplier<Topology> topology,
        CallerVerifier callerVerifier,
        Supplier<SiteIdentity.Credential> credential);

    /** Starts work that must precede {@link #createRole}. The node accepts links meanwhile. */
    default CompletableFuture<Void> prepareRole(
        Environment environment, Disk disk, Topology.Node self, Topology topology) {
      return CompletableFuture.completedFuture(null);
    }
  }

  /** A role's service, and its admin commands if it has any. */
  public record RunningRole(NodeService service, ApiContext.@Nullable AdminCommands commands) {}

  /**
   * Checks the configuration and locks the data directory.
   *
   * @param failureHandler gets the error, on any thread, after which the node must not continue
   */
  public NodeServer(
      NodeConfiguration configuration,
      ServerSettings settings,
      Consumer<Throwable> failureHandler) {
    this.configuration = configuration;
    this.settings = settings;
    Topology initialTopology = Topology.read(configuration.topology());
    self = initialTopology.getNode(configuration.node());
    lastTopology = initialTopology;
    topology = new ReloadingValue<>(List.of(configuration.topology()), this::readTopology);
    tokenVerifier =
        new ReloadingValue<>(
            List.of(configuration.tokenPublicKey()),
            () -> TokenVerifier.read(configuration.tokenPublicKey()));
    TlsFiles tlsFiles = configuration.tls();
    tls =
        tlsFiles == null
            ? null
            : new ReloadingValue<>(
                List.of(tlsFiles.caCertificate(), tlsFiles.identity()),
                () -> TlsContexts.load(tlsFiles, self));
    addresses =
        new AddressCache(
            configuration.dataDirectory().resolve(AddressCache.FILE_NAME), InetAddress::getByName);
    String listenHost = Objects.requireNonNullElse(configuration.listenHost(), self.host());
    httpAddress = resolveAddress(listenHost, self.httpPort());
    if (tls == null && !httpAddress.getAddress().isLoopbackAddress()) {
      throw new ConfigurationException(
          "node %s would listen on %s without TLS; set tls in its node file, or use a loopback host"
              .formatted(self.name(), listenHost));
    }
    proxyAddress = configuration.linkProxy() == null ? null : parseProxy(configuration.linkProxy());
    disk = LocalDisk.open(configuration.dataDirectory());
    threads =
        new NodeThreads(
            failure -> {
              try {
                DamageMarker.recordFailure(disk, failure);
              } finally {
                failureHandler.accept(failure);
              }
            });
  }

  /** Returns the base URL of the HTTP API. */
  public String getUrl() {
    return self.formatUrl(tls != null);
  }

  /**
   * Recovers the role from disk, and only then listens: until it can answer, a refused connection
   * sends clients to another node at once.
   */
  public void start(RoleFactory roleFactory) {
    boolean hasClusterLabel = DirectoryLabel.CLUSTER.checkOwner(disk, lastTopology.clusterId());
    SocketNetwork network = createNetwork();
    Environment environment = new ProcessEnvironment(threads, network, metrics);
    InetSocketAddress linkAddress = getLinkAddress();
    CompletableFuture<Void> preparation =
        callOnMainLoop(() -> roleFactory.prepareRole(environment, disk, self, topology.get()));
    if (!preparation.isDone()) {
      Channel listener = network.bind(linkAddress);
      preparation.join();
      listener.close().awaitUninterruptibly();
    }
    RunningRole role =
        callOnMainLoop(
            () ->
                roleFactory.createRole(
                    environment,
                    disk,
                    self,
                    topology,
                    this::verifyCaller,
                    () ->
                        new SiteIdentity.Credential(
                            getCredentialId(), network.isReportedRevoked())));
    // Only now, because a directory that the role refuses must keep its owner.
    if (!hasClusterLabel) {
      DirectoryLabel.CLUSTER.writeOwner(disk, lastTopology.clusterId());
    }
    service = role.service();
    registerGauges(role.service());

    httpServer =
        new HttpServer(
            new ApiContext(
                self,
                topology,
                role.service(),
                role.commands(),
                tokenVerifier,
                tls,
                settings.http(),
                threads,
                metrics));
    listeners.add(network.bind(linkAddress));
    listeners.add(httpServer.bind(httpAddress));
    Executor prefetcher = threads.createWorkerPool("prefetch", 1);
    prefetchAddresses(prefetcher);
    scheduleReload(threads.createWorkerPool("reload", 1), prefetcher);
  }

  /**
   * Starts {@code task} on the main loop in place of a role, with this node's identity and disk.
   */
  <T> CompletableFuture<T> startTask(
      boolean acceptsLinks, BiFunction<Environment, Disk, CompletableFuture<T>> task) {
    SocketNetwork network = createNetwork();
    if (acceptsLinks) {
      listeners.add(network.bind(getLinkAddress()));
    }
    Environment environment = new ProcessEnvironment(threads, network, metrics);
    return CompletableFuture.completedFuture(disk)
        .thenComposeAsync(_ -> task.apply(environment, disk), threads.getMainLoop());
  }

  /** Answers the writes in progress, stops all threads, and releases the data directory. */
  public void stop() throws InterruptedException {
    for (Channel listener : listeners) {
      listener.close().await(DRAIN_TIMEOUT_MILLIS);
    }
    if (httpServer != null) {
      CountDownLatch drained = new CountDownLatch(1);
      httpServer.drainRequests(drained::countDown);
      var _ = drained.await(DRAIN_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }
    NodeService stopping = service;
    if (stopping != null) {
      CountDownLatch prepared = new CountDownLatch(1);
      stopping.prepareStop(prepared::countDown);
      var _ = prepared.await(DRAIN_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }
    // A store must not be closed under a running thread, and no state depends on closing it.
    if (threads.stopAll(THREAD_STOP_TIMEOUT_MILLIS)) {
      NodeService stopped = service;
      if (stopped != null) {
        stopped.close();
      }
      disk.close();
    }
  }

  private SocketNetwork createNetwork() {
    return new SocketNetwork(
        new SocketNetwork.Options(
            self, topology, tls, proxyAddress, this::getCatalog, settings.transport(), addresses),
        threads,
        metrics);
  }

  private InetSocketAddress getLinkAddress() {
    return new InetSocketAddress(httpAddress.getAddress(), self.nodePort());
  }

  private Topology readTopology() {
    Topology loaded = Topology.read(configuration.topology());
    lastTopology.checkSuccessor(loaded);
    lastTopology = loaded;
    return loaded;
  }

  private void scheduleReload(Executor worker, Executor prefetcher) {
    Runnable reloadFiles =
        () -> {
          topology.reloadIfChanged();
          tokenVerifier.reloadIfChanged();
          if (tls != null) {
            tls.reloadIfChanged();
          }
          prefetchAddresses(prefetcher);
          scheduleReload(worker, prefetcher);
        };
    threads.getMainLoop().schedule(RELOAD_INTERVAL_MILLIS, () -> worker.execute(reloadFiles));
  }

  /** The name server may be gone by the time that this node first dials one of these hosts. */
  private void prefetchAddresses(Executor prefetcher) {
    if (proxyAddress != null) {
      return;
    }
    Topology current = topology.get();
    List<Topology.Node> nodes =
        new ArrayList<>(self.isWitness() ? List.of() : current.listCommitNodes());
    if (self.isCommitNode()) {
      nodes.addAll(current.listWitnesses());
    }
    current.sites().stream()
        .filter(site -> site.name().equals(self.site()))
        .forEach(site -> nodes.addAll(current.listReplicaSetNodes(site.replicaSet())));
    nodes.forEach(node -> addresses.prefetchAddress(node.host(), System.nanoTime(), prefetcher));
  }

  /** No query arrives before {@link #httpServer} is set, since links are accepted only then. */
  private void verifyCaller(
      Caller claim, Consumer<Caller> onVerified, Consumer<Refusal> onRefusal) {
    Objects.requireNonNull(httpServer)
        .getCallerVerifier()
        .verifyCaller(claim, onVerified, onRefusal);
  }

  /** Returns the id of the loaded certificate, or an empty text without TLS. */
  private String getCredentialId() {
    return tls == null ? "" : tls.get().identity().credentialId();
  }

  private Catalog getCatalog() {
    NodeService current = service;
    return current == null ? Catalog.EMPTY : current.getNewestCatalog();
  }

  private void registerGauges(NodeService started) {
    metrics.registerGauge(
        "node_ready", "1 if the node serves clients", () -> started.getStatus().ready() ? 1 : 0);
    metrics.registerGauge(
        "node_leader", "1 on the commit leader", () -> started.getStatus().leader() ? 1 : 0);
    metrics.registerGauge("node_csn", "The committed prefix", () -> started.getStatus().csn());
    metrics.registerGauge(
        "node_tentative_writes",
        "Writes without a verdict",
        () -> started.getStatus().tentativeCount());
    metrics.registerGauge("node_disk_free_bytes", "Free space for data", disk::getFreeBytes);
    metrics.registerGauge(
        "node_topology_witnesses",
        "The witnesses in the node's topology file",
        () -> topology.get().listWitnesses().size());
    ReloadingValue<TlsContexts> contexts = tls;
    if (contexts != null) {
      metrics.registerGauge(
          "node_certificate_expiry_timestamp_seconds",
          "When the node's certificate expires",
          () -> contexts.get().identity().expiresAt().getEpochSecond());
    }
  }

  private <T> T callOnMainLoop(Supplier<T> task) {
    try {
      return CompletableFuture.supplyAsync(task, threads.getMainLoop()).join();
    } catch (CompletionException e) {
      DamageMarker.recordFailure(disk, e);
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private InetSocketAddress parseProxy(String hostAndPort) {
    try {
      URI uri = new URI("http://" + hostAndPort).parseServerAuthority();
      return resolveAddress(uri.getHost(), uri.getPort());
    } catch (URISyntaxException | IllegalArgumentException e) {
      throw new ConfigurationException("link_proxy is " + hostAndPort + ", expected HOST:PORT", e);
    }
  }

  private InetSocketAddress resolveAddress(String host, int port) {
    InetAddress address = addresses.resolveHost(host);
    if (address == null) {
      throw new ConfigurationException(
          "cannot resolve host " + host + ", and no earlier start has recorded its address");
    }
    return new InetSocketAddress(address, port);
  }
}
