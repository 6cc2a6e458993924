package io.oxbow.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.oxbow.api.StatusReply;
import io.oxbow.cli.CommandException;
import io.oxbow.cli.Connection;
import io.oxbow.cli.TextTable;
import io.oxbow.client.ClientOptions;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.OxbowException;
import io.oxbow.client.View;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.FeatureVersion;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.fleet.CatalogAdmin;
import io.oxbow.server.config.Topology;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What remains of an upgrade. A commit node knows the site nodes from their reports. The members
 * and the witnesses are asked directly.
 */
record UpgradeProgress(Catalog catalog, List<PendingNode> pendingNodes) {
  private static final String UNKNOWN = "unknown";
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);

  /** A node that has not reported this release's feature version. */
  record PendingNode(String site, String name, String softwareVersion, boolean siteConnected) {
    /** Returns what {@code --exclude} takes: a site as a whole, but only one member or witness. */
    String getExclusionName() {
      return site.equals(Topology.COMMIT_SITE) || site.equals(Topology.WITNESS_SITE) ? name : site;
    }
  }

  static UpgradeProgress fetch(Connection connection) {
    OxbowClient client = connection.createClient();
    Catalog catalog = new CatalogAdmin(client).readCatalog(View.LATEST);
    StatusReply status = client.getStatus();
    if (!status.details().has("sites")) {
      throw new CommandException(status.name() + " is not a commit node");
    }
    List<PendingNode> pendingNodes = new ArrayList<>();
    JsonNode details = status.details();
    pendingNodes.addAll(queryNodes(connection, Topology.COMMIT_SITE, details.path("member_urls")));
    pendingNodes.addAll(
        queryNodes(connection, Topology.WITNESS_SITE, details.path("witness_urls")));
    pendingNodes.addAll(listPendingNodes(catalog, status.details().path("sites")));
    return new UpgradeProgress(catalog, pendingNodes);
  }

  /** Returns the nodes of {@code urlsByName} that are older than this release, or do not answer. */
  private static List<PendingNode> queryNodes(
      Connection connection, String site, JsonNode urlsByName) {
    List<PendingNode> pendingNodes = new ArrayList<>();
    for (Map.Entry<String, JsonNode> node : urlsByName.properties()) {
      ClientOptions options = connection.createOptions(URI.create(node.getValue().asText()));
      try {
        JsonNode details =
            new OxbowClient(options.setRequestTimeout(STATUS_TIMEOUT)).getStatus().details();
        if (details.path("supported_feature_version").asInt() < FeatureVersion.CURRENT) {
          String release = details.path("software_version").asText(UNKNOWN);
          pendingNodes.add(new PendingNode(site, node.getKey(), release, true));
        }
      } catch (OxbowException _) {
        pendingNodes.add(new PendingNode(site, node.getKey(), UNKNOWN, false));
      }
    }
    return pendingNodes;
  }

  static List<PendingNode> listPendingNodes(Catalog catalog, JsonNode siteReports) {
    Map<String, JsonNode> reportsBySite = indexByName(siteReports);
    List<PendingNode> pendingNodes = new ArrayList<>();
    for (SiteRecord site : catalog.getSites()) {
      JsonNode report = reportsBySite.getOrDefault(site.name(), MissingNode.getInstance());
      Map<String, JsonNode> nodesByName = indexByName(report.path("nodes"));
      site.nodes().forEach(name -> nodesByName.putIfAbsent(name, MissingNode.getInstance()));
      if (nodesByName.isEmpty()) {
        // The site has neither registered nor reported its nodes.
        nodesByName.put(UNKNOWN, MissingNode.getInstance());
      }
      nodesByName.forEach(
          (name, node) -> {
            if (node.path("feature_version").asInt() < FeatureVersion.CURRENT) {
              pendingNodes.add(
                  new PendingNode(
                      site.name(),
                      name,
                      node.path("software_version").asText(UNKNOWN),
                      report.path("connected").asBoolean()));
            }
          });
    }
    return pendingNodes;
  }

  private static Map<String, JsonNode> indexByName(JsonNode elements) {
    Map<String, JsonNode> elementsByName = new TreeMap<>();
    elements.forEach(element -> elementsByName.put(element.path("name").asText(), element));
    return elementsByName;
  }

  Map<String, Object> describe() {
    return Map.of(
        "feature_version",
        catalog.getFeatureVersion(),
        "supported_feature_version",
        FeatureVersion.CURRENT,
        "finalized",
        catalog.isUpgradeFinalized(),
        "pending_nodes",
        pendingNodes);
  }

  String formatText() {
    String state =
        "The fleet has feature version %d, and is %sfinalized."
            .formatted(catalog.getFeatureVersion(), catalog.isUpgradeFinalized() ? "" : "not ");
    if (pendingNodes.isEmpty()) {
      return state
          + " Every node runs this release."
          + (catalog.isUpgradeFinalized() ? "" : " Run `oxbow admin upgrade finalize`.");
    }
    return state
        + " These nodes have not reported this release"
        + (catalog.isUpgradeFinalized() ? ", and an older one gets no verdicts:\n" : ":\n")
        + formatTable(pendingNodes);
  }

  static TextTable formatTable(List<PendingNode> nodes) {
    TextTable table = new TextTable("SITE", "NODE", "RELEASE", "UPLINK");
    for (PendingNode node : nodes) {
      table.addRow(
          node.site(),
          node.name(),
          node.softwareVersion(),
          node.siteConnected() ? "connected" : "disconnected");
    }
    return table;
  }
}
