package io.oxbow.cli;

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
