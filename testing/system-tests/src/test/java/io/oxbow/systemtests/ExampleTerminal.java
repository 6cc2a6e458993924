package io.oxbow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.cluster.LocalCluster;
import io.oxbow.fleet.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** One process of the tutorial's application, with a local cluster's {@code global} as shared. */
final class ExampleTerminal implements AutoCloseable {
  private final Process process;
  private final Path outputFile;

  ExampleTerminal(LocalCluster cluster, Path directory, String site, String partition)
      throws IOException {
    String name = "terminal-" + site;
    outputFile = directory.resolve(name + ".log");
    process =
        Commands.createJavaProcess(
                List.of(
                    "../../examples/WarehouseTerminal.java",
                    cluster.getNodes(site).stream()
                        .map(node -> node.url().toString())
                        .collect(Collectors.joining(",")),
                    Files.writeString(
                            directory.resolve(name + ".token"), cluster.issueToken(name, site))
                        .toString(),
                    directory.resolve(name + ".outbox").toString(),
                    partition,
                    "global"))
            .redirectOutput(outputFile.toFile())
            .start();
  }

  /**
   * Types {@code command}, and waits until the output that follows has each of {@code expected}.
   */
  void runCommand(String command, String... expected) throws IOException {
    int start = readOutput().length();
    process.outputWriter().append(command).append('\n').flush();
    awaitOutput(start, expected);
  }

  void awaitOutput(int start, String... expected) {
    var _ =
        Polling.waitUntil(
            Commands.TIMEOUT,
            () ->
                !process.isAlive()
                    || Arrays.stream(expected).allMatch(readOutput().substring(start)::contains));
    assertThat(readOutput().substring(start)).contains(expected);
  }

  String readOutput() {
    try {
      return Files.readString(outputFile);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
