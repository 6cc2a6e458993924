package io.oxbow.systemtests;

import static io.oxbow.systemtests.Commands.createProcess;
import static io.oxbow.systemtests.Commands.runProcess;
import static io.oxbow.systemtests.Commands.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.fleet.ProcessGroup;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(600)
class DemoTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"demo", "demo --secure"})
  void demoPassesItsChecks(String command) throws Exception {
    Commands.Result result = runProcess(createProcess(directory, command));
    assertThat(result.output())
        .contains("pallet_held", "merged", "All 7 checks passed")
        .doesNotContain("FAILED");
    assertThat(result.exitCode()).isZero();
  }

  @Test
  void noProcessOutlivesKilledDemo() throws Exception {
    Process demo = createProcess(directory, "demo").start();
    try {
      waitUntil("the proxy and the commit nodes run", () -> demo.children().count() >= 6);
      List<ProcessHandle> children = demo.children().toList();
      demo.destroyForcibly();
      waitUntil("all processes end", () -> children.stream().noneMatch(ProcessGroup::isRunning));
    } finally {
      demo.destroy();
    }
  }
}
