package io.oxbow.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LauncherTest {
  private static final Path LAUNCHER = Path.of("../../deploy/bin/oxbow");

  @Test
  void refusesAnInstallationWithTheJarsOfTwoReleases(@TempDir Path home) throws Exception {
    Path launcher = Files.createDirectory(home.resolve("bin")).resolve("oxbow");
    Files.copy(LAUNCHER, launcher);
    Path libraryDirectory = Files.createDirectory(home.resolve("lib"));
    Files.createFile(libraryDirectory.resolve("oxbow-cli-0.6.0.jar"));
    Files.createFile(libraryDirectory.resolve("oxbow-cli-0.7.0.jar"));

    Process process =
        new ProcessBuilder("sh", launcher.toString(), "--version")
            .redirectErrorStream(true)
            .start();

    assertThat(process.inputReader(UTF_8).readAllAsString())
        .contains("lib has the jars of 2 releases");
    assertThat(process.waitFor()).isOne();
  }
}
