package io.oxbow.cli.data;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.RecordReply;
import io.oxbow.api.WriteReply;
import io.oxbow.cli.CommandException;
import io.oxbow.cli.Connection;
import io.oxbow.cli.JsonInput;
import io.oxbow.cli.LatestState;
import io.oxbow.cli.Output;
import io.oxbow.cli.TextTable;
import io.oxbow.client.OxbowClient;
import io.oxbow.client.ProcedureCall;
import io.oxbow.client.View;
import io.oxbow.engine.catalog.Catalog;
import io.oxbow.engine.catalog.ProcedureRecord;
import io.oxbow.fleet.CatalogAdmin;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code oxbow procedure}. */
@Command(
    name = "procedure",
    description =
        "Checks, tests, registers and lists stored procedures, and opens or closes their versions.",
    subcommands = {
      ProcedureCommand.Register.class,
      OfflineProcedureCommands.Check.class,
      OfflineProcedureCommands.Test.class,
      ProcedureCommand.ListAll.class,
      ProcedureCommand.Show.class,
      ProcedureCommand.Open.class,
      ProcedureCommand.Close.class
    })
public final class ProcedureCommand {
  private record Version(String name, int version, JsonNode value) {}

  @Command(name = "register", description = "Registers a new version of each procedure.")
  static final class Register implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "Definitions in JSON; - for standard input.")
    private List<Path> files = new ArrayList<>();

    @Option(names = "--freight", description = "Registers the freight procedures.")
    private boolean freight;

    @Option(
        names = "--keep-previous-open",
        description = "Lets clients go on pinning each version that this one supersedes.")
    private boolean keepPreviousOpen;

    @Option(
        names = "--compatible",
        description = "Does not list the superseded versions' pending writes as exceptions.")
    private boolean isCompatible;

    @Mixin private Connection connection;
    @Mixin private Output output;

    @Override
    public Integer call() throws IOException {
      List<ProcedureCall> calls = new ArrayList<>();
      if (freight) {
        calls.addAll(CatalogAdmin.createFreightCalls(keepPreviousOpen));
      }
      for (Path file : files) {
        calls.add(
            CatalogAdmin.createRegistrationCall(
                JsonInput.readObject(file), keepPreviousOpen, isCompatible));
      }
      if (calls.isEmpty()) {
        throw new CommandException("name a FILE or --freight");
      }
      TextTable table = new TextTable("PROCEDURE", "VERSION");
      List<JsonNode> results = new ArrayList<>();
      for (WriteReply verdict :
          new CatalogAdmin(connection.createClient()).registerProcedures(calls)) {
        JsonNode result = Objects.requireNonNull(verdict.result());
        table.addRow(result.path("name").asText(), result.path("version"));
        results.add(result);
      }
      output.printResult(table, Map.of("procedures", results));
      return ExitCode.OK;
    }
  }

  @Command(name = "list", description = "Lists the procedures with their latest and open versions.")
  static final class ListAll implements Runnable {
    @Mixin private Connection connection;
    @Mixin private Output output;

    @Override
    public void run() {
      Catalog catalog =
          new CatalogAdmin(LatestState.createClient(connection, output))
              .readCatalog(View.COMMITTED);
      TextTable table = new TextTable("PROCEDURE", "VERSION", "OPEN");
      List<Map<String, ?>> results = new ArrayList<>();
      for (ProcedureRecord latest : catalog.getLatestProcedures()) {
        List<Integer> openVersions =
            IntStream.rangeClosed(1, latest.version())
                .filter(version -> catalog.isVersionOpen(latest.name(), version))
                .boxed()
                .toList();
        table.addRow(latest.name(), latest.version(), openVersions);
        results.add(
            Map.of(
                "name", latest.name(), "version", latest.version(), "open_versions", openVersions));
      }
      output.printResult(table, Map.of("procedures", results));
    }
  }

  @Command(name = "show", description = "Prints a procedure's definition.")
  static final class Show implements Runnable {
    @Parameters(index = "0", paramLabel = "NAME", description = "The procedure.")
    private String name;

    @Parameters(index = "1", arity = "0..1", paramLabel = "VERSION", description = "Default: last.")
    private @Nullable Integer number;

    @Mixin private Connection connection;
    @Mixin private Output output;

    @Override
    public void run() {
      JsonNode definition =
          listVersions(LatestState.createClient(connection, output), name + "/").stream()
              .filter(version -> number == null || version.version() == number)
              .max(Comparator.comparingInt(Version::version))
              .orElseThrow(
                  () ->
                      new CommandException(
                          name
                              + (number == null ? "" : " version " + number)
                              + " is not registered"))
              .value()
              .path("definition");
      output.printResult(definition.toPrettyString(), definition);
    }
  }

  static final class VersionChange {
    @Parameters(index = "0", paramLabel = "NAME", description = "The procedure.")
    private String name;

    @Parameters(index = "1", paramLabel = "VERSION", description = "A superseded version.")
    private int version;

    @Mixin private Connection connection;
    @Mixin private Output output;

    void commitChange(String procedure, String state) {
      new CatalogAdmin(connection.createClient())
          .commitCall(procedure, Map.of("name", name, "version", version));
      output.printResult(
          "Version %d of %s is %s.".formatted(version, name, state),
          Map.of("name", name, "version", version, "state", state));
    }
  }

  @Command(name = "open", description = "Lets clients pin a superseded version.")
  static final class Open implements Runnable {
    @Mixin private VersionChange change;

    @Override
    public void run() {
      change.commitChange("open_procedure_version", "open");
    }
  }

  @Command(name = "close", description = "Makes nodes refuse new writes for a superseded version.")
  static final class Close implements Runnable {
    @Mixin private VersionChange change;

    @Override
    public void run() {
      change.commitChange("close_procedure_version", "closed");
    }
  }

  private static List<Version> listVersions(OxbowClient client, String prefix) {
    return client
        .scanRecords(Catalog.SYSTEM_PARTITION, "procedure/" + prefix, View.COMMITTED)
        .map(ProcedureCommand::parseVersion)
        .toList();
  }

  /** The key is {@code procedure/NAME/VERSION}. */
  private static Version parseVersion(RecordReply record) {
    String[] parts = record.key().split("/", 3);
    return new Version(parts[1], Integer.parseInt(parts[2]), record.value());
  }
}
