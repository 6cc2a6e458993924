package io.oxbow.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.StatusReply;
import io.oxbow.api.WriteReply;
import io.oxbow.cli.CommandException;
import io.oxbow.cli.Connection;
import io.oxbow.cli.Output;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.OxbowException;
import io.oxbow.client.ProcedureCall;
import io.oxbow.client.View;
import io.oxbow.cluster.fleet.CatalogAdmin;
import io.oxbow.cluster.fleet.Polling;
import io.oxbow.engine.Catalog;
import io.oxbow.server.config.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that add, change and retire sites while the fleet runs. */
final class SiteCommands {
  private SiteCommands() {}

  @Command(
      name = "apply-topology",
      description = "Registers the topology's new sites, subscriptions and write rights.")
  static final class ApplyTopology implements Runnable {
    @Option(names = "--dry-run", description = "Only lists the changes.")
    private boolean dryRun;

    @Mixin private Connection connection;
    @Mixin private Output output;

    @Override
    public void run() {
      OxbowClient client = connection.createClient();
      Map<String, Topology.Site> unlisted = readRegisteredSites(client);
      List<Topology.Site> sites = connection.getTopology().sites();
      checkPeersAgree(sites);
      List<String> added = new ArrayList<>();
      List<String> changed = new ArrayList<>();
      List<ProcedureCall> calls = new ArrayList<>();
      for (Topology.Site site : sites) {
        Topology.Site registered = unlisted.remove(site.name());
        if (registered == null) {
          added.add(site.name());
          calls.addLast(CatalogAdmin.createSiteCall(site));
        } else if (!sortPartitions(registered).equals(sortPartitions(site))) {
          // A site can join a replica set only after the set has its new subscriptions.
          changed.add(site.name());
          calls.addFirst(CatalogAdmin.createSiteCall(site));
        }
      }
      if (!dryRun) {
        new CatalogAdmin(client).commitCalls(calls);
      }
      output.printResult(
          (dryRun ? "Would add %s and change %s." : "Added %s and changed %s.")
              .formatted(describeSites(added), describeSites(changed)),
          Map.of("added", added, "changed", changed, "unlisted", unlisted.keySet()));
      for (String name : unlisted.keySet()) {
        output.printProgress(
            "%s is registered but not in the topology; remove it with `oxbow admin retire-site`."
                .formatted(name));
      }
    }

    private static void checkPeersAgree(List<Topology.Site> sites) {
      Map<String, Topology.Site> firstMembers = new TreeMap<>();
      for (Topology.Site site : sites) {
        Topology.Site first = firstMembers.computeIfAbsent(site.replicaSet(), _ -> site);
        if (!sortPartitions(first).subscriptions().equals(sortPartitions(site).subscriptions())) {
          throw new CommandException(
              "%s and %s share a replica set, so they need equal subscriptions"
                  .formatted(first.name(), site.name()));
        }
      }
    }

    private static String describeSites(List<String> names) {
      return names.isEmpty() ? "no site" : String.join(", ", names);
    }
  }

  @Command(
      name = "retire-site",
      description = "Removes a site, once none of its nodes holds a tentative write.")
  static final class RetireSite implements Runnable {
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(30);

    @Parameters(paramLabel = "SITE", description = "It must still be in the topology file.")
    private String siteName;

    @Option(
        names = "--discard-tentative-writes",
        description = "Does not ask the site's nodes. For a site that was destroyed.")
    private boolean discardTentativeWrites;

    @Mixin private Connection connection;
    @Mixin private Output output;

    @Override
    public void run() {
      OxbowClient client = connection.createClient();
      Topology.Site site = readRegisteredSites(client).get(siteName);
      if (site == null) {
        throw new CommandException("site " + siteName + " is not registered");
      }
      CatalogAdmin admin = new CatalogAdmin(client);
      if (!discardTentativeWrites) {
        drainSite(admin, site);
      }
      admin.commitCalls(List.of(ProcedureCall.of("remove_site", Map.of("site", siteName))));
      output.printResult(
          "Retired " + siteName + ". Now remove it and its nodes from the topology file.",
          Map.of("retired", siteName));
    }

    /**
     * The site loses its write rights before the final check, so that it cannot acknowledge a write
     * between that check and its removal.
     */
    private void drainSite(CatalogAdmin admin, Topology.Site site) {
      for (StatusReply status : fetchStatuses()) {
        if (status.tentativeCount() > 0) {
          throw new CommandException(
              "%s holds %d tentative writes; stop the site's scanners and let them commit first"
                  .formatted(status.name(), status.tentativeCount()));
        }
      }
      Topology.Site readOnly =
          new Topology.Site(site.name(), site.replicaSet(), site.subscriptions(), List.of());
      WriteReply verdict =
          admin.commitCalls(List.of(CatalogAdmin.createSiteCall(readOnly))).getFirst();
      long csn = Objects.requireNonNull(verdict.csn());
      if (!Polling.waitUntil(DRAIN_TIMEOUT, () -> isDrained(csn))) {
        throw new CommandException(
            siteName
                + " is now read-only, but its nodes have not confirmed an empty tail; repeat this"
                + " command, or restore its rights with `oxbow admin apply-topology`");
      }
    }

    private boolean isDrained(long csn) {
      try {
        return fetchStatuses().stream()
            .allMatch(status -> status.csn() >= csn && status.tentativeCount() == 0);
      } catch (CommandException _) {
        return false;
      }
    }

    private List<StatusReply> fetchStatuses() {
      List<StatusReply> statuses = new ArrayList<>();
      for (Topology.Node node : connection.getTopology().nodes()) {
        if (node.site().equals(siteName)) {
          statuses.add(fetchStatus(node.name()));
        }
      }
      if (statuses.isEmpty()) {
        throw new CommandException(
            "the topology has no node of " + siteName + ", so its tail cannot be checked");
      }
      return statuses;
    }

    private StatusReply fetchStatus(String nodeName) {
      try {
        StatusReply status = new OxbowClient(connection.createOptions(nodeName)).getStatus();
        if (!status.ready()) {
          throw new CommandException(nodeName + " is not ready, so its tail is unknown");
        }
        return status;
      } catch (OxbowException e) {
        throw new CommandException(nodeName + " may hold tentative writes: " + e.getMessage(), e);
      }
    }
  }

  private static Map<String, Topology.Site> readRegisteredSites(OxbowClient client) {
    Map<String, Topology.Site> sites = new TreeMap<>();
    client
        .scanRecords(Catalog.SYSTEM_PARTITION, "site/", View.LATEST)
        .map(record -> parseSite(record.value()))
        .forEach(site -> sites.put(site.name(), site));
    return sites;
  }

  private static Topology.Site parseSite(JsonNode value) {
    return new Topology.Site(
        value.path("site").asText(),
        value.path("replica_set").asText(),
        value.path("subscriptions").valueStream().map(JsonNode::asText).toList(),
        value.path("writable_partitions").valueStream().map(JsonNode::asText).toList());
  }

  private static Topology.Site sortPartitions(Topology.Site site) {
    return new Topology.Site(
        site.name(),
        site.replicaSet(),
        site.subscriptions().stream().distinct().sorted().toList(),
        site.writablePartitions().stream().distinct().sorted().toList());
  }
}
