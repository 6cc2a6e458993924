package io.oxbow.cli.admin;

import io.oxbow.bench.scenario.AotTraining;
import io.oxbow.cli.CommandException;
import io.oxbow.fleet.AotCache;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code oxbow admin create-aot-cache}. */
@Command(
    name = "create-aot-cache",
    description = "Trains the JVM cache with which this installation's site nodes start faster.")
final class AotCacheCommand implements Callable<Integer> {
  @Spec private CommandSpec command;

  @Override
  public Integer call() throws IOException {
    AotCache cache =
        AotCache.forInstallation()
            .orElseThrow(() -> new CommandException("run this command through bin/oxbow"));
    if (!cache.exists()) {
      command.commandLine().getErr().println("oxbow: training the site nodes' AOT cache");
      AotTraining.createCache(cache);
    }
    command.commandLine().getOut().println(cache.file());
    return ExitCode.OK;
  }
}
