package io.oxbow.simulator;

import io.oxbow.commit.CommitNode;
import io.oxbow.commit.CommitSettings;
import io.oxbow.commit.restore.GapStart;
import io.oxbow.commit.restore.RestoreFleet;
import io.oxbow.consensus.WitnessTopology;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.runtime.Environment;
import io.oxbow.service.CallerVerifier;
import io.oxbow.service.NodeService;
import io.oxbow.service.Refusal;
import io.oxbow.service.Responder;
import io.oxbow.service.SessionToken;
import io.oxbow.site.SiteIdentity;
import io.oxbow.site.SiteSettings;
import io.oxbow.site.node.SiteNode;
import io.oxbow.testkit.SimulatedNode;
import io.oxbow.testkit.Simulation;
import io.oxbow.witness.WitnessNode;
import io.oxbow.witness.WitnessSettings;
import io.oxbow.witness.WitnessStatus;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Five commit nodes and three sites of three nodes: the production classes on a simulation. */
final class SimulatedCluster {
  private static final long MAX_CACHE_BYTES = 64 << 20;

  static final List<String> SITES = List.of("site-001", "site-002", "site-003");
  static final List<String> COMMIT_NODES =
      IntStream.rangeClosed(1, 5).mapToObj(number -> "hq-" + number).toList();

  static final List<String> WITNESSES = List.of("witness-1", "witness-2", "witness-3");

  static final long UPLINK_DELAY_MILLIS = 25;

  /** Every site holds it. */
  static final String SHARED_PARTITION = "global";

  /** Every site may write it, and holds it only while a subscription change says so. */
  static final String OPTIONAL_PARTITION = "region-01";

  /** A response, a refusal, or neither after a timeout. */
  record Answer<T>(@Nullable T value, SessionToken token, @Nullable Refusal refusal) {}

  private final Simulation simulation;
  private SiteSettings siteSettings;
  private final CommitSettings commitSettings;
  private final boolean hasPeerSites;
  private final CsnMonitor csnMonitor = new CsnMonitor();
  private final Map<String, NodeService> services = new LinkedHashMap<>();
  private final List<String> memberNames = new ArrayList<>(COMMIT_NODES);

  /** The site nodes that {@link #describeSite} omits. */
  private final Set<String> unregisteredNames = new HashSet<>();

  private final Set<String> removedNames = new HashSet<>();

  private final Map<String, WitnessNode> witnesses = new LinkedHashMap<>();
  private WitnessSettings witnessSettings = WitnessSettings.DEFAULTS;
  private List<String> witnessNames = List.of();
  private @Nullable String outdatedMember;
  private boolean suspendsProtection;
  private List<String> reservedNames = List.of();
  private @Nullable Path backupDirectory;

  /** With {@code hasPeerSites}, the last two sites form one replica set. */
  SimulatedCluster(
      Simulation simulation,
      SiteSettings siteSettings,
      CommitSettings commitSettings,
      boolean hasPeerSites) {
    this.simulation = simulation;
    this.siteSettings = siteSettings;
    this.commitSettings = commitSettings;
    this.hasPeerSites = hasPeerSites;
    long historyId = simulation.getRandom().nextLong(1, Long.MAX_VALUE);
    for (String name : COMMIT_NODES) {
      CommitNode.createGroup(
          simulation.addNode(name, Catalog.HEADQUARTERS).getDisk(), COMMIT_NODES, historyId);
    }
    for (String site : SITES) {
      getNodeNames(site).forEach(name -> simulation.addNode(name, site));
    }
    setWanDelays();
  }

  private void setWanDelays() {
    for (SimulatedNode first : simulation.getNodes()) {
      for (SimulatedNode second : simulation.getNodes()) {
        if (!first.getSite().equals(second.getSite())) {
          boolean isWitnessLink =
              witnessNames.contains(first.getName()) || witnessNames.contains(second.getName());
          simulation
              .getNetwork()
              .setDelayMillis(
                  first.getName(), second.getName(), isWitnessLink ? 5 : UPLINK_DELAY_MILLIS);
        }
      }
    }
  }

  static List<String> getNodeNames(String site) {
    return site.equals(Catalog.HEADQUARTERS)
        ? COMMIT_NODES
        : Stream.of("-a", "-b", "-c").map(suffix -> site + suffix).toList();
  }

  /** Returns the commit nodes in the topology, which starts with {@link #COMMIT_NODES}. */
  List<String> getMemberNames() {
    return List.copyOf(memberNames);
  }

  /** Adds a commit node with an empty disk to the topology, and starts it. */
  void addMember(String name) {
    simulation.addNode(name, Catalog.HEADQUARTERS);
    memberNames.add(name);
    setWanDelays();
    startNode(name);
  }

