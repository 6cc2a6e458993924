package io.oxbow.site.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.state.Effect;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class RecentValuesTest {
  private static final int KEY_COUNT = 20_000;

  @Test
  void aHitEqualsTheValueAtTheReadersCsn() {
    SplittableRandom random = new SplittableRandom(1);
    RecentValues cache = new RecentValues();
    Map<RecordKey, NavigableMap<Long, byte[]>> histories = new HashMap<>();
    long addedBytes = 0;
    int hitCount = 0;
    for (long csn = 1; addedBytes < 8L * RecentValues.MAX_BYTES; csn++) {
      RecordKey key = chooseKey(random);
      byte[] value = null;
      if (random.nextInt(10) > 0) {
        value = new byte[1 + random.nextInt(RecentValues.MAX_VALUE_BYTES * 5 / 4)];
        random.nextBytes(value);
        addedBytes += value.length;
      }
      cache.addEffects(List.of(new Effect(key, csn, value)), csn);
      histories.computeIfAbsent(key, _ -> new TreeMap<>()).put(csn, value);

      RecordKey readKey = chooseKey(random);
      long readCsn = csn - random.nextInt(100);
      Effect hit = cache.findEffect(readKey, readCsn);
      if (hit != null) {
        hitCount++;
        assertThat(hit.value()).isEqualTo(histories.get(readKey).floorEntry(readCsn).getValue());
      }
    }
    assertThat(hitCount).isGreaterThan(10_000);
  }

  private static RecordKey chooseKey(SplittableRandom random) {
    return RecordKey.of("site-001", "pallet/" + random.nextInt(1 + random.nextInt(KEY_COUNT)));
  }
}
