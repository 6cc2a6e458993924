package io.oxbow.site.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.replay.ReplaySettings;
import io.oxbow.replay.memory.PageCache;
import io.oxbow.storage.Disk;
import io.oxbow.storage.LocalDisk;
import java.nio.file.Path;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LongTableTest {
  @Test
  void matchesSortedMapAcrossPageBoundaries(@TempDir Path directory) {
    try (Disk disk = LocalDisk.open(directory);
        PageCache pages = new PageCache(disk, ReplaySettings.DEFAULTS.getLogIndexLimits())) {
      compareWithSortedMap(new LongTable(pages, 2));
    }
  }

  private static void compareWithSortedMap(LongTable table) {
    Random random = new Random(1);

    TreeMap<Long, Long> expected = new TreeMap<>();
    long lastKey = 0;
    for (int step = 0; step < 60_000; step++) {
      if (random.nextInt(3000) == 0) {
        int count = random.nextInt(4) == 0 ? table.size() : random.nextInt(table.size() + 1);
        table.removeFirstRows(count);
        for (int index = 0; index < count; index++) {
          expected.pollFirstEntry();
        }
      }
      lastKey += 1 + random.nextInt(3);
      expected.put(lastKey, (long) step);
      table.appendRow(lastKey, step);
      long probe = lastKey - random.nextInt(8000);
      int row = table.findRow(probe);
      assertThat(row < 0 ? null : table.get(row, 1)).isEqualTo(expected.get(probe));
      assertThat(table.size()).isEqualTo(expected.size());
    }
  }
}