  /** Stops a node, and removes it from the topology. */
  void removeNode(String name) {
    memberNames.remove(name);
    removedNames.add(name);
    simulation.getNode(name).kill();
  }

  /** Adds {@link #WITNESSES} to the topology, and starts them. Members may already run. */
  void addWitnesses(WitnessSettings settings) {
    witnessSettings = settings;
    witnessNames = WITNESSES;
    WITNESSES.forEach(name -> simulation.addNode(name, WitnessNode.SITE));
    setWanDelays();
    WITNESSES.forEach(this::startNode);
  }

  /** Applies to the witnesses that start afterwards. */
  void setWitnessSettings(WitnessSettings settings) {
    witnessSettings = settings;
  }

  /** Returns the witnesses in the topology: none or {@link #WITNESSES}. */
  List<String> getWitnessNames() {
    return witnessNames;
  }

  void setSuspendsProtection(boolean suspendsProtection) {
    this.suspendsProtection = suspendsProtection;
  }

  /** Returns whether a {@link ProtectionOperator} lets the group commit without its witnesses. */
  boolean suspendsProtection() {
    return suspendsProtection;
  }

  /** Gives {@code name}, or with null no member, the topology from before the witnesses. */
  void setOutdatedMember(@Nullable String name) {
    outdatedMember = name;
  }

  private WitnessTopology getWitnessTopology(String member) {
    return member.equals(outdatedMember)
        ? WitnessTopology.NONE
        : new WitnessTopology(witnessNames, 1);
  }

  /** Returns the status of the witness's latest process, or null unless that has opened its log. */
  @Nullable WitnessStatus findWitnessStatus(String name) {
    WitnessNode witness = witnesses.get(name);
    return witness == null ? null : witness.getStatus();
  }

  /** Returns the members and site nodes in the topology, which serve clients. */
  List<SimulatedNode> getNodes() {
    return getNodesAndWitnesses().stream()
        .filter(node -> !witnessNames.contains(node.getName()))
        .toList();
  }

  List<SimulatedNode> getNodesAndWitnesses() {
    return simulation.getNodes().stream()
        .filter(node -> !removedNames.contains(node.getName()))
        .toList();
  }

  /** Omits a site node from {@link #describeSite}. Returns false if another one is omitted. */
  boolean unregisterNode(String name) {
    return unregisteredNames.isEmpty() && unregisteredNames.add(name);
  }

  void registerNode(String name) {
    unregisteredNames.remove(name);
  }

  /** Applies to the site nodes that start from now on. */
  void setSiteSettings(SiteSettings settings) {
    siteSettings = settings;
  }

  CsnMonitor getCsnMonitor() {
    return csnMonitor;
  }

  Simulation getSimulation() {
    return simulation;
  }

  /** Returns the name of the site's replica set, which is also its own partition. */
  String getReplicaSet(String site) {
    return hasPeerSites && site.equals(SITES.get(2)) ? SITES.get(1) : site;
  }

  /** Returns the arguments of {@code put_site}. */
  Map<String, Object> describeSite(
      String site, boolean holdsOptionalPartition, List<String> extraPartitions) {
    List<String> writable = List.of(SHARED_PARTITION, getReplicaSet(site), OPTIONAL_PARTITION);
    return Map.of(
        "site",
        site,
        "replica_set",
        getReplicaSet(site),
        "subscriptions",
        Stream.concat(
                writable.stream().limit(holdsOptionalPartition ? 3 : 2), extraPartitions.stream())
            .toList(),
        "writable_partitions",
        Stream.concat(writable.stream(), extraPartitions.stream()).toList(),
        "nodes",
        getNodeNames(site).stream().filter(name -> !unregisteredNames.contains(name)).toList());
  }

  /** Starts the node unless it is running. */
  void startNode(String name) {
    SimulatedNode node = simulation.getNode(name);
    if (node.isRunning() || reservedNames.contains(name)) {
      return;
    }
    services.remove(name);
    witnesses.remove(name);
    Environment environment = node.start();
    environment.getMainLoop().execute(() -> startService(node, environment));
  }

  private void startService(SimulatedNode node, Environment environment) {
    if (witnessNames.contains(node.getName())) {
      witnesses.put(
          node.getName(),
          new WitnessNode(environment, node.getDisk(), node.getName(), witnessSettings));
      return;
    }
    CompletableFuture<Void> restore =
        GapStart.completeRestore(environment, node.getDisk(), describeFleet());
    if (restore.isDone()) {
      services.put(node.getName(), createService(node, environment));
    } else {
      var _ =
          restore.whenComplete(
              (_, failure) -> {
                if (failure == null) {
                  environment.getMainLoop().execute(() -> startService(node, environment));
                } else {
                  environment.stopNode(failure);
                }
              });
    }
  }

