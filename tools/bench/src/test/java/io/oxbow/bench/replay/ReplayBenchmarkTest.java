package io.oxbow.bench.replay;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.oxbow.bench.replay.ReplayOptions.Shape;
import io.oxbow.bench.report.BenchmarkReport;
import io.oxbow.engine.record.Execution;
import io.oxbow.engine.write.Stamp;
import io.oxbow.engine.write.Write;
import io.oxbow.replay.ReplaySettings;
import io.oxbow.replay.TextbookView;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplayBenchmarkTest {
  @ParameterizedTest
  @CsvSource({"DISJOINT, false, false", "HOT_KEY, false, true", "DISJOINT, true, true"})
  void drainsWithoutViolations(
      Shape shape, boolean isTextbook, boolean expectsReplays, @TempDir Path directory)
      throws IOException {
    StringWriter output = new StringWriter();
    int exitCode =
        ReplayBenchmark.runBenchmark(createOptions(shape, isTextbook), directory)
            .printResult(new PrintWriter(output), true);
    assertThat(exitCode).as(output.toString()).isZero();
    JsonNode result = new ObjectMapper().readTree(output.toString());
    assertThat(result.get("replays").asLong() > 0).isEqualTo(expectsReplays);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void checkerReportsAViewThatIgnoresItsWrites() {
    ReservationWorkload workload = new ReservationWorkload(createOptions(Shape.HOT_KEY, true));
    BenchmarkReport report = new BenchmarkReport("test");
    try (TextbookView view =
        new TextbookView((_, _) -> Execution.DEFERRED, _ -> null, (_, _, _) -> {})) {
      Write write = workload.createWrite(0);
      view.predict(write);
      view.appendPredicted(new Stamp(1, ReservationWorkload.ORIGIN_ID, 0), write);
      ViewChecker checker = new ViewChecker(view, workload, report, 1);
      checker.setPrefix(workload.createInitialBase(), 0);
      checker.checkWholeTail(1);
    }
    assertThat(report.getViolationCount()).isPositive();
  }

  private static ReplayOptions createOptions(Shape shape, boolean isTextbook) {
    ReplaySettings settings = ReplaySettings.DEFAULTS.withCacheBytes(1 << 19, 1 << 19);
    return new ReplayOptions(
        2_000, shape, isTextbook, true, 10_000, Duration.ofMillis(60), 1_000, 500, 1, settings, 1);
  }
}
