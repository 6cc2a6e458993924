package io.oxbow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Identity hashes and the order of {@code Set.of} differ between JVMs, and must not matter. */
class OtherJvmReplayTest {
  private static final long SEED = 1003;

  @Test
  void seedGivesTheSameTraceHashInAnotherJvm(@TempDir Path directory) throws Exception {
    try (OtherJvm jvm = new OtherJvm(OtherJvmReplayTest.class, directory)) {
      String expected = describeRun();
      assertThat(jvm.awaitResult()).isEqualTo(expected);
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
