package io.oxbow.replay.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.storage.Disk;
import io.oxbow.storage.LocalDisk;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PagedLongsTest {
  @Test
  void matchesAListAcrossPageBoundaries(@TempDir Path directory) {
    Random random = new Random(1);
    try (Disk disk = LocalDisk.open(directory);
        PageCache pages = new PageCache(disk, new PageCacheLimits(32 << 10, 32 << 10))) {
      PagedLongs longs = new PagedLongs(pages);
      List<Long> expected = new ArrayList<>();
      for (int round = 0; round < 300; round++) {
        for (long value : random.longs(random.nextInt(1 << random.nextInt(14))).toArray()) {
          longs.addLast(value);
          expected.add(value);
        }
        int firstCount = random.nextInt(expected.size() + 1);
        longs.removeFirst(firstCount);
        expected.subList(0, firstCount).clear();
        int lastCount = random.nextInt(expected.size() / 2 + 1);
        longs.removeLast(lastCount);
        expected.subList(expected.size() - lastCount, expected.size()).clear();

        assertThat(IntStream.range(0, longs.size()).mapToObj(longs::get).toList())
            .isEqualTo(expected);
      }
      longs.clear();
      assertThat(pages.getLoadCount()).isPositive();
      assertThat(pages.getAllocatedBytes()).isZero();
    }
  }
}
