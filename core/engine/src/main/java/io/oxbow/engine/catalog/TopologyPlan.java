package io.oxbow.engine.catalog;

import io.oxbow.engine.catalog.TopologyChange.Kind;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.record.Outcome;
import io.oxbow.engine.record.PartitionSet;
import io.oxbow.engine.record.RecordKey;
import io.oxbow.engine.value.ValueNode;
import io.oxbow.engine.value.Values;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What {@code apply_topology} or {@code put_site} would do to a catalog: all changes, or a conflict
 * and none. The commit group and a dry run compute the same plan.
 */
public final class TopologyPlan {
  private static final String SITE_RETIRED = "site_retired";

  private final Catalog catalog;
  private final List<TopologyChange> changes = new ArrayList<>();
  private final SequencedMap<RecordKey, byte @Nullable []> effects = new LinkedHashMap<>();
  private final Map<String, String> sitesByNode = new HashMap<>();
  private TopologyRecord topology;
  private @Nullable Execution conflict;

  /** The first change that undoes an earlier one, which is all that a stale file can do. */
  private @Nullable TopologyChange firstReversal;

  private TopologyPlan(Catalog catalog) {
    this.catalog = catalog;
    topology = catalog.getTopology();
  }

  /** Plans {@code apply_topology} with {@code arguments}, which have passed its signature. */
  public static TopologyPlan planTopology(Catalog catalog, byte[] arguments) {
    ValueNode fields = ValueNode.decode("args", arguments);
    TopologyRecord requested = TopologyRecord.decode(fields);
    Map<String, SiteRecord> sites = new TreeMap<>();
    for (ValueNode element : fields.getField("sites").getElements()) {
      SiteRecord site = SiteRecord.decode(element, 0);
      if (sites.put(site.name(), site) != null) {
        throw element.createError("repeats site '" + site.name() + "'");
      }
    }
    TopologyPlan plan = new TopologyPlan(catalog);
    plan.putSites(sites);
    plan.putHosts(requested.hosts());
    plan.checkRevision(requested.revision());
    // A file is ahead of a catalog that was restored from a backup.
    plan.advanceRevision(Math.max(requested.revision(), catalog.getTopologyRevision()));
    return plan;
  }

  public static TopologyPlan planSite(Catalog catalog, SiteRecord site) {
    TopologyPlan plan = new TopologyPlan(catalog);
    plan.putSites(Map.of(site.name(), site));
    plan.advanceRevision(catalog.getTopologyRevision());
    return plan;
  }

  public List<TopologyChange> getChanges() {
    return List.copyOf(changes);
  }

  /** Returns the first conflict, or all effects with the result {@code {revision}}. */
  public Execution createExecution() {
    return conflict != null
        ? conflict
        : Execution.createSuccess(
            Outcome.APPLIED, Values.fromJava(Map.of("revision", topology.revision())), effects);
  }

  /** Returns what release 0.1.0 made of the plan: site records without history, and no result. */
  public Execution createVersion1Execution() {
    SequencedMap<RecordKey, byte @Nullable []> records = new LinkedHashMap<>();
    effects.forEach(
        (key, value) -> {
          if (value != null && key.getKey().startsWith(Catalog.SITE_PREFIX)) {
            records.put(key, SiteRecord.decode(value, 0).encode());
          }
        });
    return conflict != null ? conflict : Execution.createSuccess(Outcome.APPLIED, null, records);
  }

  private void putSites(Map<String, SiteRecord> sites) {
    Map<String, List<SiteRecord>> sitesBySet = new TreeMap<>();
    for (SiteRecord site : sites.values()) {
      checkIdentity(site);
      sitesBySet.computeIfAbsent(site.replicaSet(), _ -> new ArrayList<>()).add(site);
    }
    if (conflict == null) {
      sitesBySet.forEach(this::putReplicaSet);
      checkOwners(sites);
    }
  }

