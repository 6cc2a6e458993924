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
  @Command(name = "status", description = "Lists the nodes that have yet to be upgraded.")
  static final class Status implements Runnable {
    @Mixin private Connection connection;
    @Mixin private Output output;

    @Override
    public void run() {
      UpgradeProgress progress = UpgradeProgress.fetch(connection);
      output.printResult(progress.formatText(), progress.describe());
    }
  }

  /** {@code oxbow admin upgrade finalize}. */
  @Command(
      name = "finalize",
      description =
          "Enables this release's features, once every node runs it. It cannot be undone.")
  static final class Finalize implements Runnable {
    @Option(
        names = "--exclude",
        paramLabel = "NAME",
        split = ",",
        description =
            "Does not wait for a site, a member or a witness. The fleet then refuses its nodes until they are upgraded.")
    private List<String> excludedNames = List.of();

    @Mixin private Connection connection;
    @Mixin private Output output;

    @Override
    public void run() {
      OxbowClient client = connection.createClient();
      UpgradeProgress progress = UpgradeProgress.fetch(connection);
      for (String name : excludedNames) {
        if (progress.catalog().getSite(name) == null
            && progress.pendingNodes().stream()
                .noneMatch(node -> node.getExclusionName().equals(name))) {
          throw new CommandException(
              "--exclude names "
                  + name
                  + ", which is not a registered site, or a member or witness that has yet to be upgraded");
        }
      }
      List<PendingNode> blockers =
          progress.pendingNodes().stream()
              .filter(node -> !excludedNames.contains(node.getExclusionName()))
              .toList();
      if (!progress.catalog().isUpgradeFinalized()) {
        if (!blockers.isEmpty() && !hasGapLostFinalization(client)) {
          throw new CommandException(
              "%d nodes have not reported this release; upgrade them, or pass --exclude%n%s"
                  .formatted(blockers.size(), UpgradeProgress.formatTable(blockers)));
        }
        new CatalogAdmin(client)
            .commitCall(
                FeatureVersion.FINALIZE_PROCEDURE,
                Map.of("feature_version", FeatureVersion.CURRENT));
      }
      UpgradeProgress finalized = UpgradeProgress.fetch(connection);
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
