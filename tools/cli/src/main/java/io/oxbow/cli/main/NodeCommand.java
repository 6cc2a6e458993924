package io.oxbow.cli.main;

import io.oxbow.server.NodeMain;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** {@code oxbow node}. */
@Command(name = "node", description = "Runs one node in the foreground.")
final class NodeCommand implements Callable<Integer> {
  @Option(names = "--config", required = true, paramLabel = "FILE", description = "The node file.")
  private Path configurationFile;

  @Override
  public Integer call() throws InterruptedException {
    NodeMain.runNode(configurationFile);
    return ExitCode.OK;
  }
}
