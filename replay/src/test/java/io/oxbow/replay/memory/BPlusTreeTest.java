package io.oxbow.replay.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.oxbow.storage.Disk;
import io.oxbow.storage.LocalDisk;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BPlusTreeTest {
  private static final PageCacheLimits LIMITS = new PageCacheLimits(1 << 20, 1 << 20);

  @TempDir Path directory;

  private record Item(int value, int flags) {}

  @ParameterizedTest
  @ValueSource(ints = {0, 9, 200, BPlusTree.MAX_KEY_BYTES - 12})
  void matchesSortedMapWhileGrowingAndShrinking(int maxPaddingBytes) {
    SplittableRandom random = new SplittableRandom(maxPaddingBytes);
    NavigableMap<byte[], Item> expected = new TreeMap<>(Arrays::compareUnsigned);
    try (Disk disk = LocalDisk.open(directory);
        PageCache pages = new PageCache(disk, LIMITS)) {
      BPlusTree tree = new BPlusTree(pages);
      for (int step = 1; step < 20_000 || !expected.isEmpty(); step++) {
        byte[] key = createKey(random, maxPaddingBytes);
        byte[] presentKey = expected.isEmpty() ? null : expected.ceilingKey(key);
        presentKey = presentKey == null && !expected.isEmpty() ? expected.lastKey() : presentKey;
        int flags = random.nextInt(20) == 0 ? 2 : random.nextInt(2);
        int choice = random.nextInt(10);
        if (choice < (step < 20_000 ? 6 : 1) && !expected.containsKey(key)) {
          tree.insert(key, step, flags);
          expected.put(key, new Item(step, flags));
        } else if (presentKey != null && choice % 2 == 0) {
          tree.setFlags(presentKey, flags);
          expected.put(presentKey, new Item(expected.get(presentKey).value(), flags));
        } else if (presentKey != null) {
          assertThat(tree.find(presentKey)).isEqualTo(expected.remove(presentKey).value());
          tree.remove(presentKey);
          assertThat(tree.find(presentKey)).isEqualTo(BPlusTree.NOT_FOUND);
        }
        int mask = 1 + random.nextInt(3);
        assertThat(tree.findCeiling(key, mask)).isEqualTo(findCeiling(expected, key, mask));
      }
      assertThat(pages.getAllocatedBytes()).isEqualTo(PageCache.PAGE_BYTES);
    }
  }

  @Test
  void refusesOversizedDuplicateAndAbsentKeys() {
    try (Disk disk = LocalDisk.open(directory);
        PageCache pages = new PageCache(disk, LIMITS)) {
      BPlusTree tree = new BPlusTree(pages);
      tree.insert(new byte[1], 1, 0);
      assertThatIllegalArgumentException().isThrownBy(() -> tree.insert(new byte[1], 2, 0));
      assertThatIllegalArgumentException().isThrownBy(() -> tree.remove(new byte[2]));
      assertThatIllegalArgumentException()
          .isThrownBy(() -> tree.insert(new byte[BPlusTree.MAX_KEY_BYTES + 1], 2, 0));
      assertThat(tree.find(new byte[1])).isEqualTo(1);
    }
  }

  /** Zero and high bytes exercise the padding and the unsigned comparison of key words. */
  private static byte[] createKey(SplittableRandom random, int maxPaddingBytes) {
    byte[] key = new byte[random.nextInt(13) + random.nextInt(maxPaddingBytes + 1)];
    for (int index = 0; index < Math.min(12, key.length); index++) {
      key[index] = (byte) (random.nextInt(3) - 1);
    }
    return key;
  }

  private static int findCeiling(NavigableMap<byte[], Item> items, byte[] key, int mask) {
    for (Map.Entry<byte[], Item> entry : items.tailMap(key, true).entrySet()) {
      if ((entry.getValue().flags() & mask) != 0) {
        return entry.getValue().value();
      }
    }
    return BPlusTree.NOT_FOUND;
  }
}
