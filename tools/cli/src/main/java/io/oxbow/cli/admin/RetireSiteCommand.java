package io.oxbow.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.ApiJson;
import io.oxbow.api.StatusReply;
import io.oxbow.api.WriteReply;
import io.oxbow.cli.CommandException;
import io.oxbow.cli.Connection;
import io.oxbow.cli.Output;
import io.oxbow.client.ExceptionFilter;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.OxbowException;
import io.oxbow.client.View;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.RestoreRecord;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.fleet.CatalogAdmin;
import io.oxbow.fleet.Polling;
import io.oxbow.server.config.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code oxbow admin retire-site}. */
@Command(
    name = "retire-site",
    description = "Removes a site permanently, once none of its nodes holds a tentative write.")
final class RetireSiteCommand implements Runnable {
  private static final Duration SEAL_TIMEOUT = Duration.ofSeconds(30);

  @Parameters(paramLabel = "SITE", description = "It must still be in the topology file.")
  private String siteName;

  @Option(
      names = "--discard-tentative-writes",
      description = "Does not ask the site's nodes. For a site that was destroyed.")
  private boolean discardTentativeWrites;

  @Mixin private Connection connection;
  @Mixin private Output output;

  private final Map<String, OxbowClient> nodeClients = new HashMap<>();

  @Override
  public void run() {
    OxbowClient client = connection.createClient();
    CatalogAdmin admin = new CatalogAdmin(client);
    Catalog catalog = admin.readCatalog(View.LATEST);
    SiteRecord site = catalog.getSite(siteName);
    if (site == null) {
      throw new CommandException("site " + siteName + " is not registered");
    }
    if (!discardTentativeWrites && !repeatsLostRetirement(client, catalog, site)) {
      Topology topology = connection.getTopology();
      List<String> nodeNames =
          site.nodes().isEmpty() ? topology.listNodeNames(siteName) : site.nodes();
      if (nodeNames.isEmpty()) {
        throw new CommandException(
            "the topology has no node of " + siteName + ", so its tail cannot be checked");
      }
      // The seal also awaits the removed nodes of peer sites.
      List<String> blockers =
          catalog.getReplicaSetMembers(site.replicaSet()).stream()
              .flatMap(member -> RemovedNodes.listBlockers(catalog, member).stream())
              .toList();
      if (!blockers.isEmpty()) {
        throw new CommandException(String.join("; ", blockers));
      }
      RestoreRecord restore = catalog.getRestores().findLatest();
      boolean hasOpenGap = restore != null && !restore.authorized();
      if (hasOpenGap && hasLostSiteChange(client)) {
        // This repeats the lost change that `confirm-gap` is waiting for.
        var _ = makeReadOnly(admin, catalog, site, nodeNames);
        throw createOpenGapError(siteName + " is now read-only, but its nodes");
      }
      nodeNames.forEach(this::checkDrained);
      if (hasOpenGap) {
        throw createOpenGapError("the nodes of " + siteName);
      }
      // Once its set is sealed past this change, the site holds no write and can acknowledge none.
      waitForSeal(client, makeReadOnly(admin, catalog, site, nodeNames));
    }
    admin.commitCall("remove_site", Map.of("site", siteName));
    printResult(client);
  }

  /**
   * Returns whether a gap has lost the site's retirement, and all of its nodes have resubmitted.
   * They still count as retired, so they acknowledge no write, and never become ready or seal.
   */
  private boolean repeatsLostRetirement(OxbowClient client, Catalog catalog, SiteRecord site) {
    RestoreRecord restore = catalog.getRestores().findLatest();
    return restore != null
        && restore.authorized()
        && !site.nodes().isEmpty()
        && site.nodes().stream()
            .allMatch(node -> readStatus(node).details().path("retired").asBoolean())
        && client
            .runAdminCommand("gap-status", Map.of())
            .path("missing_nodes")
            .valueStream()
            .noneMatch(node -> site.nodes().contains(node.asText()));
  }

  private boolean hasLostSiteChange(OxbowClient client) {
    return client
        .runAdminCommand("gap-status", Map.of())
        .path("catalog_changes")
        .valueStream()
        .anyMatch(
            change ->
                change.path("key").asText().equals("site/" + siteName)
                    && change.path("blocking").asBoolean());
  }

  private static CommandException createOpenGapError(String subject) {
    return new CommandException(
        subject
            + " must first resubmit their writes; run `oxbow admin confirm-gap`, and repeat this command");
  }

