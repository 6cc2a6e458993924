package io.oxbow.fleet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;

/** A node's files under a cluster's or machine's directory: {@code nodes/NAME/}. */
public record NodeDirectory(Path rootDirectory, String nodeName) {
  public Path getConfigurationFile() {
    return resolveFile("node.json");
  }

  public Path getDataDirectory() {
    return resolveFile("data");
  }

  public Path getLogFile() {
    return resolveFile("node.log");
  }

  public void deleteData() throws IOException {
    deleteRecursively(getDataDirectory());
  }

  /** Deletes {@code directory} if it exists. Symbolic links are not followed. */
  public static void deleteRecursively(Path directory) throws IOException {
    if (Files.exists(directory)) {
      try (Stream<Path> paths = Files.walk(directory)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }

  private Path resolveFile(String name) {
    return rootDirectory.resolve("nodes").resolve(nodeName).resolve(name);
  }
}
