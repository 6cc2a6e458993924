package io.oxbow.bench.torture;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FileDamageTest {
  @Test
  void kindWithOneFileIsDamagedAsOftenAsOneWithMany(@TempDir Path directory) throws IOException {
    Path manifest = Files.write(directory.resolve("MANIFEST-000005"), new byte[16]);
    for (int index = 0; index < 30; index++) {
      Path segments = directory.resolve("retained-writes/v1-%016x".formatted(index));
      Files.write(
          Files.createDirectories(segments).resolve("%016x.log".formatted(index)), new byte[16]);
    }
    SplittableRandom random = new SplittableRandom(1);
    int manifestCount = 0;
    for (int round = 0; round < 100; round++) {
      manifestCount +=
          FileDamage.damageRandomFile(directory, random).file().equals(manifest) ? 1 : 0;
    }

    assertThat(manifestCount).isBetween(35, 65);
  }
}
