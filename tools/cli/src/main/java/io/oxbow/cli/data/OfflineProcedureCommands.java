package io.oxbow.cli.data;

import io.oxbow.cli.CommandException;
import io.oxbow.cli.Output;
import io.oxbow.cli.TextTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code oxbow procedure} that need no cluster. */
final class OfflineProcedureCommands {
  private OfflineProcedureCommands() {}

  @Command(
      name = "check",
      description = "Compiles definitions as registration does, without a cluster.")
  static final class Check implements Callable<Integer> {
    @Parameters(
        arity = "1..*",
        paramLabel = "FILE",
        description = "Definitions in JSON; - for standard input.")
    private List<Path> files = new ArrayList<>();

    @Mixin private Output output;

    @Override
    public Integer call() throws IOException {
      List<ProcedureSuite.Result> results = new ArrayList<>();
      for (Path file : files) {
        String failure = null;
        try {
          new MemoryDatabase().registerFile(file);
        } catch (CommandException e) {
          failure = e.getMessage();
        }
        results.add(new ProcedureSuite.Result(file.toString(), failure));
      }
      return printResults(output, results);
    }
  }

  @Command(
      name = "test",
      description = "Runs calls on given records and compares the outcomes, without a cluster.")
  static final class Test implements Callable<Integer> {
    @Parameters(
        arity = "1..*",
        paramLabel = "FILE",
        description = "Tests in JSON; see docs/developers/procedures.md.")
    private List<Path> files = new ArrayList<>();

    @Mixin private Output output;

    @Override
    public Integer call() throws IOException {
      List<ProcedureSuite.Result> results = new ArrayList<>();
      for (Path file : files) {
        results.addAll(ProcedureSuite.runFile(file));
      }
      return printResults(output, results);
    }
  }

  private static int printResults(Output output, List<ProcedureSuite.Result> results) {
    long failedCount = results.stream().filter(result -> result.failure() != null).count();
    StringBuilder text = new StringBuilder();
    for (ProcedureSuite.Result result : results) {
      text.append(result.failure() == null ? "ok    " : "FAIL  ");
      text.append(TextTable.escapeControls(result.name())).append('\n');
      if (result.failure() != null) {
        text.append("      ").append(TextTable.escapeControls(result.failure())).append('\n');
      }
    }
    text.append(results.size() - failedCount)
        .append(" passed, ")
        .append(failedCount)
        .append(" failed");
    output.printResult(text, Map.of("results", results, "failed", failedCount));
    return failedCount == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
