package io.oxbow.cli.data;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.StatusReply;
import io.oxbow.cli.CommandException;
import io.oxbow.cli.Connection;
import io.oxbow.cli.LatestState;
import io.oxbow.cli.Output;
import io.oxbow.client.OxbowClient;
import io.oxbow.engine.builtin.RestrictionProcedures;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.fleet.CatalogAdmin;
import io.oxbow.fleet.Polling;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code oxbow recall}, which manages the catalog's restrictions on pallets. */
@Command(
    name = "recall",
    description =
        "Quarantines pallets in every partition, and shows which sites have learned of it.",
    subcommands = {RecallCommand.Place.class, RecallCommand.Status.class, RecallCommand.Lift.class})
public final class RecallCommand {

  private static OxbowClient connectToHeadquarters(Connection connection) {
    OxbowClient client = connection.createClient();
    if (!client.getStatus().site().equals(Catalog.HEADQUARTERS)) {
      throw new CommandException(
          "send this command to headquarters; at a site, use `oxbow write place_quarantine`");
    }
    return client;
  }

  private static RecallProgress findRecall(StatusReply status, String name) {
    return RecallProgress.listRecalls(status).stream()
        .filter(recall -> recall.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new CommandException("no recall named '" + name + "' is in force"));
  }

  private static RecallProgress waitForSites(OxbowClient client, String name, Duration timeout) {
    var _ =
        Polling.waitUntil(
            timeout, () -> findRecall(LatestState.fetchMemberStatus(client), name).isComplete());
    return findRecall(LatestState.fetchMemberStatus(client), name);
  }

  @Command(name = "place", description = "Places a recall, or adds pallets to one.")
  static final class Place implements Runnable {
    @Parameters(paramLabel = "NAME", description = "The recall's name, such as lot-42.")
    private String name;

    @Option(names = "--reason", required = true, description = "What scanners are told.")
    private String reason;

    @ArgGroup(multiplicity = "1")
    private RecallSelection selection;

    @Option(
        names = "--wait",
        paramLabel = "TIME",
        description = "How long to wait for the sites' confirmations. Default: 5s.")
    private Duration waitTimeout = Duration.ofSeconds(5);

    @Mixin private Connection connection;
    @Mixin private Output output;

    @Override
    public void run() {
      List<Map<String, ?>> selectors = selection.createSelectors();
      OxbowClient client = connectToHeadquarters(connection);
      long csn = 0;
      for (Map<String, ?> selector : selectors) {
        Map<String, Object> arguments = new HashMap<>(selector);
        arguments.putAll(Map.of("name", name, "reason", reason));
        try {
          csn = commitCall(client, RestrictionProcedures.PLACE, arguments);
        } catch (RuntimeException e) {
          if (csn > 0) {
            output.printProgress("Only a part of the ids is recalled. Repeat the command.");
          }
          throw e;
        }
      }
      output.printProgress("Recall " + name + " is in force.");
      RecallProgress recall = waitForSites(client, name, waitTimeout);
      output.printResult(recall.formatText(), recall.toJson());
      // This reads every pallet, so it must not delay the list of the sites to telephone.
      output.printProgress(selection.describeMatches(client.getFleetReader(), recall));
    }
  }

  private static long commitCall(OxbowClient client, String procedure, Map<String, ?> arguments) {
    return Objects.requireNonNull(new CatalogAdmin(client).commitCall(procedure, arguments).csn());
  }

  @Command(
      name = "status",
      description = "Lists the recalls, and the sites that have yet to learn of them.")
  static final class Status implements Callable<Integer> {
    @Parameters(
        arity = "0..1",
        paramLabel = "NAME",
        description = "One recall. The exit status is then 1 until every site has confirmed it.")
    private @Nullable String name;

    @Mixin private Connection connection;
    @Mixin private Output output;

    @Override
    public Integer call() {
      StatusReply status = LatestState.fetchMemberStatus(connectToHeadquarters(connection));
      if (name != null) {
        RecallProgress recall = findRecall(status, name);
        output.printResult(recall.formatText(), recall.toJson());
        return recall.isComplete() ? 0 : 1;
      }
      List<RecallProgress> recalls = RecallProgress.listRecalls(status);
      List<JsonNode> values = recalls.stream().map(RecallProgress::toJson).toList();
      output.printResult(
          recalls.isEmpty()
              ? "No recall is in force."
              : String.join("\n\n", recalls.stream().map(RecallProgress::formatText).toList()),
          Map.of("recalls", values));
      return 0;
    }
  }

  @Command(name = "lift", description = "Ends a recall.")
  static final class Lift implements Runnable {
    @Parameters(paramLabel = "NAME", description = "The recall's name.")
    private String name;

    @Mixin private Connection connection;
    @Mixin private Output output;

    @Override
    public void run() {
      long csn =
          commitCall(
              connectToHeadquarters(connection), RestrictionProcedures.LIFT, Map.of("name", name));
      output.printResult(
          "Lifted recall %s at CSN %d.".formatted(name, csn), Map.of("name", name, "csn", csn));
    }
  }
}
