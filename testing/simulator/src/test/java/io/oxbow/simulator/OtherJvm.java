package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/** Runs a test's {@code main} method in a new JVM. Its argument is a file for its result. */
final class OtherJvm implements AutoCloseable {
  private final Path resultFile;
  private final Path logFile;
  private final Process process;

  OtherJvm(Class<?> mainClass, Path directory) throws IOException {
    resultFile = directory.resolve("result");
    logFile = directory.resolve("log");
    process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                // A full collection then leaves only strongly reachable objects.
                "-XX:MarkSweepDeadRatio=0",
                "-XX:SoftRefLRUPolicyMSPerMB=0",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                mainClass.getName(),
                resultFile.toString())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
  }

  String awaitResult() throws IOException, InterruptedException {
    assertThat(process.waitFor(5, TimeUnit.MINUTES)).isTrue();
    assertThat(process.exitValue()).as(Files.readString(logFile)).isZero();
    return Files.readString(resultFile);
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }
}
