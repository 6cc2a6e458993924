package io.oxbow.cli.bulk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.Stream;

/** The files that an import leaves on this machine for a later one. */
final class StateDirectory {
  static final Duration RETENTION = Duration.ofDays(7);

  private StateDirectory() {}

  /** Returns the directory {@code name}, which need not exist, without its expired files. */
  static Path openDirectory(String name) throws IOException {
    String stateHome = System.getenv("XDG_STATE_HOME");
    Path root =
        stateHome == null || stateHome.isEmpty()
            ? Path.of(System.getProperty("user.home"), ".local", "state")
            : Path.of(stateHome);
    Path directory = root.resolve("oxbow").resolve(name);
    if (Files.isDirectory(directory)) {
      long expiryMillis = Instant.now().minus(RETENTION).toEpochMilli();
      try (Stream<Path> paths = Files.list(directory)) {
        for (Path path : paths.toList()) {
          if (path.toFile().lastModified() < expiryMillis) {
            Files.deleteIfExists(path);
          }
        }
      }
    }
    return directory;
  }
}
