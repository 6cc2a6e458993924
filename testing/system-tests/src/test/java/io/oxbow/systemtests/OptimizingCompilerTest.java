package io.oxbow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.oxbow.api.ApiJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The other system tests start their nodes without C2, whose code production nodes run. */
@Timeout(900)
class OptimizingCompilerTest {
  private static final int BACKLOG_WRITE_COUNT = 100_000;

  @Test
  void stormOnOptimizedCodePassesTheCheck(@TempDir Path directory) throws Exception {
    Path logDirectory = Files.createDirectory(directory.resolve("compilations"));
    ProcessBuilder storm =
        Commands.createProcess(
            directory,
            "bench storm --sites 1 --cut-sites 1 --backlog %s --rate 20 --warmup-seconds 2 --json --dir %s",
            BACKLOG_WRITE_COUNT,
            directory.resolve("storm"));
    // This replaces test.process.overrides of pom.xml, which the nodes would inherit.
    storm
        .environment()
        .put(
            "_JAVA_OPTIONS",
            "-XX:-AlwaysPreTouch -Xlog:nmethod+install:file=" + logDirectory.resolve("%p.log"));

    Commands.Result result = Commands.runProcess(storm);

    assertThat(result.exitCode()).as(result::output).isZero();
    JsonNode report = ApiJson.MAPPER.readTree(result.output().lines().toList().getLast());
    assertThat(report.path("violations").asLong(-1)).isZero();
    assertThat(report.at("/checked/verdicts").asLong()).isGreaterThanOrEqualTo(BACKLOG_WRITE_COUNT);
    List<String> optimizedMethods = listOptimizedMethods(logDirectory);
    for (String name : List.of("engine", "replay", "site", "commit", "replication")) {
      assertThat(optimizedMethods.stream().filter(line -> line.contains("io.oxbow." + name + ".")))
          .as("the methods of io.oxbow.%s that C2 compiled", name)
          .isNotEmpty();
    }
  }

  private static List<String> listOptimizedMethods(Path logDirectory) throws IOException {
    List<String> methods = new ArrayList<>();
    try (Stream<Path> files = Files.list(logDirectory)) {
      for (Path file : files.toList()) {
        Files.readAllLines(file).stream()
            .filter(line -> line.contains("Installing method (4)"))
            .forEach(methods::add);
      }
    }
    return methods;
  }
}
