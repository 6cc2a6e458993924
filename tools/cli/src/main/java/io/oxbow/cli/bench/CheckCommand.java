package io.oxbow.cli.bench;

import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.bench.report.LoadFigures;
import io.oxbow.checker.HistoryChecker;
import io.oxbow.checker.history.HistoryReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The history checker. */
@Command(name = "check", description = "Checks a recorded client history against the ten promises.")
public final class CheckCommand extends ReportCommand {
  @Parameters(
      arity = "1..*",
      paramLabel = "HISTORY",
      description = "All history files of one run, or directories that hold them.")
  List<Path> paths = new ArrayList<>();

  @Option(
      names = "--temp-dir",
      paramLabel = "D",
      description = "For the sort's temporary files. Default: ${DEFAULT-VALUE}.")
  Path spillDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Override
  BenchmarkReport createReport() throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path path : paths) {
      files.addAll(HistoryReader.listFiles(path));
    }
    BenchmarkReport report = new BenchmarkReport("check");
    LoadFigures.putCheckResult(report, HistoryChecker.checkFiles(files, spillDirectory));
    return report;
  }
}
