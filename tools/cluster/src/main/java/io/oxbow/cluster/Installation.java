package io.oxbow.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.oxbow.fleet.ClusterException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** An installed release, or any other build: a directory with {@code bin/oxbow}. */
public record Installation(Path home) {
  /** What a command ended with. {@code output} has both of its streams. */
  public record CommandResult(int exitStatus, String output) {}

  public Installation {
    if (!Files.isExecutable(home.resolve("bin/oxbow"))) {
      throw new ClusterException(home + " is not an installation: it has no bin/oxbow");
    }
  }

  /** Returns the installation that runs this process. */
  public static Installation findCurrent() {
    return new Installation(Path.of(System.getProperty("oxbow.home", "")).toAbsolutePath());
  }

  /** Runs {@code oxbow} with {@code arguments}, and returns when it has exited. */
  public CommandResult runCommand(List<String> arguments) {
    List<String> command = new ArrayList<>(List.of(home.resolve("bin/oxbow").toString()));
    command.addAll(arguments);
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      process.getOutputStream().close();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      return new CommandResult(process.onExit().join().exitValue(), output.strip());
    } catch (IOException e) {
      throw new ClusterException("cannot run " + command + ": " + e.getMessage(), e);
    }
  }

  /** Like {@link #runCommand}, but throws {@link ClusterException} unless the status is 0. */
  public void runCheckedCommand(List<String> arguments) {
    CommandResult result = runCommand(arguments);
    if (result.exitStatus() != 0) {
      throw new ClusterException(
          "oxbow %s of %s exited with status %d: %s"
              .formatted(String.join(" ", arguments), home, result.exitStatus(), result.output()));
    }
  }

  /**
   * Starts a new cluster whose nodes run this installation. Closing the result stops it. A node
   * that the result restarts runs the caller's build instead.
   */
  public LocalCluster startCluster(ClusterOptions options) {
    List<String> arguments = new ArrayList<>(List.of("cluster", "start"));
    arguments.add("--dir=" + options.getDirectory());
    arguments.add("--sites=" + options.getSiteCount());
    options.getBasePort().ifPresent(port -> arguments.add("--base-port=" + port));
    if (options.isSecure()) {
      arguments.add("--secure");
    }
    if (!options.hasWitnesses(true)) {
      arguments.add("--no-witnesses");
    }
    options.getSettings().forEach((key, value) -> arguments.add("--set=" + key + "=" + value));
    options.getCpuLists().forEach((name, cpus) -> arguments.add("--cpus=" + name + "=" + cpus));
    options
        .getJvmOptions()
        .forEach(
            (name, values) ->
                values.forEach(value -> arguments.add("--jvm-option=" + name + "=" + value)));
    runCheckedCommand(arguments);
    return LocalCluster.adopt(options.getDirectory());
  }
}
