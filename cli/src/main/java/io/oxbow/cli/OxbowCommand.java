package io.oxbow.cli;

import io.oxbow.cli.admin.AdminCommand;
import io.oxbow.cli.admin.MachineCommand;
import io.oxbow.cli.bench.BenchCommand;
import io.oxbow.cli.bench.CheckCommand;
import io.oxbow.cli.bench.TortureCommand;
import io.oxbow.cli.bulk.ExportCommand;
import io.oxbow.cli.bulk.ImportCommand;
import io.oxbow.cli.data.ExceptionsCommand;
import io.oxbow.cli.data.GetCommand;
import io.oxbow.cli.data.ProcedureCommand;
import io.oxbow.cli.data.ScanCommand;
import io.oxbow.cli.data.VerdictCommand;
import io.oxbow.cli.data.WriteCommand;
import io.oxbow.cli.local.ClusterCommand;
import io.oxbow.cli.local.DemoCommand;
import io.oxbow.cli.local.FaultCommand;
import java.time.Duration;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.ScopeType;

/** The {@code oxbow} command. A subcommand fails by returning non-zero or by throwing. */
@Command(
    name = "oxbow",
    description = "A replicated store that stays writable through network partitions.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    version = "Oxbow 0.1.0",
    usageHelpAutoWidth = true,
    subcommands = {
      DemoCommand.class,
      ClusterCommand.class,
      FaultCommand.class,
      WriteCommand.class,
      GetCommand.class,
      ScanCommand.class,
      VerdictCommand.class,
      ExceptionsCommand.class,
      ImportCommand.class,
      ExportCommand.class,
      ProcedureCommand.class,
      AdminCommand.class,
      MachineCommand.class,
      NodeCommand.class,
      BenchCommand.class,
      CheckCommand.class,
      TortureCommand.class,
      SimulateCommand.class,
      HelpCommand.class,
    })
public final class OxbowCommand {
  private OxbowCommand() {}

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  /** Returns the parser of all subcommands, with the error handling that they share. */
  public static CommandLine createCommandLine() {
    return new CommandLine(new OxbowCommand())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .registerConverter(Duration.class, Quantities::parseDuration)
        .setParameterExceptionHandler(ErrorReporter::reportUsageError)
        .setExecutionExceptionHandler(ErrorReporter::reportFailure);
  }
}
