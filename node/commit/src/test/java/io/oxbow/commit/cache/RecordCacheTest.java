package io.oxbow.commit.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.oxbow.engine.record.RecordKey;
import io.oxbow.replication.state.Effect;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RecordCacheTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void findReturnsTheNewestVersionUnlessItWasFlushedAndEvicted(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    RecordCache cache = new RecordCache(8 << 10, 0);
    Map<RecordKey, Long> addresses = new HashMap<>();
    Map<RecordKey, Effect> newest = new HashMap<>();
    long flushedAddress = 0;
    for (long version = 1; version <= 20_000; version++) {
      RecordKey key = RecordKey.of("p", "k" + random.nextInt(1 + random.nextInt(500)));
      CacheWindow window = cache.getWindow();
      long address = cache.find(window, key, 0);
      if (address == RecordCache.NOT_FOUND) {
        assertThat(addresses.getOrDefault(key, -1L)).isLessThan(window.getStartAddress());
      } else {
        assertThat(window.copyEffect(address)).isEqualTo(newest.get(key));
        assertThat(cache.find(window, key, address + 1)).isEqualTo(RecordCache.NOT_FOUND);
      }
      byte[] value =
          random.nextInt(9) == 0 ? null : new byte[random.nextInt(1 << random.nextInt(10))];
      addresses.put(key, cache.put(key, version, value, address != RecordCache.NOT_FOUND));
      newest.put(key, new Effect(key, version, value));
      assertThat(cache.getWindow().getStartAddress())
          .isLessThanOrEqualTo(Math.max(flushedAddress, window.getStartAddress()));
      if (random.nextInt(50) == 0) {
        flushedAddress = cache.getEndAddress();
        cache.markFlushed(flushedAddress);
      }
    }
    assertThat(cache.getWindow().getStartAddress()).isGreaterThan(flushedAddress / 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 50, 20_000})
  void sorterOrdersBinaryKeysAndKeepsTheNewestOfEach(int count) {
    SplittableRandom random = new SplittableRandom(count);
    RecordCache cache = new RecordCache(1 << 20, 0);
    Map<RecordKey, Long> expected = new TreeMap<>();
    long[] addresses = new long[count];
    byte[] alphabet = {0, 0, 0, 1, (byte) 0xff};
    for (int index = 0; index < count; index++) {
      byte[] bytes = new byte[random.nextInt(24)];
      for (int position = random.nextInt(12); position < bytes.length; position++) {
        bytes[position] = alphabet[random.nextInt(alphabet.length)];
      }
      RecordKey key = RecordKey.of("p", bytes);
      addresses[index] = cache.put(key, index, null, true);
      expected.put(key, addresses[index]);
    }
    assertThat(Arrays.stream(EntrySorter.sortLatest(cache.getWindow(), addresses)).boxed().toList())
        .isEqualTo(expected.values().stream().toList());
  }
}
