package io.oxbow.engine.record;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class LiveKeyCacheTest {
  private static final RecordKey START = RecordKey.of("a", "");
  private static final RecordKey END = RecordKey.of("a", "~");

  private final LiveKeyCache cache = new LiveKeyCache();
  private final TombstoneSource source = new TombstoneSource();

  /** Keeps its deleted rows, and counts each row that it passes. */
  private static final class TombstoneSource implements LiveKeyCache.Source {
    final NavigableMap<RecordKey, Boolean> isLiveByKey = new TreeMap<>();
    long examinedCount;

    @Override
    public List<RecordKey> listCandidates(RecordKey start, RecordKey end, int limit) {
      List<RecordKey> keys = new ArrayList<>();
      for (RecordKey key = isLiveByKey.ceilingKey(start);
          key != null && key.compareTo(end) < 0 && keys.size() < limit;
          key = isLiveByKey.higherKey(key)) {
        if (hasRow(key)) {
          keys.add(key);
        }
      }
      return keys;
    }

    @Override
    public boolean hasRow(RecordKey key) {
      examinedCount++;
      return isLiveByKey.getOrDefault(key, false);
    }
  }

  @Test
  void consumingAQueueExaminesEachRowThreeTimes() {
    int rowCount = 5000;
    IntStream.range(0, rowCount).forEach(index -> putRow(createKey(index)));

    for (int index = 0; index < rowCount; index++) {
      assertThat(cache.listKeys(START, END, 1, source)).containsExactly(createKey(index));
      source.isLiveByKey.put(createKey(index), false);
    }

    assertThat(source.examinedCount).isLessThanOrEqualTo(3L * rowCount);
  }

  @Test
  void overflowKeepsTheRowsAndTheEmptyFront() {
    IntStream.range(0, 1000).forEach(index -> source.isLiveByKey.put(createKey(index), false));
    assertThat(cache.listKeys(START, END, 1, source)).isEmpty();
    IntStream.range(1000, 140_000).forEach(index -> putRow(createKey(index)));
    source.examinedCount = 0;

    assertThat(cache.listKeys(START, END, 1, source)).containsExactly(createKey(1000));
    assertThat(source.examinedCount).isBetween(2L, 200L);
    assertThat(cache.listKeys(START, END, 200_000, source)).hasSize(139_000);
  }

  @Test
  void listingsOfOverlappingIntervalsMatchTheSource() {
    Random random = new Random(1);
    for (int step = 0; step < 20_000; step++) {
      RecordKey key = createKey(random.nextInt(1000));
      switch (random.nextInt(3)) {
        case 0 -> putRow(key);
        case 1 -> source.isLiveByKey.put(key, false);
        default -> {
          RecordKey end = createKey(Integer.parseInt(key.getKey()) + random.nextInt(300));
          int limit = 1 + random.nextInt(20);
          assertThat(cache.listKeys(key, end, limit, source))
              .isEqualTo(source.listCandidates(key, end, limit));
        }
      }
      if (step % 300 == 0) {
        cache.clear();
      }
    }
  }

  private void putRow(RecordKey key) {
    source.isLiveByKey.put(key, true);
    cache.addKey(key);
  }

  private static RecordKey createKey(int index) {
    return RecordKey.of("a", Integer.toString(1_000_000 + index).substring(1));
  }
}
