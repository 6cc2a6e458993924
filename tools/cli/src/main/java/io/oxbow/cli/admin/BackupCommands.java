package io.oxbow.cli.admin;

import io.oxbow.cli.Connection;
import io.oxbow.cli.Output;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command that backs up the commit group. */
final class BackupCommands {
  private BackupCommands() {}

  @Command(name = "backup", description = "Has a running commit node write a consistent backup.")
  static final class Backup implements Runnable {
    @Parameters(paramLabel = "DIRECTORY", description = "A new directory on that node's machine.")
    private Path directory;

    @Option(
        names = "--base",
        paramLabel = "DIR",
        description =
            "An earlier backup on the same file system. Unchanged files become hard links to it.")
    private @Nullable Path baseDirectory;

    @Mixin private Connection connection;
    @Mixin private Output output;

    @Override
    public void run() {
      String target = directory.toAbsolutePath().toString();
      GroupCommands.runCommand(
          connection.createSingleNodeOptions(),
          "backup",
          baseDirectory == null
              ? Map.of("directory", target)
              : Map.of("directory", target, "base", baseDirectory.toAbsolutePath().toString()),
          output);
    }
  }
}
