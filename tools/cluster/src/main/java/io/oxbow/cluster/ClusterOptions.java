package io.oxbow.cluster;

import io.oxbow.fleet.ClusterException;
import io.oxbow.fleet.JvmOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * How {@link LocalCluster#start} creates a cluster. Setters return this object. Not thread-safe.
 *
 * <p>A target is a node name, a site name (including {@code hq} and {@code witness}) or {@link
 * #ALL_SITES}.
 */
public final class ClusterOptions {
  /** The target that stands for every site node. */
  public static final String ALL_SITES = "sites";

  /** The first port by default. 300 sites end below Linux's ephemeral range. */
  public static final int DEFAULT_BASE_PORT = 7400;

  /** The base port that asks for a free range, chosen at start. */
  public static final int ANY_BASE_PORT = 0;

  /** The largest site count, since site names have three digits. */
  public static final int MAX_SITE_COUNT = 999;

  private final Path directory;
  private final int siteCount;
  private final List<List<String>> peerGroups = new ArrayList<>();
  private final List<String> sharedPartitions = new ArrayList<>();
  private final Map<String, List<String>> ownedPartitionsBySite = new LinkedHashMap<>();
  private final Map<String, String> settings = new LinkedHashMap<>();
  private final Map<String, String> cpuLists = new LinkedHashMap<>();
  private final Map<String, List<String>> jvmOptions = new LinkedHashMap<>();
  private OptionalInt basePort = OptionalInt.empty();
  private Optional<Boolean> hasWitnesses = Optional.empty();
  private boolean secure;
  private boolean hasOwners;
  private @Nullable Path loadedBackup;
  private boolean detached;
  private boolean sitesStarted = true;
  private boolean linksProxied = true;
  private Duration readyTimeout;

  /** With a {@code siteCount} of 0, the cluster is the commit group alone. */
  public ClusterOptions(Path directory, int siteCount) {
    if (siteCount < 0 || siteCount > MAX_SITE_COUNT) {
      throw new ClusterException(
          "the site count must be between 0 and " + MAX_SITE_COUNT + ", but is " + siteCount);
    }
    this.directory = directory;
    this.siteCount = siteCount;
    this.readyTimeout = Duration.ofSeconds(180 + 6L * siteCount);
  }

  /** The cluster uses 3 consecutive ports per node and one more, from {@code basePort}. */
  public ClusterOptions setBasePort(int basePort) {
    this.basePort = OptionalInt.of(basePort);
    return this;
  }

  /** Turns on mutual TLS between nodes and TLS for clients, with a new certificate authority. */
  public ClusterOptions setSecure(boolean secure) {
    this.secure = secure;
    return this;
  }

  /** By default a new cluster has witnesses, and a stopped one stays as it is. */
  public ClusterOptions setWitnesses(boolean hasWitnesses) {
    this.hasWitnesses = Optional.of(hasWitnesses);
    return this;
  }

  /** Makes each site the owner of the partition with its name. */
  public ClusterOptions enableOwners() {
    hasOwners = true;
    return this;
  }

  /** Makes a new cluster start with the output of a bulk load. */
  public ClusterOptions setLoadedBackup(@Nullable Path backup) {
    loadedBackup = backup;
    return this;
  }

  @Nullable Path getLoadedBackup() {
    return loadedBackup;
  }

  /** Adds a partition that every site holds and may write. */
  public ClusterOptions addSharedPartition(String partition) {
    sharedPartitions.add(partition);
    return this;
  }

  /** Adds a partition that {@code site} holds and owns. */
  public ClusterOptions addOwnedPartition(String site, String partition) {
    ownedPartitionsBySite.computeIfAbsent(site, _ -> new ArrayList<>()).add(partition);
    return this;
  }

  List<String> getSharedPartitions() {
    return sharedPartitions;
  }

  List<String> listOwnedPartitions(String site) {
    List<String> owned = new ArrayList<>(hasOwners ? List.of(site) : List.of());
    owned.addAll(ownedPartitionsBySite.getOrDefault(site, List.of()));
    return owned;
  }

  /** Lets the cluster outlive this process. By default it ends with it, even after SIGKILL. */
  public ClusterOptions setDetached(boolean detached) {
    this.detached = detached;
    return this;
  }

  /**
   * With false, sites are registered but not started, so that a benchmark can stand in for them.
   */
  public ClusterOptions setSitesStarted(boolean sitesStarted) {
    this.sitesStarted = sitesStarted;
    return this;
  }

  /** With false, the nodes connect directly, so link faults have no effect. */
  public ClusterOptions setLinksProxied(boolean linksProxied) {
    this.linksProxied = linksProxied;
    return this;
  }

  public ClusterOptions setReadyTimeout(Duration readyTimeout) {
    this.readyTimeout = readyTimeout;
    return this;
  }

  /** Makes {@code siteNames} one replica set, which subscribes to all their partitions. */
  public ClusterOptions addPeerGroup(List<String> siteNames) {
    peerGroups.add(List.copyOf(siteNames));
    return this;
  }

  /** Sets a setting, such as {@code log.retention_bytes}, on every node. */
  public ClusterOptions putSetting(String key, String value) {
    settings.put(key, value);
    return this;
  }

  /** Pins {@code target} to a taskset list such as {@code 0-7}. The most specific target wins. */
  public ClusterOptions putCpuList(String target, String cpuList) {
    cpuLists.put(target, cpuList);
    return this;
  }

  /** Appends a JVM option for {@code target}, after the defaults of its role. */
  public ClusterOptions addJvmOption(String target, String option) {
    jvmOptions.computeIfAbsent(target, _ -> new ArrayList<>()).add(option);
    return this;
  }

  /**
   * Lets the commit nodes' heaps grow on demand. Touching five of them at the start can take tens
   * of seconds, and only spares the first storm its page faults.
   */
  public ClusterOptions useGrowingHeaps() {
    return addJvmOption(ClusterNames.HEADQUARTERS, JvmOptions.GROWING_COMMIT_HEAP);
  }

  public Path getDirectory() {
    return directory;
  }

  int getSiteCount() {
    return siteCount;
  }

  OptionalInt getBasePort() {
    return basePort;
  }

  boolean hasWitnesses(boolean defaultValue) {
    return hasWitnesses.orElse(defaultValue);
  }

  boolean isSecure() {
    return secure;
  }

  boolean isDetached() {
    return detached;
  }

  boolean areSitesStarted() {
    return sitesStarted;
  }

  boolean areLinksProxied() {
    return linksProxied;
  }

  Duration getReadyTimeout() {
    return readyTimeout;
  }

  List<List<String>> getPeerGroups() {
    return peerGroups;
  }

  Map<String, String> getSettings() {
    return settings;
  }

  Map<String, String> getCpuLists() {
    return cpuLists;
  }

  Map<String, List<String>> getJvmOptions() {
    return jvmOptions;
  }
}