  RestoreFleet describeFleet() {
    return new RestoreFleet(
        getMemberNames(),
        witnessNames,
        SITES.stream().collect(Collectors.toMap(site -> site, this::getReplicaSet)),
        backupDirectory);
  }

  CommitSettings getCommitSettings() {
    return limitCache(commitSettings);
  }

  /** Makes the members that start from now on write their scheduled backups there. */
  void setBackupDirectory(Path directory) {
    backupDirectory = directory;
  }

  /** Leaves the nodes to the caller: {@link #startNode} ignores them until the next call. */
  void reserveNodes(List<String> names) {
    reservedNames = names;
    names.forEach(services::remove);
  }

  /** Call it before the node runs a process that is no service. */
  void forgetService(String name) {
    services.remove(name);
  }

  /** Gives the topology new commit nodes with empty disks. The old ones keep running. */
  void replaceMembers(List<String> names) {
    removedNames.addAll(memberNames);
    memberNames.clear();
    memberNames.addAll(names);
    names.forEach(name -> simulation.addNode(name, Catalog.HEADQUARTERS));
    setWanDelays();
  }

  /** Returns the node's service, or null while it is down. */
  @Nullable NodeService findService(String name) {
    return simulation.getNode(name).isRunning() ? services.get(name) : null;
  }

  boolean isReady(String name) {
    NodeService service = findService(name);
    return service != null
        && simulation.getNode(name).getDisk().testWithoutCrash(() -> service.getStatus().ready());
  }

  /** Sends a client's request to a node, and calls {@code onAnswer} exactly once. */
  <T> void sendRequest(
      String name,
      long timeoutMillis,
      BiConsumer<NodeService, Responder<T>> request,
      Consumer<Answer<T>> onAnswer) {
    Call<T> call = new Call<>(onAnswer);
    NodeService service = findService(name);
    if (service != null) {
      simulation
          .getNode(name)
          .getEnvironment()
          .getMainLoop()
          .execute(() -> request.accept(service, call));
    }
    simulation.schedule(
        service == null ? 5 : timeoutMillis,
        () -> call.deliver(new Answer<>(null, SessionToken.EMPTY, null)));
  }

  /**
   * All members share one heap, and each start allocates an eighth of the cache for its buckets.
   */
  static CommitSettings limitCache(CommitSettings settings) {
    long cacheBytes = Math.min(MAX_CACHE_BYTES, settings.pipeline().cacheBytes());
    return settings.withPipeline(settings.pipeline().withCacheBytes(cacheBytes));
  }

  private NodeService createService(SimulatedNode node, Environment environment) {
    if (node.getSite().equals(Catalog.HEADQUARTERS)) {
      CommitNode member =
          new CommitNode(
              environment,
              node.getDisk(),
              node.getName(),
              this::getMemberNames,
              () -> getWitnessTopology(node.getName()),
              limitCache(commitSettings),
              CallerVerifier.TRUSTING);
      if (backupDirectory != null) {
        member.startBackupSchedule(() -> backupDirectory);
      }
      return member;
    }
    List<SiteIdentity.Peer> peers = new ArrayList<>();
    for (String site : SITES) {
      for (String name : getNodeNames(site)) {
        if (getReplicaSet(site).equals(getReplicaSet(node.getSite()))
            && !name.equals(node.getName())) {
          peers.add(new SiteIdentity.Peer(name, site));
        }
      }
    }
    SiteIdentity identity =
        new SiteIdentity(node.getName(), node.getSite(), peers, this::getMemberNames);
    SiteNode service = new SiteNode(environment, node.getDisk(), identity, siteSettings);
    csnMonitor.watchNode(node.getName(), service, environment.getMainLoop());
    return service;
  }

  private final class Call<T> implements Responder<T> {
    private final Consumer<Answer<T>> onAnswer;
    private boolean answered;
    private boolean delivered;

    Call(Consumer<Answer<T>> onAnswer) {
      this.onAnswer = onAnswer;
    }

    @Override
    public void respond(T value, SessionToken token) {
      // A client holds only the token's text.
      sendAnswer(new Answer<>(value, SessionToken.decode(token.encode()), null));
    }

    @Override
    public void refuse(Refusal refusal) {
      sendAnswer(new Answer<>(null, SessionToken.EMPTY, refusal));
    }

    private void sendAnswer(Answer<T> answer) {
      if (answered) {
        throw new IllegalStateException("a request was answered twice, now with " + answer);
      }
      answered = true;
      simulation.schedule(0, () -> deliver(answer));
    }

    void deliver(Answer<T> answer) {
      if (!delivered) {
        delivered = true;
        onAnswer.accept(answer);
      }
    }
  }
}
