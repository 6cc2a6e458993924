package io.oxbow.cli.main;

import io.oxbow.cli.CommandException;
import io.oxbow.cli.JsonOutput;
import io.oxbow.client.OxbowException;
import io.oxbow.fleet.ClusterException;
import io.oxbow.server.config.ConfigurationException;
import io.oxbow.storage.UnusableDirectoryException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns an expected failure into one line on standard error, and a bug into a stack trace. */
final class ErrorReporter {
  private ErrorReporter() {}

  static int reportUsageError(ParameterException exception, String[] arguments) {
    CommandLine command = exception.getCommandLine();
    command.getErr().println("oxbow: " + exception.getMessage());
    UnmatchedArgumentException.printSuggestions(exception, command.getErr());
    command.getErr().println("See `" + command.getCommandSpec().qualifiedName() + " --help`.");
    printJsonError(command, List.of(arguments), String.valueOf(exception.getMessage()));
    return ExitCode.USAGE;
  }

  static int reportFailure(Exception exception, CommandLine command, ParseResult parseResult) {
    String message = describeExpectedFailure(exception);
    if (message == null) {
      exception.printStackTrace(command.getErr());
      message = exception.toString();
    }
    command.getErr().println("oxbow: " + message);
    command.getErr().flush();
    printJsonError(command, parseResult.originalArgs(), message);
    return ExitCode.SOFTWARE;
  }

  private static void printJsonError(CommandLine command, List<String> arguments, String message) {
    if (arguments.contains("--json")) {
      command.getOut().println(JsonOutput.formatLine(Map.of("error", message)));
      command.getOut().flush();
    }
  }

  private static @Nullable String describeExpectedFailure(Throwable failure) {
    return switch (failure) {
      case UncheckedIOException wrapper ->
          describeExpectedFailure(Objects.requireNonNull(wrapper.getCause()));
      case NoSuchFileException missing -> missing.getFile() + " does not exist";
      case AccessDeniedException denied -> "permission denied: " + denied.getFile();
      case FileAlreadyExistsException existing -> existing.getFile() + " already exists";
      case IOException _,
          CommandException _,
          ClusterException _,
          OxbowException _,
          ConfigurationException _,
          UnusableDirectoryException _,
          TypeConversionException _,
          IllegalArgumentException _ ->
          failure.getMessage();
      default -> null;
    };
  }
}
