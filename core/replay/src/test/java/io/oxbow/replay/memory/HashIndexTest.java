package io.oxbow.replay.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.oxbow.storage.Disk;
import io.oxbow.storage.LocalDisk;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HashIndexTest {
  private static final int GROWTH_STEP_COUNT = 6_000;

  private record Entry(int hash, int address) {}

  /** The bits of {@code fixedBits} are set in every hash, which causes collisions and wrapping. */
  @ParameterizedTest
  @ValueSource(ints = {0, 0xff000000, 0xffffff0f})
  void findsEveryEntryWhileGrowingAndShrinking(int fixedBits, @TempDir Path directory) {
    try (Disk disk = LocalDisk.open(directory);
        PageCache pages = new PageCache(disk, new PageCacheLimits(48 << 10, 48 << 10))) {
      growAndShrink(new HashIndex(pages), fixedBits);
      assertThat(pages.getAllocatedBytes()).isZero();
    }
  }

  private static void growAndShrink(HashIndex index, int fixedBits) {
    SplittableRandom random = new SplittableRandom(fixedBits);

    List<Entry> entries = new ArrayList<>();
    for (int step = 1; step < GROWTH_STEP_COUNT || !entries.isEmpty(); step++) {
      if (entries.isEmpty() || random.nextInt(4) < (step < GROWTH_STEP_COUNT ? 3 : 1)) {
        entries.add(new Entry(random.nextInt() | fixedBits, -step));
        index.insert(entries.getLast().hash(), entries.getLast().address());
      } else {
        Collections.swap(entries, random.nextInt(entries.size()), entries.size() - 1);
        Entry entry = entries.removeLast();
        assertThat(index.findCandidates(new int[] {entry.hash()}, 1)).isEqualTo(1);
        assertThat(findEntry(index, entry)).isEqualTo(entry.address());
        index.remove(entry.hash(), entry.address());
        while (step % 500 == 0 && entries.size() % 150 != 0) {
          Entry other = entries.removeLast();
          index.remove(other.hash(), other.address());
        }
        assertThat(findEntry(index, entry)).isEqualTo(PagedHeap.NULL);
      }
    }
    index.remove(fixedBits, 1);
    assertThatIllegalStateException().isThrownBy(() -> index.find(fixedBits, _ -> true));
  }

  private static int findEntry(HashIndex index, Entry entry) {
    return index.find(entry.hash(), address -> address == entry.address());
  }
}
