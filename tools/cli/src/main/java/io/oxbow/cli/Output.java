package io.oxbow.cli;

import java.io.PrintWriter;
import java.util.logging.ConsoleHandler;
import java.util.logging.LogManager;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code --json} option, and the streams that a command prints to. */
public final class Output {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(names = "--json", description = "Ends the output with one line of JSON.")
  private boolean json;

  public boolean isJson() {
    return json;
  }

  /** Prints {@code text} for people, or {@code value} with {@code --json}. */
  public void printResult(Object text, Object value) {
    printLine(json ? JsonOutput.formatLine(value) : text);
  }

  public void printLine(Object line) {
    PrintWriter writer = command.commandLine().getOut();
    writer.println(line);
    writer.flush();
  }

  /** Prints to standard error, so that results can be piped. */
  public void printProgress(String line) {
    PrintWriter writer = command.commandLine().getErr();
    writer.println(line);
    writer.flush();
  }

  public PrintWriter getWriter() {
    return command.commandLine().getOut();
  }

  /** Prints the log of the task that the command runs as its progress. */
  public void redirectLog() {
    LogManager.getLogManager().reset();
    Logger.getLogger("")
        .addHandler(
            new ConsoleHandler() {
              @Override
              public void publish(LogRecord record) {
                printProgress(record.getMessage());
              }
            });
  }
}