  /** An owner must be able to write its partition, and no site of another replica set may. */
  private void checkOwners(Map<String, SiteRecord> changedSites) {
    Map<String, SiteRecord> sites = new TreeMap<>(changedSites);
    catalog.getSites().forEach(site -> sites.putIfAbsent(site.name(), site));
    Owners owners = new Owners(sites.values());
    for (SiteRecord site : sites.values()) {
      for (String partition : site.ownedPartitions().getNames()) {
        if (!site.writablePartitions().contains(partition)) {
          addConflict(
              "owner_cannot_write",
              "site '%s' has '%s' in owned_partitions, but not in writable_partitions"
                  .formatted(site.name(), partition),
              Map.of("site", site.name(), "partition", partition));
        }
      }
      for (String partition : site.writablePartitions().getNames()) {
        String owner = owners.findOwner(partition);
        if (owner != null && !owner.equals(site.replicaSet())) {
          addConflict(
              "partition_owned",
              "site '%s' has '%s' in writable_partitions, but replica set '%s' owns it"
                  .formatted(site.name(), partition, owner),
              Map.of("site", site.name(), "partition", partition, "owner", owner));
        }
      }
    }
  }

  /** A name stands for one registration: its writes, verdicts, directories and certificates. */
  private void checkIdentity(SiteRecord site) {
    SiteRecord registered = catalog.getSite(site.name());
    if (catalog.getRetiredSite(site.name()) != null) {
      addConflict(
          SITE_RETIRED,
          "site '%s' was retired, and its name cannot be registered again".formatted(site.name()),
          Map.of("site", site.name()));
    } else if (catalog.isReplicaSetRetired(site.replicaSet())) {
      addConflict(
          SITE_RETIRED,
          "all sites of replica set '%s' were retired, and its name cannot be registered again"
              .formatted(site.replicaSet()),
          Map.of("replica_set", site.replicaSet()));
    } else if (registered != null && !registered.replicaSet().equals(site.replicaSet())) {
      addConflict(
          "replica_set_immutable",
          "site '" + site.name() + "' belongs to replica set '" + registered.replicaSet() + "'",
          Map.of("replica_set", registered.replicaSet()));
    }
    for (String node : site.nodes()) {
      String registeredSite = catalog.findSiteOfNode(node);
      String owner =
          sitesByNode.computeIfAbsent(
              node, _ -> registeredSite == null ? site.name() : registeredSite);
      if (!owner.equals(site.name())) {
        addConflict(
            "node_name_taken",
            "node '%s' belongs to site '%s', and cannot move to site '%s'"
                .formatted(node, owner, site.name()),
            Map.of("node", node, "site", owner));
      }
    }
  }

  /** Puts the {@code listed} sites, and gives their subscriptions to the set's other members. */
  private void putReplicaSet(String replicaSet, List<SiteRecord> listed) {
    List<SiteRecord> members = catalog.getReplicaSetMembers(replicaSet);
    // Only a site that is already a member can change the set's subscriptions.
    SiteRecord reference =
        listed.stream()
            .filter(site -> catalog.getSite(site.name()) != null)
            .findFirst()
            .orElse(members.isEmpty() ? listed.getFirst() : members.getFirst());
    PartitionSet subscriptions = reference.subscriptions();
    long subscriptionVersion =
        !members.isEmpty() && members.getFirst().subscriptions().equals(subscriptions)
            ? catalog.getSubscriptionVersion(replicaSet)
            : Catalog.OWN_CSN;
    Set<String> listedNames = new HashSet<>();
    for (SiteRecord site : listed) {
      if (!site.subscriptions().equals(subscriptions)) {
        addConflict(
            "subscription_mismatch",
            listed.size() == 1
                ? "a site that joins replica set '" + replicaSet + "' must have its subscriptions"
                : "%s and %s share a replica set, so they need equal subscriptions"
                    .formatted(reference.name(), site.name()),
            Map.of("site", reference.name()));
      }
      listedNames.add(site.name());
      putSite(site, subscriptionVersion);
    }
    for (SiteRecord member : members) {
      if (!listedNames.contains(member.name())) {
        putSite(member.withSubscriptions(subscriptions), subscriptionVersion);
      }
    }
  }

