package io.oxbow.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.StatusReply;
import io.oxbow.cli.CommandException;
import io.oxbow.cli.Connection;
import io.oxbow.cli.Output;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.View;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.SiteRecord;
import io.oxbow.fleet.AuthorityRotation;
import io.oxbow.fleet.CatalogAdmin;
import io.oxbow.fleet.KeyDirectory;
import io.oxbow.fleet.KeyRotation;
import io.oxbow.fleet.TokenKeyRotation;
import io.oxbow.server.config.Topology;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that replace the CA and the token key. */
final class RotationCommands {
  private static final int MAX_LISTED_BLOCKERS = 10;
  private static final int MAX_CONCURRENT_REQUESTS = 64;

  private RotationCommands() {}

  static final class StepOptions {
    @Parameters(
        paramLabel = "STEP",
        description =
            "start trusts a new key, switch signs with it, and finish distrusts the old one.")
    private KeyRotation.Step step;

    @Option(
        names = "--force",
        description = "Takes the step although it may lock out nodes or clients.")
    private boolean isForced;

    @Mixin private KeysOption keysOption;
    @Mixin private Connection connection;
    @Mixin private Output output;

    int takeStep(Function<KeyDirectory, KeyRotation> createRotation) throws IOException {
      KeyRotation rotation = createRotation.apply(keysOption.getKeys(connection));
      if (step != rotation.findNextStep()) {
        throw new CommandException(
            "nothing was changed: the rotation's next step is "
                + formatStep(rotation.findNextStep()));
      }
      if (step != KeyRotation.Step.START && !isForced) {
        checkNoLockout(rotation);
      }
      String instructions =
          switch (step) {
            case START -> rotation.addNewKey(connection.getTopology().clusterId());
            case SWITCH -> rotation.switchToNewKey();
            case FINISH -> rotation.removeOldKey();
          };
      output.printResult(instructions, Map.of("step", formatStep(step)));
      return ExitCode.OK;
    }

    private void checkNoLockout(KeyRotation rotation) throws IOException {
      OxbowClient client = new OxbowClient(connection.createOptions(Topology.COMMIT_SITE));
      Catalog catalog = new CatalogAdmin(client).readCatalog(View.LATEST);
      Map<String, Future<StatusReply>> statuses = fetchStatuses();
      List<String> blockers =
          listUncheckedNodes(catalog, client.getStatus(), listWitnesses(statuses));
      for (Map.Entry<String, Future<StatusReply>> entry : statuses.entrySet()) {
        Future<StatusReply> status = entry.getValue();
        String blocker =
            status.state() == Future.State.SUCCESS
                ? rotation.findNodeBlocker(step, status.resultNow().details().path("keys"))
                : "did not report its keys (" + status.exceptionNow().getMessage() + ")";
        if (blocker != null) {
          blockers.add(entry.getKey() + " " + blocker);
        }
      }
      if (step == KeyRotation.Step.FINISH) {
        blockers.addAll(rotation.listClientBlockers(catalog));
      }
      if (!blockers.isEmpty()) {
        throw new CommandException(
            "nothing was changed, because %d nodes or tokens could be locked out: %s. Repeat the step later, or pass --force"
                .formatted(
                    blockers.size(),
                    blockers.stream()
                        .limit(MAX_LISTED_BLOCKERS)
                        .collect(Collectors.joining("; "))));
      }
    }

    /** The catalog and the commit group know the fleet's nodes; the file may be an old one. */
    private List<String> listUncheckedNodes(
        Catalog catalog, StatusReply status, Set<String> witnesses) {
      Topology topology = connection.getTopology();
      List<String> blockers = new ArrayList<>();
      List<String> names = new ArrayList<>(witnesses);
      status.details().at("/group/voters").forEach(voter -> names.add(voter.asText()));
      for (SiteRecord site : catalog.getSites()) {
        names.addAll(site.nodes());
        if (site.nodes().isEmpty() && topology.listNodeNames(site.name()).isEmpty()) {
          blockers.add("site " + site.name() + " has no node in the topology file");
        }
        blockers.addAll(RemovedNodes.listBlockers(catalog, site));
      }
      names.stream()
          .filter(name -> topology.findNode(name) == null)
          .forEach(name -> blockers.add(name + " is not in the topology file"));
      return blockers;
    }

    /** The leader reports the group's witnesses, and each member those of its own file. */
    private Set<String> listWitnesses(Map<String, Future<StatusReply>> statuses) {
      Set<String> names = new TreeSet<>();
      for (Topology.Node member : connection.getTopology().listCommitNodes()) {
        Future<StatusReply> status = statuses.get(member.name());
        if (status != null && status.state() == Future.State.SUCCESS) {
          JsonNode details = status.resultNow().details();
          names.addAll(details.at("/protection/witnesses").findValuesAsText("name"));
          details.path("witness_urls").fieldNames().forEachRemaining(names::add);
        }
      }
      return names;
    }

    /** Returns each node's completed status request, by node name. */
    private Map<String, Future<StatusReply>> fetchStatuses() {
      Map<String, Future<StatusReply>> statuses = new LinkedHashMap<>();
      try (ExecutorService executor = Executors.newFixedThreadPool(MAX_CONCURRENT_REQUESTS)) {
        for (Topology.Node node : connection.getTopology().nodes()) {
          OxbowClient client = new OxbowClient(connection.createOptions(node.name()));
          statuses.put(node.name(), executor.submit(client::getStatus));
        }
      }
      return statuses;
    }

    private static String formatStep(KeyRotation.Step step) {
      return step.name().toLowerCase(Locale.ROOT);
    }
  }

  @Command(name = "rotate-ca", description = "Replaces the fleet CA, in three steps.")
  static final class RotateAuthority implements Callable<Integer> {
    @Mixin private StepOptions options;

    @Override
    public Integer call() throws IOException {
      return options.takeStep(AuthorityRotation::new);
    }
  }

  @Command(
      name = "rotate-token-key",
      description = "Replaces the token signing key, in three steps.")
  static final class RotateTokenKey implements Callable<Integer> {
    @Mixin private StepOptions options;

    @Override
    public Integer call() throws IOException {
      return options.takeStep(TokenKeyRotation::new);
    }
  }
}
