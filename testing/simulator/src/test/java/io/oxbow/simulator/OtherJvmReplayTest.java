package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Identity hashes and the order of {@code Set.of} differ between JVMs, and must not matter. */
class OtherJvmReplayTest {
  private static final long SEED = 1003;

  @Test
  void seedGivesTheSameTraceHashInAnotherJvm(@TempDir Path directory) throws Exception {
    Path resultFile = directory.resolve("result");
    Path logFile = directory.resolve("log");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                OtherJvmReplayTest.class.getName(),
                resultFile.toString())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    try {
      String expected = describeRun();
      assertThat(process.waitFor(5, TimeUnit.MINUTES)).isTrue();
      assertThat(process.exitValue()).as(Files.readString(logFile)).isZero();
      assertThat(resultFile).hasContent(expected);
    } finally {
      process.destroyForcibly();
    }
  }

  /** Writes the seed's result to the file that {@code arguments} names. */
  public static void main(String[] arguments) throws IOException {
    Files.writeString(Path.of(arguments[0]), describeRun());
  }

  private static String describeRun() {
    return SimulationRun.runSeed(SEED, _ -> {}).toString();
  }
}
