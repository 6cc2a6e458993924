package io.oxbow.cli.main;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.oxbow.cli.Quantities;
import io.oxbow.cli.admin.AdminCommand;
import io.oxbow.cli.admin.MachineCommand;
import io.oxbow.cli.bench.BenchCommand;
import io.oxbow.cli.bench.CheckCommand;
import io.oxbow.cli.bench.TortureCommand;
import io.oxbow.cli.bulk.ExportCommand;
import io.oxbow.cli.bulk.ImportCommand;
import io.oxbow.cli.data.DevicesCommand;
import io.oxbow.cli.data.ExceptionsCommand;
import io.oxbow.cli.data.GetCommand;
import io.oxbow.cli.data.HistoryCommand;
import io.oxbow.cli.data.IndexCommand;
import io.oxbow.cli.data.LogCommand;
import io.oxbow.cli.data.LookupCommand;
import io.oxbow.cli.data.MirrorCommand;
import io.oxbow.cli.data.PartitionsCommand;
import io.oxbow.cli.data.ProcedureCommand;
import io.oxbow.cli.data.RecallCommand;
import io.oxbow.cli.data.ScanCommand;
import io.oxbow.cli.data.VerdictCommand;
import io.oxbow.cli.data.WatchCommand;
import io.oxbow.cli.data.WriteCommand;
import io.oxbow.cli.local.ClusterCommand;
import io.oxbow.cli.local.DemoCommand;
import io.oxbow.cli.local.FaultCommand;
import io.oxbow.runtime.Release;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.RunLast;
import picocli.CommandLine.ScopeType;

/** The {@code oxbow} command. A subcommand fails by returning non-zero or by throwing. */
@Command(
    name = "oxbow",
    description = "A replicated store that stays writable through network partitions.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    version = "Oxbow " + Release.VERSION,
    usageHelpAutoWidth = true)
public final class OxbowCommand {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          DemoCommand.class,
          ClusterCommand.class,
          FaultCommand.class,
          WriteCommand.class,
          GetCommand.class,
          ScanCommand.class,
          PartitionsCommand.class,
          WatchCommand.class,
          LookupCommand.class,
          IndexCommand.class,
          VerdictCommand.class,
          LogCommand.class,
          HistoryCommand.class,
          ExceptionsCommand.class,
          DevicesCommand.class,
          RecallCommand.class,
          ImportCommand.class,
          ExportCommand.class,
          MirrorCommand.class,
          ProcedureCommand.class,
          AdminCommand.class,
          MachineCommand.class,
          NodeCommand.class,
          BenchCommand.class,
          CheckCommand.class,
          TortureCommand.class,
          SimulateCommand.class,
          HelpCommand.class);

  private OxbowCommand() {}

  public static void main(String[] arguments) {
    System.exit(runCommand(arguments));
  }

  static int runCommand(String[] arguments) {
    // System.out would hide a full disk or a closed pipe from this writer.
    PrintWriter output = new PrintWriter(new FileOutputStream(FileDescriptor.out), true, UTF_8);
    return createCommandLine(arguments).setOut(output).execute(arguments);
  }

  /** Returns a parser for {@code arguments}, with the error handling that subcommands share. */
  public static CommandLine createCommandLine(String[] arguments) {
    CommandLine commandLine = new CommandLine(new OxbowCommand());
    selectSubcommands(arguments).forEach(commandLine::addSubcommand);
    return commandLine
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .registerConverter(Duration.class, Quantities::parseDuration)
        .setExecutionStrategy(OxbowCommand::executeSubcommand)
        .setParameterExceptionHandler(ErrorReporter::reportUsageError)
        .setExecutionExceptionHandler(ErrorReporter::reportFailure);
  }

  /** A command succeeds only if it got its arguments intact, and printed all of its output. */
  private static int executeSubcommand(ParseResult parseResult) {
    CommandLine command = parseResult.asCommandLineList().getLast();
    int index = 0;
    for (String argument : parseResult.originalArgs()) {
      index++;
      // The JVM decodes each invalid byte as the replacement character.
      if (argument.indexOf('\uFFFD') >= 0) {
        throw new ParameterException(
            command,
            "argument %d is not valid %s text"
                .formatted(index, System.getProperty("native.encoding")));
      }
    }
    int exitCode = new RunLast().execute(parseResult);
    if (command.getOut().checkError() && exitCode == ExitCode.OK) {
      command
          .getErr()
          .println("oxbow: the command ran, but standard output did not take all that it printed");
      return ExitCode.SOFTWARE;
    }
    return exitCode;
  }

  /** Reflection on all subcommands takes longer than a request, so only help and errors do it. */
  private static List<Class<?>> selectSubcommands(String[] arguments) {
    for (Class<?> subcommand : SUBCOMMANDS) {
      if (arguments.length > 0
          && subcommand != HelpCommand.class
          && subcommand.getAnnotation(Command.class).name().equals(arguments[0])) {
        return List.of(subcommand);
      }
    }
    return SUBCOMMANDS;
  }
}
