package io.oxbow.cli.bench;

import io.oxbow.bench.load.LoadException;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.cli.CommandException;
import io.oxbow.runtime.MalformedDataException;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that prints a report, and fails if the report has a violation. */
abstract class ReportCommand implements Callable<Integer> {
  @Spec @Nullable CommandSpec spec;

  @Option(names = "--json", description = "Prints the report as one line of JSON.")
  boolean isJson;

  abstract BenchmarkReport createReport() throws IOException;

  @Override
  public final Integer call() throws IOException {
    try {
      return createReport()
          .printResult(Objects.requireNonNull(spec).commandLine().getOut(), isJson);
    } catch (LoadException | MalformedDataException failure) {
      throw new CommandException(String.valueOf(failure.getMessage()), failure);
    }
  }
}
