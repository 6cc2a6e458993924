package io.oxbow.bench.commit;

import io.oxbow.bench.load.LoadException;
import io.oxbow.bench.load.ParallelTasks;
import io.oxbow.bench.workload.PalletDetails;
import io.oxbow.bench.workload.WorkloadShape;
import io.oxbow.engine.acceptance.WriteValidator;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.record.PartitionSet;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.write.WriteRefusedException;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.fleet.KeyDirectory;
import io.oxbow.freight.FreightPack;
import io.oxbow.runtime.Environment;
import io.oxbow.runtime.Network;
import io.oxbow.server.config.AddressCache;
import io.oxbow.server.config.ServerSettings;
import io.oxbow.server.config.Topology;
import io.oxbow.server.process.NodeMetrics;
import io.oxbow.server.process.NodeThreads;
import io.oxbow.server.process.ProcessEnvironment;
import io.oxbow.server.security.TlsContexts;
import io.oxbow.server.transport.SocketNetwork;
import io.oxbow.site.SiteIdentity;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The stand-in sites of a run and their loops. They use the server's own transport, under the
 * identities of site nodes that are not running.
 */
final class StandInFleet implements AutoCloseable {
  private static final long STOP_TIMEOUT_MILLIS = 10_000;
  private static final long STALL_TIMEOUT_SECONDS = 120;

  /** One loop, and the networks of its sites. */
  private record SharedLoop(NodeThreads threads, List<ShapedNetwork> networks) {
    void deliverMessages(long previousNanos, AtomicLong maxPauseNanos) {
      long nowNanos = System.nanoTime();
      maxPauseNanos.accumulateAndGet(nowNanos - previousNanos, Math::max);
      threads.getMainLoop().schedule(1, () -> deliverMessages(nowNanos, maxPauseNanos));
      networks.forEach(network -> network.deliverMessages(nowNanos));
    }
  }

  private final CommitGroup group;
  private final LoadedStore store;
  private final Path chunkDirectory;
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

