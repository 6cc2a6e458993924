package io.oxbow.cli.data;

import io.oxbow.cli.CommandException;
import io.oxbow.cli.Connection;
import io.oxbow.cli.LatestState;
import io.oxbow.cli.Output;
import io.oxbow.cli.TextTable;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.View;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.IndexRecord;
import io.oxbow.fleet.CatalogAdmin;
import io.oxbow.freight.FreightPack;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code oxbow index}. */
@Command(
    name = "index",
    description = "Registers, lists and drops secondary indexes.",
    subcommands = {
      IndexCommand.Register.class,
      IndexCommand.ListAll.class,
      IndexCommand.Drop.class
    })
public final class IndexCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** The options of a command that starts a build or a drop. */
  static final class Change {
    @Option(names = "--no-wait", description = "Returns while the commit group is still working.")
    private boolean isAsynchronous;

    @Mixin private Connection connection;
    @Mixin private Output output;

    /** Commits the call, and waits while the index is in {@code transientState}. */
    void commitChange(String procedure, Map<String, ?> arguments, IndexRecord.State transientState)
        throws InterruptedException {
      String name = String.valueOf(arguments.get("name"));
      OxbowClient client = connection.createClient();
      new CatalogAdmin(client).commitCall(procedure, arguments);
      String state = readState(client, name);
      while (!isAsynchronous && state.equals(transientState.getCode())) {
        Thread.sleep(POLL_INTERVAL);
        state = readState(client, name);
      }
      output.printResult(
          "Index %s is %s.".formatted(name, state), Map.of("name", name, "state", state));
    }

    private static String readState(OxbowClient client, String name) {
      return client
          .getRecord(Catalog.SYSTEM_PARTITION, IndexRecord.KEY_PREFIX + name, View.LATEST)
          .map(record -> record.value().path("state").asText())
          .orElse("dropped");
    }
  }

  @Command(name = "register", description = "Declares an index, and waits until it is built.")
  static final class Register implements Callable<Integer> {
    @Parameters(
        index = "0",
        arity = "0..1",
        paramLabel = "NAME",
        description = "Such as pallets_by_location.")
    private String name = "";

    @Parameters(
        index = "1",
        arity = "0..1",
        paramLabel = "PREFIX",
        description = "Of the keys, such as pallet/.")
    private String prefix = "";

    @Parameters(
        index = "2..*",
        arity = "0..*",
        paramLabel = "FIELD",
        description = "Expressions, such as value.location.")
    private List<String> fields = new ArrayList<>();

    @Option(names = "--freight", description = "Registers the indexes of reserve_oldest_pallet.")
    private boolean isFreight;

    @Mixin private Change change;

    @Override
    public Integer call() throws InterruptedException {
      if (isFreight ? !name.isEmpty() : fields.isEmpty()) {
        throw new CommandException("give either NAME PREFIX FIELD... or --freight");
      }
      List<Map<String, ?>> definitions =
          isFreight
              ? FreightPack.getIndexArgs()
              : List.of(Map.of("name", name, "prefix", prefix, "fields", fields));
      for (Map<String, ?> definition : definitions) {
        change.commitChange("register_index", definition, IndexRecord.State.BUILDING);
      }
      return ExitCode.OK;
    }
  }

  @Command(name = "drop", description = "Drops an index, and waits until its entries are deleted.")
  static final class Drop implements Callable<Integer> {
    @Parameters(paramLabel = "NAME", description = "The index.")
    private String name;

    @Option(
        names = "--force",
        description = "Drops an index that a procedure uses. Its pending calls are then rejected.")
    private boolean isForced;

    @Mixin private Change change;

    @Override
    public Integer call() throws InterruptedException {
      change.commitChange(
          "drop_index", Map.of("name", name, "force", isForced), IndexRecord.State.DROPPING);
      return ExitCode.OK;
    }
  }

  @Command(name = "list", description = "Lists the indexes with their states.")
  static final class ListAll implements Runnable {
    @Mixin private Connection connection;
    @Mixin private Output output;

    @Override
    public void run() {
      Catalog catalog =
          new CatalogAdmin(LatestState.createClient(connection, output))
              .readCatalog(View.COMMITTED);
      TextTable table = new TextTable("INDEX", "STATE", "PREFIX", "FIELDS");
      List<Map<String, ?>> results = new ArrayList<>();
      for (IndexRecord index : catalog.getIndexes()) {
        String state = index.state().getCode();
        table.addRow(index.name(), state, index.prefix(), index.fields());
        results.add(
            Map.of(
                "name",
                index.name(),
                "state",
                state,
                "prefix",
                index.prefix(),
                "fields",
                index.fields()));
      }
      output.printResult(table, Map.of("indexes", results));
    }
  }
}
