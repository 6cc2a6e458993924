package io.oxbow.cli.local;

import io.oxbow.cluster.LocalCluster;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option that names a local cluster. */
final class DirectoryOption {
  @Option(
      names = "--dir",
      required = true,
      defaultValue = "${env:OXBOW_DIR}",
      paramLabel = "D",
      description = "The cluster's directory. Default: OXBOW_DIR.")
  private Path path;

  Path getPath() {
    return path;
  }

  LocalCluster attachCluster() {
    return LocalCluster.attach(path);
  }
}
