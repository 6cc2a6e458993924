package io.oxbow.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class LongTableTest {
  @Test
  void matchesSortedMapAcrossPageBoundaries() {
    Random random = new Random(1);
    LongTable table = new LongTable(2);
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
      long key = random.nextInt(10) == 0 ? lastKey - random.nextInt(50) : lastKey;
      if (expected.putIfAbsent(key, (long) step) == null) {
        table.set(table.insertRow(key), 1, step);
      }
      long probe = lastKey - random.nextInt(8000);
      int row = table.findRow(probe);
      assertThat(row < 0 ? null : table.get(row, 1)).isEqualTo(expected.get(probe));
      assertThat(table.size()).isEqualTo(expected.size());
    }
  }
}
