package io.oxbow.replay.memory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.oxbow.storage.Disk;
import io.oxbow.storage.LocalDisk;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OrderedIndexTest implements OrderedIndex.Owner {
  private static final int GROWTH_STEP_COUNT = 12_000;
  private static final int SCAN_LENGTH = 2;

  private final NavigableMap<byte[], Item> expected = new TreeMap<>(Arrays::compareUnsigned);
  private final Map<Integer, byte[]> keysByAddress = new HashMap<>();
  private final Map<Integer, Integer> entryIdsByAddress = new HashMap<>();
  private Disk disk;
  private PageCache pages;
  private OrderedIndex index;

  private record Item(int address, int flags) {}

  @BeforeEach
  void openIndex(@TempDir Path directory) {
    disk = LocalDisk.open(directory);
    pages = new PageCache(disk, new PageCacheLimits(2 << 20, 2 << 20));
    index = new OrderedIndex(pages, this);
  }

  @AfterEach
  void closeIndex() {
    pages.close();
    disk.close();
  }

  @Override
  public byte[] loadKey(int address) {
    return keysByAddress.get(address);
  }

  @Override
  public void setEntryId(int address, int entryId) {
    entryIdsByAddress.put(address, entryId);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 9, 200, OrderedIndex.MAX_KEY_BYTES - 12})
  void matchesSortedMapWhileGrowingAndShrinking(int maxPaddingBytes) {
    SplittableRandom random = new SplittableRandom(maxPaddingBytes);
    for (int step = 1; step < GROWTH_STEP_COUNT || !expected.isEmpty(); step++) {
      byte[] key = createKey(random, maxPaddingBytes);
      byte[] presentKey = expected.ceilingKey(key);
      presentKey = presentKey == null && !expected.isEmpty() ? expected.lastKey() : presentKey;
      int flags = random.nextInt(20) == 0 ? 2 + random.nextInt(2) : 1;
      int choice = random.nextInt(10);
      if (choice < (step < GROWTH_STEP_COUNT ? 6 : 1) && !expected.containsKey(key)) {
        insertKey(key, step, flags);
      } else if (presentKey != null && choice % 2 == 0) {
        int address = expected.get(presentKey).address();
        index.setFlags(entryIdsByAddress.get(address), flags);
        expected.put(presentKey, new Item(address, flags));
      } else if (presentKey != null) {
        removeKey(presentKey);
        index.reclaimSpace();
      }
      compareScan(key, 1 + random.nextInt(3), SCAN_LENGTH);
    }
    assertThat(pages.getAllocatedBytes()).isZero();
  }

  @Test
  void freesGenerationsThatHoldFewLongLivedKeys() {
    int keyCount = 20_000;
    for (int address = 1; address <= keyCount; address++) {
      insertKey(("key-" + address).getBytes(UTF_8), address, 1);
    }
    for (int address = 1; address <= keyCount; address++) {
      if (address % 500 != 0) {
        removeKey(keysByAddress.get(address));
      }
    }
    while (index.reclaimSpace()) {
      compareScan(new byte[0], 1, keyCount);
    }
    assertThat(pages.getAllocatedBytes()).isLessThanOrEqualTo(2 * PageCache.PAGE_BYTES);
  }

  @Test
  void refusesAnOversizedKey() {
    insertKey(new byte[1], 1, 1);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> index.insert(new byte[OrderedIndex.MAX_KEY_BYTES + 1], 2, 1));
    compareScan(new byte[0], 1, SCAN_LENGTH);
  }

  private void insertKey(byte[] key, int address, int flags) {
    keysByAddress.put(address, key);
    entryIdsByAddress.put(address, index.insert(key, address, flags));
    expected.put(key, new Item(address, flags));
  }

  private void removeKey(byte[] key) {
    index.remove(entryIdsByAddress.remove(expected.remove(key).address()));
  }

  private void compareScan(byte[] key, int flagMask, int limit) {
    List<Integer> actual = new ArrayList<>();
    Iterator<Integer> addresses = index.scan(key, flagMask);
    while (actual.size() < limit && addresses.hasNext()) {
      actual.add(addresses.next());
    }
    List<Integer> expectedAddresses = new ArrayList<>();
    Iterator<Item> items = expected.tailMap(key, true).values().iterator();
    while (expectedAddresses.size() < limit && items.hasNext()) {
      Item item = items.next();
      if ((item.flags() & flagMask) != 0) {
        expectedAddresses.add(item.address());
      }
    }
    assertThat(actual).isEqualTo(expectedAddresses);
  }

  /** Zero and high bytes exercise the padding and the unsigned comparison of key words. */
  private static byte[] createKey(SplittableRandom random, int maxPaddingBytes) {
    byte[] key = new byte[random.nextInt(13) + random.nextInt(maxPaddingBytes + 1)];
    for (int offset = 0; offset < Math.min(12, key.length); offset++) {
      key[offset] = (byte) (random.nextInt(3) - 1);
    }
    return key;
  }
}