  private void putSite(SiteRecord requested, long subscriptionVersion) {
    String name = requested.name();
    int previousChangeCount = changes.size();
    SiteRecord before = catalog.getSite(name);
    if (before == null) {
      SiteHistory history = new SiteHistory(Catalog.OWN_CSN, 0, Map.of(), Map.of(), List.of());
      before =
          new SiteRecord(
              name,
              requested.replicaSet(),
              PartitionSet.EMPTY,
              PartitionSet.EMPTY,
              PartitionSet.EMPTY,
              List.of(),
              history);
      addChange(new TopologyChange(Kind.ADD_SITE, name, requested.replicaSet()), false);
    }
    SiteRecord after =
        requested.nodes().isEmpty() ? requested.withNodes(before.nodes()) : requested;
    SiteHistory history = before.history();
    compareNames(
        new NameList(name, Kind.ADD_SUBSCRIPTION, Kind.REMOVE_SUBSCRIPTION),
        before.subscriptions().getNames(),
        after.subscriptions().getNames(),
        history.removedSubscriptions().keySet());
    compareNames(
        new NameList(name, Kind.ADD_WRITE_RIGHT, Kind.REMOVE_WRITE_RIGHT),
        before.writablePartitions().getNames(),
        after.writablePartitions().getNames(),
        history.removedWritablePartitions().keySet());
    compareNames(
        new NameList(name, Kind.ADD_OWNERSHIP, Kind.REMOVE_OWNERSHIP),
        before.ownedPartitions().getNames(),
        after.ownedPartitions().getNames(),
        List.of());
    compareNames(
        new NameList(name, Kind.ADD_NODE, Kind.REMOVE_NODE),
        before.nodes(),
        after.nodes(),
        history.removedNodes());
    if (changes.size() > previousChangeCount) {
      effects.put(
          Catalog.createKey(Catalog.SITE_PREFIX + name),
          after.encodeRecord(history.withChange(before, after, subscriptionVersion)));
    }
  }

  /** One of a site's lists, with the kinds of its changes. */
  private record NameList(String site, Kind addition, Kind removal) {}

  private void compareNames(
      NameList list, List<String> before, List<String> after, Collection<String> removedEarlier) {
    Set<String> beforeSet = Set.copyOf(before);
    Set<String> afterSet = Set.copyOf(after);
    for (String name : before) {
      if (!afterSet.contains(name)) {
        addChange(new TopologyChange(list.removal(), list.site(), name), true);
      }
    }
    for (String name : after) {
      if (!beforeSet.contains(name)) {
        addChange(
            new TopologyChange(list.addition(), list.site(), name), removedEarlier.contains(name));
      }
    }
  }

  private void putHosts(Map<String, String> hosts) {
    Map<String, String> previousHosts = topology.hosts();
    previousHosts.forEach(
        (node, host) -> {
          if (!hosts.containsKey(node)) {
            String site = catalog.findSiteOfNode(node);
            boolean isRetired = site != null && catalog.getRetiredSite(site) != null;
            addChange(new TopologyChange(Kind.REMOVE_HOST, node, host), !isRetired);
          }
        });
    hosts.forEach(
        (node, host) -> {
          if (!host.equals(previousHosts.get(node))) {
            addChange(
                new TopologyChange(Kind.SET_HOST, node, host), previousHosts.containsKey(node));
          }
        });
    topology = new TopologyRecord(topology.revision(), hosts);
  }

  /** A file without a revision may be of any age, so it may only add what was never there. */
  private void checkRevision(long baseRevision) {
    long revision = catalog.getTopologyRevision();
    if (baseRevision >= revision || changes.isEmpty()) {
      return;
    }
    if (firstReversal != null || baseRevision > 0) {
      addConflict(
          "stale_topology",
          "the topology has %s, but the catalog is at revision %d, so this change may be unintended: %s"
              .formatted(
                  baseRevision == 0 ? "no revision" : "revision " + baseRevision,
                  revision,
                  firstReversal != null ? firstReversal : changes.getFirst()),
          Map.of("revision", revision));
    }
  }

  private void advanceRevision(long baseRevision) {
    if (!changes.isEmpty() || baseRevision > topology.revision()) {
      topology = new TopologyRecord(baseRevision + 1, topology.hosts());
      effects.put(Catalog.createKey(Catalog.TOPOLOGY_KEY), topology.encode());
    }
  }

  private void addChange(TopologyChange change, boolean isReversal) {
    changes.add(change);
    if (isReversal && firstReversal == null) {
      firstReversal = change;
    }
  }

  private void addConflict(String code, String message, Map<String, ?> details) {
    if (conflict == null) {
      conflict = Execution.createConflict(code, message, details);
    }
  }
}
