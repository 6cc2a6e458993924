package io.oxbow.cli.admin;

import io.oxbow.cli.CommandException;
import io.oxbow.cli.Connection;
import io.oxbow.cli.Output;
import io.oxbow.client.View;
import io.oxbow.engine.acceptance.WriteValidator;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.engine.catalog.TopologyChange;
import io.oxbow.engine.catalog.TopologyPlan;
import io.oxbow.engine.executor.WriteExecutor;
import io.oxbow.engine.value.Values;
import io.oxbow.engine.write.Caller;
import io.oxbow.engine.write.Role;
import io.oxbow.engine.write.Write;
import io.oxbow.engine.write.WriteRefusedException;
import io.oxbow.engine.write.WriteRequest;
import io.oxbow.fleet.CatalogAdmin;
import io.oxbow.server.config.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code oxbow admin apply-topology}. */
@Command(
    name = "apply-topology",
    description = "Registers the topology's sites, nodes and rights, and updates its revision.")
final class ApplyTopologyCommand implements Runnable {
  @Option(names = "--dry-run", description = "Only lists the changes, or fails as the apply would.")
  private boolean dryRun;

  @Mixin private Connection connection;
  @Mixin private Output output;

  @Override
  public void run() {
    CatalogAdmin admin = new CatalogAdmin(connection.createClient());
    Topology topology = connection.getTopology();
    Catalog catalog = admin.readCatalog(View.LATEST);
    byte[] arguments = Values.fromJava(CatalogAdmin.describeTopology(topology));
    checkApplicable(catalog, arguments);

    List<TopologyChange> changes = TopologyPlan.planTopology(catalog, arguments).getChanges();
    long revision = catalog.getTopologyRevision();
    if (!dryRun) {
      revision = CatalogAdmin.getRevision(admin.applyTopology(topology));
      writeRevision(connection.getTopologyFile(), topology, revision, output);
    }
    printChanges(catalog, topology, changes, revision);
  }

  /** Records in {@code file}, which was read as {@code applied}, that it has {@code revision}. */
  static void writeRevision(Path file, Topology applied, long revision, Output output) {
    if (applied.revision() == revision) {
      return;
    }
    try {
      // An edit made meanwhile is kept: it is an edit of the revision that was just applied.
      Topology.read(file).withRevision(revision).write(file.toRealPath());
    } catch (IOException e) {
      output.printProgress(
          "Cannot update %s (%s). Set \"revision\": %d in it before the next change."
              .formatted(file, e, revision));
    }
  }

  /** Runs the write on a copy of the catalog, with the commit group's own code. */
  private static void checkApplicable(Catalog catalog, byte[] arguments) {
    Caller caller = new Caller("admin", "admin", Role.ADMIN, Caller.ANY_SITE);
    WriteRequest request = WriteRequest.createCall("dry-run", 1, "apply_topology", arguments);
    Write write;
    try {
      write = new WriteValidator().validate(catalog, request, caller, Catalog.HEADQUARTERS, 0);
    } catch (WriteRefusedException e) {
      throw new CommandException("the topology is invalid: " + e.getMessage(), e);
    }
    byte[] reason =
        WriteExecutor.createForCommitGroup().execute(catalog, write, _ -> null).getReason();
    if (reason != null) {
      var fields = Values.toJavaMap(reason);
      String advice =
          "stale_topology".equals(fields.get("code"))
              ? ". Edit the file that was applied last, or set \"revision\": %d in this one and review --dry-run"
                  .formatted(catalog.getTopologyRevision())
              : "";
      throw new CommandException("nothing was changed: " + fields.get("message") + advice);
    }
  }

  private void printChanges(
      Catalog catalog, Topology topology, List<TopologyChange> changes, long revision) {
    Map<Boolean, List<String>> sitesByIsNew =
        changes.stream()
            .filter(TopologyChange::isSiteChange)
            .map(TopologyChange::subject)
            .distinct()
            .collect(Collectors.partitioningBy(site -> catalog.getSite(site) == null));
    List<String> listed = topology.sites().stream().map(Topology.Site::name).toList();
    List<String> unlisted =
        catalog.getSites().stream()
            .map(SiteRecord::name)
            .filter(site -> !listed.contains(site))
            .toList();
    String summary =
        (dryRun ? "Would make %d changes to revision %d." : "Made %d changes. The revision is %d.")
            .formatted(changes.size(), revision);
    output.printResult(
        changes.stream().map(change -> change + "\n").collect(Collectors.joining()) + summary,
        Map.of(
            "added", sitesByIsNew.getOrDefault(true, List.of()),
            "changed", sitesByIsNew.getOrDefault(false, List.of()),
            "unlisted", unlisted,
            "changes", changes.stream().map(ApplyTopologyCommand::describeChange).toList(),
            "revision", revision));
    for (String name : unlisted) {
      output.printProgress(
          "%s is registered but not in the topology; remove it with `oxbow admin retire-site`."
              .formatted(name));
    }
  }

  private static Map<String, String> describeChange(TopologyChange change) {
    return Map.of(
        "kind", change.kind().name().toLowerCase(Locale.ROOT),
        "subject", change.subject(),
        "value", change.value());
  }
}
