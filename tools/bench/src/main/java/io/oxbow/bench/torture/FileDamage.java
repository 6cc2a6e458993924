package io.oxbow.bench.torture;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Eight overwritten bytes in one file of a stopped node. */
record FileDamage(Path file, long offset, long originalBytes, long damagedBytes) {
  /** Chooses evenly among the kinds of file, and then among the files of that kind. */
  static FileDamage damageRandomFile(Path directory, RandomGenerator random) throws IOException {
    List<List<Path>> kinds;
    try (Stream<Path> paths = Files.walk(directory)) {
      kinds =
          List.copyOf(
              paths
                  .filter(path -> Files.isRegularFile(path) && path.toFile().length() > Long.BYTES)
                  .sorted()
                  .collect(
                      Collectors.groupingBy(
                          path -> getKind(directory.relativize(path)),
                          TreeMap::new,
                          Collectors.toList()))
                  .values());
    }
    List<Path> files = kinds.get(random.nextInt(kinds.size()));
    Path file = files.get(random.nextInt(files.size()));
    try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
      long offset = random.nextLong(content.length() - Long.BYTES);
      content.seek(offset);
      FileDamage damage = new FileDamage(file, offset, content.readLong(), random.nextLong());
      content.seek(offset);
      content.writeLong(damage.damagedBytes());
      return damage;
    }
  }

  /** Returns the path without its numbers, which are decimal or long and hexadecimal. */
  private static String getKind(Path relativePath) {
    return relativePath.toString().replaceAll("[0-9a-f]{8,}|[0-9]+", "");
  }

  /** Damage that the node has not found yet would be a second disk fault beside the next one. */
  void undoIfPresent() throws IOException {
    if (file.toFile().length() < offset + Long.BYTES) {
      return;
    }
    try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
      content.seek(offset);
      if (content.readLong() == damagedBytes) {
        content.seek(offset);
        content.writeLong(originalBytes);
      }
    }
  }
}