  /** Keeps a slow disk from stalling the sites' loops. */
  private final ExecutorService chunkWriter =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform()
              .name("chunk-writer")
              .daemon()
              .uncaughtExceptionHandler((_, cause) -> failure.compareAndSet(null, cause))
              .factory());

  private final AtomicLong maxPauseNanos = new AtomicLong();
  private final List<SharedLoop> loops = new ArrayList<>();
  private final NodeMetrics metrics = new NodeMetrics();
  private final Map<RecordKey, byte[]> sharedRecords = new ConcurrentHashMap<>();
  private final Map<String, ChunkFile> chunkFiles = new HashMap<>();
  private final List<RunningSite> sites = new ArrayList<>();

  StandInFleet(CommitGroup group, LoadedStore store, Path chunkDirectory) {
    this.store = store;
    this.group = group;
    this.chunkDirectory = chunkDirectory;
    int processorCount = Runtime.getRuntime().availableProcessors();
    // On their own machine, the loops leave only a quarter to the kernel and the collector.
    int loopCount =
        group.localCluster() == null
            ? Math.clamp(processorCount * 3L / 4, 1, 12)
            : Math.clamp(processorCount / 2, 1, 4);
    for (int index = 0; index < loopCount; index++) {
      SharedLoop loop =
          new SharedLoop(
              new NodeThreads(cause -> failure.compareAndSet(null, cause)),
              new CopyOnWriteArrayList<>());
      loop.threads()
          .getMainLoop()
          .execute(() -> loop.deliverMessages(System.nanoTime(), maxPauseNanos));
      loops.add(loop);
    }
  }

  /** Connects {@code siteCount} sites, and returns them once each receives the feed. */
  List<RunningSite> startSites(int siteCount, WriteSources sources) throws IOException {
    List<SiteRecord> records =
        IntStream.range(0, siteCount).mapToObj(StandInFleet::createSiteRecord).toList();
    Catalog catalog = createCatalog(records);
    for (SiteRecord record : records) {
      sites.add(createSite(sites.size(), record, catalog, sources));
      sites.getLast().setConnected(true);
    }
    waitUntil(sites, site -> site.getCsn() > 0);
    return sites;
  }

  /** Returns the chunks of every partition, each as one site received them. */
  Map<String, ChunkFile> getChunkFiles() {
    return chunkFiles;
  }

  void enableSnapshots() {
    ParallelTasks.runOnProcessors(
        sites, site -> site.standIn().enableSnapshots(chunkDirectory.resolve(site.getName())));
  }

  /** Returns the longest time for which a loop delivered no message since the previous call. */
  long takeMaxPauseNanos() {
    return maxPauseNanos.getAndSet(0);
  }

  /** Returns the CPU time that each loop has used. */
  long[] listLoopCpuNanos() {
    return loops.stream()
        .mapToLong(
            loop ->
                CompletableFuture.supplyAsync(
                        ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime,
                        loop.threads().getMainLoop())
                    .join())
        .toArray();
  }

  long findHighestCsn() {
    return sites.stream().mapToLong(RunningSite::getCsn).max().orElseThrow();
  }

  /** Waits for {@code condition} at each awaited site, and fails if none of them gets a verdict. */
  void waitUntil(List<RunningSite> awaited, Predicate<RunningSite> condition) {
    long deadlineNanos = 0;
    for (long lastSum = -1; !awaited.stream().allMatch(condition); ) {
      throwIfFailed();
      long sum = awaited.stream().mapToLong(RunningSite::getCommittedTimestamp).sum();
      if (sum != lastSum) {
        lastSum = sum;
        deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(STALL_TIMEOUT_SECONDS);
      } else if (System.nanoTime() - deadlineNanos > 0) {
        throw new LoadException(
            "no verdict for %d s at %s"
                .formatted(
                    STALL_TIMEOUT_SECONDS,
                    awaited.stream()
                        .filter(condition.negate())
                        .map(RunningSite::getName)
                        .toList()));
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(2));
    }
  }

  /** Stops the loops, completes the chunk files, and throws if a task of a loop failed. */
  @Override
  public void close() throws IOException {
    try {
      for (SharedLoop loop : loops) {
        if (!loop.threads().stopAll(STOP_TIMEOUT_MILLIS)) {
          throw new LoadException("a site's loop did not stop in " + STOP_TIMEOUT_MILLIS + " ms");
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new LoadException("interrupted while stopping the sites", e);
    }
    sites.forEach(site -> site.standIn().close());
    chunkWriter.close();
    for (ChunkFile file : chunkFiles.values()) {
      file.close();
    }
    throwIfFailed();
  }

  private void throwIfFailed() {
    Throwable cause = failure.get();
    if (cause != null) {
      throw new LoadException("a site failed: " + cause, cause);
    }
  }

  private RunningSite createSite(
      int index, SiteRecord record, Catalog catalog, WriteSources sources) throws IOException {
    String name = record.name();
    Topology.Node node = group.topology().listReplicaSetNodes(name).getFirst();
    SharedLoop loop = loops.get(index % loops.size());
    ShapedNetwork network = new ShapedNetwork(createNetwork(node, loop.threads()));
    loop.networks().add(network);
    Environment environment = new ProcessEnvironment(loop.threads(), network, metrics);
    List<String> partitions = new ArrayList<>(record.subscriptions().getNames());
    partitions.add(Catalog.getSetPartition(name));
    partitions.removeAll(chunkFiles.keySet());
    Map<String, ChunkFile> ownFiles = new HashMap<>();
    for (String partition : partitions) {
      ownFiles.put(partition, new ChunkFile(chunkDirectory, chunkWriter));
    }
    chunkFiles.putAll(ownFiles);
    long originId = index + 1L;
    SiteIdentity identity = new SiteIdentity(node.name(), name, List.of(), group::listMemberNames);
    return new RunningSite(
        index,
        environment.getMainLoop(),
        network,
        new StandInSite(environment, identity, originId, ownFiles),
        sources.openSource(index),
        new BlockSource(name, originId, catalog, sharedRecords, store.findRecords(name)));
  }

  private Network createNetwork(Topology.Node self, NodeThreads threads) {
    KeyDirectory keys = group.keys();
    TlsContexts tls = keys == null ? null : TlsContexts.load(keys.getTlsFiles(self.name()), self);
    SocketNetwork.Options options =
        new SocketNetwork.Options(
            self,
            group::topology,
            tls == null ? null : () -> tls,
            null,
            () -> Catalog.EMPTY,
            ServerSettings.DEFAULTS.transport(),
            new AddressCache(null, InetAddress::getByName));
    return new SocketNetwork(options, threads, metrics);
  }

  static Catalog createCatalog(List<SiteRecord> records) {
    WriteRequest registration =
        WriteRequest.createCall(
            "bench", 1, "register_procedure", PalletDetails.getRegistrationArguments());
    long csn = FreightPack.PROCEDURE_NAMES.size() + records.size() + 1L;
    try {
      return FreightPack.applyRequest(
          FreightPack.createCatalog(records), WriteValidator.compile(registration), csn);
    } catch (WriteRefusedException e) {
      throw new IllegalStateException(PalletDetails.PROCEDURE + " does not compile", e);
    }
  }

  static SiteRecord createSiteRecord(int index) {
    String name = WorkloadShape.getSiteName(index);
    PartitionSet partitions =
        new PartitionSet(
            List.of(name, WorkloadShape.getRegionName(index), WorkloadShape.GLOBAL_PARTITION));
    return new SiteRecord(name, name, partitions, partitions, 0);
  }
}
