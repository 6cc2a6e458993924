package io.oxbow.cli.admin;

import io.oxbow.api.ErrorCode;
import io.oxbow.cli.CommandException;
import io.oxbow.cli.Connection;
import io.oxbow.cli.Output;
import io.oxbow.cli.admin.UpgradeProgress.PendingNode;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.RefusedException;
import io.oxbow.engine.catalog.FeatureVersion;
import io.oxbow.fleet.CatalogAdmin;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code oxbow admin upgrade}. */
@Command(
    name = "upgrade",
    description = "Shows and ends the upgrade of a fleet.",
    subcommands = {UpgradeCommands.Status.class, UpgradeCommands.Finalize.class})
final class UpgradeCommands {
  /** {@code oxbow admin upgrade status}. */
  @Command(name = "status", description = "Lists the site nodes that have yet to be upgraded.")
  static final class Status implements Runnable {
    @Mixin private Connection connection;
    @Mixin private Output output;

    @Override
    public void run() {
      UpgradeProgress progress = UpgradeProgress.fetch(connection.createClient());
      output.printResult(progress.formatText(), progress.describe());
    }
  }

  /** {@code oxbow admin upgrade finalize}. */
  @Command(
      name = "finalize",
      description =
          "Enables this release's features, once every site node runs it. It cannot be undone.")
  static final class Finalize implements Runnable {
    @Option(
        names = "--exclude",
        paramLabel = "SITE",
        split = ",",
        description =
            "Does not wait for SITE. Its writes stay tentative until its nodes are upgraded.")
    private List<String> excludedSites = List.of();

    @Mixin private Connection connection;
    @Mixin private Output output;

    @Override
    public void run() {
      OxbowClient client = connection.createClient();
      UpgradeProgress progress = UpgradeProgress.fetch(client);
      for (String site : excludedSites) {
        if (progress.catalog().getSite(site) == null) {
          throw new CommandException(
              "--exclude names " + site + ", which is not a registered site");
        }
      }
      List<PendingNode> blockers =
          progress.pendingNodes().stream()
              .filter(node -> !excludedSites.contains(node.site()))
              .toList();
      if (!progress.catalog().isUpgradeFinalized()) {
        if (!blockers.isEmpty() && !hasGapLostFinalization(client)) {
          throw new CommandException(
              "%d site nodes have not reported this release; upgrade them, or pass --exclude SITE%n%s"
                  .formatted(blockers.size(), UpgradeProgress.formatTable(blockers)));
        }
        new CatalogAdmin(client)
            .commitCall(
                FeatureVersion.FINALIZE_PROCEDURE,
                Map.of("feature_version", FeatureVersion.CURRENT));
      }
      UpgradeProgress finalized = UpgradeProgress.fetch(client);
      output.printResult(finalized.formatText(), finalized.describe());
    }

    /** The nodes were checked for the lost one, and report nothing while they are forked. */
    private static boolean hasGapLostFinalization(OxbowClient client) {
      try {
        return client
            .runAdminCommand("gap-status", Map.of())
            .path("catalog_changes")
            .valueStream()
            .anyMatch(change -> change.path("key").asText().equals(FeatureVersion.KEY));
      } catch (RefusedException e) {
        if (e.hasCode(ErrorCode.FAILED_PRECONDITION)) {
          // The group has never been restored.
          return false;
        }
        throw e;
      }
    }
  }
}
