package io.oxbow.bench.torture;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Eight overwritten bytes in one file of a stopped node. */
record FileDamage(Path file, long offset, long originalBytes, long damagedBytes) {
  static FileDamage damageRandomFile(Path directory, RandomGenerator random) throws IOException {
    List<Path> files;
    try (Stream<Path> paths = Files.walk(directory)) {
      files =
          paths
              .filter(path -> Files.isRegularFile(path) && path.toFile().length() > Long.BYTES)
              .sorted()
              .toList();
    }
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
