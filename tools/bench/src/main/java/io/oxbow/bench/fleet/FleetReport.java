package io.oxbow.bench.fleet;

import io.oxbow.bench.load.ProgressLog;
import io.oxbow.bench.measure.MeasurementFiles;
import io.oxbow.bench.measure.Measurements;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.bench.report.LoadFigures;
import io.oxbow.bench.scenario.StormBenchmark;
import io.oxbow.bench.scenario.StormSteps;
import io.oxbow.checker.HistoryChecker;
import io.oxbow.checker.history.HistoryReader;
import io.oxbow.checker.model.InitialRecords;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Merges the files of all processes of a fleet's storm into one checked report and one timeline.
 */
public final class FleetReport {
  private FleetReport() {}

  /** The report has the latency of each of {@code detailedSites} separately too. */
  public static BenchmarkReport mergeResults(
      Path directory, long seed, InitialRecords initialRecords, List<String> detailedSites)
      throws IOException {
    Measurements merged = Measurements.createEmpty();
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(directory, "*" + MeasurementFiles.FILE_SUFFIX)) {
      for (Path file : files) {
        merged.mergeMeasurements(MeasurementFiles.readMeasurements(file));
      }
    }
    long originMicros =
        merged.recoveries().values().stream()
            .mapToLong(Measurements.Recovery::reconnectMicros)
            .min()
            .orElse(0);
    MeasurementFiles.writeTimeline(directory.resolve("timeline.csv"), merged, originMicros);
    BenchmarkReport report = new BenchmarkReport("storm");
    report.putField("seed", seed);
    report.putField("cut_sites", merged.recoveries().size());
    StormBenchmark.putFigures(report, merged);
    for (String site : detailedSites) {
      report.putField(
          site,
          LoadFigures.describePhase(
              merged, Measurements.getSitePhase(StormSteps.HEAL_PHASE, site)));
    }
    LoadFigures.putTotals(report, merged);
    ProgressLog.printMessage(
        "checking the history; the unchecked figures are " + report.formatFields());
    LoadFigures.putCheckResult(
        report,
        HistoryChecker.checkFiles(HistoryReader.listFiles(directory), directory, initialRecords));
    return report;
  }
}