  private StatusReply readStatus(String nodeName) {
    try {
      return nodeClients
          .computeIfAbsent(nodeName, name -> new OxbowClient(connection.createOptions(name)))
          .getStatus();
    } catch (OxbowException e) {
      throw new CommandException(nodeName + " may hold tentative writes: " + e.getMessage(), e);
    }
  }

  /** Returns the CSN of the change. */
  private long makeReadOnly(
      CatalogAdmin admin, Catalog catalog, SiteRecord site, List<String> nodeNames) {
    Topology topology = connection.getTopology();
    Topology.Site readOnly =
        new Topology.Site(siteName, site.replicaSet(), site.subscriptions().getNames(), List.of());
    WriteReply verdict =
        admin.commitCall("put_site", CatalogAdmin.describeSite(readOnly, nodeNames));
    long revision = CatalogAdmin.getRevision(verdict);
    if (topology.revision() == catalog.getTopologyRevision()
        && revision == topology.revision() + 1) {
      ApplyTopologyCommand.writeRevision(connection.getTopologyFile(), topology, revision, output);
    }
    return Objects.requireNonNull(verdict.csn());
  }

  /** The count reads the site's whole list, which may outlast the timeout. */
  private void printResult(OxbowClient client) {
    String text =
        "Retired %s. Now remove it and its nodes from the topology file, and apply that."
            .formatted(siteName);
    String hint = " See `oxbow exceptions groups --fleet=" + siteName + "`.";
    ExceptionFilter filter = ExceptionFilter.NONE.withSite(siteName);
    long openCount;
    try {
      openCount = client.getExceptionGroups(filter, ExceptionFilter.State.OPEN, 0, 1).openCount();
    } catch (OxbowException e) {
      output.printResult(
          text + "\nIts open exceptions were not counted (" + e.getMessage() + ")." + hint,
          Map.of("retired", siteName));
      return;
    }
    output.printResult(
        openCount == 0 ? text : text + "\nOpen exceptions on its list: " + openCount + "." + hint,
        Map.of("retired", siteName, "open_exceptions", openCount));
  }

  private void checkDrained(String nodeName) {
    List<StatusReply> statuses = new ArrayList<>();
    // The markers of a seal that a revocation has just requested are tentative writes too.
    Polling.waitUntil(
        SEAL_TIMEOUT,
        () -> {
          statuses.add(readStatus(nodeName));
          return countSiteWrites(statuses.getLast()) == 0;
        });
    // A further request could count a marker that was logged after the wait had ended.
    StatusReply status = statuses.getLast();
    if (!status.ready()) {
      throw new CommandException(nodeName + " is not ready, so its tail is unknown");
    }
    if (countSiteWrites(status) > 0) {
      throw new CommandException(
          "%s holds %d tentative writes; stop the site's scanners and let them commit first"
              .formatted(nodeName, countSiteWrites(status)));
    }
  }

  /** Leaves out the tentative writes of a peer site, which goes on working. */
  private static long countSiteWrites(StatusReply status) {
    return status.details().path("site_tentative_count").asLong(status.tentativeCount());
  }

  private void waitForSeal(OxbowClient client, long csn) {
    boolean isSealed =
        Polling.waitUntil(
            SEAL_TIMEOUT,
            () -> {
              StatusReply status = client.getStatus();
              return status.csn() >= csn && isSealedPastCatalog(status);
            });
    if (!isSealed) {
      throw new CommandException(
          "%s is now read-only, but its replica set is not sealed: %s; repeat this command, or restore its rights with `oxbow admin apply-topology`"
              .formatted(siteName, findPendingSeal(client.getStatus())));
    }
  }

  /**
   * Ignores the rounds that only scheduled calls await, since a peer site may keep adding calls.
   */
  private boolean isSealedPastCatalog(StatusReply status) {
    JsonNode seal = findPendingSeal(status);
    return seal.isMissingNode()
        || seal.required("sealed_csn").asLong() >= seal.required("requested_csn").asLong();
  }

  private JsonNode findPendingSeal(StatusReply status) {
    return ApiJson.MAPPER
        .valueToTree(status.details())
        .path("sites")
        .valueStream()
        .filter(site -> site.path("name").asText().equals(siteName))
        .findFirst()
        .orElseThrow(
            () ->
                new CommandException(
                    "the status of " + status.name() + " does not list site " + siteName))
        .path("pending_seal");
  }
}
