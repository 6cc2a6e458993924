package io.oxbow.bench.scenario;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Copies and deletes directories that no process is using. */
public final class DirectoryTrees {
  private DirectoryTrees() {}

  public static void copyTree(Path source, Path target) throws IOException {
    for (Path path : listTree(source)) {
      Files.copy(path, target.resolve(source.relativize(path)));
    }
  }

  public static void deleteTree(Path root) throws IOException {
    for (Path path : listTree(root).reversed()) {
      Files.delete(path);
    }
  }

  private static List<Path> listTree(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.toList();
    }
  }
}
