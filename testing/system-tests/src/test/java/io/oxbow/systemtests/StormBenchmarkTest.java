package io.oxbow.systemtests;

import static io.oxbow.systemtests.Commands.runForJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class StormBenchmarkTest {
  @Test
  void smallStormRecordsHistoryThatPassesCheck(@TempDir Path directory) {
    JsonNode report =
        runForJson(
            "bench storm --sites 1 --cut-sites 1 --backlog 5000 --rate 20 --warmup-seconds 2 --keep --dir %s",
            directory);
    assertThat(report.path("heal_seconds").asDouble()).isPositive();
    assertThat(report.at("/counters/backlog_writes").asLong()).isGreaterThanOrEqualTo(5_000);
    assertThat(report.at("/checked/verdicts"))
        .isEqualTo(report.at("/counters/acknowledged_writes"));
    assertThat(report.at("/checked/replica_digests").asLong()).isEqualTo(24);
    assertThat(directory.resolve("timeline.csv")).isNotEmptyFile();
    assertThat(runForJson("check %s", directory).path("checked")).isEqualTo(report.path("checked"));
  }
}
