package io.oxbow.systemtests;

import static io.oxbow.systemtests.Commands.runForJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class CommitBenchmarkTest {
  @Test
  void stormsOnALoadedStorePassTheCheckThoughTheLeaderIsKilled(@TempDir Path directory) {
    JsonNode report =
        runForJson(
            "bench commit --workload warehouse --sites 2 --live-sites 1 --records 20000 --writes 16000"
                + " --storms 2 --outage 1s --spread-seconds 1 --kill leader --kill-after 200ms"
                + " --no-witnesses --jvm-options=%s --dir %s",
            TestClusters.QUICK_START_OPTION, directory);

    assertThat(report.path("violations").asLong(-1)).isZero();
    assertThat(report.path("storm_heal_seconds")).hasSize(2);
    assertThat(report.path("restarted_members")).hasSize(1);
    assertThat(report.path("cold_keys_per_write").asDouble()).isBetween(0.3, 0.6);
    assertThat(report.at("/member_stage_micros_per_write/raft")).hasSize(5);
  }
}
