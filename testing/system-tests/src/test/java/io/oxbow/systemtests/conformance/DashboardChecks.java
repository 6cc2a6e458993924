package io.oxbow.systemtests.conformance;

import static io.oxbow.systemtests.Commands.runForJson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.oxbow.cluster.LocalCluster;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;

/** Runs the browser scripts that use {@code dashboard-driver.ts}, and injects their faults. */
public final class DashboardChecks {
  private DashboardChecks() {}

  public static void runScript(String script, LocalCluster cluster) throws Exception {
    assumeTrue(ClientRuntime.findChromium().isPresent(), "Chromium is not installed");
    Path directory = Files.createDirectory(cluster.getDirectory().resolve(script));
    Path errorFile = directory.resolve("errors.log");
    cluster.waitForLeader(ClientDriver.TIMEOUT);
    Process process =
        ClientRuntime.createScriptProcess(script, directory.toString())
            .redirectError(errorFile.toFile())
            .start();
    try (PrintWriter input = new PrintWriter(process.outputWriter(), /* autoFlush= */ true)) {
      input.println(runForJson("cluster status --dir %s", cluster.getDirectory()));
      process
          .inputReader()
          .lines()
          .forEach(
              fault -> {
                injectFault(cluster, fault.split(" ", -1));
                input.println();
              });
      assertThat(process.waitFor()).as(Files.readString(errorFile)).isZero();
    } finally {
      ClientDriver.killProcessTree(process);
    }
  }

  private static void injectFault(LocalCluster cluster, String[] words) {
    switch (words[0]) {
      // The command would start a detached process, which could outlive the test.
      case "restart" -> cluster.restart(words[1]);
      default ->
          runForJson("fault " + String.join(" ", words) + " --dir %s", cluster.getDirectory());
    }
  }
}
